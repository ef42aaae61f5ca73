package archive

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/storage/store"
)

// A prune that drops a cluster's last backup may be stopped while it deletes. No backup then leads to the rest.

// resume plans the repeat of such a prune, and reports whether anything is left of the backup that it names.
func (p *Plan) resume(ctx context.Context, id string) (found bool, _ error) {
	c := p.catalogue
	for _, generation := range append(slices.Sorted(maps.Values(c.Swept)), c.Head.Blank) {
		before, err := c.backupsBefore(ctx, generation)
		if err != nil {
			return false, err
		}
		i := slices.IndexFunc(before, func(e Entry) bool { return e.ID == id })
		if i < 0 {
			continue
		}
		if err := p.findRemains(ctx, before[i]); err != nil || len(p.spent)+len(p.Garbage) > 0 {
			return true, err
		}
	}
	return false, nil
}

// backupsBefore returns those of the last catalogue before a number that can be read.
func (c *Catalogue) backupsBefore(ctx context.Context, number uint64) ([]Entry, error) {
	if number <= 1 {
		return nil, nil
	}
	var then contents
	head, err := Ledger(c.store).ReadAt(ctx, number-1)
	if err == nil && head.State != nil {
		err = json.Unmarshal(head.State, &then)
	}
	return then.Backups, err
}

// findRemains finds the objects of a dropped backup's cluster that are dead already.
func (p *Plan) findRemains(ctx context.Context, dropped Entry) error {
	c, clusterID := p.catalogue, uint64(dropped.ClusterID)
	isDropped := func(b *Backup) bool { return b.ID == dropped.ID }
	if slices.ContainsFunc(c.stranded, isDropped) {
		p.spent = []string{BackupKey(dropped.ID)}
	}
	if slices.ContainsFunc(c.Backups, func(e Entry) bool { return e.Unknown || e.ClusterID == dropped.ClusterID }) {
		return nil // its files go with the next prune of those
	}
	objects, err := listData(ctx, c.store, clusterDir(clusterID))
	if err != nil {
		return err
	}
	strays := newInspector(c.store, byKey(objects))
	if known, err := p.checkKept(ctx, strays, p.staying(clusterID, isDropped), true); err != nil || !known {
		return err
	}
	p.Garbage = slices.DeleteFunc(objects, func(o store.Object) bool {
		if !dataKey.MatchString(o.Key) || strays.needed[o.Key] {
			return true
		}
		_, upload := splitKey(o.Key)
		return !c.hasEnded(clusterID, upload) || c.mayBeUnlisted(clusterID, upload)
	})
	return nil
}
