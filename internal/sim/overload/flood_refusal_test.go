package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// floodOfMessages offers ten times the capacity. Messages are most of the work, and each gateway sees little of the flood.
func (r *rig) floodOfMessages() outcomes {
	r.loadHistory()
	for _, c := range r.cores {
		c.Message = 20 * time.Millisecond
	}
	r.Must(r.send(3*time.Second, 5, r.dashboard).failures())
	return r.send(8*time.Second, 300, r.dashboard)
}

func (o outcome) failedLate() bool { return o.failed() && (o.late() || !o.overloaded()) }

func TestAFloodThroughManyGatewaysIsRefusedEarly(t *testing.T) {
	t.Parallel()
	expectBug(t, "k16_k37_flood_ends_in_timeouts", `\d{1,3} of \d+ failed, .* the first: 503 .*`, 12, 12, func(r *rig) error {
		return r.floodOfMessages().wantNone("failed, and not by an early refusal", outcome.failedLate)
	})
}

func TestLittleOfAFloodThroughManyGatewaysFailsLate(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateOn(seed, 12, 12, func(r *rig) { r.Must(r.floodOfMessages().wantFewLate(3)) })
	})
}

func TestAFloodOfWhichNothingIsAnsweredStaysRefused(t *testing.T) {
	t.Parallel()
	onSeeds(t, 12, 12, func(r *rig) error { return r.floodFilledCores().wantFewLate(6) })
}

// On these seeds most gateways heard no reply at all, and took that for an outage.
func TestAFloodOfWhichNothingIsAnsweredStaysRefusedWhateverTheSeed(t *testing.T) {
	t.Parallel()
	sim.Replay(t, func(seed uint64) sim.Result {
		return simulateOn(seed, 12, 12, func(r *rig) { r.Must(r.floodFilledCores().wantFewLate(6)) })
	}, 30017, 30018, 30023, 30024, 30027, 30031)
}

// floodFilledCores has all nodes share two cores, which a light load's messages have already filled.
func (r *rig) floodFilledCores() outcomes {
	r.loadHistory()
	shared := sim.NewCores(2)
	shared.Message = 8 * time.Millisecond
	for _, m := range r.Machines {
		m.Process.Cores = shared
	}
	r.send(3*time.Second, 5, r.dashboard)
	return r.send(12*time.Second, 300, r.dashboard)
}

func (all outcomes) wantFewLate(percent int) error {
	if others := slices.DeleteFunc(slices.Clone(all), outcome.failedLate); len(others) >= len(all)*(100-percent)/100 {
		return nil
	}
	return all.wantNone("failed, and not by an early refusal", outcome.failedLate)
}

// Nodes that take their own full cores for the others' silence keep them full, with pings and searches for leaders.
func TestCoresThatMessagesHaveFilledComeFreeAfterAFlood(t *testing.T) {
	t.Parallel()
	onSeeds(t, 12, 12, func(r *rig) error {
		r.floodFilledCores()
		r.Sleep(10 * time.Second)
		for range 5 {
			if o := r.do(r.dashboard()); o.failed() {
				return outcomes{o}.failures()
			}
		}
		return nil
	})
}
