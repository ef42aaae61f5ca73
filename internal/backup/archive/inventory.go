package archive

import (
	"context"
	"maps"
	"path"
	"slices"
	"time"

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
	taken   time.Time       // the base's
}

// TakeInventory finds the objects that a backup may share: those of its base, and those of its upload's generation.
// It also finds those that some other backups name.
func TakeInventory(ctx context.Context, in store.Store, clusterID uint64, group cluster.GroupID, upload Upload, base string, others []string) (*Inventory, error) {
	objects, err := listData(ctx, in, groupDir(clusterID, group))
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
	b, err := v.note(ctx, v.ofBase, base, group)
	if err != nil {
		return nil, err
	}
	if b != nil {
		v.checked, v.taken = b.Groups[group].Checked, b.Taken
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

// note adds the keys that a backup names for a group, as far as they can be read, and returns the backup if it has that group.
func (v *Inventory) note(ctx context.Context, keys map[string]bool, id string, group cluster.GroupID) (*Backup, error) {
	if id == "" {
		return nil, nil
	}
	b, err := ReadBackup(ctx, v.store, id)
	if IsDamage(err) || err == nil && int(group) >= len(b.Groups) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	blobs, err := b.blobs(ctx, v.store, group)
	for _, blob := range blobs {
		keys[blob.Key] = true
	}
	if IsDamage(err) {
		return b, nil
	}
	return b, err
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
// that of its upload, or of a change. Nor does it for one that has fallen due since, up to the new Backup.Taken.
func (v *Inventory) Doubts(blob Blob, named Upload, began int64, taken time.Time) bool {
	key := blob.as(named).Key
	o, listed := v.vouching(key)[key]
	if !listed || key == blob.Key { // Find has read it, or the next backup will
		return false
	}
	clockWentBack := began < v.checked
	return !v.ofBase[key] || clockWentBack || o.Modified.UnixNano() >= v.checked || fallsDue(key, v.taken, taken)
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
