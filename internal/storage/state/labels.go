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
	if !cluster.Leapt(index, s.Applied) { // or the index may be of a history that this state has replaced
		p.Term = s.Term
	}
	if s.LastSplit != 0 && index >= s.LastSplit { // all cuts have the earlier ones
		p.Split = &s.splits[len(s.splits)-1]
	}
	return p
}

// Labels returns the sorted hashes of all labels, or cluster.OverBudget if there are more than limit. They include
// those of every applied index from floor on. The labels of earlier ones may have been forgotten.
func (s *State) Labels(limit int) (hashes []uint32, floor uint64, _ error) {
	s.mu.RLock()
	if len(s.index.byLabel) > limit {
		s.mu.RUnlock()
		return nil, 0, cluster.Errorf(cluster.OverBudget, "group %d has more than %d labels", s.group, limit)
	}
	hashes, floor = make([]uint32, 0, len(s.index.byLabel)), s.Floor
	for hash := range s.index.byLabel {
		hashes = append(hashes, hash)
	}
	s.mu.RUnlock()
	slices.Sort(hashes)
	return hashes, floor, nil
}
