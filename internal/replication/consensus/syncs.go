package consensus

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/net/liveness"
)

const (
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
	if steady < liveness.UsualSync || int64(now) > s.till.Load() {
		return 0
	}
	return steady
}

// SlowSync returns how long a sync takes that a commit may have to wait for, if that is unusually long. It is zero if only
// one node's disk is slow, as groups then commit without it.
func (h *Host) SlowSync() time.Duration {
	return h.peers.Pulses.SlowSync(h.writer.syncs.slow(h.rt.Now()))
}
