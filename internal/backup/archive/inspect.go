package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// blobs returns what one group of a backup needs. If the image is damaged, that is all it returns, with the Damage.
func (b *Backup) blobs(ctx context.Context, in store.Store, g cluster.GroupID) ([]Blob, error) {
	blobs := []Blob{b.Image(g)}
	image, err := ReadImage(ctx, in, blobs[0], b.Shape(g))
	for i := 0; err == nil && i < len(image.Files); i++ {
		blobs = append(blobs, SliceBlob(b.ClusterID, &image.Files[i].Ref, image.Files[i].Upload))
	}
	return blobs, err
}

// eachFile visits a backup's slice files, until anything fails.
func (c *Catalogue) eachFile(ctx context.Context, id string, visit func(Blob) error) error {
	b, err := c.Backup(ctx, id)
	for g := 0; err == nil && g < len(b.Groups); g++ {
		var blobs []Blob
		blobs, err = b.blobs(ctx, c.store, cluster.GroupID(g))
		for i := 1; err == nil && i < len(blobs); i++ {
			err = visit(blobs[i])
		}
	}
	return err
}

// readFiles checks the bytes of some of a backup's files. sound gathers the keys that need no second reading.
func (c *Catalogue) readFiles(ctx context.Context, id string, sound map[string]bool, wanted func(Blob) bool) error {
	return c.eachFile(ctx, id, func(file Blob) (err error) {
		if wanted(file) && !sound[file.Key] {
			err = file.Copy(ctx, c.store, io.Discard)
			sound[file.Key] = err == nil
		}
		return err
	})
}

// flaw is the first thing found wrong with a backup.
type flaw struct {
	what   string // empty if there is none
	unread bool   // its own object or an image cannot be read, so it is unknown what else it needs
}

// inspector notes which objects backups need, and whether the store has them. It reads each image once.
type inspector struct {
	store  store.Store
	listed listing
	needed map[string]bool
	images map[string]flaw
}

func newInspector(in store.Store, listed listing) *inspector {
	return &inspector{store: in, listed: listed, needed: map[string]bool{}, images: map[string]flaw{}}
}

func (n *inspector) inspect(ctx context.Context, c *Catalogue, id string) (found flaw, _ error) {
	b, err := c.Backup(ctx, id)
	if IsDamage(err) {
		return flaw{err.Error(), true}, nil
	}
	for g := 0; err == nil && g < len(b.Groups); g++ {
		var f flaw
		f, err = n.inspectGroup(ctx, b, cluster.GroupID(g))
		found.what, found.unread = cmp.Or(found.what, f.what), found.unread || f.unread
	}
	if err != nil {
		return flaw{}, fmt.Errorf("backup %s: %w", id, err)
	}
	return found, nil
}

func (n *inspector) inspectGroup(ctx context.Context, b *Backup, g cluster.GroupID) (flaw, error) {
	found, seen := n.images[b.Image(g).Key]
	if seen {
		return found, nil
	}
	blobs, err := b.blobs(ctx, n.store, g)
	found.unread = IsDamage(err)
	for i, blob := range blobs {
		if n.needed[blob.Key] = true; err == nil && i > 0 {
			err = n.listed.check(ctx, n.store, blob)
		}
	}
	if IsDamage(err) {
		found.what, err = err.Error(), nil
	}
	n.images[blobs[0].Key] = found
	return found, err
}

// CheckGroup fails with a Damage unless the store has all that one group of a backup needs.
func CheckGroup(ctx context.Context, in store.Store, b *Backup, g cluster.GroupID) error {
	objects, err := listData(ctx, in, groupDir(b.ClusterID, g))
	if err != nil {
		return err
	}
	found, err := newInspector(in, byKey(objects)).inspectGroup(ctx, b, g)
	if err == nil && found.what != "" {
		return &Damage{fmt.Sprint("group ", g, ":"), found.what}
	}
	return err
}
