package promises

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/repair"
)

// simulateSealed starts from six nodes at rest, with a history in files.
func simulateSealed(seed uint64, main func(*rig)) sim.Result {
	return simulateSealedAs(seed, 0, main)
}

func simulateSealedAs(seed uint64, release cluster.Version, main func(*rig)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 6, groups: 1, windows: 24, release: release} }, func(r *rig) {
		for range 60 {
			r.writeSome()
		}
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		r.Sleep(time.Minute)
		r.Await(recoveryLimit, r.settled)
		main(r)
	})
}

// sliceHolders returns the machines that have each slice file on their disks.
func (r *rig) sliceHolders() map[string][]*sim.Machine {
	holders := map[string][]*sim.Machine{}
	for _, m := range r.InService() {
		for _, path := range m.Disk.Files() {
			if strings.HasSuffix(path, ".slice") {
				holders[path] = append(holders[path], m)
			}
		}
	}
	return holders
}

// A copy is on its new holder long before the manifest says so. Audits in between must leave it there.
func TestSlowMoveKeepsItsCopies(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			before := r.sliceHolders()
			leavers := before[slices.Min(slices.Collect(maps.Keys(before)))]
			for _, m := range leavers {
				m.Disk.Reads.Latency = 400 * time.Millisecond
			}
			arrived := map[string][]*sim.Machine{}
			r.every(time.Second, func() {
				now := r.sliceHolders()
				for _, path := range slices.Sorted(maps.Keys(arrived)) {
					for _, m := range arrived[path] {
						if !slices.Contains(leavers, m) && !slices.Contains(now[path], m) {
							r.World.Failf("node %d has dropped its copy of %s", m.ID, path)
						}
					}
				}
				arrived = now
				for _, m := range r.InService() {
					_ = r.on(m, requestLimit, func(ctx context.Context, _ *node.Node) error {
						_, err := repair.AuditMethod.Call(ctx, m.Net, m.ID, &repair.Group{})
						return err
					})
				}
			})
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error {
					for _, m := range leavers {
						t.Nodes[m.ID-1].State = cluster.Draining
					}
					return nil
				})
			}))
			for _, m := range leavers {
				op := operator{rig: r, draining: m}
				r.Await(recoveryLimit, op.finish)
			}
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// Each file is on one node only, which the manifest does not name.
func TestStrayFilesAreFoundAgain(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			for _, m := range r.Machines {
				m.Kill()
			}
			holders := r.sliceHolders()
			for _, path := range slices.Sorted(maps.Keys(holders)) {
				others := slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool { return slices.Contains(holders[path], m) })
				if len(others) > 0 {
					r.strand(path, holders[path], others[r.World.Rand.IntN(len(others))])
				}
			}
			for _, m := range r.Machines {
				m.Start()
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// strand takes a file from its holders, and leaves it on another machine.
func (r *rig) strand(path string, holders []*sim.Machine, to *sim.Machine) {
	main := r.World.Main()
	source, err := holders[0].Disk.Mount(main).Open(path)
	r.Must(err)
	target, err := to.Disk.Mount(main).Create(path, vfs.WriteCategoryUnspecified)
	r.Must(err)
	_, err = io.Copy(target, source)
	r.Must(err)
	for _, m := range holders {
		r.Must(m.Disk.Mount(main).Remove(path))
	}
}
