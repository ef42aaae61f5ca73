package archive

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// Inventory is what a store has of one group, for a backup that is being made.
type Inventory struct {
	store  store.Store
	listed listing
	// These have keys by what is left of them without the upload.
	shared map[string][]string // the backup may name these
	others map[string][]string // only other backups name these

	ofBase  map[string]bool // by key
	checked int64           // the base's Group.Checked
}

// TakeInventory finds the objects that a backup may share: those of its base, and those of its upload's generation.
// It also finds those that some other backups name.
func TakeInventory(ctx context.Context, in store.Store, clusterID uint64, group cluster.GroupID, upload Upload, base string, others []string) (*Inventory, error) {
	objects, err := in.List(ctx, groupDir(clusterID, group))
	if err != nil {
		return nil, err
	}
	v := &Inventory{store: in, listed: byKey(objects), shared: map[string][]string{}, others: map[string][]string{}, ofBase: map[string]bool{}}
	shared, named := map[string]bool{}, map[string]bool{}
	for _, o := range objects {
		if dataKey.MatchString(o.Key) {
			if _, of := splitKey(o.Key); of.generation() == upload.generation() {
				shared[o.Key] = true
			}
		}
	}
	if v.checked, err = v.note(ctx, v.ofBase, base, group); err != nil {
		return nil, err
	}
	for _, id := range others {
		if _, err := v.note(ctx, named, id, group); err != nil {
			return nil, err
		}
	}
	maps.Copy(shared, v.ofBase)
	maps.Copy(named, shared)
	for _, key := range slices.Sorted(maps.Keys(named)) {
		if stem, _ := splitKey(key); shared[key] {
			v.shared[stem] = append(v.shared[stem], key)
		} else {
			v.others[stem] = append(v.others[stem], key)
		}
	}
	return v, nil
}

// note adds the keys that a backup names for a group, as far as they can be read, and returns its Group.Checked.
func (v *Inventory) note(ctx context.Context, keys map[string]bool, id string, group cluster.GroupID) (checked int64, _ error) {
	if id == "" {
		return 0, nil
	}
	var blobs []Blob
	b, err := ReadBackup(ctx, v.store, id)
	if err == nil && int(group) < len(b.Groups) {
		checked = b.Groups[group].Checked
		blobs, err = b.blobs(ctx, v.store, group)
	}
	for _, blob := range blobs {
		keys[blob.Key] = true
	}
	if IsDamage(err) {
		return checked, nil
	}
	return checked, err
}

// Find returns the upload under which the backup is to name a blob's contents, and whether the store has that object.
// If there is none to share, that is the blob's own.
func (v *Inventory) Find(ctx context.Context, blob Blob) (_ Upload, has bool) {
	stem, own := splitKey(blob.Key)
	for _, blob.Key = range v.shared[stem] {
		if v.vouching(blob.Key).check(ctx, v.store, blob) == nil {
			_, upload := splitKey(blob.Key)
			return upload, true
		}
	}
	return own, false
}

// Doubts reports whether a backup that began at some Catalogue.Time must read an object that Find has given it. Only
// the base vouches for another upload's object, and only if that is older than the base's start: a later time may be
// that of its upload, or of a change.
func (v *Inventory) Doubts(blob Blob, named Upload, began int64) bool {
	key := blob.as(named).Key
	o, listed := v.vouching(key)[key]
	if !listed || key == blob.Key { // Find has read it, or the next backup will
		return false
	}
	clockWentBack := began < v.checked
	return !v.ofBase[key] || clockWentBack || o.Modified.UnixNano() >= v.checked
}

// vouching returns the listing that may vouch for an object. None does for an image: a backup reads its images before
// it ends, so a damaged one would fail every backup.
func (v *Inventory) vouching(key string) listing {
	if path.Ext(key) == ".image" {
		return nil
	}
	return v.listed
}

// FindAll is Find for a backup that reads each object, and replaces it if need be. It also returns the uploads of all
// objects for those contents, since earlier backups may name any.
func (v *Inventory) FindAll(blob Blob) (named Upload, all []Upload) {
	stem, _ := splitKey(blob.Key)
	shared := v.shared[stem]
	if shared == nil {
		shared = []string{blob.Key}
	}
	for _, key := range slices.Concat(shared, v.others[stem]) {
		_, upload := splitKey(key)
		all = append(all, upload)
	}
	return all[0], all
}
