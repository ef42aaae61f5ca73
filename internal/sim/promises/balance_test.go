package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The clusters of TestSimulation are too small to have a choice of holders.
func TestDisksAreEvenedOutUnderFaults(t *testing.T) {
	t.Parallel()
	totals := sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 12, groups: 2, windows: 24} }, func(r *rig) {
			for range 60 {
				r.writeSome()
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.every(300*time.Millisecond, r.readSome)
			r.Sleep(5 * time.Second)
			r.Torment(sim.Plan{For: 15 * time.Second, LoseData: true, Moments: []string{"repair.Weigh", "holder.Pull", "control.Propose"}})
			r.stopClients()
			r.Sleep(20 * time.Second)
			r.Await(recoveryLimit, r.settled)
			r.Counts["exceptions"] += len(r.nodes[r.Any().Process].Control.Topology().Exceptions)
			r.requireService()
		})
	})
	if totals["seeds"] >= 3 && totals["exceptions"] == 0 {
		t.Error("no file was moved to even out the disks")
	}
}

// Only below version 7, and over 16 nodes, do small windows share their holders, so that one lost node takes many of a group's files.
func TestSharedHoldersKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	tormentSharedHolders(t, cluster.Version6, 2*2*3*2) // two groups, with two sets of three in each of at most two stretches
}

func TestTheHoldersOfSpansKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	tormentSharedHolders(t, cluster.Version7, 2*7*3) // two groups, with three for each of at most seven spans
}

func tormentSharedHolders(t *testing.T, release cluster.Version, mostHolders int) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 20, groups: 2, windows: 24, release: release} }, func(r *rig) {
			for range 60 {
				r.writeSome()
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			holders := 0
			for _, m := range r.Machines {
				holders += len(r.nodes[m.Process].Store.Groups())
			}
			if holders == 0 || holders > mostHolders {
				r.Must(fmt.Errorf("the groups have %d holders between them", holders))
			}
			r.every(300*time.Millisecond, r.readSome)
			r.Torment(sim.Plan{For: 10 * time.Second, LoseData: true, Moments: []string{"repair.Weigh", "holder.Pull"}})
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// Shared holders take every other window, which is all that some series have.
func TestNoNodeKeepsASeriesThatSkipsEveryOtherWindow(t *testing.T) {
	t.Parallel()
	const windows = 24
	for _, every := range []int{1, 2} {
		sim.Seeds(t, 2, func(seed uint64) sim.Result {
			return simulateShape(seed, func(*sim.World) shape {
				return shape{nodes: 20, groups: 1, windows: windows, release: cluster.Version6}
			}, func(r *rig) {
				var points []point
				for w := range windows / every {
					points = append(points, point{key{r.ledger.series[0], sim.Epoch.Add(-time.Duration(every*w+1) * history / windows).UnixNano()}, 1})
				}
				r.Must(r.write(r.Any(), points))
				r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
				r.Sleep(20 * time.Second)
				r.Await(recoveryLimit, r.settled)
				count := func() (copies, most int) {
					for _, m := range r.Machines {
						held := len(r.nodes[m.Process].Store.Held(0, cluster.SliceFile))
						copies, most = copies+held, max(most, held)
					}
					return copies, most
				}
				copies, most := count()
				if every == 2 && copies > 3*len(points) && most < len(points) { // the former holders of a file that has just moved keep it for a while
					r.Sleep(2 * requestLimit)
					copies, most = count()
				}
				if copies != 3*len(points) || most == len(points) {
					r.Must(fmt.Errorf("the series' %d slices have %d copies, and one node has %d", len(points), copies, most))
				}
				if before := r.nodes[r.Any().Process].Control.Topology().SharedBefore[0]; every == 1 && before != math.MaxInt64 {
					r.Must(fmt.Errorf("a series in every window ended the sharing at %d", before))
				}
				r.requireService()
			})
		})
	}
}

// The same at version 7, where the slices also merge.
func TestNoNodeKeepsASeriesThatSkipsWindowsOrSpans(t *testing.T) {
	t.Parallel()
	const count = 12
	for _, every := range []int{1, 2, cluster.SpanStep, 2 * cluster.SpanStep} {
		sim.Seeds(t, 1, func(seed uint64) sim.Result {
			return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 20, groups: 1, windows: count * every} }, func(r *rig) {
				var points []point
				for i := range count {
					points = append(points, point{key{r.ledger.series[0], sim.Epoch.Add(-time.Duration(i+1) * history / count).UnixNano()}, 1})
				}
				r.Must(r.write(r.Any(), points))
				r.sealVia(r.Any())
				r.awaitRest()
				r.Sleep(2 * requestLimit) // former holders keep a file for a while
				r.Await(recoveryLimit, r.settled)
				live, copies := len(r.groupSlices()), 0
				for _, m := range r.Machines {
					if copies += sliceFiles(m); sliceFiles(m) >= live {
						r.World.Failf("with a point every %d windows, node %d has all %d slices", every, m.ID, live)
					}
				}
				if copies != 3*live {
					r.World.Failf("%d slices have %d copies", live, copies)
				}
				r.requireService()
			})
		})
	}
}

// Release 0.1.0 kept a group's files within a band of 128 nodes. Of 140 nodes it left these out of group 0's,
// and placed the files as today's rule does while they drain.
var outsideBand = []cluster.NodeID{24, 25, 33, 34, 37, 45, 54, 58, 61, 76, 82, 111}

func sliceFiles(m *sim.Machine) int {
	return len(slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".slice") }))
}

func TestFilesPlacedInABandAreReadAndSpread(t *testing.T) {
	t.Parallel()
	totals := sim.Seeds(t, 2, func(seed uint64) sim.Result {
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
			had := slicesOn(holder)
			holder.Kill()
			holder.Disk = r.World.NewDisk()
			holder.Start()
			r.Await(recoveryLimit, r.ready)
			list, _ := r.nodes[r.leaderOf(0).Process].Home.LocalFiles(0, ^uint64(0))
			for _, f := range list.Files { // others may have been spread to other nodes meanwhile
				path := fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum)
				if slices.Contains(f.Ref.Holders, holder.ID) && slices.Contains(had, path) {
					if r.Counts["files restored"]++; !slices.Contains(slicesOn(holder), path) {
						r.World.Failf("node %d is ready without %s", holder.ID, path)
					}
				}
			}

			if change(admin.Undrain) == 0 {
				r.World.Failf("no file has left the band")
			}
			r.Must(r.read(r.Any(), r.Any(), 0))
		})
	})
	if totals["seeds"] > 1 && totals["files restored"] == 0 {
		t.Error("no holder had a file to restore")
	}
}
