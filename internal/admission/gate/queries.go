package gate

import (
	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// QueriesWait reports whether a step of a query has been waiting for a core for longer than a turn should take.
func (c *Cores) QueriesWait() bool {
	if c.Waiters() == 0 {
		return false
	}
	for class := range admission.Class(admission.Sizes) {
		if c.turns.longestWait(class) >= tuning.LongTurn {
			return true
		}
	}
	return false
}

// QueriesRun reports whether queries have lately held more than a trace of the turns.
func (c *Cores) QueriesRun() bool {
	g := c.turns
	g.mu.Lock()
	defer g.mu.Unlock()
	g.account(g.rt.Now())
	var share int64
	for _, ofClass := range g.usage.shares[:admission.Sizes] {
		share += ofClass
	}
	return share > whole/200
}
