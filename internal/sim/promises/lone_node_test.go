package promises

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// loseJoiner kills a lone node's joiner once it is in a layout, and before it votes.
func (r *rig) loseJoiner() (first, joiner *sim.Machine) {
	r.writeFor(time.Second)
	first, joiner = r.Machines[0], r.join()
	r.awaitLayout(func(t *cluster.Topology) bool { return slices.Contains(t.Control.Replicas, joiner.ID) })
	joiner.Kill()
	return first, joiner
}

func (r *rig) writeBulkAndSeal(m *sim.Machine) error {
	points := r.newPoints()
	for len(points) < bulkPoints {
		points = r.newPoints()
	}
	if err := r.write(m, points); err != nil {
		return err
	}
	return r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
}

func TestLoneNodeGoesOnWithoutAJoinerThatDied(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			first, joiner := r.loseJoiner()
			r.Sleep(r.deadAfter + 5*time.Second)
			r.Must(r.writeBulkAndSeal(first))
			putBack(first, first.Disk)
			r.Await(10*time.Second, func() error { return r.readyNode(first) })
			r.Must(r.writeBulkAndSeal(first))
			if seed%2 == 0 {
				r.removeGone(joiner)
				return
			}
			joiner.Start()
			r.Await(recoveryLimit, r.settled) // with two copies of everything
			r.requireService()
		})
	})
}

// The joiner may have become a voter, for all that the restarted node knows. So it waits, as in any cluster of two.
func TestAnOverrideEndsTheWaitForAJoinerThatDied(t *testing.T) {
	t.Parallel()
	result := simulate(1, []int{1}, func(r *rig) {
		first, joiner := r.loseJoiner()
		r.Sleep(time.Second)
		putBack(first, first.Disk)
		r.Sleep(time.Minute)
		if r.readyNode(first) == nil {
			r.World.Failf("the node serves from a disk that may be old")
		}
		joiner.Retire()
		_, err := r.override(first, joiner)
		r.Must(err)
		r.Await(recoveryLimit, r.settled)
		r.requireService()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

func TestLoneNodeWithNoLogRefusesToStart(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m := r.Machines[0]
			r.writeFor(time.Second)
			m.Kill()
			disk := m.Disk.Copy()
			fs := disk.Mount(r.World.Main())
			r.Must(fs.RemoveAll("/data/log"))
			if seed%2 == 0 { // as in a directory from an older release
				r.Must(fs.Remove("/data/0-synced"))
			}
			files := disk.Files()
			m.Start()
			r.Await(recoveryLimit, r.ready)
			_, err := node.Open(node.Config{Runtime: m.Process, Net: m.Net, FS: fs, Dir: "/data", Log: m.Log, Topology: r.topologies[0]})
			if err == nil || !strings.Contains(err.Error(), "/data/log") || !slices.Equal(files, disk.Files()) {
				r.World.Failf("the start gives %v, and leaves %q", err, disk.Files())
			}
		})
	})
}

// Its heartbeats arrive and the leader's calls fail, as with a wrong advertised address.
func TestNodeThatCannotBeCalledIsNotReady(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			joiner := r.join()
			for r.nodes[joiner.Process] == nil {
				r.Sleep(10 * time.Microsecond)
			}
			joiner.Net.Handle("control.Gossip", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, errNoAnswer })
			r.Sleep(r.deadAfter + time.Minute)
			if err := r.readyNode(joiner); err == nil || !strings.Contains(err.Error(), "--advertise") {
				r.World.Failf("the joiner is %v, and its readiness is %v", r.topology().Node(joiner.ID).State, err)
			}
		})
	})
}

func TestLoneNodeRestartsWithoutAJoinerThatNeverCame(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			r.writeFor(time.Second)
			r.Must(r.on(r.Machines[0], requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error {
					control.Join(t, member(2))
					return nil
				})
			}))
			r.Sleep(time.Duration([]int{1, 4, 9, 16}[(seed-1)%4]) * time.Second)
			putBack(r.Machines[0], r.Machines[0].Disk)
			r.Await(10*time.Second, r.ready)
			for range 10 { // no bulk write, as its slices need a second copy once there are two members
				points := r.newPoints()
				r.Must(r.write(r.Machines[0], points[:min(len(points), bulkPoints/2)]))
				r.Must(r.read(r.Machines[0], r.Machines[0], 0))
			}
		})
	})
}
