package query

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/query/chart"
)

func TestSelectorSkipsOnlyGroupsKnownToLackItsLabels(t *testing.T) {
	w := newWorld(1, 40, 64)
	w.addWalks("power", 20, 0, 0, 10)
	w.labeled = slices.Clone(w.cut)
	// ask returns the requests that a selector took, and checks how many series it found.
	ask := func(selector string, want int) (requests int) {
		w.nodes[0].do(func() {
			req := &chart.Request{Scope: chart.Scope{Selectors: []string{selector}, End: 10}, Method: chart.LTTB, Points: 5}
			answer, err := w.nodes[0].engine.Chart(context.Background(), req)
			if err != nil || len(answer.Lines) != want {
				w.Failf("%s: got %+v and %v, want %d series", selector, answer, err, want)
				return
			}
			requests = answer.Cost.Requests
			answer.Release()
			w.nodes[0].process.Sleep(2 * refreshSpacing)
		})
		return requests
	}
	w.run(t, func() {
		if cold, warm := ask(`power{id="3"}`, 1), ask(`power{id="4"}`, 1); cold < 15 || warm > 2 {
			w.Failf("got %d requests and then %d, want many and then at most 2", cold, warm)
		}
		ask(`power`, 20)
		ask(`{id=~"1|2|77"}`, 2)
		ask(`power{id!="1"}`, 19)
		ask(`power{site=""}`, 20)
		ask(`power{site=~"a|"}`, 20)
		ask(`{id=~"1.*"}`, 11)
		ask(`{id="77"}`, 0)
		// A device that is newer than the gateway's lists shows in the very next query.
		for id := 20; id < 30; id++ {
			w.addWalks("power", 1, 0, 0, 10)
			g := cluster.HomeOf(w.stored[id].view.Series.Device, len(w.cut))
			w.cut[g]++
			w.labeled[g] = w.cut[g]
			ask(fmt.Sprintf(`{id="%d"}`, id), 1)
		}
	})
}
