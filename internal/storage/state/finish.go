package state

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

func (f *file) unfinished() bool { return f.live() && f.ref.Stage != cluster.Finished }

// UnfinishedBytes returns the size of the live files that are not cluster.Finished.
func (s *State) UnfinishedBytes() (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if f.unfinished() {
			bytes += f.ref.Size
		}
	}
	return bytes
}

// PlanFinish is like PlanCompaction, for a layer that is not cluster.Finished. It takes the latest window that is
// ready, as that is charted most. A file that only lacks tiers must have been there at an index.
func (s *State) PlanFinish(index uint64, ready func(window int64) bool) (*manifest.Merge, int64) {
	chosen := s.chooseUnfinished(index, ready)
	if chosen == nil {
		return nil, 0
	}
	return s.planMerge([]*layer{chosen})
}

func (s *State) chooseUnfinished(index uint64, ready func(window int64) bool) *layer {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var first *file
	for _, f := range s.manifest.files {
		if f.unfinished() && (f.From <= index || f.ref.Stage == cluster.OldFormat) && (first == nil || f.window > first.window) && ready(f.window) {
			first = f
		}
	}
	if first == nil {
		return nil
	}
	l := new(layer)
	for _, f := range s.manifest.byWindow[first.window] {
		if f.live() && f.ref.ID.Job == first.ref.ID.Job && s.isAhead(f.runs.First) == s.isAhead(first.runs.First) {
			l.files, l.points = append(l.files, f), l.points+f.points
		}
	}
	return l
}
