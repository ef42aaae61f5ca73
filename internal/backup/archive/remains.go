package archive

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// A prune that drops a cluster's last backup may be stopped while it deletes. No backup then leads to the rest.

// resume plans the repeat of a prune that has dropped a backup by name, or fails if nothing is left of that.
func (p *Plan) resume(ctx context.Context, id string) error {
	c := p.catalogue
	for _, clusterID := range c.departed() {
		before, err := c.backupsAt(ctx, c.Swept[clusterID]-1)
		if err == nil && slices.ContainsFunc(before, func(e Entry) bool { return e.ID == id && e.ClusterID == clusterID }) {
			err = p.addRemains(ctx, uint64(clusterID))
		}
		if err != nil {
			return err
		}
	}
	if len(p.spent)+len(p.Garbage) == 0 {
		return NoSuchBackup(id)
	}
	return nil
}

// departed returns the clusters of which prunes have surely left no backup.
func (c *Catalogue) departed() []ledger.Hex {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Swept)), func(id ledger.Hex) bool {
		return slices.ContainsFunc(c.Backups, func(e Entry) bool { return e.Unknown || e.ClusterID == id })
	})
}

// addRemains adds the objects of such a cluster that are dead already.
func (p *Plan) addRemains(ctx context.Context, clusterID uint64) error {
	c := p.catalogue
	objects, err := c.store.List(ctx, clusterDir(clusterID))
	if err != nil || len(objects) == 0 {
		return err
	}
	before, err := c.backupsAt(ctx, c.Swept[ledger.Hex(clusterID)]-1)
	for _, b := range c.stranded { // any other may be on its way in
		if b.ClusterID == clusterID && slices.ContainsFunc(before, func(e Entry) bool { return e.ID == b.ID }) {
			p.spent = append(p.spent, BackupKey(b.ID))
		}
	}
	for _, o := range objects {
		if dataKey.MatchString(o.Key) {
			if _, upload := splitKey(o.Key); c.hasEnded(clusterID, upload) && !c.mayBeUnlisted(clusterID, upload) {
				p.Garbage = append(p.Garbage, o)
			}
		}
	}
	return err
}
