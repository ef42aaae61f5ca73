package backup

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/registry"
)

const itemsPerPut = 256

// listRegistry takes the tokens, boards and trail as they are now, which may be a little after the snapshot.
func (d *describer) listRegistry() (err error) {
	if d.req.Group == registry.Group {
		d.image.Registry, err = d.Home.Registry(d.req.Group)
	}
	return err
}

// restoreRegistry adds the items of which the cluster has no trace, so it can be repeated and undoes no later change.
func (a *action) restoreRegistry(ctx context.Context, c *archive.Backup) error {
	if a.seeding {
		return nil
	}
	image, err := archive.ReadImage(ctx, a.store, c.Image(registry.Group), c.Shape(registry.Group))
	if err != nil {
		return err
	}
	for space, items := range image.Registry[:min(len(image.Registry), int(registry.Spaces))] {
		items = slices.DeleteFunc(items, func(it registry.Item) bool { return len(it.Value) == 0 })
		if registry.Space(space) == registry.Grants && !a.req.Tokens && len(items) > 0 {
			a.note("The backup's %d named tokens and groups were left out, as some may have been revoked since. --tokens brings them back.", len(items))
			continue
		}
		for some := range slices.Chunk(items, itemsPerPut) {
			put := registry.NewPut(registry.Space(space))
			for _, it := range some {
				put.Changes = append(put.Changes, registry.Change{Key: it.Key, Value: it.Value, IfNew: true})
			}
			err := a.persistBriefly(ctx, func(ctx context.Context) error {
				out, err := a.Leaders.Put(ctx, put)
				if err == nil && out.Full {
					a.result.AddProblems("the cluster has no room for some of the backup's boards or tokens")
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
