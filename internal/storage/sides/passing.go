package sides

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// The clock merges a live slice of its shortest period within a window's hundredth. This is twice that.
	passingParts = 50
	// A run of under so many times the fewest points has levels as large as itself, which spare a chart next to nothing.
	passingFactor = 2
)

// passingUntil returns the time from which a slice is worth its levels, and whether that is yet to come. It is for live
// points in short runs, which get theirs once they are merged, or have outlasted that merge. A replica that had to borrow
// such runs would draw its charts at half as much again, so every replica must hold the slice.
func passingUntil(f state.FileInfo, rule levels.Rule, t *cluster.Topology, now int64) (until int64, passing bool) {
	wait := t.SliceNanos / passingParts
	live := now-wait < f.Last && f.Last < now+int64(time.Minute) // a forecast stays as it is
	if !live || f.LongestRun >= passingFactor*rule.LeastPoints() || !t.Has(cluster.Version7) {
		return 0, false
	}
	borrows := func(member cluster.NodeID) bool { return !slices.Contains(f.Ref.Holders, member) }
	return f.Last + wait, !slices.ContainsFunc(t.Group(f.Ref.ID.Group).Members(), borrows)
}
