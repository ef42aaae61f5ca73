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

// IsOvertaken reports whether a write whose sender has left failed because a later delete names one of its points.
func IsOvertaken(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && strings.HasSuffix(cluster.AsError(err).Message, home.SenderHasLeft) || awaitsErasure(err)
}

// awaitsErasure reports whether such a write may yet be stored, as that delete has neither reached its device nor ended.
func awaitsErasure(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && strings.HasSuffix(cluster.AsError(err).Message, home.StillErasing)
}

// isUnstored reports whether a part has failed, and surely none of it is stored.
func isUnstored(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && strings.Contains(cluster.AsError(err).Message, home.NoneStored)
}

// partlyStored words the failure of one half of a part for the whole.
func partlyStored(err error) error {
	if !isUnstored(err) {
		return err
	}
	return cluster.Errorf(cluster.Overloaded, "%s", strings.ReplaceAll(cluster.AsError(err).Message, home.NoneStored, ""))
}
