package sched

import "time"

// When returns the time, by a clock, of an event of which only the age is known. A pause between the two readings would shift the
// result by its length, so they are then taken again. The result is never too late.
func When(clock, age func() time.Duration) (at time.Duration) {
	const tries, prompt = 4, time.Millisecond
	for range tries {
		before := clock()
		if at = before - age(); clock()-before < prompt {
			break
		}
	}
	return at
}
