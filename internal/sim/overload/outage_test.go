package overload

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// Calls to paused nodes hang, as they would in a long queue.
func TestWritesGoOnAtOnceAfterAnOutage(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			w, large := r.World, r.writes()
			next := func() request {
				req := []func() request{large, smallWrite, smallWrite, smallWrite}[w.Rand.IntN(4)]()
				req.client = "agent"
				return req
			}
			r.offer(time.Second, &stream{rate: 30, next: next})
			away := r.Machines[:nodes/2]
			r.gateways = r.gateways[nodes/2:]
			for _, m := range away {
				m.Process.Pause()
			}
			for end := w.Now() + w.Between(2*time.Second, 9*time.Second); w.Now() < end; r.Sleep(w.Between(0, 20*time.Millisecond)) {
				r.start(next(), func(outcome) {})
			}
			for _, m := range away {
				m.Process.Resume()
			}
			r.Await(time.Minute, r.ready)
			after := &stream{rate: 30, next: next}
			r.offer(4*time.Second, after)
			if len(after.refused) > 0 || slowest(after.answered) > time.Second {
				w.Failf("%d were refused, and the slowest of %d took %v", len(after.refused), len(after.answered), slowest(after.answered))
			}
		})
	})
}

// Calls to dead nodes fail at once. The writes wait all the same, for the one call to the control group that they share.
func TestWritesThatWaitForADeadControlGroupAreNoOverload(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			w, sent, refused := r.World, 0, 0
			next := func() request {
				sent++
				return request{"agent", "/write", fmt.Sprintf("m,id=%d v=1 %d", sent%devices, sent)}
			}
			r.offer(time.Second, &stream{rate: 30, next: next})
			var dead []*sim.Machine
			for _, id := range r.topology.Control.Replicas[:2] {
				dead = append(dead, r.Machines[id-1])
				r.Machines[id-1].Kill()
			}
			r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return slices.Contains(dead, m) })[:1]
			if seed%2 == 0 { // most replicas then answer pings, but by the restart rule they wait for the last
				dead[1].Start()
				dead = dead[:1]
			}
			for end := w.Now() + 12*time.Second; w.Now() < end; r.Sleep(w.Between(0, 60*time.Millisecond)) {
				r.start(next(), func(o outcome) {
					if strings.Contains(o.text, `"code":"overloaded"`) {
						refused++
					}
				})
			}
			for _, m := range dead {
				m.Start()
			}
			r.Await(time.Minute, r.ready)
			after := &stream{rate: 30, next: next}
			r.offer(4*time.Second, after)
			if refused > 0 || len(after.refused) > 0 || slowest(after.answered) > time.Second {
				w.Failf("%d were refused in the outage and %d after it, when the slowest took %v", refused, len(after.refused), slowest(after.answered))
			}
		})
	})
}

// A chart is judged after a sixth of its timeout, which can be before those that run seem to hang.
func TestChartsThatWaitForADeadControlGroupAreNoOverload(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			hasty := func() request {
				req := r.dashboard()
				req.body = strings.Replace(req.body, "{", `{"timeout":"1s",`, 1)
				return req
			}
			dead := r.topology.Control.Replicas[:len(r.topology.Control.Replicas)/2+1]
			for _, id := range dead {
				r.Machines[id-1].Kill()
			}
			r.gateways = slices.DeleteFunc(slices.Clone(r.gateways), func(m *sim.Machine) bool { return slices.Contains(dead, m.ID) })[:1]
			r.Sleep(time.Second)
			r.do(hasty()) // by which the gateway learns of it
			for range 3 {
				r.Sleep(5 * time.Second)
				open := 0
				for range 2000 {
					open++
					r.start(hasty(), func(o outcome) {
						if open--; !strings.Contains(o.text, `"unreachable"`) {
							r.World.Failf("after %v: %.400s", o.took, o.text)
						}
					})
				}
				r.Await(time.Minute, func() error { return stillOpen(open) })
			}
		})
	})
}

// burstAtPausedControl sends charts before any ping has told their gateway of the pause. Each must name its ranges.
func (r *rig) burstAtPausedControl() error {
	paused := r.topology.Control.Replicas[:len(r.topology.Control.Replicas)/2+1]
	r.gateways = slices.DeleteFunc(slices.Clone(r.gateways), func(m *sim.Machine) bool { return slices.Contains(paused, m.ID) })[:1]
	r.send(10*time.Second, 2, r.dashboard)
	for _, id := range paused {
		r.Machines[id-1].Process.Pause()
	}
	return r.send(time.Second/2, 1000, func() request {
		req := r.dashboard()
		req.body = strings.Replace(req.body, "{", `{"timeout":"1s",`, 1)
		return req
	}).wantNone("name no ranges", func(o outcome) bool { return !strings.Contains(o.text, `"unreachable"`) })
}

func TestChartsThatWaitForAJustPausedControlGroupNameTheirRanges(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			r.Must(r.burstAtPausedControl())
		})
	})
}

func TestChartsNameTheirRangesAlsoWhereMessagesAreLate(t *testing.T) {
	t.Parallel()
	expectBug(t, "dead_control_passes_for_overload", `\d+ of \d+ name no ranges, .* the first: 503 \{"code":"overloaded".*`, nodes, 12, func(r *rig) error {
		r.loadHistory()
		r.Network.MinDelay, r.Network.MaxDelay = 30*time.Millisecond, 60*time.Millisecond
		return r.burstAtPausedControl()
	})
}

