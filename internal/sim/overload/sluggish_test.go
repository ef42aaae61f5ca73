package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// starve has each machine stand still for two thirds of the time, as on a crowded host, until the result is called.
func (r *rig) starve(machines ...*sim.Machine) (mend func()) {
	mended := false
	for _, m := range machines {
		r.World.Main().Go(func() {
			for !mended {
				d := time.Duration(1+r.World.Rand.IntN(12)) * time.Millisecond
				m.Process.Pause()
				r.Sleep(2 * d)
				m.Process.Resume()
				r.Sleep(d)
			}
		})
	}
	return func() { mended = true }
}

func TestASluggishLeaderHandsOverUntilItHasItsCoresAgain(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 5, func(r *rig) error {
		next, victim := agentWrites(40), r.Machines[r.topology.Group(cluster.ControlGroup).Replicas[0]-1]
		r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return m == victim })
		r.Sleep(5 * time.Second)
		healthy, mend := r.send(3*time.Second, 20, next), r.starve(victim)
		r.Must(r.send(6*time.Second, 20, next).failures())
		for range 5 {
			sick := r.send(2*time.Second, 20, next)
			r.Must(sick.failures())
			if r.leadsOf(victim) > 0 || sick.median() > healthy.median()*3/2 {
				return fmt.Errorf("it has %d leads, and writes take %v in place of %v", r.leadsOf(victim), sick.median(), healthy.median())
			}
		}
		mend()
		r.Must(r.send(55*time.Second, 6, next).failures())
		if r.leadsOf(victim) == 0 {
			return fmt.Errorf("node %d has no lead once it is mended", victim.ID)
		}
		return nil
	})
}

// Its timers are as late, but it uses its cores meanwhile.
func TestALeaderThatItsOwnWorkSlowsKeepsItsLeads(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 5, func(r *rig) error {
		r.Sleep(5 * time.Second)
		before, busy := r.terms(), r.Machines[r.topology.Group(cluster.ControlGroup).Replicas[0]-1]
		defer r.starve(busy)()
		r.World.Main().Go(func() {
			for range 200 {
				r.Sleep(100 * time.Millisecond)
				busy.Process.Cores.Busy += 150 * time.Millisecond
			}
		})
		r.Must(r.send(15*time.Second, 10, agentWrites(3)).failures())
		if r.terms() != before {
			return fmt.Errorf("%d elections", r.terms()-before)
		}
		return nil
	})
}

func TestNodesThatAreAllSluggishMoveNoLead(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 5, func(r *rig) error {
		r.Sleep(5 * time.Second)
		before := r.terms()
		defer r.starve(r.Machines...)()
		r.Must(r.send(30*time.Second, 10, agentWrites(3)).failures())
		if r.terms() != before {
			return fmt.Errorf("%d elections", r.terms()-before)
		}
		return nil
	})
}
