package liveness

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Idlest returns the healthy one of some nodes that has least work, or zero.
func (t *Table) Idlest(nodes []cluster.NodeID) (idlest cluster.NodeID) {
	var least time.Duration
	turn := int(t.rt.Rand() >> 33)
	for i := range nodes {
		id := nodes[(turn+i)%len(nodes)]
		if s := t.Status(id); s.Health == Healthy && (idlest == 0 || s.Wait < least) {
			idlest, least = id, s.Wait
		}
	}
	return idlest
}
