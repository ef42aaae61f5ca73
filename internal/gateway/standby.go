package gateway

import "github.com/shardline/shardline/internal/model/cluster"

// TokenOf returns the token of a snapshot.
func (gw *Gateway) TokenOf(cut cluster.Cut, generation uint64) string {
	return encodeToken(gw.cfg.Control.Topology().ClusterID, cut, generation)
}
