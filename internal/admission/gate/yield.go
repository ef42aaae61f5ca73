package gate

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

// Long chores pause while queries queue for the cores. A node's chores pause for at most MostYield more than they have
// been free to run. So a burst has the cores to itself, and under a lasting flood the chores go on at half speed.

const (
	// MostYield is how long a burst may hold up a chore.
	MostYield = 10 * time.Second

	// queueMemory spans the gaps between the rounds of queries.
	queueMemory = 100 * time.Millisecond
	// yieldStep is the length of one pause.
	yieldStep = 20 * time.Millisecond
)

// yielding is what a node's chores share.
type yielding struct {
	mu          locks.Mutex[yielding]
	queuedUntil time.Duration
	pausedUntil time.Duration
	owed        time.Duration // the time of pauses, less that between them, as of pausedUntil
}

// QueriesQueue reports whether QueriesWait has lately held. c may be nil.
func (c *Cores) QueriesQueue() bool {
	if c == nil {
		return false
	}
	now, waiting := c.rt.Now(), c.QueriesWait()
	y := &c.yielding
	y.mu.Lock()
	defer y.mu.Unlock()
	if waiting {
		y.queuedUntil = now + queueMemory
	}
	return now < y.queuedUntil
}

// Yield is called between the steps of a long chore, which holds no turn. It fails only when ctx has ended. c may be nil.
func (c *Cores) Yield(ctx context.Context) error {
	return c.YieldWhile(ctx, func() bool { return true })
}

// YieldWhile is Yield for a chore that can become urgent.
func (c *Cores) YieldWhile(ctx context.Context, canWait func() bool) error {
	for c.QueriesQueue() && canWait() {
		pause := c.yielding.pause(c.rt.Now())
		if pause == 0 {
			break
		}
		if err := sched.Sleep(ctx, c.rt, pause); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pause returns what is left of the pause that is under way, or begins one if the chores can bear it.
func (y *yielding) pause(now time.Duration) time.Duration {
	y.mu.Lock()
	defer y.mu.Unlock()
	if now < y.pausedUntil {
		return y.pausedUntil - now
	}
	owed := max(0, y.owed-(now-y.pausedUntil)) + yieldStep
	if owed > MostYield {
		return 0
	}
	y.owed, y.pausedUntil = owed, now+yieldStep
	return yieldStep
}
