package cluster

import "time"

// NearPresent returns the times of live points: a window either side of now, or if windows are short, as many of them
// as fit in a day, up to 32.
func (t *Topology) NearPresent(now int64) (first, last int64) {
	const day, century = int64(24 * time.Hour), int64(100 * 365 * 24 * time.Hour)
	reach := max(min(t.SliceNanos, century), 32*min(t.SliceNanos, day/32))
	return now - reach, now + reach
}
