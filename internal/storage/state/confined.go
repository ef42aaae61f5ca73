package state

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Confined returns one window, by chance, of a series that has at least so many, all of which one node holds, though not
// for lying in one span. It returns
// none if there is no such series, or if a manifest could not be read.
func (s *State) Confined(least int, chance uint64) (windows []int64, complete bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	type lie struct {
		windows, pivots int
		last, chosen    int64
		common          [cluster.Copies]cluster.NodeID
	}
	var series []lie // by ID
	count := func(t table, holders []cluster.NodeID) {
		together := cluster.SpanAround(t.file.window, cluster.SpanStep)
		for id, run := range t.eachRun {
			if int(id) >= len(series) {
				series = append(series, make([]lie, int(id)+1-len(series))...)
			}
			l := &series[id]
			if l.windows == 0 {
				copy(l.common[:], holders)
			}
			if w := t.file.window; l.windows == 0 || l.last != w {
				if l.windows == 0 || !together.Has(l.last) {
					l.pivots++
				}
				more := int(min(t.file.ref.Windows(), int64(run.Count))) // at most
				if l.windows, l.last = l.windows+more, w; chance%uint64(l.windows) < uint64(more) {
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
	files := s.liveSlices()
	if s.manifest.spanned < least && !slices.ContainsFunc(files, func(f *file) bool { return f.ref.Span != 0 }) {
		return nil, true
	}
	slices.SortStableFunc(files, func(a, b *file) int { return cmp.Compare(a.window, b.window) })
	for _, f := range files {
		holders := f.ref.Holders
		if f.ref.Offloaded() {
			holders = nil
		}
		if !rd.withRuns(f, func(t table) { count(t, holders) }) {
			return nil, false
		}
	}
	at := slices.IndexFunc(series, func(l lie) bool {
		return l.windows >= least && l.pivots > 1 && l.common != [cluster.Copies]cluster.NodeID{}
	})
	if at < 0 {
		return nil, true
	}
	return []int64{series[at].chosen}, true
}
