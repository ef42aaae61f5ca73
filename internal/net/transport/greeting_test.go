package transport

import (
	"net"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestReleasesTalkIfTheirVersionsOverlap(t *testing.T) {
	const newest = cluster.NewestVersion
	for name, c := range map[string]struct {
		cluster cluster.Version
		caller  versions
		talks   bool
	}{
		"the same release":                   {newest, versions{newest, newest}, true},
		"a newer one":                        {newest, versions{newest, newest + 1}, true},
		"one that has left ours behind":      {newest, versions{newest + 1, newest + 1}, false},
		"an older one":                       {newest - 1, versions{newest - 1, newest - 1}, true},
		"an older one once the version rose": {newest, versions{newest - 1, newest - 1}, false},
	} {
		tr := listen(t, "127.0.0.1:0", "")
		tr.Require(c.cluster)
		socket, err := net.Dial("tcp", tr.Addr())
		if err != nil {
			t.Fatal(err)
		}
		caller := tr.newConn(socket, nil)
		_, err = caller.greet(greeting{versions: c.caller})
		caller.close()
		if (err == nil) != c.talks || err != nil && !strings.Contains(err.Error(), errVersion.Error()) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
