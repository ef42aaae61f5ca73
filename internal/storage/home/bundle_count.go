package home

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
)

// bundleCount ends the wait for a tick's bundles once as many have come as on the tick before.
type bundleCount struct {
	mu             locks.Mutex[bundleCount]
	due            time.Duration // when the wait ends at the latest
	expected, come int
}

// add counts a bundle that may wait until some moment, and reports whether it is the first, and whether no more are expected.
func (c *bundleCount) add(due, every time.Duration) (first, all bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if passed := due - c.due; passed > every/2 {
		c.expected, c.come, c.due = c.come, 0, due
		if passed > 3*every/2 {
			c.expected = 0
		}
	}
	c.come++
	return c.come == 1, c.come >= c.expected
}

// countBundle is for any part of a bundle, once all have been offered to their groups.
func (s *Service) countBundle(d *delivery) {
	if d.Header.TravelNanos <= 0 {
		return
	}
	wait := d.replica.gatherTime(&d.Header)
	if wait == 0 {
		return
	}
	first, all := s.bundles.add(s.Runtime.Now()+wait, time.Duration(d.Header.TickNanos))
	if first {
		s.Host.BeginTick(wait)
	}
	if all {
		s.Host.EndGathering(wait)
	}
}
