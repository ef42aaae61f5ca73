package promises

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

// A restore remembers that its series have their IDs, and later adopts files that name them so.
func TestSeriesAreNotDefinedByAnEntryThatMayBeLost(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		f.part()
		numbered := []state.Numbered{{ID: 1000, Series: series.Series{Name: "restored", Device: series.NewDevice(map[string]string{"id": "a"})}}}
		f.Must(f.on(f.leader, time.Minute, func(ctx context.Context, n *node.Node) error {
			if defined, err := n.Home.Define(ctx, 0, numbered); defined && err == nil {
				return errors.New("the series count as defined, though no cut covers that")
			}
			return nil
		}))
	})
}

// onCheckpoint runs f before a machine writes one.
func onCheckpoint(m *sim.Machine, f func() error) {
	m.Disk.OnOpen = func(path string) error {
		if strings.Contains(path, ".checkpoint") && strings.HasSuffix(path, durable.AsideSuffix) {
			return f()
		}
		return nil
	}
}

// reignsAfterASlowHeir returns how many follow the first. The heir's replica is halted while it stores its checkpoint, and the
// machine that was away comes back just then.
func (r *rig) reignsAfterASlowHeir(home []*sim.Machine, least, most time.Duration) uint64 {
	r.writeFor(time.Second)
	for _, m := range home {
		onCheckpoint(m, func() error { m.Process.Sleep(r.World.Between(least, most)); return nil })
	}
	home[0].Kill()
	putBack(home[1], home[1].Disk)
	return r.reignsAfterTheFirst(home[0], returnLimit)
}

func (r *rig) reignsAfterTheFirst(away *sim.Machine, claimLimit time.Duration) uint64 {
	r.Await(claimLimit, func() error {
		if len(r.topology().Reigns) == 0 {
			return errors.New("nobody has claimed the group")
		}
		return nil
	})
	first := r.topology().Reign(0)
	away.Start()
	r.Await(recoveryLimit, r.leaderless)
	return (r.topology().Reign(0).Term - first.Term) / cluster.OverrideLeap
}

func TestASlowHeirIsNotDeposed(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) {
			if n := r.reignsAfterASlowHeir(home, 2*time.Second, 5*time.Second); n > 0 {
				r.World.Failf("%d reigns have followed the first", n)
			}
		})
	})
}

// Each heir stands still for longer than the first may.
func TestSomeHeirOutlastsDisksThatAlwaysStall(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) { r.reignsAfterASlowHeir(home, 18*time.Second, 22*time.Second) })
	})
}

// enlargeState has the group's state count as one of gigabytes, which is stored in so many steps.
func (r *rig) enlargeState(home []*sim.Machine, steps int64) {
	r.writeFor(time.Second)
	var size int64
	for _, m := range home {
		for _, led := range r.nodes[m.Process].Home.Led() {
			size = int64(len(led.State().Snapshot()))
		}
	}
	r.logTuning.SyncBytes = max(1, size/steps)
	for _, m := range home {
		putBack(m, m.Disk)
		r.Await(recoveryLimit, r.ready)
	}
}

func TestAnHeirWithALargeStateIsNotDeposed(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) {
			const steps = 100
			r.enlargeState(home, steps)
			home[0].Kill()
			putBack(home[1], home[1].Disk)
			for _, m := range home {
				m.Disk.OnSync = func(path string) {
					if strings.Contains(path, ".checkpoint") {
						m.Process.Sleep(r.World.Between(18*time.Second, 22*time.Second) / steps)
					}
				}
			}
			if n := r.reignsAfterTheFirst(home[0], returnLimit+steps*time.Second/4); n > 0 { // the wait for a silent member grows with the state
				r.World.Failf("%d reigns have followed the first", n)
			}
		})
	})
}

// One replica restarts, and another is silent for a moment.
func TestAGroupWithALargeStateWaitsForAMemberRatherThanBeginAReign(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) {
			r.deadAfter, r.logTuning.CheckpointEntries = time.Minute, 8 // a replica knows its size by its checkpoint
			r.restartCold(r.Machines...)
			r.enlargeState(home, 1000)
			home[0].Process.Pause()
			putBack(home[1], home[1].Disk)
			r.Sleep(5 * time.Second)
			home[0].Process.Resume()
			if r.Await(returnLimit, r.leaderless); len(r.topology().Reigns) > 0 {
				r.World.Failf("a reign has begun")
			}
		})
	})
}

// Another program has filled a disk, but for the little that the log needs.
func TestNoReignCountsOnADiskWithoutSpaceForIt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return apart(seed, func(r *rig, _, home []*sim.Machine) {
			r.writeFor(time.Second)
			r.Sleep(time.Second)
			away, restarted, full := home[seed%3], home[(seed+1)%3], home[(seed+2)%3]
			onCheckpoint(full, func() error { return syscall.ENOSPC })
			full.Disk.Capacity = full.Disk.Used() + r.nodes[full.Process].Space.Disk().Usage().CheckpointBytes - 1
			away.Kill()
			putBack(restarted, restarted.Disk)
			r.Sleep(returnLimit)
			away.Start()
			r.Await(returnLimit, r.leaderless)
		})
	})
}

func TestAGroupGoesOnAfterManyReigns(t *testing.T) {
	t.Parallel()
	withForgetting(t, func(f *forgetting) {
		f.Must(f.on(f.control[0], requestLimit, func(ctx context.Context, n *node.Node) error { // no index fits in 32 bits after it
			return n.Control.Claim(ctx, cluster.Reign{Term: 1000 * cluster.OverrideLeap, Heir: f.laggard.ID}, 0, f.forgetful.ID)
		}))
		f.Sleep(returnLimit)
		f.writeFor(time.Second)
		f.Must(f.read(f.control[0], f.control[1], 0))
		f.sealVia(f.control[0])
	})
}
