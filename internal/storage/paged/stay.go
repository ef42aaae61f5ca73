package paged

import (
	"sync/atomic"
	"time"
)

// waryFor is how long nothing is read for later rounds, once such bytes have been lost. Trying again wastes about one cache of reads.
const waryFor = 8 * time.Second

// stays watches whether the bytes that a session reads for a query's later rounds are still there when those come.
// No rate of reads tells that, as it depends on what they replace and on the time between rounds.
type stays struct {
	sessions   atomic.Uint32 // numbers those that read for later
	used, lost atomic.Int64  // such bytes, since they were last judged
	waryUntil  atomic.Int64
}

// touch notes that a session uses an extent.
func (s *stays) touch(e *extent, session uint32) {
	if by := e.early.Load(); by != 0 && by != session && e.early.Swap(0) != 0 {
		s.used.Add(int64(len(e.data)))
	}
}

// drop notes that an extent leaves the cache.
func (s *stays) drop(e *extent) {
	if e.early.Swap(0) != 0 {
		s.lost.Add(int64(len(e.data)))
	}
}

// lasts reports whether new bytes stay long enough for a query's later rounds. It takes no lock.
func (p *Pager) lasts() bool {
	s, now := &p.cache.stays, int64(p.rt.Now())
	if s.lost.Load() > min(p.cache.limit.Load()/16, inFlight) && 3*s.lost.Swap(0) > s.used.Swap(0) {
		s.waryUntil.Store(now + int64(waryFor))
	}
	return now >= s.waryUntil.Load()
}
