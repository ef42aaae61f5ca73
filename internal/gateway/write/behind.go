package write

import (
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// AwaitsSeal reports whether a write failed only because a group's head is full until a seal has ended. That group has
// stored none of it. Leaders of every release say so in the same words, and have no code for it.
func AwaitsSeal(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && strings.HasSuffix(cluster.AsError(err).Message, home.BehindOnSeals)
}

// IsOvertaken reports whether a write whose sender has left failed for good, because a later delete may name its points.
func IsOvertaken(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && strings.HasSuffix(cluster.AsError(err).Message, home.SenderHasLeft)
}
