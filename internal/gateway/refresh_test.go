package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestOnlyAnEarlierSnapshotOfTheSameLogIsPatched(t *testing.T) {
	const heldAt = 100
	for name, c := range map[string]struct {
		cluster, index uint64
		patched        bool
	}{
		"a later snapshot":  {77, heldAt + 50, true},
		"an earlier one":    {77, heldAt - 1, false},
		"after an override": {77, heldAt - 3 + cluster.OverrideLeap, false},
		"another cluster":   {78, heldAt, false},
	} {
		w := newWorld(1, 3, 1)
		w.addWalks("a", 1, 1, 5000, 200)
		w.stored[0].view.UnchangedBefore = 5190
		req := &chart.Request{Scope: chart.Scope{Selectors: []string{"a"}, End: 5200}, Method: chart.LTTBTime, Points: 100}
		ask := func() (answer *chart.Answer) {
			w.nodes[0].do(func() {
				var err error
				answer, err = w.nodes[0].gateway.Chart(asAdmin, req)
				if err != nil {
					w.Failf("%v", err)
				}
			})
			return answer
		}
		w.run(t, func() {
			first := ask()
			req.Held = &chart.Held{
				Basis: chart.Basis{Snapshot: first.Snapshot, End: req.End, Method: req.Method, Points: req.Points},
				Lines: []chart.HeldLine{{Key: first.Lines[0].Key, Marks: compact.AppendMarks(nil, first.Lines[0].T)}},
			}
			w.topo.ClusterID, w.cut = c.cluster, cluster.Cut{c.index}
			if patched := ask().Lines[0].Patch != nil; patched != c.patched {
				w.Failf("%s: patched is %v", name, patched)
			}
		})
	}
}
