package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Until there has been a ShareBars, no checkpoint has the record of bars. A replica that starts from one puts in a guess:
// that its last bar named everything. The record of any replica that has come as far is as safe, and may be exact.

// guess returns the latest such guess in a record, and the place of its extent. Its Nanos are zero if there is none.
func (s *State) guess(r barRecord) (latest Moment, at int) {
	latest = untimedMoment(s.group, 0)
	if at = r.find(everything); at >= 0 {
		for _, o := range r[at].Onsets {
			if o.Moment.SameClock(latest) {
				latest.Nanos = max(latest.Nanos, o.Moment.Nanos)
			}
		}
	}
	return latest, at
}

// LacksBars reports whether another replica may have a better record.
func (s *State) LacksBars() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lacksBars()
}

func (s *State) lacksBars() bool {
	if s.SharesBars || s.barsLostAt == 0 {
		return false
	}
	guess, _ := s.guess(s.bars)
	return guess.Nanos != 0 && uint64(guess.Nanos) <= s.barsLostAt // a later one is a bar that stated nothing
}

// RegainBars takes the record of a replica that had applied an index, in place of the guess.
func (s *State) RegainBars(barred []Barred, applied uint64) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	own, at := s.guess(s.bars)
	if theirs, _ := s.guess(barred); !s.lacksBars() || applied < s.barsLostAt || theirs.Nanos >= own.Nanos {
		return
	}
	s.bars[at].Onsets = slices.DeleteFunc(s.bars[at].Onsets, func(o Onset) bool { return o.Moment == own })
	if len(s.bars[at].Onsets) == 0 {
		s.bars = slices.Delete(s.bars, at, at+1)
	}
	s.bars.add(barred, now)
}

// bequest is the record that a child's first state lacks. It is as of the split, since the parent's later erasures and
// transfers are not the child's. It is not replicated.
type bequest struct {
	split cluster.Split
	bars  barRecord
}

func (s *State) bequeathBars(split cluster.Split, bare bool) {
	if s.bequest = (bequest{split: split}); s.SharesBars || bare {
		return
	}
	for _, b := range s.bars {
		b.Onsets = slices.Clone(b.Onsets)
		for i, o := range b.Onsets {
			if o.Moment.SameClock(untimedMoment(s.group, 0)) { // the log up to here is the child's too, and so is a guess
				b.Onsets[i].Moment = untimedMoment(split.Child, uint64(o.Moment.Nanos))
			}
		}
		s.bequest.bars = append(s.bequest.bars, b)
	}
}

// Birth returns the split that made the group, if one did.
func (s *State) Birth() (_ cluster.Split, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.splits) == 0 || s.splits[0].Child != s.group {
		return cluster.Split{}, false
	}
	return s.splits[0], true
}

// TakeBequest regains the record from this node's replica of the group's parent, if that has applied the split.
func (s *State) TakeBequest(parent *State) {
	now := s.now()
	parent.mu.RLock()
	left := parent.bequest
	parent.mu.RUnlock()
	if birth, ok := s.Birth(); ok && birth == left.split {
		s.RegainBars(left.bars.since(0, math.MinInt64, now), birth.Index)
		s.LearnAges(left.bars.ages(now, func(*Onset) bool { return true })) // the parent may have had the same guess for longer
	}
}
