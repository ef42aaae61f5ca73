package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// oneSlice returns a slice file, its holders, and a machine that is none of them.
func (r *rig) oneSlice() (path string, holders []*sim.Machine, other *sim.Machine) {
	all := r.sliceHolders()
	paths := slices.Sorted(maps.Keys(all))
	path = paths[r.World.Rand.IntN(len(paths))]
	for other = r.Any(); slices.Contains(all[path], other); {
		other = r.Any()
	}
	return path, all[path], other
}

func (r *rig) changeNode(m *sim.Machine, action admin.NodeAction) error {
	through := r.Machines[int(m.ID)%len(r.Machines)]
	if !slices.Contains(r.InService(), through) {
		through = r.Any()
	}
	return r.on(through, time.Minute, func(ctx context.Context, n *node.Node) error {
		return n.ChangeNode(ctx, admin.NodeChange{Name: member(m.ID).Name, Action: action})
	})
}

// requireKept asks for a node's removal until the manifest has long been done with it. Each refusal leaves it draining.
func (r *rig) requireKept(m *sim.Machine) {
	r.Await(recoveryLimit, func() error { return r.changeNode(m, admin.Drain) })
	var err error
	for range 40 {
		r.Sleep(time.Second)
		err = r.changeNode(m, admin.Remove)
		if state := r.topology().Node(m.ID).State; err == nil || state != cluster.Draining {
			r.Must(fmt.Errorf("node %d had the only copy of a slice, and is now %v", m.ID, state))
		}
	}
	if !errors.Is(err, node.ErrNotDrained) {
		r.Must(err)
	}
}

// The only copy of a file is on a node that the manifest does not name, and that is down when it is to be removed.
func TestRemovalWaitsForASilentNodesCopy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, leaver := r.oneSlice()
			leaver.Kill()
			r.strand(path, holders, leaver) // while the holders run, so only their disks know
			r.requireKept(leaver)
			leaver.Start()
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// A drained node has a file that some or all of its holders have lost unawares. Once it is removed, all of them have it.
func TestRemovalWaitsForEveryHolder(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 9, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, _, leaver := r.oneSlice()
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			holders := r.sliceHolders()[path]
			leaver.Kill()
			r.strand(path, holders[:1+seed%3], leaver)
			leaver.Start()
			r.Await(recoveryLimit, r.ready)
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			if got := len(r.sliceHolders()[path]); got != cluster.Copies {
				r.Must(fmt.Errorf("the removal left %d copies of %s", got, path))
			}
			r.requireService()
		})
	})
}

// A file that is lost already is no reason to keep a node that lacks it too.
func TestALostFileHoldsUpNoRemoval(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, leaver := r.oneSlice()
			for _, m := range holders {
				r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
			}
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
		})
	})
}

// A dead member holds the cluster's version back. Its removal still asks the others' disks.
func TestRemovalInAnOlderClusterAsksTheDisks(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealedAs(seed, cluster.OldestVersion, func(r *rig) {
			path, _, leaver := r.oneSlice()
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Sleep(time.Minute)
			leaver.Kill()
			for _, m := range r.Machines {
				if m != leaver {
					r.restartAs(m, cluster.NewestVersion)
					r.Await(recoveryLimit, func() error { return r.readyNode(m) })
				}
			}
			r.strand(path, r.sliceHolders()[path], leaver)
			r.requireKept(leaver)
			if r.topology().Has(cluster.NewestVersion) {
				r.World.Failf("the version has risen")
			}
			leaver.Start()
			op := operator{rig: r, draining: leaver}
			r.Await(recoveryLimit, op.finish)
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func (r *rig) join() *sim.Machine {
	op := operator{rig: r, joining: true}
	r.Await(recoveryLimit, op.finish)
	return r.Machines[len(r.Machines)-1]
}

// awaitLayout returns within a millisecond of a topology's being so.
func (r *rig) awaitLayout(so func(*cluster.Topology) bool) {
	for until := r.World.Now() + recoveryLimit; !so(r.topology()); r.Sleep(time.Millisecond) {
		if r.World.Now() > until {
			r.Must(errors.New("the topology never came about"))
		}
	}
}

func moving(t *cluster.Topology) bool {
	return slices.ContainsFunc(t.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 })
}

// removeGone removes a machine that never answers again, and requires three copies of everything.
func (r *rig) removeGone(m *sim.Machine) {
	m.Retire()
	r.Await(recoveryLimit, func() error { return errors.Join(r.changeNode(m, admin.Drain), r.changeNode(m, admin.Remove)) })
	r.Await(recoveryLimit, r.settled)
	r.requireService()
}

// A joiner or an old member dies amid the moves, perhaps beside a drain, and is removed at once or when it is dead.
func TestRemovalOfANodeThatDiedInAMoveEnds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 24, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3 + int(seed%3), groups: 6, windows: 3} }, func(r *rig) {
			for range 10 {
				r.writeSome()
			}
			w, victim := r.World, r.join()
			r.awaitLayout(moving)
			r.Sleep(w.Between(0, time.Second) * time.Duration(seed%2))
			if w.Chance(0.4) {
				victim = r.Any()
			}
			victim.Retire()
			if other := r.Any(); len(r.InService()) > cluster.Copies && w.Chance(0.5) {
				r.Await(recoveryLimit, func() error { return r.changeNode(other, admin.Drain) })
			}
			if w.Chance(0.3) {
				r.Sleep(2 * r.deadAfter)
			}
			r.removeGone(victim)
		})
	})
}

