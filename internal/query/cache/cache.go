// Package cache keeps what a node would otherwise fetch or draw again and again.
package cache

import (
	"github.com/shardline/shardline/internal/admission/pace"
	lru "github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Caches is a node's caches, which its gateway and its worker share.
type Caches struct {
	Runs  *Runs
	Heads *Heads
	Lines Lines
}

// New returns empty caches that keep to so many bytes.
func New(rt sched.Runtime, net rpc.Network, background *pace.Budget, bytes int64) Caches {
	return Caches{newRuns(rt, net, background, bytes*5/8), newHeads(bytes / 8), Lines{lru.New[lineKey, keptLine](bytes / 4)}}
}
