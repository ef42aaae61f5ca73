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
func (s *syncs) note(took time.Duration, bytes int64, now time.Duration) {
	fixed := took - time.Duration(bytes)*slowestByte
	s.steady.Store(int64(min(s.last, fixed)))
	s.till.Store(int64(now + stuckAfter + took))
	s.last = fixed
}

// SlowSync returns how long even the smallest write to the log takes, if that is unusually long. It is zero if the disks of
// all peers are quick, as groups then commit without this one.
func (h *Host) SlowSync() time.Duration {
	s := &h.writer.syncs
	steady := time.Duration(s.steady.Load())
	if steady < slowSync || int64(h.rt.Now()) > s.till.Load() || h.peers.allQuick() {
		return 0
	}
	return steady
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
