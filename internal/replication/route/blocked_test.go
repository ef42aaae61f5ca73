package route

import (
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
