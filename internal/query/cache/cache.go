// Package cache keeps what a gateway would otherwise fetch again and again.
package cache

import (
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Caches is a node's caches, which its gateway and its worker share.
type Caches struct {
	Runs  *Runs
	Heads *Heads
}

// New returns empty caches that keep to so many bytes.
func New(rt sched.Runtime, net rpc.Network, background *pace.Budget, bytes int64) Caches {
	return Caches{newRuns(rt, net, background, bytes-bytes/8), newHeads(bytes / 8)}
}
