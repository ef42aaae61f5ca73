package state

import "slices"

// Until there has been a ShareBars, no checkpoint has the record of bars. A replica that starts from one puts in a guess:
// that its last bar named everything. The record of any replica that has come as far is as safe, and may be exact.

// guess returns the latest such guess in a record, and the place of its extent. Its Nanos are zero if there is none.
func (s *State) guess(r barRecord) (latest Moment, at int) {
	latest = Moment{Clock: uint64(s.group) + 1}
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
