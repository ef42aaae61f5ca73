package write

import (
	"cmp"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// reasonOf returns why a leader has refused a write.
func reasonOf(err error) cluster.Reason {
	if !cluster.Is(err, cluster.Overloaded) {
		return 0
	}
	e := cluster.AsError(err)
	return cmp.Or(e.Reason, reasonInWords(e.Message))
}

// reasonInWords is for a refusal that a node of release 0.6.1 has made or passed on.
func reasonInWords(message string) (reason cluster.Reason) {
	switch {
	case strings.HasSuffix(message, home.BehindOnSeals):
		reason = cluster.BehindOnSeals
	case strings.HasSuffix(message, home.SenderHasLeft):
		reason = cluster.Erased
	case strings.HasSuffix(message, home.StillErasing):
		reason = cluster.BeingErased
	}
	if strings.Contains(message, home.NoneStored) {
		reason |= cluster.NoneStored
	}
	return reason
}

// AwaitsSeal reports whether a write failed only because a group's head is full until a seal has ended. That group has
// stored none of it.
func AwaitsSeal(err error) bool { return reasonOf(err)&cluster.BehindOnSeals != 0 }

// IsOvertaken reports whether a write whose sender has left failed because a later delete names one of its points.
func IsOvertaken(err error) bool { return reasonOf(err)&(cluster.Erased|cluster.BeingErased) != 0 }

// awaitsErasure reports whether such a write may yet be stored, as that delete has neither reached its device nor ended.
func awaitsErasure(err error) bool { return reasonOf(err)&cluster.BeingErased != 0 }

// isUnstored reports whether a part has failed, and surely none of it is stored.
func isUnstored(err error) bool { return reasonOf(err)&cluster.NoneStored != 0 }

// partlyStored words the failure of one half of a part for the whole.
func partlyStored(err error) error {
	if !isUnstored(err) {
		return err
	}
	message := strings.ReplaceAll(cluster.AsError(err).Message, home.NoneStored, "")
	return cluster.Errorf(cluster.Overloaded, "%s", message).Because(reasonOf(err) &^ cluster.NoneStored)
}
