package home

import "github.com/shardline/shardline/internal/replication/placement"

func (s *Service) currentLayout() *placement.Layout {
	topology := s.Control.Topology()
	l := s.layout.Load()
	if l == nil || l.Topology != topology {
		l = l.Following(topology)
		s.layout.Store(l)
	}
	return l
}
