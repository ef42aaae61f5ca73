package backup

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// mapPoll is how often a restore looks whether the cluster has come to the backup's map.
const mapPoll = 200 * time.Millisecond

// adoptHomes reports whether each device has the home that it had in a backup, and keeps it during a run of its restore.
// A cluster with the backup's label and number of groups first takes over its map, by the rounds that any other
// would take: a client may have written meanwhile.
func (a *action) adoptHomes(ctx context.Context, c *archive.Backup, run uint64) (same bool, _ error) {
	goal := c.Placement
	for {
		t := a.Control.Topology()
		if goal == nil || t.Generation() == 0 {
			return goal == nil && t.Generation() == 0, nil
		}
		if goal.Waiting > 0 || goal.Map.ByHash() || goal.Map.Label != t.Cells.PlaceBy || len(t.Groups) != len(c.Groups) || t.Restore.Run != run || !t.Restore.Unfinished {
			return false, nil
		}
		if t.Cells.KeptFor == run && t.Cells.Placement.Waiting == 0 {
			return t.Cells.Placement.Map.Equal(&goal.Map), nil // unless an operator has called that off
		}
		err := a.persistBriefly(ctx, func(ctx context.Context) error {
			return a.Control.Edit(ctx, func(next *cluster.Topology) error {
				cells := next.Cells
				if cells.KeptFor == run || cells.Round != 0 || cells.Placement.Waiting > 0 || next.Splitting {
					return nil
				}
				cells.KeptFor = run
				if !cells.Placement.Map.Equal(&goal.Map) {
					placement.BeginGathering(next, goal.Map)
				}
				return nil
			})
		})
		if err == nil {
			err = sched.Sleep(ctx, a.Runtime, mapPoll)
		}
		if err != nil {
			return false, err
		}
	}
}
