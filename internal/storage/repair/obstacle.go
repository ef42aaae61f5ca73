package repair

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// setback is why a group's last inventory did not come.
type setback struct {
	err      error
	timeouts int // in a row, with a leader that may only be slow
}

func (a *Auditor) noteInventory(group cluster.GroupID, err error, timedOut bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err == nil:
		delete(a.setbacks, group)
	case timedOut:
		a.setbacks[group] = setback{err, a.setbacks[group].timeouts + 1}
	default:
		a.setbacks[group] = setback{err: err}
	}
}

// Obstacle returns a clause that says what Restored waits for, or nothing.
func (a *Auditor) Obstacle() string {
	if missing := a.missing.Load(); missing > 0 {
		return fmt.Sprintf(": %d files are still to be fetched", missing)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, group := range slices.Sorted(maps.Keys(a.unrestored)) {
		if s, failed := a.setbacks[group]; failed {
			return fmt.Sprintf(": group %d has not listed its files: %v", group, s.err)
		} else if a.unrestored[group] != 0 {
			return fmt.Sprintf(": group %d has yet to end a job that may count on this node's earlier copies", group)
		}
	}
	return ""
}
