package promises

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sim"
)

// A simulated node of an older release matches patterns rightly, so this listens to what a real one would be sent.
func TestNoOlderNodeIsSentAPatternThatItMisreads(t *testing.T) {
	const pattern = `.*-(1)-.*`
	selectors := []string{`{turbine=~"` + pattern + `"}`}
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 4, windows: 1, release: cluster.Release4} }, func(r *rig) {
			r.writeAged()
			_, err := r.act(backups.Request{Action: backups.Create}, time.Minute, ignoreProgress)
			r.Must(err)
			r.roll(r.Machines[:1], cluster.NewestVersion)
			heard := map[string]bool{}
			r.Network.Overhear = func(method string, request []byte) {
				sent := bytes.Count(request, []byte(pattern))
				if sent == 0 || method == "query.Scout" { // a scout reads only lists of values
					return
				}
				if heard[method] = true; bytes.Count(request, []byte(`|\\b\\B`)) != sent {
					r.World.Failf("%s has the pattern as it was typed", method)
				}
			}
			scope := chart.Scope{Selectors: selectors, Start: sim.Epoch.Add(-24 * agedDays * time.Hour).UnixNano(), End: sim.Epoch.UnixNano()}
			counts := fold.Request{Scope: scope, Spec: fold.Spec{
				Reducers: []fold.Reducer{{Op: "count"}}, Where: formula.Formula{{Op: formula.Input}}, Operands: []fold.Operand{{Selector: selectors[0]}},
			}}
			r.Must(r.on(r.Machines[0], time.Minute, func(ctx context.Context, n *node.Node) error {
				_, _, listing := n.Query.Series(ctx, &scope, 100)
				_, folding := n.Query.Fold(ctx, &counts)
				_, deleting := n.Leaders.Delete(ctx, &chart.Deletion{Selectors: selectors, Start: scope.Start, End: scope.End}, nil)
				_, restoring := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace, Selectors: selectors}, ignoreProgress)
				return errors.Join(listing, folding, deleting, restoring)
			}))
			if len(heard) < 4 {
				r.World.Failf("the pattern went only in %v", heard)
			}
		})
	})
}
