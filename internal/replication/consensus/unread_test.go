package consensus_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
)

// twoGroups runs a script on three nodes, of which the first leads both groups.
func twoGroups(t *testing.T, tuning consensus.Tuning, script func(r *rig)) {
	t.Helper()
	sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) int {
			r.tuning = tuning
			r.addGroup(three...)
			r.addGroup(three...)
			return 3
		}, script)
	})
}

// fill commits entries in all groups, each of which must be prompt.
func (r *rig) fill(entries, size int) {
	for range entries {
		for _, g := range r.groups {
			r.Must(r.propose(1, g, size, 50*time.Millisecond))
		}
	}
}

// pauseThird returns once its leader keeps no entries in memory for it.
func (r *rig) pauseThird() {
	r.machine(3).Process.Pause()
	r.Sleep(3 * time.Second)
}

func (r *rig) thirdIsBehind() bool {
	return slices.ContainsFunc(r.groups, func(g *group) bool { return r.status(3, g).Applied+10 < g.newest })
}

func TestAFollowerThatCatchesUpFromASlowLogHoldsUpNobody(t *testing.T) {
	twoGroups(t, consensus.Tuning{CheckpointBytes: 1 << 30}, func(r *rig) {
		r.pauseThird()
		r.fill(200, 16<<10)
		terms := []uint64{r.status(1, r.groups[0]).Term, r.status(1, r.groups[1]).Term}
		r.machine(1).Disk.LogRead = 10 * time.Millisecond
		r.machine(3).Process.Resume()
		woken := r.World.Now()
		for ; r.thirdIsBehind(); r.Sleep(20 * time.Millisecond) {
			r.fill(1, 100)
			if r.World.Now() > woken+10*time.Second {
				r.World.Failf("the follower does not catch up")
			}
		}
		if took := r.World.Now() - woken; took < 2*time.Second {
			r.World.Failf("it caught up in %v, so not from the log", took)
		}
		for i, g := range r.groups {
			if term := r.status(1, g).Term; term != terms[i] {
				r.World.Failf("group %d went from term %d to %d", g.id, terms[i], term)
			}
		}
	})
}

func TestAReplicaThatReplaysASlowLogStillStoresEntries(t *testing.T) {
	twoGroups(t, consensus.Tuning{CheckpointBytes: 1 << 30}, func(r *rig) {
		r.fill(200, 16<<10)
		r.restart(3, r.machine(3).Disk)
		r.machine(3).Disk.LogRead = 40 * time.Millisecond
		r.Sleep(2 * time.Second)
		r.machine(2).Kill()
		r.fill(10, 100)
		if !r.thirdIsBehind() {
			r.World.Failf("the replay has ended too soon to show anything")
		}
		r.Await(30*time.Second, func() error {
			if r.thirdIsBehind() {
				return errors.New("the replay does not end")
			}
			return nil
		})
	})
}

func (r *rig) segments(m *sim.Machine) int {
	return len(slices.DeleteFunc(m.Disk.Files(), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
}

func TestSegmentsStayUntilTheyHaveBeenReadAndThenGo(t *testing.T) {
	twoGroups(t, consensus.Tuning{SegmentBytes: 4 << 10, CheckpointEntries: 60}, func(r *rig) {
		leader := r.machine(1)
		r.pauseThird()
		r.fill(40, 1<<10)
		leader.Disk.LogRead = time.Second
		r.machine(3).Process.Resume()
		r.Sleep(time.Second)
		r.fill(30, 10)
		r.Sleep(10 * time.Second) // a checkpoint covers those entries, and the log's tail has gone
		during := r.segments(leader)
		leader.Disk.LogRead = 0
		r.Sleep(2 * time.Second)
		if after := r.segments(leader); len(r.exits) > 0 || during < 10 || after > 3 {
			r.World.Failf("%d segments during the read and %d after it; the nodes' exits were %v", during, after, r.exits)
		}
		r.Await(time.Minute, r.settled)
	})
}

func TestALeaderThatCannotReadItsLogHandsOver(t *testing.T) {
	twoGroups(t, consensus.Tuning{}, func(r *rig) {
		r.pauseThird()
		r.fill(20, 100)
		r.machine(1).Disk.LogRead = time.Hour
		r.machine(3).Process.Resume()
		if r.Sleep(10 * time.Second); r.thirdIsBehind() {
			r.World.Failf("the follower still waits for that log")
		}
	})
}

// Reads that take time let checkpoints, elections and changes of members pass them.
func TestSimulationWithSlowLogs(t *testing.T) {
	sim.Seeds(t, 100, func(seed uint64) sim.Result { return torment(seed | slowLogs) })
}
