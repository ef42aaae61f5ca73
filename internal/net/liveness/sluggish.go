package liveness

import (
	"slices"
	"time"
)

// A node whose threads wait for cores delays each hop of the writes and reads that it leads, and there are many. Its timers
// are late by as much, so it compares those with its peers'.
const (
	// A node is sluggish once its timers have been late by lateMargin and twice its peers' median, for slowAfter more than not.
	lateMargin = 2 * time.Millisecond
	// mostLate is the most that one timer counts for, so that a pause is not taken for a lack of cores.
	mostLate = 25 * time.Millisecond
	// lateSamples is about how many timers make the mean.
	lateSamples = 16
)

// lateness is the evidence that this node is sluggish.
type lateness struct {
	mean     time.Duration // zero until a timer has been late
	excess   time.Duration // up to twice slowAfter
	shared   bool          // the timers of most peers are late too, and about as much
	sluggish bool          // from when that reaches slowAfter until it is gone
}

// add takes how late the timer of an interval was, and the means of the peers that have told theirs. A verdict fades slowly, since
// the node may be short of cores only in bursts, or only while it leads. An idle node gathers no evidence.
func (l *lateness) add(late, interval time.Duration, others []time.Duration) {
	l.mean = max(l.mean+(min(late, mostLate)-l.mean)/lateSamples, 1)
	slices.Sort(others)
	l.shared = len(others) > 0 && others[len(others)/2] > lateMargin && l.mean <= lateMargin+2*others[len(others)/2]
	switch {
	case interval == PulseInterval && len(others) >= 2 && l.mean > lateMargin+2*others[len(others)/2]:
		l.excess = min(l.excess+interval, 2*slowAfter)
	case l.sluggish:
		l.excess -= interval / idleFade
	default:
		l.excess = max(l.excess-interval, 0)
	}
	l.sluggish = l.excess >= slowAfter || l.sluggish && l.excess > 0
}

// NoteTimer takes how late the timer of a beat was. In a large cluster, no verdict would be worth its elections.
func (ps *Pulses) NoteTimer(late, interval time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	var others []time.Duration
	for _, p := range ps.list {
		if !ps.large && p.watched && !p.unheard && p.late > 0 {
			others = append(others, p.late)
		}
	}
	ps.lateness.add(late, interval, others)
}

// Sluggish reports whether this node has long waited for cores far more than most of its peers. It then wants no lead.
func (ps *Pulses) Sluggish() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.lateness.sluggish
}

// AllWaitForCores reports whether most peers do so, and this node no more than they.
func (ps *Pulses) AllWaitForCores() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.lateness.shared
}
