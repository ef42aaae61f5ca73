package backup

import (
	"bytes"
	"cmp"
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
	extras, damage := f.readExtras(ctx, a, b)
	if damage != nil && !archive.IsDamage(damage) { // beside a damaged image, the others still count
		return damage
	}
	limited, cancel := f.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	sb := f.Control.Topology().Standby
	if sb == nil || sb.Shown.Backup != b.ID {
		return errOvertaken
	}
	err := f.mirrorIDs(limited, sb, extras, damage == nil)
	if first := extras[registry.Group]; err == nil && first != nil {
		err = f.followRegistry(limited, b, first.image.Registry, tokens)
	}
	if err := cmp.Or(err, damage); err != nil {
		return err
	}
	_, err = f.editStandby(ctx, sb, func(_ *cluster.Topology, next *cluster.Standby) {
		next.Settled = next.Shown.Backup == b.ID && next.Tokens == tokens
	})
	return err
}

// adoptAhead adds the IDs of a backup's deletes before any of its points, which a promotion may keep though the backup is
// never shown. They count as unfinished, so a repeat is refused, since the cluster may also keep points that they never met.
// If the standby falls back to an earlier backup, settle takes them away again.
func (f *follower) adoptAhead(ctx context.Context, a *action, b *archive.Backup) error {
	extras, err := f.readExtras(ctx, a, b)
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	limited, cancel := f.Runtime.WithTimeout(ctx, patience)
	defer cancel()
	ids := joinIDs(extras, nil)
	for i := range ids.DeleteIDs {
		ids.DeleteIDs[i].Finished = false
	}
	return f.restoreDeleteIDs(limited, ids)
}

// extra is what one group of a backup has beside points.
type extra struct {
	image    archive.Image
	checksum uint64 // the archive.Group.IDsChecksum
}

// readExtras returns those of the groups that can have any, with nil for each whose image is damaged.
func (f *follower) readExtras(ctx context.Context, a *action, b *archive.Backup) (extras []*extra, damage error) {
	extras = make([]*extra, b.Homes().First)
	copy(extras, f.extras)
	for i, known := range extras {
		g, sum := cluster.GroupID(i), b.Groups[i].IDsChecksum
		if g != registry.Group && sum != 0 && known != nil && known.checksum == sum {
			continue
		}
		switch image, err := archive.ReadImage(ctx, a.store, b.Image(g), b.Shape(g)); {
		case archive.IsDamage(err):
			extras[g], damage = nil, err
		case err != nil:
			return nil, err
		default:
			extras[g] = &extra{archive.Image{DeleteIDs: image.DeleteIDs, SpentIDs: image.SpentIDs, Registry: image.Registry}, sum}
		}
	}
	return extras, damage
}

func joinIDs(extras, except []*extra) *archive.Image {
	all := new(archive.Image)
	for _, e := range extras {
		if e != nil && !slices.Contains(except, e) {
			all.DeleteIDs, all.SpentIDs = append(all.DeleteIDs, e.image.DeleteIDs...), append(all.SpentIDs, e.image.SpentIDs...)
		}
	}
	return all
}

// mirrorIDs gives the cluster the IDs of a backup's deletes. If those are all, it takes any others away.
func (f *follower) mirrorIDs(ctx context.Context, sb *cluster.Standby, extras []*extra, areAll bool) (err error) {
	if areAll {
		all := joinIDs(extras, nil)
		err = f.Leaders.MirrorDeleteIDs(ctx, sb, claimsOf(all), all.SpentIDs)
	} else {
		err = f.restoreDeleteIDs(ctx, joinIDs(extras, f.extras))
	}
	if f.extras = extras; err != nil {
		f.extras = nil
	}
	return err
}

// followRegistry is mirrorRegistry, and has a backup's tokens suspended for as long as they are at its source.
func (f *follower) followRegistry(ctx context.Context, b *archive.Backup, tables [][]registry.Item, tokens bool) error {
	mirror := func() error { return f.mirrorRegistry(ctx, b.ID, tables, tokens) }
	if tokens && len(tables) > int(registry.Grants) && registry.HasSuspended(tables[registry.Grants], b.SuspendedGrants) {
		return f.putSuspended(ctx, mirror)
	}
	if err := mirror(); err != nil || !tokens {
		return err
	}
	return f.followResumption(ctx, b.ID)
}

func (f *follower) mirrorRegistry(ctx context.Context, backup string, tables [][]registry.Item, tokens bool) error {
	tables = append(slices.Clone(tables), make([][]registry.Item, registry.Spaces)...)
	mayRevoke := tokens || slices.ContainsFunc(tables[registry.Grants], registry.Item.IsRevocation)
	for space := range registry.Spaces {
		if space == registry.Grants && !mayRevoke || space == registry.Rules && len(tables[space]) == 0 && !f.Control.Topology().HasRules {
			continue
		}
		own, err := f.Leaders.ReadTable(ctx, space)
		if err != nil {
			return err
		}
		if _, err := f.Control.ReadCut(ctx); err != nil { // brings the latest topology
			return err
		}
		sb := f.Control.Topology().Standby
		if sb == nil || sb.Shown.Backup != backup {
			return errOvertaken
		}
		if space == registry.Grants {
			tables[space] = registry.FollowedGrants(own.Items(), tables[space], tokens)
		}
		put := registry.NewPut(space)
		if put.Mirrors = (&registry.Turn{Epoch: sb.Epoch, Ended: sb.Round == nil}); put.Rolls {
			put.Changes = trailTowards(own, tables[space], put.Limit)
		} else {
			put.Changes = changesTowards(own, tables[space])
		}
		put.SuitVersion(f.Control.Topology())
		if err := f.AnnounceRules(ctx, []*registry.Put{put}); err != nil {
			return err
		}
		if err := f.putAll(ctx, *put); err != nil {
			return err
		}
	}
	if !mayRevoke {
		return nil
	}
	if err := f.Leaders.AnnounceRevocation(ctx); err != nil { // an earlier try may have made one
		return err
	}
	return sched.Sleep(ctx, f.Runtime, registry.RevocationTime)
}

// changesTowards makes a table equal to some items.
func changesTowards(own *registry.Table, items []registry.Item) (changes []registry.Change) {
	set := func(key string, value []byte) {
		if old := own.Get(key); len(old.Value) == 0 && len(value) > 0 {
			changes = append(changes, registry.Change{Key: key, Value: value, Checked: true, IfNew: old.Key == ""})
		} else if !bytes.Equal(old.Value, value) {
			changes = append(changes, registry.Change{Key: key, Value: value, Checked: true, Version: old.Version})
		}
	}
	var wanted registry.Table
	for _, it := range items {
		wanted.Set(it)
	}
	for _, it := range own.Items() { // first, to make room
		if len(wanted.Get(it.Key).Value) == 0 {
			set(it.Key, nil)
		}
	}
	for _, it := range items {
		if len(it.Value) > 0 {
			set(it.Key, it.Value)
		}
	}
	return changes
}

func (f *follower) putAll(ctx context.Context, put registry.Put) error {
	for put.Changes = range slices.Chunk(put.Changes, itemsPerPut) {
		switch out, err := route.Call(ctx, f.Control.Router(), registry.Group, leaders.PutMethod, &put); {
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
