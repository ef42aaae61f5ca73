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
