package api

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/gateway/write"
)

// Each write that was refused in the last second widens the spread of refusals by spreadEach, up to widestSpread.
const spreadEach, widestSpread = 200 * time.Microsecond, 600 * time.Millisecond

const (
	// Refusals are a crowd's if a second has over crowdRefusals of them, and over one for each storedPerRefusal stored writes.
	crowdRefusals, storedPerRefusal = 100, 4
	// longestRetryAfter is in seconds.
	longestRetryAfter = 10
)

// waves counts refused writes. Refusing takes cores too, and a large enough crowd that comes back each second leaves none
// for storing. So each second of a crowd's refusals adds one to the longest Retry-After, and each other second takes one off.
type waves struct {
	stored atomic.Int64 // since judged

	mu      sync.Mutex
	refused rate
	judged  time.Duration
	extra   uint64 // seconds that a sender may be told to wait beyond the first
}

// refuse counts a refusal. It returns over how long a time such refusals should be spread, and the longest Retry-After.
func (w *waves) refuse(now time.Duration) (spread time.Duration, seconds uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refused.add(now)
	refused := w.refused.perSecond(now)
	if gone := uint64((now - w.judged) / time.Second); gone > 0 {
		if stored := uint64(w.stored.Swap(0)) / gone; refused > crowdRefusals && uint64(refused)*storedPerRefusal > stored {
			w.extra = min(w.extra+1, longestRetryAfter-1)
		} else {
			w.extra -= min(w.extra, gone)
		}
		w.judged = now
	}
	return min(time.Duration(refused)*spreadEach, widestSpread), 1 + w.extra
}

// linger holds back the 503 of a write, once, until its sender has had time to leave.
//
// The refusals of a crowd wait longer, each for a random part of a second. Retry-After has only whole seconds, so senders
// that a pause has lined up would otherwise come back together every time, and get few writes through.
func (s *server) linger(w *response, p *post, refusal error) {
	if p.lingered {
		return
	}
	p.lingered = true
	wait := closeGrace
	if p.Withdraws { // it may be waiting to try another node
		wait = 0
	}
	if errors.Is(refusal, write.ErrOverloaded) {
		spread, seconds := s.waves.refuse(s.Runtime.Now())
		random := s.Runtime.Rand()
		w.Header().Set("Retry-After", strconv.FormatUint(1+random>>32%seconds, 10))
		wait = max(wait, time.Duration(random%uint64(spread)))
	}
	_ = sched.Sleep(w.request.Context(), s.Runtime, p.began+wait-s.Runtime.Now())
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
