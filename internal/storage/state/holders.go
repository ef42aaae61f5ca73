package state

import "github.com/shardline/shardline/internal/model/cluster"

// HoldersOf returns those of a span's largest slice on the nodes, or nil if it has none. Do not change them.
func (s *State) HoldersOf(span cluster.Span) (holders []cluster.NodeID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var most int64
	for _, f := range s.manifest.slicesIn(span) {
		if f.live() && !f.ref.Offloaded() && f.points > most {
			holders, most = f.ref.Holders, f.points
		}
	}
	return holders
}
