package gateway

import "github.com/shardline/shardline/internal/model/cluster"

// ReadToken returns the snapshot that a token names, which may have expired.
func (gw *Gateway) ReadToken(token string) (cut cluster.Cut, generation uint64, _ error) {
	s, err := decodeToken(token, gw.cfg.Control.Topology())
	return s.cut, s.generation, err
}
