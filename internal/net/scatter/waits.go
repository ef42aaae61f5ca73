package scatter

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// waits sums up how long some rounds have waited behind others' work.
//
// Among many calls, some always land behind another request's, however idle the other nodes are. So a round counts
// with a usual wait. But a few full nodes hold up a request as much as a full cluster does, so the longest waits
// count once they pass a Jam.
type waits struct{ usual, longest time.Duration }

// add takes a round's calls, and returns by how much they lengthen the request's wait.
func (w *waits) add(calls []time.Duration) time.Duration {
	const few = 7 // calls, of which the longest wait is the usual one
	if len(calls) == 0 {
		return 0
	}
	before, last := w.total(), len(calls)-1
	slices.Sort(calls)
	w.usual, w.longest = w.usual+calls[last-max(0, len(calls)-few)/3], w.longest+calls[last]
	return w.total() - before
}

func (w *waits) total() time.Duration { return max(w.usual, w.longest-tuning.Jam) }
