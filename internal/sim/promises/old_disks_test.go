package promises

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func putBack(m *sim.Machine, disk *sim.Disk) {
	m.Kill()
	m.Disk = disk
	m.Start()
}

// outgrow grows a cluster of one node to three, and returns that node's disk from before.
func (r *rig) outgrow() (old *sim.Disk) {
	first, op := r.Machines[0], operator{rig: r}
	r.writeFor(time.Second)
	old = first.Disk.Copy()
	if r.World.Chance(0.5) { // both histories then go on in the same term
		putBack(first, first.Disk)
		r.Await(recoveryLimit, r.ready)
	}
	for range 2 {
		op.joining = true
		r.Await(recoveryLimit, op.finish)
	}
	r.awaitThreeCopies()
	return old
}

// awaitThreeCopies waits until a cluster has grown, and gives it writes that only its present disks have.
func (r *rig) awaitThreeCopies() {
	r.Await(recoveryLimit, func() error {
		t := r.topology()
		if slices.ContainsFunc(t.GroupIDs(), func(g cluster.GroupID) bool { return len(t.Group(g).Replicas) < cluster.Copies }) {
			return errors.New("the groups have not grown")
		}
		return r.settled()
	})
	r.Sleep(3 * time.Second)
	r.writeFor(time.Second)
	r.Await(recoveryLimit, r.settled)
}

func (r *rig) problems(through *sim.Machine) (problems []string) {
	r.Must(r.on(through, time.Minute, func(ctx context.Context, n *node.Node) error {
		problems = n.Status(ctx).Problems
		return nil
	}))
	return problems
}

// All three disks of a group are put back at once. No promise covers that, but it must not pass in silence.
func TestGroupBehindTheCutServesNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, control, home []*sim.Machine) {
			r.writeFor(time.Second)
			var disks []*sim.Disk
			for _, m := range home {
				disks = append(disks, m.Disk.Copy())
			}
			r.writeFor(time.Second)
			for i, m := range home {
				putBack(m, disks[i])
			}
			for range 8 {
				r.every(0, func() {
					if r.write(control[0], r.newPoints()) == nil {
						r.World.Failf("a write was acknowledged")
					}
				})
			}
			r.Sleep(5 * time.Second)
			_ = r.read(control[0], control[0], 0)
			r.stopClients()
			if problems := r.problems(control[0]); !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "contradicts the cut") }) {
				r.World.Failf("the status has %q", problems)
			}

			home[0].Retire() // the operator accepts the loss
			_, err := r.override(control[0], home[0])
			r.Must(err)
			for _, m := range home[1:] {
				putBack(m, m.Disk)
				r.Sleep(5 * time.Second)
			}
			r.Await(recoveryLimit, r.settled)
		})
	})
}

// The two are a majority of every membership that their disks know.
func TestOldCopiesOfTwoRemovedNodesStartTogether(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			op, ghosts := operator{rig: r}, slices.Clone(r.Machines[:2])
			r.writeFor(time.Second)
			copies := []*sim.Disk{ghosts[0].Disk.Copy(), ghosts[1].Disk.Copy()}
			for range ghosts {
				op.joining = true
				r.Await(recoveryLimit, op.finish)
			}
			for _, m := range ghosts {
				for _, action := range []admin.NodeAction{admin.Drain, admin.Remove} {
					r.Await(recoveryLimit, func() error {
						return r.on(r.Machines[2], requestLimit, func(ctx context.Context, n *node.Node) error {
							return n.ChangeNode(ctx, admin.NodeChange{Name: member(m.ID).Name, Action: action})
						})
					})
				}
				m.Kill() // before it exits, and is retired
				r.Sleep(time.Second)
			}
			r.Must(r.write(r.Machines[2], r.newPoints()))
			if seed%2 == 0 {
				r.Machines[2].Isolate()
			}
			for i, m := range ghosts {
				putBack(m, copies[i])
			}
			r.useOnly(r.Machines...)
			r.Sleep(5 * time.Second)
			r.Network.Heal()
			r.requireRecovery()
		})
	})
}

// A node that took it for newer would find itself in no group, and delete its replicas.
func TestTopologyThatALoneNodeMadeIsNotLearned(t *testing.T) {
	t.Parallel()
	result := simulate(1, []int{1}, func(r *rig) {
		alone := r.topology().Next()
		r.outgrow()
		alone.Version = r.topology().Version + 10
		r.Must(r.on(r.Machines[1], time.Second, func(_ context.Context, n *node.Node) error {
			if n.Control.Learn(alone); n.Control.Topology() == alone {
				return errors.New("a node has adopted a topology that lacks it")
			}
			return nil
		}))
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
