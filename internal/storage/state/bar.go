package state

import (
	"math"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A part can reach its leader long after its gateway has given up, and after the sender has deleted whatever it may have
// stored. So a delete begins with a Bar, after which the group takes a part only on word that its gateway still waited then.
//
// An erasure may yet fail, so its Bar states nothing for the barRecord. Each Delete or Replace that takes effect does.
// A group that takes devices logs a Bar that states their giver's erasures.

// Statement returns the rest of a Bar's entry.
func Statement(barred []Barred) []byte {
	data, _ := (&statement{barred}).MarshalMsg(msgp.AppendNil(nil)) // no field can fail to encode
	return data
}

func (*Bar) apply(s *State, rest []byte) *Result {
	s.LastBar = s.Applied
	s.recordBar(s.readStatement(rest))
	return &Result{}
}

func (s *State) recordBar(barred []Barred) {
	for _, b := range barred {
		for i := range b.Onsets {
			b.Onsets[i].Index = s.Applied
		}
	}
	s.bars.add(barred, s.reachedAt)
}

// readStatement takes what any release has put in the last bar.
func (s *State) readStatement(rest []byte) []Barred {
	var (
		stated statement
		former formerStatement
	)
	after, err := msgp.Skip(rest)
	if err != nil {
		return s.untimed(everything)
	}
	if _, err := msgp.Skip(after); err == nil { // so no list asks for more memory than it has bytes
		if _, err := stated.UnmarshalMsg(after); err == nil {
			return stated.Barred
		}
	}
	if _, err := former.UnmarshalMsg(rest); err == nil {
		return s.untimed(DeleteExtent(former.Selectors, former.Exact, former.First, former.Last))
	}
	return s.untimed(everything)
}

// untimed stands for erasures that had begun by the last bar.
func (s *State) untimed(extent Extent) []Barred {
	return []Barred{{extent, []Onset{{Moment: untimedMoment(s.group, s.LastBar), Index: s.LastBar}}}}
}

func untimedMoment(group cluster.GroupID, bar uint64) Moment {
	return Moment{Clock: uint64(group) + 1, Nanos: int64(bar)}
}

// now must not run under the lock.
func (s *State) now() time.Duration {
	if s.Clock == nil {
		return 0
	}
	return s.Clock.Now()
}

// Bars reports whether a delete has begun since a part was last known to be awaited. awaited is Write.Awaited.
func (c Counters) Bars(awaited uint64) bool { return awaited != 0 && awaited <= c.LastBar }

// ReceiptSearch returns an entry that changes nothing. It gets the receipt of a write, or else is stale.
func ReceiptSearch(id WriteID) *Write {
	return &Write{ID: id, Checked: math.MaxUint64, By: CopyWriter(math.MaxUint64)}
}

// BarredSince returns the erasures that were stated at an index or later, and that may have begun at a time of the Clock or later.
// Their ages are the most that this replica can vouch for.
func (s *State) BarredSince(index uint64, at time.Duration) []Barred {
	now := s.now()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bars.since(index, at, now)
}

// Unbarred returns those of another group's erasures that this one does not know of.
func (s *State) Unbarred(barred []Barred) []Barred {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(barred, s.bars.has)
}

func (e *ShareBars) apply(s *State, _ []byte) *Result {
	if s.SharesBars || s.LastBar > e.Checked {
		return &Result{Stale: true}
	}
	s.SharesBars, s.bars = true, nil
	s.bars.add(e.Barred, s.reachedAt)
	return &Result{}
}

func (e *AgeBars) apply(s *State, _ []byte) *Result {
	s.bars.date(e.Ages, s.reachedAt)
	s.bars.trim()
	return &Result{}
}

// AgesToLog returns those that have doubled since they were last logged.
func (s *State) AgesToLog() []Dating {
	now := s.now()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.bars.ages(now, func(o *Onset) bool {
		logged := time.Duration(o.AgeNanos)
		return logged < greatestAge && o.age(now) >= min(max(2*logged, firstLoggedAge), greatestAge)
	})
}

func (s *State) storedBars() []Barred {
	if !s.SharesBars {
		return nil
	}
	return s.bars
}

// restoreBars follows the counters.
func (s *State) restoreBars(stored []Barred) {
	if !s.SharesBars && s.LastBar != 0 {
		stored = s.untimed(everything)
	}
	s.bars = stored
	s.bars.meet(s.reachedAt)
}
