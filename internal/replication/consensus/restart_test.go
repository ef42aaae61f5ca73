package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/sim"
)

// In these scripts the state machines fail the run if a committed entry is ever replaced.

func (r *rig) restart(id cluster.NodeID, disk *sim.Disk) {
	m := r.machine(id)
	m.Kill()
	m.Disk = disk
	m.Start()
}

func (r *rig) wipe(id cluster.NodeID) { r.restart(id, r.World.NewDisk()) }

// isolate cuts off these nodes, and no others.
func (r *rig) isolate(ids ...cluster.NodeID) {
	r.Network.Heal()
	for _, id := range ids {
		r.machine(id).Isolate()
	}
}

// recover gives the nodes time to go wrong, and then heals the network and requires progress.
func (r *rig) recover(g *group) {
	r.Sleep(3 * time.Second)
	r.Network.Heal()
	r.Await(30*time.Second, r.settled)
	r.commit(g)
}

func (r *rig) moveAndRelease(g *group, want ...cluster.NodeID) {
	r.move(g, want...)
	r.Await(10*time.Second, func() error {
		r.release(g)
		if len(g.layout.Leaving) > 0 {
			return errors.New("the move has not ended")
		}
		return nil
	})
	r.Sleep(time.Second)
}

func TestForgetfulVoterElectsNoLaggard(t *testing.T) {
	for _, old := range []bool{false, true} {
		scenario(t, 3, three, func(r *rig, g *group) {
			disk := r.World.NewDisk()
			if old {
				disk = r.machine(2).Disk.Copy()
			}
			r.isolate(3)
			r.commit(g)
			// Node 1 answers the restarted node, but is gone before it can send the entry again.
			r.Network.Heal()
			r.Network.Cut(1, 3)
			r.restart(2, disk)
			for r.status(2, g).Term <= r.status(1, g).Term {
				r.Sleep(50 * time.Microsecond)
			}
			r.isolate(1)
			r.recover(g)
		})
	}
}

func TestRestartWaitsForTheReplicaThatIsDown(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		r.isolate(1)
		r.commit(g)
		r.restart(2, r.machine(2).Disk)
		r.Sleep(3 * time.Second)
		if r.status(2, g).CaughtUp || r.propose(r.leader(g), g, 10, time.Second) == nil {
			r.World.Failf("the group went on with a disk that may be old")
		}
		r.recover(g)
	})
}

func TestLeaderOfFiveCannotCountAForgottenAcknowledgement(t *testing.T) {
	scenario(t, 5, []cluster.NodeID{1, 2, 3, 4, 5}, func(r *rig, g *group) {
		cut := func(nodes ...cluster.NodeID) {
			r.Network.Heal()
			for _, id := range nodes {
				r.Network.Cut(1, id)
				r.Network.Cut(id, 1)
			}
		}
		old := r.machine(2).Disk.Copy()
		cut(3, 4, 5)
		_ = r.propose(1, g, 10, 10*time.Millisecond) // only node 2 stores it
		cut(2, 3, 4, 5)
		r.restart(2, old)
		r.Sleep(40 * time.Millisecond)
		cut(2, 4, 5)
		r.Sleep(200 * time.Millisecond) // node 3 may now make it a majority
		r.isolate(1, 3)
		r.recover(g)
	})
}

// Consensus seed 18865, and its variants: either disk may be empty, or the second one old.
func TestFormerMemberElectsNoStaleOne(t *testing.T) {
	for variant := range 4 {
		scenario(t, 4, []cluster.NodeID{4, 1, 2}, func(r *rig, g *group) {
			disk := []*sim.Disk{r.World.NewDisk(), r.machine(4).Disk.Copy()}[variant%2]
			r.machine(2).Process.Pause()
			r.isolate(2)
			r.moveAndRelease(g, 4, 3, 2)
			r.commit(g)
			if variant >= 2 {
				r.wipe(1)
			}
			r.isolate(2, 3)
			r.restart(4, disk)
			r.move(g, 3, 4, 1)
			r.Sleep(time.Second)
			r.isolate(3)
			r.machine(2).Process.Resume()
			r.recover(g)
		})
	}
}

// Consensus seed 19468: two disks have forgotten a move, and the layout is moving back.
func TestLeavingMemberIsAskedWhenAVoterIsEmpty(t *testing.T) {
	scenario(t, 3, []cluster.NodeID{1, 2}, func(r *rig, g *group) {
		old := r.machine(1).Disk.Copy()
		r.moveAndRelease(g, 1, 3)
		r.wipe(2)
		r.isolate(3)
		r.move(g, 1, 2)
		r.restart(1, old)
		r.recover(g)
	})
}

// Consensus seed 2174.
func TestFormerOnlyVoterComesBackAsALearner(t *testing.T) {
	scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
		r.moveAndRelease(g, 2)
		r.move(g, 1)
		for r.status(1, g).Applied == 0 {
			r.Sleep(100 * time.Microsecond)
		}
		r.isolate(1)
		r.Sleep(10 * time.Millisecond)
		r.restart(1, r.machine(1).Disk)
		r.recover(g)
	})
}

// Consensus seed 1121.
func TestChangeToTwoVotersNeedsBoth(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		r.Sleep(time.Second)
		r.machine(2).Disk.StallUntil = r.World.Now() + time.Minute
		r.move(g, 1, 2)
		r.Sleep(time.Second)
		r.machine(2).Kill()
		r.machine(2).Disk.LosePower()
		r.machine(2).Disk.StallUntil = 0
		r.wipe(1)
		r.machine(2).Start()
		r.recover(g)
	})
}

