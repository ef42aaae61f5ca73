package liveness

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

// A node whose threads wait for cores delays each hop of the writes and reads that it leads, and there are many. Its timers
// are late by as much, so it compares those with its peers'. They are also late while its own work fills its cores, as
// in a seal. That is no evidence, since the work would go with its leads, and begin again.
const (
	// A node is sluggish once its timers have been late by lateMargin and twice its peers' median, for slowAfter more than not.
	lateMargin = 2 * time.Millisecond
	// mostLate is the most that one timer counts for, so that a pause is not taken for a lack of cores.
	mostLate = 25 * time.Millisecond
	// lateSamples is about how many timers make the mean.
	lateSamples = 16
	// weighEvery is how often a node looks how much of its cores it uses.
	weighEvery = 500 * time.Millisecond
)

// lateness is the evidence that this node is sluggish.
type lateness struct {
	mean     time.Duration // zero until a timer has been late
	excess   time.Duration // up to twice slowAfter
	shared   bool          // the timers of most peers are late too, and about as much
	sluggish bool          // from when that reaches slowAfter until it is gone

	loaded         bool // it has just used over half of its cores
	weighedAt, cpu time.Duration
}

// weigh takes the process's CPU time so far.
func (l *lateness) weigh(now, cpu time.Duration, cores int) {
	l.loaded = 2*(cpu-l.cpu) > (now-l.weighedAt)*time.Duration(cores)
	l.weighedAt, l.cpu = now, cpu
}

// add takes how late the timer of an interval was, and the means of the peers that have told theirs. A verdict fades slowly, since
// the node may be short of cores only in bursts, or only while it leads. An idle node gathers no evidence.
func (l *lateness) add(late, interval time.Duration, others []time.Duration) {
	l.mean = max(l.mean+(min(late, mostLate)-l.mean)/lateSamples, 1)
	slices.Sort(others)
	worse := len(others) > 0 && l.mean > lateMargin+2*others[len(others)/2]
	l.shared = len(others) > 0 && others[len(others)/2] > lateMargin && !worse
	switch {
	case interval == PulseInterval && !l.loaded && len(others) >= 2 && worse:
		l.excess = min(l.excess+interval, 2*slowAfter)
	case l.sluggish:
		l.excess -= interval / idleFade
	default:
		l.excess = max(l.excess-interval, 0)
	}
	l.sluggish = l.excess >= slowAfter || l.sluggish && l.excess > 0
}

// NoteTimer takes how late the timer of a beat was. In a large cluster, no verdict would be worth its elections.
func (t *Table) NoteTimer(late, interval time.Duration) {
	ps := &t.Pulses
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if now := t.rt.Now(); now-ps.lateness.weighedAt >= weighEvery {
		ps.lateness.weigh(now, sched.CPUTime(t.rt), t.cfg.Cores)
	}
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

// Loaded reports whether this node has just used over half of its cores.
func (ps *Pulses) Loaded() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.lateness.loaded
}

// AllWaitForCores reports whether most peers do so, and this node no more than they.
func (ps *Pulses) AllWaitForCores() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.lateness.shared
}
