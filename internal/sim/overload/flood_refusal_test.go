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
	expectBug(t, "k16_k37_flood_ends_in_timeouts", 12, 12, func(r *rig) error {
		return r.floodOfMessages().wantNone("failed, and not by an early refusal", outcome.failedLate)
	})
}

func TestLittleOfAFloodThroughManyGatewaysFailsLate(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateOn(seed, 12, 12, func(r *rig) {
			all := r.floodOfMessages()
			if others := slices.DeleteFunc(slices.Clone(all), outcome.failedLate); len(others) < len(all)*97/100 {
				r.Must(all.wantNone("failed, and not by an early refusal", outcome.failedLate))
			}
		})
	})
}
