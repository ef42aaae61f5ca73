package liveness

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A disk need not stall to hold up every write that its node leads. One slow sync says nothing, and neither do syncs that
// are slow everywhere. So of two nodes that both write, one has a slow disk once its syncs have been far longer than the
// other's for slowAfter more than they have not.
const (
	slowAfter = 2 * time.Second
	// idleFade is how many times longer a verdict lasts while one of the two writes nothing.
	idleFade = 10
)

// slowness is the evidence that one disk is slower than another.
type slowness struct {
	excess time.Duration // up to twice slowAfter
	slow   bool          // from when that reaches slowAfter until it is gone
}

// add takes how long the syncs of both have taken in a stretch of time. Zero is for a disk that has written nothing.
func (s *slowness) add(disk, other, allowance, passed time.Duration) {
	switch {
	case disk == 0 || other == 0:
		s.excess -= passed / idleFade
	case disk > 25*time.Millisecond+3*other+allowance:
		s.excess += min(passed, IdleInterval)
	default:
		s.excess -= passed
	}
	s.excess = min(max(s.excess, 0), 2*slowAfter)
	s.slow = s.excess >= slowAfter || s.slow && s.excess > 0
}

// compareDisks needs the lock of the Pulses.
func (p *partner) compareDisks(own, allowance, passed time.Duration) {
	theirs := p.disk
	if !p.watched || p.unheard {
		theirs = 0
	}
	p.slower.add(theirs, own, allowance, passed)
	p.quicker.add(own, theirs, allowance, passed)
}

// SlowDisk reports whether this node's disk is slow beside those of two peers, and of more than it is quick beside.
//
// It is false until all nodes judge disks so, as one of release 0.6.1 would hand the leads straight back.
func (t *Table) SlowDisk() bool {
	if topo := t.topology(); topo == nil || !topo.Has(cluster.Version7) {
		return false
	}
	quicker := t.Pulses.matching(func(p *partner) bool { return p.watched && p.quicker.slow })
	return len(quicker) >= 2 && len(quicker) > len(t.Pulses.matching(func(p *partner) bool { return p.watched && p.slower.slow }))
}
