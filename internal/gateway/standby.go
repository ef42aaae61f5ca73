package gateway

import "github.com/shardline/shardline/internal/model/cluster"

// TokenOf returns the token of a cut and its generation, with the latest metadata.
func (gw *Gateway) TokenOf(cut cluster.Cut, generation uint64) string {
	t := gw.cfg.Control.Topology()
	return encodeToken(t.ClusterID, snapshot{cut: cut, generation: generation, revision: t.Metadata.RevisionNumber(), version: t.InUse()})
}
