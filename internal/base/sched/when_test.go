package sched

import (
	"testing"
	"time"
)

func TestAPauseBeforeAnyReadingShiftsNoEvent(t *testing.T) {
	const event = time.Second
	for pauseBefore := range 4 {
		now, readings := 2*event, 0
		clock := func() time.Duration {
			if readings == pauseBefore {
				now += time.Minute
			}
			readings++
			return now
		}
		if at := When(clock, func() time.Duration { return clock() - event }); at != event {
			t.Errorf("with a pause before reading %d, the event is at %v, want %v", pauseBefore, at, event)
		}
	}
}
