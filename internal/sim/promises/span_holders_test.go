package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// spansLieTogether fails unless the slices of each group's four aligned windows all have a holder in common.
// Evening out the disks may give a span other holders, but all its slices then follow.
func (r *rig) spansLieTogether() error {
	if err := r.settled(); err != nil {
		return err
	}
	for _, g := range r.topology().GroupIDs()[1:] {
		files, err := r.nodes[r.leaderOf(g).Process].Home.Files(g)
		if err != nil {
			return err
		}
		holders := map[cluster.Span][]cluster.NodeID{}
		for _, f := range files {
			if !f.Live || f.Ref.ID.Kind() != cluster.SliceFile {
				continue
			}
			span, own := cluster.SpanAround(f.Window, cluster.SpanStep), slices.Sorted(slices.Values(f.Ref.Holders))
			if others := holders[span]; others != nil && !slices.Equal(others, own) {
				return fmt.Errorf("group %d has slices of %v on %v and on %v", g, span, others, own)
			}
			holders[span] = own
		}
	}
	return nil
}

func TestWindowsMoveToTheirSpansHoldersAfterTheRise(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		size := shape{nodes: []int{6, 9, 12}[seed%3], groups: 4, windows: 8, release: cluster.Version6}
		if size.nodes == 12 {
			size.placeBy = "turbine"
		}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			for range 40 {
				r.writeSome()
			}
			r.sealVia(r.Any())
			r.Await(recoveryLimit, r.settled)
			if r.spansLieTogether() == nil {
				r.World.Failf("the windows share their holders at version 6")
			}
			r.every(time.Second, r.writeSome)
			r.every(time.Second, r.readSome)
			r.roll(r.Machines, cluster.Version7)
			r.Torment(sim.Plan{For: 10 * time.Second, LoseData: true, Moments: []string{"holder.Pull"}})
			r.stopClients()
			r.requireVersion(cluster.Version7)
			r.Await(recoveryLimit, r.spansLieTogether)
			r.requireService()
		})
	})
}

func TestASliceThatIsSealedWhileItsWindowMovesJoinsIt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return moveAWindow(seed, exceptWindow, func(r *rig) { r.sealDevices(1, 1) }, (*rig).Must)
	})
}

// exceptWindow sends the present window to the nodes that lack it.
func exceptWindow(t *cluster.Topology, leavers []cluster.NodeID) {
	window := cluster.WindowOf(sim.Epoch.UnixNano(), t.SliceNanos)
	moved := cluster.Exception{Window: cluster.SpanAround(window, cluster.SpanStep).Pivot()}
	for _, n := range t.Nodes {
		if !slices.Contains(leavers, n.ID) {
			moved.Holders = append(moved.Holders, n.ID)
		}
	}
	t.Exceptions = []cluster.Exception{moved}
}
