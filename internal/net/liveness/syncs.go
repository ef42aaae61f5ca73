package liveness

import "time"

// UsualSync is the most that a sync of the log usually takes. Callers allow for that anyway.
const UsualSync = 100 * time.Millisecond

// SlowSync returns how long a sync takes that a commit may have to wait for, given this node's, if that is unusually long.
// It is zero if only one node's disk is slow, as groups then commit without it.
func (ps *Pulses) SlowSync(own time.Duration) time.Duration {
	if own > 0 && ps.allQuick() {
		own = 0
	}
	return max(own, time.Duration(ps.slowSync.Load()))
}

// compareSyncs notes the second slowest of the peers' syncs. It needs ps.mu.
func (ps *Pulses) compareSyncs() {
	var slowest, second time.Duration
	for _, p := range ps.list {
		if p.watched && !p.unheard {
			slowest, second = max(slowest, p.slowSync), max(second, min(slowest, p.slowSync))
		}
	}
	ps.slowSync.Store(int64(second))
}

// allQuick is false for a node that has no peers.
func (ps *Pulses) allQuick() (quick bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if p.watched && p.disk >= UsualSync {
			return false
		}
		quick = quick || p.watched
	}
	return quick
}
