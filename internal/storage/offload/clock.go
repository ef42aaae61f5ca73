package offload

import (
	"cmp"
	"context"
	"time"
)

// checkClockEvery is also the error that goes uncorrected.
const checkClockEvery = time.Minute

// clockCheck is a comparison of this node's wall clock with the others'.
type clockCheck struct {
	at    time.Duration
	wall  time.Time
	ahead time.Duration
}

// now returns the time by which slices are due. It is the cluster's, so one wrong clock moves none.
func (s *Service) now(ctx context.Context) int64 {
	next := clockCheck{at: s.Runtime.Now(), wall: s.Runtime.Wall().Round(0)}
	last := s.clock.Load()
	if last != nil {
		passed := next.at - last.at
		jump := next.wall.Sub(last.wall) - passed
		if next.ahead = last.ahead + jump; passed < checkClockEvery && jump.Abs() < checkClockEvery {
			return next.wall.Add(-last.ahead).UnixNano()
		}
	}
	if ahead, err := s.Home.ClockError(ctx); err == nil {
		next.ahead = ahead.Truncate(checkClockEvery)
		s.clock.Store(&next)
	}
	return next.wall.Add(-next.ahead).UnixNano()
}

// checkedNow is now by the last comparison, so it never waits.
func (s *Service) checkedNow() int64 {
	return s.Runtime.Wall().Add(-cmp.Or(s.clock.Load(), new(clockCheck)).ahead).UnixNano()
}
