package archive

import (
	"cmp"
	"context"
	"fmt"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// flaw is the first thing found wrong with a backup.
type flaw struct {
	backup backups.Summary
	what   string // empty if there is none
	unread bool   // its catalogue or an image cannot be read, so it is unknown what else it needs
}

// inspector notes which objects backups need, and compares that with a listing. It reads each image once.
type inspector struct {
	store  store.Store
	listed map[string]store.Object
	needed map[string]bool
	images map[string]flaw
}

func newInspector(in store.Store, listing []store.Object) *inspector {
	listed := make(map[string]store.Object, len(listing))
	for _, o := range listing {
		listed[o.Key] = o
	}
	return (&inspector{store: in, listed: listed}).apart()
}

// apart returns an inspector with the same listing that has noted nothing.
func (n *inspector) apart() *inspector {
	return &inspector{store: n.store, listed: n.listed, needed: map[string]bool{}, images: map[string]flaw{}}
}

// inspect takes a nil catalogue for one that cannot be read.
func (n *inspector) inspect(ctx context.Context, b backups.Summary, c *Catalogue) (flaw, error) {
	found := flaw{backup: b, what: b.Damage, unread: c == nil}
	for g := 0; c != nil && g < len(c.Groups); g++ {
		f, err := n.inspectGroup(ctx, c, cluster.GroupID(g))
		if err != nil {
			return flaw{}, fmt.Errorf("backup %s: %w", b.ID, err)
		}
		found.what, found.unread = cmp.Or(found.what, f.what), found.unread || f.unread
	}
	return found, nil
}

func (n *inspector) inspectGroup(ctx context.Context, c *Catalogue, g cluster.GroupID) (flaw, error) {
	blob := c.Image(g)
	found, seen := n.images[blob.Key]
	if seen {
		return found, nil
	}
	n.needed[blob.Key] = true
	switch image, err := ReadImage(ctx, n.store, blob, c.Shape(g)); {
	case IsDamage(err):
		found = flaw{what: err.Error(), unread: true}
	case err != nil:
		return flaw{}, err
	default:
		for i := range image.Files {
			file := SliceBlob(c.ClusterID, &image.Files[i].Ref, image.Files[i].Upload)
			n.needed[file.Key] = true
			if damage := file.compare(n.listed[file.Key]); damage != nil && found.what == "" {
				found.what = damage.Error()
			}
		}
	}
	n.images[blob.Key] = found
	return found, nil
}

// CheckGroup fails with a Damage unless the store lists all that one group of a backup needs, at the right sizes.
func CheckGroup(ctx context.Context, in store.Store, c *Catalogue, g cluster.GroupID) error {
	objects, err := in.List(ctx, GroupDir(c.ClusterID, g))
	if err != nil {
		return err
	}
	found, err := newInspector(in, objects).inspectGroup(ctx, c, g)
	if err == nil && found.what != "" {
		return &Damage{fmt.Sprint("group ", g, ":"), found.what}
	}
	return err
}
