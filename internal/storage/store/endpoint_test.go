package store

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Opening a store sends nothing and looks up no name.
func TestOffLoopbackAStoreNeedsTLS(t *testing.T) {
	needsLeave := map[string]bool{
		"": false, "https://s3.test": false, "https://192.0.2.1:9000": false,
		"http://127.0.0.1:9000": false, "http://127.8.9.1": false, "http://[::1]:9000": false, "http://LocalHost:9000/": false,
		"http://s3.test": true, "HTTP://s3.test": true, "http://192.0.2.1:9000": true, "http://[2001:db8::1]": true,
		"http://localhost.s3.test": true, "http://127.0.0.1.s3.test": true,
	}
	for value, allows := range map[string]bool{"": false, "false": false, "no": false, "true": true} {
		t.Setenv(plainHTTPVariable, value)
		for endpoint, needs := range needsLeave {
			at := backups.Location{URL: "s3://bucket", Endpoint: endpoint, KeyID: "id", Secret: "secret"}
			_, forBackups := Open(at, nil, sched.Real)
			_, forQueries := OpenForQueries(at, nil, sched.Real)
			for _, err := range []error{forBackups, forQueries} {
				refused := cluster.Is(err, cluster.BadRequest) && strings.Contains(err.Error(), plainHTTPVariable)
				if refused != (needs && !allows) || !refused && err != nil {
					t.Errorf("%q with %s=%q: %v", endpoint, plainHTTPVariable, value, err)
				}
			}
		}
	}
}
