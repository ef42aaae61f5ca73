package control

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
)

// sharedClock is a node's estimate of the control leader's clock. Nodes that act on the same tick share messages and syncs,
// and machines' own clocks are seldom close enough for that. An error costs only CPU time.
type sharedClock struct {
	mu      locks.Mutex[sharedClock]
	offset  time.Duration // to add to this node's clock
	heardAt time.Duration
}

// readingLife is how long the best reading counts. After that the clocks may have drifted, or the leader changed.
const readingLife = 2 * time.Second

// hear keeps the reading that was least delayed on its way.
func (b *sharedClock) hear(leader, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if offset := leader - now; offset > b.offset || b.heardAt == 0 || now-b.heardAt > readingLife {
		b.offset, b.heardAt = offset, now
	}
}

// UntilTick returns how long it is until the control leader's clock is next at phase past a multiple of every.
func (c *Client) UntilTick(every, phase time.Duration) time.Duration {
	c.clock.mu.Lock()
	defer c.clock.mu.Unlock()
	past := (c.cfg.Runtime.Now() + c.clock.offset - phase) % every
	return every - (past+every)%every
}

// news is the state's, with this node's clock.
func (s *Service) news(version, clock uint64) *news {
	n := s.state.news(version, clock)
	now := s.cfg.Runtime.Now()
	n.ClockNanos, n.TickNanos = int64(now), int64(s.needs.longest(now))
	return n
}
