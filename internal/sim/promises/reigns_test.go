package promises

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/repair"
)

// forgetting is a home group whose leader commits entries that no cut covers. One follower misses them, and the other
// then forgets them.
type forgetting struct {
	*rig
	control                    []*sim.Machine
	leader, forgetful, laggard *sim.Machine
	old                        *sim.Disk
}

func withForgetting(t *testing.T, main func(f *forgetting)) {
	t.Helper()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, control, home []*sim.Machine) {
			r.writeFor(time.Second)
			f := &forgetting{rig: r, control: control, leader: r.leaderOf(0)}
			followers := slices.DeleteFunc(home, func(m *sim.Machine) bool { return m == f.leader })
			f.forgetful, f.laggard = followers[0], followers[1]
			main(f)
			r.Network.Heal()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func (r *rig) sever(some []*sim.Machine, others ...*sim.Machine) {
	for _, a := range some {
		for _, b := range others {
			r.Network.Cut(a.ID, b.ID)
			r.Network.Cut(b.ID, a.ID)
		}
	}
}

// part leaves the leader and the forgetful follower to themselves.
func (f *forgetting) part() {
	f.sever(append(slices.Clone(f.control), f.laggard), f.leader, f.forgetful)
	f.old = f.forgetful.Disk.Copy()
}

// commit returns the position of a write that no cut can cover.
func (f *forgetting) commit() cluster.Position {
	before := f.nodes[f.leader.Process].Host.Status(0).Applied
	if f.writeFew(f.leader) == nil {
		f.World.Failf("a write was acknowledged without the control group")
	}
	s := f.nodes[f.leader.Process].Host.Status(0)
	if s.Applied == before || !s.Leading {
		f.Must(errors.New("the leader has committed nothing"))
	}
	return cluster.Position{Index: s.Applied, Term: s.Term}
}

// forget leaves the leader cut off, with the only copy of what it has committed since part.
func (f *forgetting) forget() {
	f.Network.Heal()
	f.leader.Isolate()
	putBack(f.forgetful, f.old)
}

func (f *forgetting) awaitHeir() {
	f.Await(returnLimit, func() error {
		for _, m := range []*sim.Machine{f.forgetful, f.laggard} {
			if n := f.nodes[m.Process]; n != nil && n.Host.Status(0).Leading {
				return nil
			}
		}
		return errors.New("the group has no heir")
	})
}

func (f *forgetting) cover(at cluster.Position) error {
	return f.on(f.control[0], requestLimit, func(ctx context.Context, n *node.Node) error {
		return n.Control.Cover(ctx, []cluster.Position{at})
	})
}

func TestAWriteThatAReignHasLostIsNeverConfirmed(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		f.part()
		lost := f.commit()
		f.forget()
		f.awaitHeir()
		for range 2 { // before the cut has passed its index, and after
			if f.cover(lost) == nil {
				f.World.Failf("entry %d was confirmed", lost.Index)
			}
			f.Must(f.write(f.control[0], f.newPoints()))
		}
		f.Must(f.read(f.control[0], f.control[1], 0))
	})
}

func TestACoverThatOvertakesAClaimLeavesNoHeir(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		f.part()
		confirmed, overtaken := f.commit(), false
		for _, m := range f.control {
			n := f.nodes[m.Process]
			m.Net.OnCall = func(method string) {
				if method == "control.Claim" && !overtaken {
					overtaken = n.Control.Cover(context.Background(), []cluster.Position{confirmed}) == nil
				}
			}
		}
		f.forget()
		f.Sleep(2 * returnLimit)
		if !overtaken || f.leaderOf(0) != nil {
			f.World.Failf("the cover came first: %v; the group has a leader: %v", overtaken, f.leaderOf(0) != nil)
		}
	})
}

func TestNoFileIsDeletedForAnEntryThatMayBeLost(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		dead := func() (count int) {
			request := &repair.InventoryRequest{Node: f.leader.ID, Sound: []cluster.FileID{{Job: 1}}}
			f.Must(f.on(f.leader, time.Minute, func(ctx context.Context, _ *node.Node) error {
				inventory, err := repair.InventoryMethod.Call(ctx, f.leader.Net, f.leader.ID, request)
				if err == nil {
					count = len(inventory.Dead)
				}
				return err
			}))
			return count
		}
		f.Await(recoveryLimit, func() error {
			if dead() != 1 {
				return errors.New("a file of no job is not dead")
			}
			return nil
		})
		f.part()
		if f.commit(); dead() != 0 {
			f.World.Failf("a file is dead by a state that no cut covers")
		}
	})
}

func TestNoChildStartsFromASplitThatMayBeLost(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		n := f.nodes[f.leader.Process]
		f.Must(f.on(f.leader, requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				if !t.Splitting {
					placement.BeginSplit(t, 0)
				}
				return nil
			})
		}))
		f.part()
		f.Sleep(2 * time.Second)
		if n.Home.Origin(0, 1) == nil || n.Host.Status(1).Running {
			f.Must(errors.New("the split is not logged, or the child runs though no cut has it"))
		}
		f.forget()
		f.awaitHeir()
		f.Await(returnLimit, f.leaderless)
		f.Network.Heal() // it hears that a cut has the child, while it still has its own split
		f.sever([]*sim.Machine{f.leader}, f.forgetful, f.laggard)
		own := n.Home.Origin(0, 1)
		f.Sleep(2 * time.Second)
		if n.Home.Origin(0, 1) == own && n.Host.Status(1).Applied == own.Index {
			f.World.Failf("a replica of the child has started from a split that was lost")
		}
	})
}

func TestAClaimWhoseHeirNeverComesIsReplaced(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		f.Must(f.on(f.control[0], requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Claim(ctx, cluster.Reign{Term: 2 * cluster.OverrideLeap, Heir: f.laggard.ID}, 0, f.forgetful.ID)
		}))
		f.Sleep(returnLimit)
		f.Must(f.write(f.control[0], f.newPoints()))
	})
}

// The override restarts one group, with one survivor. Its second voter is another node, which gets no checkpoint for a while.
func TestAnOverridesHeirConfirmsNothingAlone(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, control, home []*sim.Machine) {
			r.writeFor(time.Second)
			r.Sleep(time.Second)
			group, members := cluster.GroupID(0), home
			if seed%2 == 0 {
				group, members = cluster.ControlGroup, control
			}
			heir, lost := members[0], members[1:]
			for _, m := range lost {
				m.Retire()
			}
			for _, m := range r.InService() {
				m.Net.OnCall = func(method string) {
					for method == "consensus.Chunk" && !r.stopping {
						m.Process.Sleep(100 * time.Millisecond)
					}
				}
			}
			_, err := r.override(heir, lost...)
			r.Must(err)
			for range 2 {
				if r.writeFew(heir) == nil {
					r.World.Failf("a write was acknowledged by the voters %v", r.nodes[heir.Process].Host.Status(group).Voters)
				}
			}
			r.stopClients()
			r.Await(recoveryLimit, func() error { return r.write(heir, r.newPoints()) })
			r.Must(r.read(heir, heir, 0))
		})
	})
}

// The override has stopped the home groups, and is slow to restart them.
func TestNoReignBeginsInTheMiddleOfAnOverride(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			lost, survivors := r.stall()
			for _, m := range survivors {
				m.Net.OnCall = func(method string) {
					if method == "node.Crown" && !r.stopping {
						lost.Process.Resume() // so the control group works again
						m.Process.Sleep(3 * time.Second)
					}
				}
			}
			_, err := r.override(survivors[0], lost)
			r.Must(err)
			lost.Retire()
			r.requireRecovery()
		})
	})
}
