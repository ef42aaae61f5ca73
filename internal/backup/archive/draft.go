package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/storage/store"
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
		limited, cancel := lease.rt.WithTimeout(context.WithoutCancel(ctx), RenewEvery)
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

// readDrafts leaves out those that cannot be read. For one that has been published since it was listed, it returns the catalogue.
func readDrafts(ctx context.Context, in store.Store, ids []string) (drafts []*Catalogue, _ error) {
	for _, id := range ids {
		c, err := readCatalogue(ctx, in, draftKey(id), id)
		if IsDamage(err) {
			c, err = ReadCatalogue(ctx, in, id)
		}
		if err == nil {
			drafts = append(drafts, c)
		} else if !IsDamage(err) {
			return nil, err
		}
	}
	return drafts, nil
}

// drop removes backups, and gives up those of them that have drafts.
func drop(ctx context.Context, in store.Store, ids, drafts []string) error {
	var keys []string
	for _, id := range ids {
		keys = append(keys, CatalogueKey(id))
		if !slices.Contains(drafts, id) {
			continue
		}
		keys = append(keys, draftKey(id))
		if err := Put(ctx, in, catalogueDir+"/"+id+voidSuffix, nil); err != nil {
			return err
		}
	}
	return in.Delete(ctx, keys...)
}
