package archive

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// Inventory is the objects of one group that a backup may count on, by their keys less the upload.
type Inventory map[string][]store.Object

// TakeInventory is for the holder of a Use lease that has found no rival sweep. With mend, it also has the objects that
// whole backups list and the store has lost, with no size, so that storing them again makes those backups whole.
func TakeInventory(ctx context.Context, in store.Store, clusterID uint64, group cluster.GroupID, mend bool) (Inventory, error) {
	dir := GroupDir(clusterID, group)
	// In this order, the objects of a list that has gone are gone too.
	condemned, err := readCondemned(ctx, in, dir)
	if err != nil {
		return nil, err
	}
	objects, err := in.List(ctx, dir)
	if err != nil {
		return nil, err
	}
	if mend {
		needed, err := neededOf(ctx, in, clusterID, group)
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			delete(needed, o.Key)
		}
		for _, key := range slices.Sorted(maps.Keys(needed)) {
			objects = append(objects, store.Object{Key: key})
		}
	}
	inventory := Inventory{}
	for _, o := range objects {
		if ownKey.MatchString(o.Key) && !condemned[o.Key] {
			stem, _ := splitKey(o.Key)
			inventory[stem] = append(inventory[stem], o)
		}
	}
	return inventory, nil
}

// neededOf returns the keys that backups list for one group, as far as they can be read.
func neededOf(ctx context.Context, in store.Store, clusterID uint64, group cluster.GroupID) (map[string]bool, error) {
	ids, err := IDs(ctx, in)
	if err != nil {
		return nil, err
	}
	found := newInspector(in, nil)
	for _, id := range ids {
		c, err := ReadCatalogue(ctx, in, id)
		if err == nil && c.ClusterID == clusterID && int(group) < len(c.Groups) {
			_, err = found.inspectGroup(ctx, c, group)
		}
		if err != nil && !IsDamage(err) {
			return nil, err
		}
	}
	return found.needed, nil
}

// Find returns the upload of an object for the blob's contents, and whether that has the right size and is not archived.
// It prefers such a one. With none at all, it returns the blob's own upload.
func (v Inventory) Find(blob Blob) (_ Upload, whole bool) {
	stem, upload := splitKey(blob.Key)
	for _, o := range v[stem] {
		_, upload = splitKey(o.Key)
		if blob.compare(o) == nil {
			return upload, true
		}
	}
	return upload, false
}

// Uploads returns those of all objects for the blob's contents, or with none at all the blob's own.
func (v Inventory) Uploads(blob Blob) (uploads []Upload) {
	stem, own := splitKey(blob.Key)
	for _, o := range v[stem] {
		_, upload := splitKey(o.Key)
		uploads = append(uploads, upload)
	}
	if uploads == nil {
		return []Upload{own}
	}
	return uploads
}
