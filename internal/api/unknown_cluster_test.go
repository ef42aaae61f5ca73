package api

import (
	"strings"
	"sync/atomic"
	"testing"
)

func TestANodeKeepsTextUntilItKnowsItsCluster(t *testing.T) {
	for _, old := range []bool{false, true} {
		var joined atomic.Bool
		h := startAsNode(t, Config{}, func(b *Backend) {
			failing(nil, &joined)(b)
			b.LacksText = func() bool { return old && joined.Load() }
		})
		h.want(h.do("POST /write", `m mode="RUN" 1`), 503)
		h.want(h.sendAndClose("POST /write", "", "m v=1,mode=\"RUN\" 1\nbroken"), 503)
		joined.Store(true)
		eventually(t, "it is stored", func() bool {
			return strings.Contains(h.do("GET /metrics", "").body, `writes_total{outcome="stored"} 1`)
		})
		points, dropped := 2, `{outcome="dropped"} 0`
		if old {
			points, dropped = 1, `{outcome="dropped"} 1`
		}
		if h.want(h.do("GET /metrics", ""), 200, dropped, `"refused"} 1`); h.count() != points {
			t.Errorf("%d points are stored, want %d", h.count(), points)
		}
	}
}
