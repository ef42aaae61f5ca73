package api

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
)

// Each write that was refused in the last second widens the spread of refusals by spreadEach, up to widestSpread.
const spreadEach, widestSpread = 200 * time.Microsecond, 600 * time.Millisecond

// waves counts refused writes.
type waves struct {
	mu      sync.Mutex
	refused rate
}

// spread counts a refusal, and returns over how long a time such refusals should be spread.
func (w *waves) spread(now time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refused.add(now)
	return min(time.Duration(w.refused.perSecond(now))*spreadEach, widestSpread)
}

// scattering holds back the refusals of a crowd of writes, each for a random part of a second. Retry-After has only whole
// seconds, so senders that a pause has lined up would otherwise come back together every time, and get few writes through.
// A refusal that waits holds nothing but its connection.
func (s *server) scattering(serve handler) handler {
	return func(w *response, r *http.Request) error {
		began := s.Runtime.Now()
		err := serve(w, r)
		if errors.Is(err, write.ErrOverloaded) {
			now := s.Runtime.Now()
			if at := began + time.Duration(s.Runtime.Rand()%uint64(s.waves.spread(now))); at > now {
				_ = sched.Sleep(r.Context(), s.Runtime, at-now)
			}
		}
		return err
	}
}

// rate counts events by the second. It is not safe for concurrent use.
type rate struct {
	second       time.Duration
	this, before int
}

// add counts an event.
func (r *rate) add(now time.Duration) {
	r.roll(now)
	r.this++
}

// perSecond returns the count of this second or of the one before, whichever is higher.
func (r *rate) perSecond(now time.Duration) int {
	r.roll(now)
	return max(r.this, r.before)
}

func (r *rate) roll(now time.Duration) {
	switch gone := now - r.second; {
	case gone >= 2*time.Second:
		*r = rate{second: now}
	case gone >= time.Second:
		*r = rate{second: r.second + time.Second, before: r.this}
	}
}