func TestOverride(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		const minIndex = 1 << 32
		r.commit(g)
		r.Await(time.Second, r.settled)
		r.isolate(1, 2)
		r.restart(3, r.machine(3).Disk)
		r.Sleep(time.Second)
		kept := g.history[g.newest]
		r.Must(r.crown(3, g, r.supersede(g, 3), minIndex))
		if s := r.status(3, g); s.Applied <= minIndex || g.history[s.Applied-1] != kept {
			r.World.Failf("the survivor lost its state: %+v", s)
		}
		r.commit(g)
		r.recover(g) // the lost nodes come back as new members
	})
}

func damageOne(m *sim.Machine, suffix string) {
	files := m.Disk.Files()
	file, _ := m.FS.OpenReadWrite(files[slices.IndexFunc(files, func(f string) bool { return strings.HasSuffix(f, suffix) })], "")
	_, _ = file.WriteAt([]byte("damage"), 45)
}

func TestDamage(t *testing.T) {
	for _, suffix := range []string{".log", ".checkpoint"} {
		t.Run("is repaired "+suffix, func(t *testing.T) {
			scenario(t, 3, three, func(r *rig, g *group) {
				r.commit(g)
				damageOne(r.machine(1), suffix)
				r.restart(1, r.machine(1).Disk)
				r.recover(g)
				if files := r.machine(1).Disk.Files(); !strings.Contains(strings.Join(files, " "), ".damaged") {
					r.World.Failf("nothing was set aside: %v", files)
				}
			})
		})
		t.Run("is repaired on a founder that was alone "+suffix, func(t *testing.T) {
			scenario(t, 3, []cluster.NodeID{1}, func(r *rig, g *group) {
				r.commit(g)
				r.moveAndRelease(g, three...)
				r.recover(g)
				damageOne(r.machine(1), suffix)
				r.restart(1, r.machine(1).Disk)
				r.recover(g)
			})
		})
		t.Run("stops the only voter whose joiner never came "+suffix, func(t *testing.T) {
			scenario(t, 2, []cluster.NodeID{1}, func(r *rig, g *group) {
				r.isolate(2)
				r.move(g, 1, 2)
				r.Sleep(3 * time.Second)
				r.commit(g)
				damageOne(r.machine(1), suffix)
				r.exits = nil
				r.restart(1, r.machine(1).Disk)
				r.Sleep(3 * time.Second)
				if !slices.ContainsFunc(r.exits, func(err error) bool { return errors.Is(err, raftlog.ErrDamaged) }) {
					r.World.Failf("the node's exits were %v", r.exits)
				}
			})
		})
		t.Run("stops the only voter "+suffix, func(t *testing.T) {
			scenario(t, 1, []cluster.NodeID{1}, func(r *rig, g *group) {
				r.commit(g)
				damageOne(r.machine(1), suffix)
				r.exits = nil
				r.restart(1, r.machine(1).Disk)
				r.Sleep(3 * time.Second)
				if r.leader(g) != 0 || !errors.Is(r.exits[len(r.exits)-1], raftlog.ErrDamaged) {
					r.World.Failf("the node's exits were %v", r.exits)
				}
			})
		})
	}
}

func TestFailingDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	for _, full := range []bool{false, true} {
		scenario(t, 1, []cluster.NodeID{1}, func(r *rig, g *group) {
			disk := r.machine(1).Disk
			disk.Full, disk.Failing = full, !full
			if r.propose(1, g, 10, time.Second) == nil {
				r.World.Failf("a proposal succeeded")
			}
			r.Sleep(time.Second)
			if len(r.exits) == 0 || r.exits[0] == nil {
				r.World.Failf("Run did not fail: %v", r.exits)
			}
			disk.Full, disk.Failing = false, false
			r.recover(g)
		})
	}
}

func TestLogIsTrimmedAndLargeEntriesArrive(t *testing.T) {
	result := simulate(1, func(r *rig) int {
		r.addGroup(three...)
		r.addGroup(three...) // it stays idle
		return 3
	}, func(r *rig) {
		g := r.groups[0]
		r.isolate(3)
		for _, size := range []int{64 << 20, 1 << 20} {
			r.Must(r.propose(1, g, size, time.Second))
		}
		r.Sleep(2 * time.Minute)
		r.recover(g)
		for _, m := range r.Machines {
			total := int64(0)
			for _, path := range m.Disk.Files() {
				info, _ := m.FS.Stat(path)
				total += info.Size()
			}
			if total > 2<<20 {
				r.World.Failf("node %d keeps %d bytes in %v", m.ID, total, m.Disk.Files())
			}
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// Nodes 2 and 3 commit an entry that node 1 lacks. Node 2 comes back on an old disk, and hears first from the process
// that node 3 has replaced. Only node 1 can tell it of that.
func TestTheReportOfAReplacedProcessElectsNoLaggard(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		old, replaced := r.machine(2).Disk.Copy(), r.machine(3).Disk.Copy()
		r.isolate(1)
		r.commit(g)
		present := r.machine(3).Disk
		r.restart(3, replaced)
		r.restart(2, old)
		r.Sleep(time.Second)
		r.isolate(3)
		r.restart(3, present)
		r.nodes[r.machine(2).Process].Reask()
		r.recover(g)
	})
}
