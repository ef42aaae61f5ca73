package route

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// An echo is also overdue on a link that a flood has filled. Taking that for an outage would let in more of the flood.
func TestALinkThatStillAnswersIsNoOutage(t *testing.T) {
	for _, answers := range []bool{false, true} {
		r := &rig{leader: 1, term: 1}
		result := sim.Simulate(1, r, func(f *sim.Fleet) {
			r.Fleet = f
			for range 4 {
				f.Add()
			}
			f.Sleep(time.Second)
			p, outage := r.Machines[3].Process, false
			r.caller.cfg.Blocked = func(cluster.NodeID) bool { return true }
			r.caller.OnOutage(func() { outage = true })
			p.Do(2*time.Second, func() {
				defer r.caller.Attend(0, 1, func() {})(false)
				for range 10 {
					p.Sleep(100 * time.Millisecond)
					r.caller.Attend(0, 1, func() {})(answers)
				}
			})
			if outage == answers {
				f.World.Failf("that other calls are answered is %t, and so is the outage", answers)
			}
		})
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
}

// A deadlocked leader takes calls and logs nothing. So its replica has no work to stand still at, and only the node's
// other replicas show the fault.
func TestACallThatHangsOnAHaltedNodeIsAnOutage(t *testing.T) {
	for _, halted := range []cluster.NodeID{1, 2} {
		r := &rig{leader: 1, term: 1, halted: halted}
		result := sim.Simulate(1, r, func(f *sim.Fleet) {
			r.Fleet = f
			for range 4 {
				f.Add()
			}
			f.Sleep(time.Second)
			m, outage := r.Machines[3], false
			r.caller.OnOutage(func() { outage = true })
			m.Process.Do(2*time.Second, func() {
				end := r.caller.Attend(0, 1, func() {})
				defer end(false)
				_ = m.Process.Wait(context.Background(), nil, 300*time.Millisecond)
			})
			if outage != (halted == r.leader) {
				f.World.Failf("node %d has halted, and outage is %v", halted, outage)
			}
		})
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
}

// Each try fails at once, so no call hangs.
func TestACallThatFindsNoLeaderIsAnOutage(t *testing.T) {
	for _, leader := range []cluster.NodeID{0, 2} {
		r := &rig{leader: leader, term: 1}
		result := sim.Simulate(1, r, func(f *sim.Fleet) {
			r.Fleet = f
			for range 4 {
				f.Add()
			}
			f.Sleep(time.Second)
			outage := false
			r.caller.OnOutage(func() { outage = true })
			if got := r.ask(); got != leader || outage != (leader == 0) {
				f.World.Failf("node %d leads, node %d answered, and outage is %v", leader, got, outage)
			}
		})
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
}
