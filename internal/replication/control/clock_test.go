package control

import (
	"testing"
	"time"
)

func TestTheSharedClockKeepsTheLeastDelayedReading(t *testing.T) {
	const ms = time.Millisecond
	var c sharedClock
	for _, step := range []struct{ now, leader, want time.Duration }{
		{1000 * ms, 495 * ms, -505 * ms},
		{1100 * ms, 599 * ms, -501 * ms},
		{1200 * ms, 670 * ms, -501 * ms},
		{4000 * ms, 20 * ms, -3980 * ms}, // another leader
	} {
		c.hear(step.leader, step.now)
		if c.offset != step.want {
			t.Errorf("at %v the offset is %v, want %v", step.now, c.offset, step.want)
		}
	}
}