func TestRemovalOfANodeThatDiedInASplitEnds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 2, windows: 3} }, func(r *rig) {
			r.writeSome()
			r.Must(r.fixGroups(false))
			r.awaitLayout(func(t *cluster.Topology) bool { return t.Splitting })
			_, child, _ := r.topology().Newborn()
			r.removeGone(r.Machines[r.topology().Groups[child].Replicas[2]-1])
		})
	})
}

// A joiner can call, but cannot be called. Then a member dies.
func TestAWalledJoinerHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 4, groups: 12, windows: 3} }, func(r *rig) {
			for range 10 {
				r.writeSome()
			}
			r.Sleep(time.Minute)
			joiner, dead := r.join(), r.Machines[3]
			joiner.Net.Walled = true
			r.Sleep(5 * time.Second)
			dead.Retire()
			r.Await(recoveryLimit, func() error {
				t := r.topology()
				if t.Node(joiner.ID).State != cluster.Dead || t.Node(dead.ID).State != cluster.Dead || moving(t) {
					return fmt.Errorf("the nodes are %+v, and the groups %v", t.Nodes, t.Groups)
				}
				for path, holders := range r.sliceHolders() {
					if len(holders) < cluster.Copies {
						return fmt.Errorf("%s has %d copies", path, len(holders))
					}
				}
				return nil
			})
			joiner.Net.Walled = false
			r.awaitLayout(func(t *cluster.Topology) bool { return t.Node(joiner.ID).State == cluster.Active })
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// A node's disk stalls for good, while it goes on sending heartbeats. First another node is removed, and then that one.
func TestAStalledDiskHoldsUpNoRemoval(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 5, groups: 8, windows: 3} }, func(r *rig) {
			r.every(time.Second, r.writeSome)
			r.Sleep(time.Minute)
			healthy, stalled := r.Machines[2], r.Machines[4]
			stalled.Disk.StallUntil = r.World.Now() + time.Hour
			for _, m := range []*sim.Machine{healthy, stalled} {
				r.Await(r.deadAfter+time.Minute, func() error { return errors.Join(r.changeNode(m, admin.Drain), r.changeNode(m, admin.Remove)) })
				m.Retire()
			}
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// Reading the copies takes far longer than one request lasts.
func TestRemovalEndsOnSlowDisks(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			leaver := r.Any()
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Await(recoveryLimit, r.settled)
			leaver.Kill()
			for _, m := range r.Machines {
				m.Disk.Reads.Latency = 6 * time.Second
			}
			r.Await(10*time.Minute, func() error { return r.changeNode(leaver, admin.Remove) })
		})
	})
}

func TestADrainedNodeThatIsDownHoldsUpNoOffloading(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{4}, func(r *rig) {
			r.writeHistory()
			down := r.Any()
			down.Retire()
			r.Sleep(r.deadAfter + 5*time.Second)
			r.Must(r.changeNode(down, admin.Drain))
			for _, change := range []admin.OffloadChange{offloadTo(coldStore), {TakeOver: true}, {Off: true}} {
				r.Must(r.changeOffload(r.Any(), change))
				r.awaitOffload(r.Any())
			}
			r.requireHistory()
		})
	})
}
