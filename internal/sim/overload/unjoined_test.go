package overload

import (
	"testing"
	"time"
)

// Each write is of another time, as in a shuffled backfill.
func TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs(t *testing.T) {
	onSeeds(t, 3, 3, func(r *rig) error {
		writes := agentWrites(200)
		next := func() request {
			req := writes()
			req.path += "?precision=s"
			return req
		}
		slowSyncs(r.Machines, 200*time.Millisecond)
		for _, c := range r.cores {
			c.Message, c.Slowness = 8*time.Millisecond, 25
		}
		r.Must(r.send(5*time.Second, 2, next).failures())
		return r.send(15*time.Second, 600, next).wantNone("failed, and not by a refusal", func(o outcome) bool { return o.failed() && !o.overloaded() })
	})
}
