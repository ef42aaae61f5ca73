package api

import "github.com/shardline/shardline/internal/model/cluster"

// homes returns the Homes by which a write is divided. The Writer divides it again if they are out of date.
func (s *server) homes() cluster.Homes {
	if s.Homes == nil {
		return cluster.ByHash(max(1, s.Groups()))
	}
	return s.Homes()
}
