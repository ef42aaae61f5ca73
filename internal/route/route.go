// Package route finds the leader of a group.
package route

import (
	"context"

	"github.com/shardline/shardline/internal/cluster"
)

// Router remembers who leads each group.
type Router struct{}

// ToLeader runs call against the group's leader until it succeeds, fails with a code other than
// cluster.NotLeader or cluster.Unavailable, or ctx ends. It abandons a call whose target is deposed,
// so call must be safe to repeat, also while an abandoned one still runs.
func ToLeader[T any](ctx context.Context, r *Router, group cluster.GroupID,
	call func(ctx context.Context, leader cluster.NodeID) (T, error),
) (T, error) {
	panic("todo")
}
