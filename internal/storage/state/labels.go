package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Position describes an applied index to the control group.
func (s *State) Position(index uint64) cluster.Position {
	s.mu.RLock()
	defer s.mu.RUnlock()
	p := cluster.Position{Group: s.group, Index: index, Quiet: index - min(index, s.labeled)}
	if s.LastSplit != 0 && index >= s.LastSplit { // all cuts have the earlier ones
		p.Split = &s.splits[len(s.splits)-1]
	}
	return p
}

// Labels returns the sorted hashes of all labels, or cluster.OverBudget if there are more than limit.
func (s *State) Labels(limit int) ([]uint32, error) {
	s.mu.RLock()
	if len(s.index.byLabel) > limit {
		s.mu.RUnlock()
		return nil, cluster.Errorf(cluster.OverBudget, "group %d has more than %d labels", s.group, limit)
	}
	hashes := make([]uint32, 0, len(s.index.byLabel))
	for hash := range s.index.byLabel {
		hashes = append(hashes, hash)
	}
	s.mu.RUnlock()
	slices.Sort(hashes)
	return hashes, nil
}
