package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// Each start of a replica brings its group a new term, and so does a pause of its leader.
var flaps = map[string]func(*rig, *sim.Machine){
	"crash": func(r *rig, m *sim.Machine) { m.Kill(); r.Sleep(time.Second); m.Start() },
	"pause": func(r *rig, m *sim.Machine) { m.Process.Pause(); r.Sleep(time.Second); m.Process.Resume() },
}

// flapUntil has some machines fail in turn, for at most ten times a wait. It returns when that has ended.
func (r *rig) flapUntil(how string, machines []*sim.Machine, wait time.Duration, times int, ended func() bool) (took time.Duration) {
	began := r.World.Now()
	for turn := 0; !ended(); turn++ {
		if r.World.Now()-began > 10*wait {
			r.World.Failf("a wait of %v has not ended in ten times that", wait)
		}
		flaps[how](r, machines[turn%len(machines)])
		r.Sleep(wait/time.Duration(times) - time.Second)
	}
	return r.World.Now() - began
}

func forEachFlap(t *testing.T, periodsInAWait []int, test func(t *testing.T, how string, times int)) {
	t.Parallel()
	for how := range flaps {
		for _, times := range periodsInAWait {
			t.Run(fmt.Sprint(how, times), func(t *testing.T) { t.Parallel(); test(t, how, times) })
		}
	}
}

func TestDeadObjectsGoAfterTheirDelayWhileLeadersKeepChanging(t *testing.T) {
	forEachFlap(t, []int{3, 12}, func(t *testing.T, how string, times int) {
		sim.Seeds(t, 1, func(seed uint64) sim.Result {
			size := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, filePoints: 1 << 20} }
			return simulateShape(seed&^growing, size, func(r *rig) { r.deleteObjectsWhileFlapping(how, times) })
		})
	})
}

func (r *rig) deleteObjectsWhileFlapping(how string, times int) {
	const delay = 4 * time.Minute
	r.offloadHistory()
	r.Must(r.changeOffload(r.Any(), admin.OffloadChange{DeleteAfter: new(delay)}))
	r.Await(sweepLimit, r.swept)
	objects := len(r.objects())
	r.deleteAllVia(r.Any())
	if took := r.flapUntil(how, r.Machines, delay, times, func() bool { return len(r.objects()) < objects }); took < delay {
		r.World.Failf("an object has gone after %v", took)
	}
	r.flapUntil(how, r.Machines, delay, times, func() bool { return len(r.objects()) == 0 })
}

func TestADeadNodeIsGivenUpWhileLeadersKeepChanging(t *testing.T) {
	forEachFlap(t, []int{2, 4}, func(t *testing.T, how string, times int) {
		sim.Seeds(t, 1, func(seed uint64) sim.Result {
			size := func(*sim.World) shape { return shape{nodes: 8, groups: 1, windows: 1, deadAfter: 30 * time.Second} }
			return simulateShape(seed&^growing, size, func(r *rig) {
				var voters []*sim.Machine
				for _, id := range r.topology().Control.Replicas {
					voters = append(voters, r.Machines[id-1])
				}
				gone := r.Machines[r.topology().Groups[0].Replicas[0]-1]
				r.Sleep(5 * time.Second)
				gone.Kill()
				if how == "pause" { // the others would keep their leader
					voters = voters[:1]
				}
				isDead := func() bool { return r.topology().Node(gone.ID).State == cluster.Dead }
				if took := r.flapUntil(how, voters, r.deadAfter, times, isDead); took < r.deadAfter || took > 3*r.deadAfter {
					r.World.Failf("it was given up after %v", took)
				}
			})
		})
	})
}
