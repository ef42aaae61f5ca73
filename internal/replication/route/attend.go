package route

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Attend watches over one call to a group's supposed leader, as ToLeader does over each of its tries. It calls abandon
// once the target is deposed, and at the latest in end, which must follow the call.
func (r *Router) Attend(group cluster.GroupID, target cluster.NodeID, abandon context.CancelFunc) (end func(answered bool)) {
	a := r.begin(group, abandon, false)
	if a.target != target {
		abandon()
	}
	return func(answered bool) { r.end(a, answered) }
}
