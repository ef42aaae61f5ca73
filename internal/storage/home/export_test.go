package home

import "github.com/shardline/shardline/internal/model/cluster"

// TombstoneBytes returns those of the local replica of a group.
func (s *Service) TombstoneBytes(group cluster.GroupID) int64 {
	return s.replica(group).state.TombstoneBytes()
}
