package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Confined returns one window, by chance, of a series that has at least so many, all of which one node holds. It returns
// none if there is no such series, or if a manifest could not be read.
func (s *State) Confined(least int, chance uint64) (windows []int64, complete bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.manifest.spanned < least {
		return nil, true
	}
	type lie struct {
		windows      int
		last, chosen int64
		common       [cluster.Copies]cluster.NodeID
	}
	var series []lie // by ID
	count := func(t table, holders []cluster.NodeID) {
		for id := range t.eachRun {
			if int(id) >= len(series) {
				series = append(series, make([]lie, int(id)+1-len(series))...)
			}
			l := &series[id]
			if l.windows == 0 {
				copy(l.common[:], holders)
			}
			if w := t.file.window; l.windows == 0 || l.last != w {
				if l.windows, l.last = l.windows+1, w; chance%uint64(l.windows) == 0 {
					l.chosen = w
				}
			}
			for i, node := range l.common {
				if !slices.Contains(holders, node) {
					l.common[i] = 0
				}
			}
		}
	}
	rd := s.newReading(s.Applied, new(Selection))
	for _, f := range s.liveSlices() {
		holders := f.ref.Holders
		if f.ref.Offloaded() {
			holders = nil
		}
		if !rd.withRuns(f, func(t table) { count(t, holders) }) {
			return nil, false
		}
	}
	at := slices.IndexFunc(series, func(l lie) bool { return l.windows >= least && l.common != [cluster.Copies]cluster.NodeID{} })
	if at < 0 {
		return nil, true
	}
	return []int64{series[at].chosen}, true
}
