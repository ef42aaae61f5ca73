package home

import "github.com/shardline/shardline/internal/model/cluster"

// ReceiptsFit reports whether those of the local replica of a group fit in so many bytes.
func (s *Service) ReceiptsFit(group cluster.GroupID, bytes int64) bool {
	return s.replica(group).state.ExcessReceipts(bytes) == 0
}

// TombstoneBytes returns those of the local replica of a group.
func (s *Service) TombstoneBytes(group cluster.GroupID) int64 {
	return s.replica(group).state.TombstoneBytes()
}

// LastCutoff returns that of the last rule of the local replica of a group.
func (s *Service) LastCutoff(group cluster.GroupID) int64 {
	rules := s.replica(group).state.Rules()
	return rules[len(rules)-1].KeepFrom
}
