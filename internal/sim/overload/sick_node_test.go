package overload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) leadsOf(m *sim.Machine) (leads int) {
	for _, group := range r.topology.GroupIDs() {
		if r.running[m.Process].Host.Status(group).Leading {
			leads++
		}
	}
	return leads
}

func (r *rig) problems() (problems string) {
	gateway, done := r.gateways[0].Process, false
	gateway.Go(func() {
		problems, done = strings.Join(r.running[gateway].Status(context.Background()).Problems, "; "), true
	})
	for !done {
		r.Sleep(10 * time.Millisecond)
	}
	return problems
}

func (all outcomes) median() time.Duration {
	waits := make([]time.Duration, len(all))
	for i, o := range all {
		waits[i] = o.took
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

func TestALeaderOnASlowDiskHandsOverUntilThatIsMended(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			onSeeds(t, 3, 6, func(r *rig) error {
				next := agentWrites(40)
				r.Sleep(5 * time.Second)
				victim := r.Machines[r.World.Rand.IntN(3)]
				r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return m == victim })
				healthy, disk := r.send(3*time.Second, 20, next), *victim.Disk
				slowSyncs([]*sim.Machine{victim}, sync)
				r.Must(r.send(5*time.Second, 20, next).failures())
				for range 10 {
					sick := r.send(2*time.Second, 20, next)
					r.Must(sick.failures())
					if r.leadsOf(victim) > 0 || sick.median() > healthy.median()+30*time.Millisecond {
						return fmt.Errorf("it has %d leads, and writes take %v in place of %v", r.leadsOf(victim), sick.median(), healthy.median())
					}
				}
				if got := r.problems(); !strings.HasPrefix(got, fmt.Sprintf("node-%d has a slow disk", victim.ID)) || strings.Count(got, "slow disk") > 1 {
					return fmt.Errorf("the status has the problems %q", got)
				}
				victim.Disk.MinSync, victim.Disk.MaxSync = disk.MinSync, disk.MaxSync
				r.Must(r.send(15*time.Second, 20, next).failures())
				if got := r.problems(); got != "" || r.leadsOf(victim) == 0 {
					return fmt.Errorf("once mended it has %d leads, and the status has the problems %q", r.leadsOf(victim), got)
				}
				return nil
			})
		})
	}
}

// terms rises with each election.
func (r *rig) terms() (sum uint64) {
	for _, group := range r.topology.GroupIDs() {
		sum += r.running[r.Machines[r.topology.Group(group).Replicas[0]-1].Process].Host.Status(group).Term
	}
	return sum
}

func TestDisksThatAreAllSlowMoveNoLead(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 5, func(r *rig) error {
		r.Sleep(5 * time.Second)
		before := r.terms()
		for _, m := range r.Machines {
			m.Disk.MinSync, m.Disk.MaxSync = 10*time.Millisecond, 150*time.Millisecond
		}
		r.Must(r.send(40*time.Second, 10, agentWrites(3)).failures())
		if got := r.problems(); got != "" || r.terms() != before {
			return fmt.Errorf("%d elections, and the problems %q", r.terms()-before, got)
		}
		return nil
	})
}

// The sick node is a gateway too, so it has writes and seals of its own under way as the fault begins.
func TestOneSickNodeFailsNoRequestThroughTheOthers(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*rig, *sim.Machine){
		"reads of 60 ms":  func(_ *rig, m *sim.Machine) { m.Disk.Reads.Each = 60 * time.Millisecond },
		"reads of 400 ms": func(_ *rig, m *sim.Machine) { m.Disk.Reads.Latency = 400 * time.Millisecond },
		"reads hang":      func(_ *rig, m *sim.Machine) { m.Disk.Reads.Latency = time.Minute },
		"syncs of 60 ms":  func(_ *rig, m *sim.Machine) { slowSyncs([]*sim.Machine{m}, 60*time.Millisecond) },
		"only answers":    func(_ *rig, m *sim.Machine) { m.Net.OnlyAnswers = true },
		"only calls":      func(_ *rig, m *sim.Machine) { m.Net.Walled = true },
		"deaf": func(r *rig, m *sim.Machine) {
			for _, other := range r.Machines {
				r.Network.Cut(other.ID, m.ID)
			}
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onSeeds(t, 5, 5, func(r *rig) error { return r.workBesideASickNode(fault) })
		})
	}
}

func (r *rig) workBesideASickNode(fault func(*rig, *sim.Machine)) error {
	const lasting = 15 * time.Second
	w, live := r.World, agentWrites(40)
	r.loadHistory()
	r.sealAt(0)
	for _, m := range r.Machines {
		m.Disk.Reads.Evicting, m.Disk.Reads.Each = true, 200*time.Microsecond
	}
	late := func() request { // it needs a look-up in a slice
		return request{"late", "/write", fmt.Sprint("m v=2 ", 2*w.Rand.IntN(999)+1)}
	}
	seal := func() request { return request{"admin", "/api/v1/admin/seal", ""} }
	victim := r.Machines[w.Rand.IntN(len(r.Machines))]
	if w.Chance(0.5) {
		victim = r.Machines[r.topology.Group(cluster.ControlGroup).Replicas[0]-1]
	}
	others := slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool { return m == victim })
	r.gateways = []*sim.Machine{victim}
	for _, req := range []request{live(), late(), seal()} {
		r.start(req, func(outcome) {})
	}
	r.gateways = others
	w.Main().Go(func() {
		r.Sleep(w.Between(0, 100*time.Millisecond))
		fault(r, victim)
	})
	var errs []error
	offer := func(kind string, rate float64, next func() request, within time.Duration) {
		w.Main().Go(func() {
			got := r.send(lasting, rate, next)
			errs = append(errs, got.wantNone(fmt.Sprint(kind, " failed or took over ", within), func(o outcome) bool {
				return o.failed() || o.took > within
			}))
		})
	}
	offer("charts", 40, r.dashboard, time.Second)
	offer("writes", 20, live, time.Second)
	offer("late writes", 4, late, 2*time.Second)
	offer("seals", 0.3, seal, 10*time.Second)
	r.Await(3*time.Minute, func() error { return stillOpen(4 - len(errs)) })
	return errors.Join(errs...)
}
