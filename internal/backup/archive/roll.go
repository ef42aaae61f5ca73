package archive

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/storage/store"
)

// The roll names the store's backups under a fixed key, so that one is found even if no listing ever shows it. It only
// says where to look: a name counts if its catalogue or draft can be fetched, and a listed backup needs no name.

const (
	rollKey      = catalogueDir + "/roll"
	maxRollBytes = 16 << 20
)

// mayBeAbsent reports whether an error is what S3 gives for an absent key, if that request may not list the bucket.
func mayBeAbsent(err error) bool { return errors.Is(err, store.ErrDenied) }

// readRoll takes a roll that is missing or damaged for one with fewer names.
func readRoll(ctx context.Context, in store.Store) ([]string, error) {
	text, err := readSmall(ctx, in, rollKey, maxRollBytes)
	if err != nil && !IsDamage(err) && !mayBeAbsent(err) {
		return nil, err
	}
	return slices.DeleteFunc(strings.Fields(string(text)), func(id string) bool { return !validID.MatchString(id) }), nil
}

// Enrol puts a backup on the roll before it is published, and takes off those that have gone. It also names every
// backup that has a lease, since another may be writing the roll at the same time.
func Enrol(ctx context.Context, in store.Store, id string) error {
	// In this order, a backup that ends meanwhile is seen by its lease or on the roll.
	leases, err := in.List(ctx, leaseDir)
	if err != nil {
		return err
	}
	objects, err := listBackups(ctx, in)
	if err != nil {
		return err
	}
	ids := slices.Concat([]string{id}, usedBy(leases), idsIn(objects, catalogueSuffix), idsIn(objects, draftSuffix))
	slices.Sort(ids)
	return Put(ctx, in, rollKey, []byte(strings.Join(slices.Compact(ids), "\n")+"\n"))
}

// listBackups lists the catalogues' directory, with the catalogues and drafts that only the roll leads to.
func listBackups(ctx context.Context, in store.Store) ([]store.Object, error) {
	objects, err := listTwice(ctx, in, catalogueDir)
	if err != nil {
		return nil, err
	}
	named, err := readRoll(ctx, in)
	if err != nil {
		return nil, err
	}
	listed := make(map[string]bool, len(objects))
	for _, o := range objects {
		listed[o.Key] = true
	}
	for _, id := range named {
		for _, key := range []string{draftKey(id), CatalogueKey(id)} { // a draft goes only once its catalogue is there
			if listed[key] || listed[CatalogueKey(id)] {
				continue
			}
			_, err := readSmall(ctx, in, key, 1)
			switch damage := AsDamage(err); {
			case mayBeAbsent(err):
			case err != nil && damage == nil:
				return nil, err
			case err == nil || damage.What != isMissing:
				objects, listed[key] = append(objects, store.Object{Key: key}), true
			}
		}
	}
	slices.SortFunc(objects, byKey)
	return objects, nil
}
