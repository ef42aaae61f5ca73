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

// add counts a bundle that may wait until some moment, and reports whether no more are expected.
func (c *bundleCount) add(due, every time.Duration) (all bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if passed := due - c.due; passed > every/2 {
		if c.expected = c.come; passed > 3*every/2 {
			c.expected = 0
		}
		c.due, c.come = due, 0
	}
	c.come++
	return c.come >= c.expected
}
