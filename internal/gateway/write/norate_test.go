package write

import (
	"errors"
	"testing"
	"time"
)

func TestALaneThatStoresNothingRefusesOnlyAFlood(t *testing.T) {
	for points, floods := range map[int]bool{5000: false, 25_000: true} {
		l, refused, stalled := newLane(2*openingPoints), 0, 0
		for now := time.Duration(0); now < 20*time.Second; now += sweepEvery {
			l.add(&Post{Points: points}, now)
			l.sweep(now, func(_ *Post, err error) {
				if errors.Is(err, ErrOverloaded) {
					refused++
				} else {
					stalled++
				}
			})
		}
		if refused > 0 != floods || stalled == 0 {
			t.Errorf("of posts of %d points, %d were refused and %d ran out of time", points, refused, stalled)
		}
	}
}
