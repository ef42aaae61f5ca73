package promises

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Release 0.1.0 kept a group's files within a band of 128 nodes. Of 140 nodes it left these out of group 0's,
// and placed the files as today's rule does while they drain.
var outsideBand = []cluster.NodeID{24, 25, 33, 34, 37, 45, 54, 58, 61, 76, 82, 111}

func sliceFiles(m *sim.Machine) int {
	return len(slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".slice") }))
}

func TestFilesPlacedInABandAreReadAndSpread(t *testing.T) {
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 140, groups: 1, windows: 60} }, func(r *rig) {
			change := func(action admin.NodeAction) (files int) {
				for _, id := range outsideBand {
					r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
						return n.ChangeNode(ctx, admin.NodeChange{Name: member(id).Name, Action: action})
					}))
					r.Must(r.read(r.Any(), r.Any(), 0))
				}
				r.Await(recoveryLimit, r.settled)
				for _, id := range outsideBand {
					files += sliceFiles(r.Machines[id-1])
				}
				return files
			}
			change(admin.Drain)
			for range 60 {
				r.Must(r.write(r.Any(), r.newPoints()))
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			if files := change(admin.Drain); files > 0 {
				r.World.Failf("%d files lie outside the band", files)
			}

			// A holder with no replica comes back empty. Only the manifest says what it had.
			group := r.nodes[r.Machines[0].Process].Control.Topology()
			holder := r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool {
				return sliceFiles(m) > 0 && !slices.Contains(slices.Concat(group.Groups[0].Members(), group.Control.Members()), m.ID)
			})]
			holder.Kill()
			holder.Disk = r.World.NewDisk()
			holder.Start()
			r.Await(recoveryLimit, r.ready)
			if sliceFiles(holder) == 0 {
				r.World.Failf("node %d is ready without its files", holder.ID)
			}

			if change(admin.Undrain) == 0 {
				r.World.Failf("no file has left the band")
			}
			r.Must(r.read(r.Any(), r.Any(), 0))
		})
	})
}