// A wedged leader answers pings, and keeps its leads for two seconds. The writes that wait for it could fill every door.
func TestAWedgedLeaderGetsNoWriteRefused(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			w, victim := r.World, r.Machines[seed%nodes]
			next := agentWrites(1000)
			r.gateways = []*sim.Machine{r.Machines[(seed+1)%nodes]}
			before := &stream{rate: 60, next: next}
			r.offer(time.Second, before)
			victim.Wedge(func(id cluster.GroupID) bool { return id != cluster.ControlGroup })
			during := &stream{rate: 60, next: next}
			r.offer(4*time.Second, during)
			victim.Wedge(nil)
			if refused := len(before.refused) + len(during.refused); refused > 0 || slowest(during.answered) < time.Second {
				w.Failf("%d were refused, and the slowest of %d took %v", refused, len(during.answered), slowest(during.answered))
			}
		})
	})
}

// Here messages are most of the work, as they are in a large cluster. A flood, or the rush after an outage, makes all of
// them late, and taking that for an outage would cost more than storing the writes does.
func TestLateMessagesAreNoOutage(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateOn(seed, 12, 24, func(r *rig) {
			for _, c := range r.cores {
				c.Message = 8 * time.Millisecond
			}
			w, sent := r.World, 0
			next := func() request {
				var body strings.Builder
				sent++
				for d := range 40 {
					fmt.Fprintf(&body, "m,id=%d v=1 %d\n", d, sent)
				}
				return request{"agent", "/write", body.String()}
			}
			const capacity = 60.0 // the cores could take the messages of a few more
			const rate = 0.7 * capacity
			// keepWriting returns how many writes a second were stored meanwhile.
			keepWriting := func(rate float64, lasting time.Duration) float64 {
				stored := 0
				for end := w.Now() + lasting; w.Now() < end; r.Sleep(time.Duration(w.Rand.ExpFloat64() / rate * float64(time.Second))) {
					r.start(next(), func(o outcome) {
						if o.status < 300 {
							stored++
						}
					})
				}
				return float64(stored) / lasting.Seconds()
			}
			keepWriting(3*capacity, 5*time.Second)
			if stored := keepWriting(3*capacity, 5*time.Second); stored < 0.85*capacity {
				w.Failf("%.0f a second were stored in a flood", stored)
			}
			for _, m := range r.Machines[1:] {
				m.Process.Pause()
			}
			keepWriting(rate, 5*time.Second)
			for _, m := range r.Machines[1:] {
				m.Process.Resume()
			}
			keepWriting(rate, 15*time.Second)
			after := &stream{rate: rate, next: next}
			r.offer(2*time.Second, after)
			if len(after.refused) > 0 || slowest(after.answered) > time.Second {
				w.Failf("%d were refused, and the slowest of %d took %v", len(after.refused), len(after.answered), slowest(after.answered))
			}
		})
	})
}

// To a node that was paused, all its calls look as if they had waited in a long queue.
func TestANodeTakesItsOwnPauseForNoOverload(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			w := r.World
			r.loadHistory()
			r.slowDisks()
			for _, m := range r.Machines {
				r.gateways = []*sim.Machine{m}
				open, failed := 0, 0
				for range 20 {
					open++
					r.start(r.dashboard(), func(o outcome) {
						open--
						if o.status >= 300 {
							failed++
						}
						if o.status >= 300 && !strings.Contains(o.text, `"unreachable"`) {
							w.Failf("after %v: %.400s", o.took, o.text)
						}
					})
					r.Sleep(w.Between(0, 4*time.Millisecond))
				}
				m.Process.Pause()
				r.Sleep(w.Between(5*time.Second, 7*time.Second))
				m.Process.Resume()
				r.Await(time.Minute, func() error { return stillOpen(open) })
				if failed == 0 {
					w.Failf("the pause caught no chart")
				}
				r.Await(time.Minute, r.ready)
				r.Sleep(3 * time.Second)
			}
		})
	}
	sim.Seeds(t, 2, run)
	sim.Replay(t, run, 30015)
}

// agentWrites makes requests of so many new lines, of 40 devices. It takes at most 1,000.
func agentWrites(lines int) func() request {
	sent := 0
	return func() request {
		var body strings.Builder
		sent++
		for i := range lines {
			fmt.Fprintf(&body, "m,id=%d a=1,b=2,c=3,d=4,e=5 %d\n", i%40, sent*1000+i)
		}
		return request{"agent", "/write", body.String()}
	}
}

// Nodes that start together are short of cores and have no leader, and their clients have been waiting.
func TestChartsThatMeetARestartOfAllNodesAreNoOverload(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 16, func(r *rig) error {
		r.loadHistory()
		shared := sim.NewCores(2)
		shared.Message = 2 * time.Millisecond
		for i, m := range r.Machines {
			m.Kill()
			r.cores[i] = shared
		}
		for _, m := range r.Machines {
			m.Start()
		}
		for _, m := range r.Machines {
			for r.running[m.Process] == nil {
				r.Sleep(time.Millisecond)
			}
		}
		return r.send(time.Second, 150, r.dashboard).wantNone("were refused as overloaded", outcome.overloaded)
	})
}
