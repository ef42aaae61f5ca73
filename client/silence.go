package client

import (
	"math"
	"sync"
	"time"
)

const (
	leastSilence = 40 * time.Millisecond
	// slowHalfLife is how long a slow health check is remembered, once quicker answers come.
	slowHalfLife = 2 * time.Second
)

// silence decides how long a health check may go unanswered. On a quick network a paused node can be left
// after a few round trips. Where checks have been slow, a short limit would only double the load.
type silence struct {
	most  time.Duration
	fixed bool

	mu      sync.Mutex
	slowest time.Duration // of the recent round trips, as of seenAt
	seenAt  time.Time
}

func (s *silence) limit() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fixed || s.seenAt.IsZero() {
		return s.most
	}
	return min(leastSilence+2*s.slowest, s.most)
}

// saw notes how long an answer took. Only a health check can raise the limit, as other requests have work to do.
func (s *silence) saw(took time.Duration, check bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	took = min(took, s.most/2)
	switch {
	case s.seenAt.IsZero() || check && took >= s.slowest:
		s.slowest, s.seenAt = took, now
	case took < s.slowest:
		faded := float64(s.slowest) * math.Exp2(-float64(now.Sub(s.seenAt))/float64(slowHalfLife))
		s.slowest, s.seenAt = max(took, time.Duration(faded)), now
	}
}
