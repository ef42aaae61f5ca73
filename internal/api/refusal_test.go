package api

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestOnlyAQueryThatIsExcessLosesItsConnection(t *testing.T) {
	for code, closes := range map[cluster.Code]bool{cluster.Overloaded: true, cluster.Unavailable: false} {
		h := start(t, Config{})
		h.err = cluster.Errorf(code, "x")
		resp, err := plainClient.Post(h.url+"/api/v1/chart", "application/json", strings.NewReader(`{"series":["a"],"start":0,"end":9}`))
		if err != nil {
			t.Fatal(err)
		}
		if _ = resp.Body.Close(); resp.Close != closes {
			t.Errorf("after %s, that the connection closes is %t", code, resp.Close)
		}
	}
}
