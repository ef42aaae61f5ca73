package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/store"
	"github.com/shardline/shardline/internal/model/backups"
)

// A lease cannot stop a catalogue that is already on its way, and that must be whole whenever it arrives.
//
//   - A backup first stores its catalogue as a draft, then renews its lease, and only then publishes. Sweeps spare what
//     drafts list. So either each sweep sees the draft, or the renewal fails.
//   - A prune gives up a draft when it would drop the backup. It first stores a mark, which stays, and a catalogue
//     that has such a mark is no backup.

const draftSuffix, voidSuffix = ".draft", ".void"

func draftKey(id string) string { return catalogueDir + "/" + id + draftSuffix }

// Publish makes a backup whole. Each of its steps goes through persist, which may repeat it.
// After an error there is no backup, or a whole one.
func Publish(ctx context.Context, lease *Lease, c *Catalogue, persist func(context.Context, func(context.Context) error) error) error {
	data, err := c.Encode()
	if err != nil {
		return err
	}
	put := func(key string) error {
		return persist(ctx, func(ctx context.Context) error { return Put(ctx, lease.store, key, data) })
	}
	dropDraft := func() {
		limited, cancel := lease.rt.WithTimeout(context.WithoutCancel(ctx), renewEvery)
		defer cancel()
		_ = lease.store.Delete(limited, draftKey(c.ID)) // or a prune gives it up
	}
	var lost error
	err = put(draftKey(c.ID))
	if err == nil {
		err = persist(ctx, func(ctx context.Context) error {
			err := lease.Renew(ctx)
			if Lost(err) {
				lost, err = err, nil
			}
			return err
		})
	}
	if err != nil || lost != nil {
		dropDraft()
		return errors.Join(err, lost)
	}
	if err := put(CatalogueKey(c.ID)); err != nil {
		return err // it may yet arrive, so the draft stays
	}
	dropDraft()
	return nil
}

// readDrafts leaves out those that have gone or cannot be read.
func readDrafts(ctx context.Context, in store.Store) (drafts []*Catalogue, _ error) {
	ids, err := listIDs(ctx, in, draftSuffix)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		switch c, err := readCatalogue(ctx, in, draftKey(id), id); {
		case err == nil:
			drafts = append(drafts, c)
		case !IsDamage(err):
			return nil, err
		}
	}
	return drafts, nil
}

// markDrafts notes what drafts list, as far as that is left: one whose lease was lost may have no image.
func markDrafts(ctx context.Context, in store.Store, going []string, needed map[string]bool) error {
	drafts, err := readDrafts(ctx, in)
	for _, c := range drafts {
		if slices.Contains(going, c.ID) {
			continue
		}
		if err := markNeeded(ctx, in, c, needed); err != nil && !IsDamage(err) {
			return fmt.Errorf("backup %s: %w", c.ID, err)
		}
	}
	return err
}

// OutdatedDrafts returns the IDs of the drafts that nobody is at work on, and that would be Outdated as backups.
func OutdatedDrafts(ctx context.Context, in store.Store, settled []backups.Summary, keep int, within time.Duration) (ids []string, _ error) {
	drafts, err := readDrafts(ctx, in)
	if err != nil {
		return nil, err
	}
	leases, err := in.List(ctx, leaseDir)
	for _, c := range drafts {
		later := slices.DeleteFunc(slices.Clone(settled), func(b backups.Summary) bool { return b.ID <= c.ID })
		outdated := Outdated(slices.Insert(later, 0, c.Summary()), keep, within)
		if len(outdated) > 0 && outdated[0].ID == c.ID && !inUse(leases, c.ID) {
			ids = append(ids, c.ID)
		}
	}
	return ids, err
}

// Drop removes backups and drafts, and leaves their objects to a sweep.
func Drop(ctx context.Context, in store.Store, ids []string) error {
	drafts, err := listIDs(ctx, in, draftSuffix)
	if err != nil {
		return err
	}
	var keys []string
	for _, id := range ids {
		keys = append(keys, CatalogueKey(id))
		if !slices.Contains(drafts, id) {
			continue
		}
		keys = append(keys, draftKey(id))
		if err := Put(ctx, in, catalogueDir+"/"+id+voidSuffix, []byte("This backup was given up.\n")); err != nil {
			return err
		}
	}
	return in.Delete(ctx, keys...)
}
