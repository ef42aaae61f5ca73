package backup

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// rememberedBackups is how many IDs of its own backups a cluster keeps.
const rememberedBackups = 64

// ofACopy reports whether a backup has the cluster's name, but was made by another that began as a copy of its directories,
// or of whose directories this is a copy. own is sorted.
func ofACopy(b backups.Summary, name string, own []string) bool {
	forgotten := len(own) >= rememberedBackups && b.ID < own[0]
	return b.Cluster == name && b.Remembered && !forgotten && !slices.Contains(own, b.ID)
}

// hasMoved reports whether no live node is where the control group was at the latest backup.
func hasMoved(t *cluster.Topology) bool {
	return len(t.BackupAddrs) > 0 && !slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool {
		return (n.State == cluster.Active || n.State == cluster.Draining) && slices.Contains(t.BackupAddrs, n.Addr)
	})
}

// remember adds a backup to the cluster's own, and starts the given line if a copy has used the present one, or if this
// may be a copy.
func remember(t *cluster.Topology, id string, inStore []backups.Summary, fresh uint32) {
	name := archive.LineName(t.ClusterID, t.BackupLine)
	if hasMoved(t) || slices.ContainsFunc(inStore, func(b backups.Summary) bool { return ofACopy(b, name, t.OwnBackups) }) {
		t.BackupLine = fresh
	}
	t.BackupAddrs = nil
	for _, id := range t.Control.Replicas {
		t.BackupAddrs = append(t.BackupAddrs, t.Node(id).Addr)
	}
	own := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(t.OwnBackups), id))))
	t.OwnBackups = own[max(0, len(own)-rememberedBackups):]
}

// claim has the cluster remember a backup before it is published, and gives that the cluster's line.
// A backup that is whole is published even if this fails.
func (a *action) claim(ctx context.Context, c *archive.Catalogue) {
	c.Line = a.Control.Topology().BackupLine
	listing, cancel := a.Runtime.WithTimeout(ctx, patience+briefly)
	defer cancel()
	all, err := archive.Summaries(listing, a.store)
	if err != nil {
		a.note("The store's other backups could not be read, to see whether a copy of this cluster makes some: %v", err)
	}
	before, fresh, line := c.Line, uint32(a.Runtime.Rand())|1, c.Line
	editing, cancel := a.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	err = a.Control.Edit(editing, func(t *cluster.Topology) error {
		remember(t, c.ID, all, fresh)
		line = t.BackupLine
		return nil
	})
	if err != nil {
		return
	}
	if c.Line, c.Remembered = line, true; line != before {
		a.note("A copy of this cluster backs up to this store too, or all its addresses have changed. From now on its backups are listed as those "+
			"of %s. No prune counts them against the earlier ones, so drop those by name once nothing needs them.",
			archive.LineName(c.ClusterID, line))
	}
}
