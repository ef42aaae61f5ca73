package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// settleShown makes up for a settle that was cut short. It gives up soon on a store that does not answer.
func (f *follower) settleShown(ctx context.Context, a *action, sb *cluster.Standby) error {
	if err := f.connect(a); err != nil {
		return err
	}
	limited, cancel := f.Runtime.WithTimeout(ctx, briefly/lastTries)
	defer cancel()
	b, err := archive.ReadBackup(limited, a.store, sb.Shown.Backup)
	if err != nil {
		return err
	}
	return f.settle(ctx, a, b, sb.Tokens)
}

// settle copies what a backup has beside points. It comes after the round, as no retreat could undo it.
func (f *follower) settle(ctx context.Context, a *action, b *archive.Backup, tokens bool) error {
	var damage error
	owners := b.Homes().First // no other group has IDs of deletes
	for g := range cluster.GroupID(owners) {
		ids := b.Groups[g].IDsChecksum
		if g != registry.Group && ids != 0 && f.adoptedOf[g] == ids {
			continue
		}
		image, err := archive.ReadImage(ctx, a.store, b.Image(g), b.Shape(g))
		if archive.IsDamage(err) { // the others still count
			damage = err
			continue
		} else if err != nil {
			return err
		}
		limited, cancel := f.Runtime.WithTimeout(ctx, patience)
		err = f.adoptNewIDs(limited, image)
		if err == nil && g == registry.Group {
			err = f.mirrorRegistry(limited, b.ID, image.Registry, tokens)
		}
		if cancel(); err != nil {
			return err
		}
		f.adoptedOf[g] = ids
	}
	if damage != nil {
		return damage
	}
	sb := f.Control.Topology().Standby
	if sb == nil {
		return errOvertaken
	}
	_, err := f.editStandby(ctx, sb, func(_ *cluster.Topology, next *cluster.Standby) {
		next.Settled = next.Shown.Backup == b.ID && next.Tokens == tokens
	})
	return err
}

func (f *follower) adoptNewIDs(ctx context.Context, image *archive.Image) error {
	image.DeleteIDs = slices.DeleteFunc(image.DeleteIDs, func(id archive.DeleteID) bool { return f.adopted[id] })
	image.SpentIDs = slices.DeleteFunc(image.SpentIDs, func(high uint64) bool { return f.adopted[archive.DeleteID{High: high}] })
	if err := f.restoreDeleteIDs(ctx, image); err != nil {
		return err
	}
	for _, id := range image.DeleteIDs {
		f.adopted[id] = true
	}
	for _, high := range image.SpentIDs {
		f.adopted[archive.DeleteID{High: high}] = true
	}
	return nil
}

func (f *follower) mirrorRegistry(ctx context.Context, backup string, tables [][]registry.Item, tokens bool) error {
	tables = append(tables, make([][]registry.Item, registry.Spaces)...)
	for space := range registry.Spaces {
		if space == registry.Grants && !tokens {
			continue
		}
		own, err := f.readTable(ctx, space)
		if err != nil {
			return err
		}
		// If the backup is still shown now, changes that check those versions undo nothing later.
		if _, err := f.Control.ReadCut(ctx); err != nil {
			return err
		}
		if sb := f.Control.Topology().Standby; sb == nil || sb.Shown.Backup != backup {
			return errOvertaken
		}
		if err := f.putAll(ctx, space, changesTowards(own, tables[space], registry.NewPut(space).Rolls)); err != nil {
			return err
		}
	}
	if !tokens {
		return nil
	}
	if err := f.Leaders.AnnounceRevocation(ctx); err != nil { // an earlier try may have made one
		return err
	}
	return sched.Sleep(ctx, f.Runtime, registry.RevocationTime)
}

// changesTowards makes a table equal to some items. To a trail it only adds those after the last that it has.
func changesTowards(own *registry.Table, items []registry.Item, trail bool) (changes []registry.Change) {
	set := func(key string, value []byte) {
		if old := own.Get(key); len(old.Value) == 0 && len(value) > 0 {
			changes = append(changes, registry.Change{Key: key, Value: value, Checked: true})
		} else if !bytes.Equal(old.Value, value) {
			changes = append(changes, registry.Change{Key: key, Value: value, Checked: true, Version: old.Version})
		}
	}
	var wanted registry.Table
	for _, it := range items {
		wanted.Set(it)
	}
	for _, it := range own.Items() { // first, to make room
		if !trail && len(wanted.Get(it.Key).Value) == 0 {
			set(it.Key, nil)
		}
	}
	for _, it := range items {
		if trail && len(own.Get(it.Key).Value) > 0 {
			changes = nil
		} else if len(it.Value) > 0 {
			set(it.Key, it.Value)
		}
	}
	return changes
}

func (f *follower) putAll(ctx context.Context, space registry.Space, changes []registry.Change) error {
	for some := range slices.Chunk(changes, itemsPerPut) {
		switch out, err := route.Call(ctx, f.Control.Router(), registry.Group, leaders.PutMethod, registry.NewPut(space, some...)); {
		case err != nil:
			return err
		case out.Clash:
			return errOvertaken
		case out.Full:
			return cluster.Errorf(cluster.Overloaded, "the cluster has no room for the backup's boards or tokens")
		}
	}
	return nil
}
