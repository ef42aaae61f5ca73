package gate

import (
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Long queries that share a node by class and by client all end about when the last does, and the largest go last in every
// round. So they stand in one line, oldest first. A flood would hold up the others in that line, so it is given up
// while the gate is jammed. journal/deadlines.md has the trials.

// A gate is jammed for tuning.Calm after a long query's step has waited for jamWait, and while such a query is jamAge old.
const jamWait, jamAge = 500 * time.Millisecond, 2 * time.Second

func (f *flow) isLong() bool { return admission.Long <= f.class() && f.class() < admission.Sizes }

func (g *Gate) jammed(now time.Duration) (jammed bool) {
	for _, f := range g.waiting {
		g.noteJam(f, f.waiters[0], now)
		jammed = jammed || f.isLong() && now-f.born() >= jamAge
	}
	return jammed || now < g.jamEnds
}

func (g *Gate) noteJam(f *flow, w *waiter, now time.Duration) {
	if f.isLong() && now-w.came >= jamWait {
		g.jamEnds = now + tuning.Calm
	}
}

// hasHalf reports whether the long queries of a flow's address hold half of the gate. In a jam, others' then go first.
// A flood may lie in several classes, and would otherwise get the share of each.
func (g *Gate) hasHalf(f *flow) bool { return f.long != nil && 2*f.long.Amount >= g.capacity }
