package home

import "github.com/shardline/shardline/internal/replication/placement"

// currentLayout returns the same layout for as long as the topology and the shortage of space stay the same.
func (s *Service) currentLayout() *placement.Layout {
	topology, old := s.Control.Topology(), s.layout.Load()
	l := old
	if l == nil || l.Topology != topology {
		l = l.Following(topology)
	}
	if l = l.Around(s.shortage()); l != old {
		s.layout.Store(l)
	}
	return l
}

func (s *Service) shortage() placement.Shortage {
	disks := s.Space.Short()
	if len(disks) == 0 {
		return nil
	}
	short := placement.Shortage{}
	for _, disk := range disks {
		short[disk.Node] = uint8(disk.Level)
	}
	return short
}
