package archive

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// Every release takes the backup with the highest ID for the newest, so a line's IDs must be in the order of its snapshots.
// A backup reads the catalogue, then takes its snapshot, and draws an ID after all that it has read. That leaves the
// backups that have entered since, whose IDs came from other clocks.

// ErrOutOfOrder says that a backup must begin again, as its ID would give it the wrong place.
var ErrOutOfOrder = errors.New("another backup has overtaken this one")

// CheckOrder fails with ErrOutOfOrder unless a new backup is surely in order with those that were not in the catalogue
// from which it began.
func (c *Catalogue) CheckOrder(ctx context.Context, b *Backup, began *Catalogue) error {
	if c.Has(b.ID) {
		return nil
	}
	for _, e := range c.Backups {
		if e.Name() != b.entry().Name() || began.Has(e.ID) {
			continue
		}
		switch other, err := c.Backup(ctx, e.ID); {
		case err != nil && !IsDamage(err):
			return err
		case err != nil, e.ID < b.ID && !b.hasAllOf(other), e.ID > b.ID && !other.hasAllOf(b):
			return ErrOutOfOrder
		}
	}
	return nil
}

// hasAllOf reports whether a backup is known to have every change that another of its line has.
func (b *Backup) hasAllOf(other *Backup) bool {
	return other.Snapshot != 0 && b.Snapshot >= other.Snapshot &&
		b.Groups[registry.Group].RegistryIndex >= other.Groups[registry.Group].RegistryIndex
}

// Mark returns the backup's place in its cluster's history.
func (b *Backup) Mark() cluster.BackupMark {
	return cluster.BackupMark{Source: b.entry().Name(), Backup: b.ID, Snapshot: b.Snapshot}
}

// Since returns a source's backups that are not from before a mark, newest first. The marked one need not be in the
// catalogue, and then its ID may be in no order with theirs.
func (c *Catalogue) Since(ctx context.Context, source string, mark cluster.BackupMark) (ids []string, _ error) {
	if mark.Snapshot == 0 && c.Has(mark.Backup) {
		if b, err := c.Backup(ctx, mark.Backup); err == nil {
			mark.Snapshot = b.Snapshot
		} else if !IsDamage(err) {
			return nil, err
		}
	}
	for i := len(c.Backups) - 1; i >= 0; i-- {
		e := c.Backups[i]
		if e.Name() != source {
			continue
		}
		if source == mark.Source {
			if order, err := c.compare(ctx, e.ID, mark); err != nil || order < 0 {
				return ids, err
			}
		}
		if ids = append(ids, e.ID); e.ID == mark.Backup {
			break
		}
	}
	return ids, nil
}

func (c *Catalogue) compare(ctx context.Context, id string, mark cluster.BackupMark) (int, error) {
	byID := strings.Compare(id, mark.Backup)
	if byID == 0 || mark.Snapshot == 0 {
		return byID, nil
	}
	switch b, err := c.Backup(ctx, id); {
	case err != nil && !IsDamage(err):
		return 0, err
	case err != nil || b.Snapshot == 0:
		return byID, nil
	default:
		return cmp.Or(cmp.Compare(b.Snapshot, mark.Snapshot), byID), nil
	}
}
