package consensus

import (
	"sync/atomic"
	"time"
)

const (
	// slowSync is the most that is usual. Callers allow for that anyway.
	slowSync = 100 * time.Millisecond
	// slowestByte is what a byte of the log takes on the slowest disk that might be merely full of writes.
	slowestByte = time.Microsecond
)

// syncs follows the part of the log's writes that their size does not explain, and that fewer entries would not shorten.
type syncs struct {
	last         time.Duration // belongs to the writer
	steady, till atomic.Int64  // durations
}

// note is for a write that has just ended. One slow write may be chance, so it takes two in a row.
// Size explains far less on most disks, so what smaller writes have shown holds until a write is quicker, or mostly size.
func (s *syncs) note(took time.Duration, bytes int64, now time.Duration) {
	fixed := took - time.Duration(bytes)*slowestByte
	shown := min(time.Duration(s.steady.Load()), took, 2*fixed)
	s.steady.Store(int64(max(shown, min(s.last, fixed))))
	s.till.Store(int64(now + stuckAfter + took))
	s.last = fixed
}

// slow returns how long even the smallest write to the log takes, if that is unusually long.
func (s *syncs) slow(now time.Duration) time.Duration {
	steady := time.Duration(s.steady.Load())
	if steady < slowSync || int64(now) > s.till.Load() {
		return 0
	}
	return steady
}

// SlowSync returns how long a sync takes that a commit may have to wait for, if that is unusually long. It is zero if only
// one node's disk is slow, as groups then commit without it.
func (h *Host) SlowSync() time.Duration {
	own := h.writer.syncs.slow(h.rt.Now())
	if own > 0 && h.peers.allQuick() {
		own = 0
	}
	return max(own, time.Duration(h.peers.slowSync.Load()))
}

// compareSyncs notes the second slowest of the peers' syncs. It needs ps.mu.
func (ps *peers) compareSyncs() {
	var slowest, second time.Duration
	for _, p := range ps.list {
		if p.watched && !p.unheard {
			slowest, second = max(slowest, p.slowSync), max(second, min(slowest, p.slowSync))
		}
	}
	ps.slowSync.Store(int64(second))
}

// allQuick is false for a node that has no peers.
func (ps *peers) allQuick() (quick bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if p.watched && p.disk >= slowSync {
			return false
		}
		quick = quick || p.watched
	}
	return quick
}
