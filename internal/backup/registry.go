package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/rule"
)

const itemsPerPut = 256

// listRegistry takes the tokens, boards and trail as they are now, which may be a little after the snapshot.
func (d *describer) listRegistry() (err error) {
	if d.req.Group == registry.Group {
		d.image.Registry, err = d.Home.Registry(d.req.Group)
	}
	if d.image.HasRules() && d.Control.Topology().Has(cluster.Version8) {
		d.image.Registry[registry.Rules] = rule.WithoutPasswords(d.image.Registry[registry.Rules])
	}
	return err
}

// planRegistry returns the changes that bring a backup's tokens, boards and trail back. They add only the items of which
// the cluster has no trace, so they can be repeated and undo no later change. Rules also replace those that it has deleted.
func (a *action) planRegistry(ctx context.Context, c *archive.Backup) (puts []*registry.Put, _ error) {
	if a.seeding {
		return nil, nil
	}
	image, err := archive.ReadImage(ctx, a.store, c.Image(registry.Group), c.Shape(registry.Group))
	if archive.IsDamage(err) {
		a.result.AddProblems(fmt.Sprintf("%v: it has any boards, tokens and audit trail of the backup", err))
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for space, items := range image.Registry[:min(len(image.Registry), int(registry.Spaces))] {
		items = slices.DeleteFunc(items, func(it registry.Item) bool { return len(it.Value) == 0 })
		if registry.Space(space) == registry.Grants && !a.req.Tokens {
			items = a.onlyRevocations(items)
		} else if registry.Space(space) == registry.Grants {
			if items, err = a.withoutRevoked(ctx, items); err != nil {
				return nil, err
			}
			a.bringsSuspended = registry.HasSuspended(items, c.SuspendedGrants)
		}
		var changes []registry.Change
		if registry.Space(space) != registry.Rules {
			for _, it := range items {
				changes = append(changes, registry.Change{Key: it.Key, Value: it.Value, IfNew: true})
			}
		} else if changes, err = a.planRules(ctx, items); err != nil {
			return nil, err
		}
		for some := range slices.Chunk(changes, itemsPerPut) {
			puts = append(puts, registry.NewPut(registry.Space(space), some...))
		}
	}
	return puts, nil
}

func (a *action) planRules(ctx context.Context, items []registry.Item) ([]registry.Change, error) {
	if len(items) == 0 {
		return nil, nil
	}
	_, paging := rule.WithoutNotify(items)
	items, err := a.withChosenNotify(items)
	if err != nil {
		return nil, err
	}
	var own *registry.Table
	err = a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		own, err = a.Leaders.ReadTable(ctx, registry.Rules)
		return err
	})
	if err != nil {
		return nil, err
	}
	changes, kept := rule.Restore(own, items)
	for _, r := range kept {
		if slices.Contains(paging, r.Name) && *a.req.Notify != (r.Alert != nil && r.Notify != "") {
			return nil, cluster.Errorf(cluster.BadRequest, "the cluster has a rule %s of its own, which would stay, and does not page as you have asked: "+
				"delete it to get the backup's, or apply it as it should be", r.Name)
		}
	}
	if len(kept) > 0 {
		a.note("%d of the cluster's own rules, such as %s, stay in place of the backup's.", len(kept), kept[0].Name)
	}
	return changes, nil
}

// withChosenNotify returns a backup's rules. Only the operator knows whether the cluster of the backup is still paging.
func (a *action) withChosenNotify(items []registry.Item) ([]registry.Item, error) {
	muted, paging := rule.WithoutNotify(items)
	switch {
	case a.req.Notify == nil && len(paging) > 0:
		return nil, cluster.Errorf(cluster.BadRequest, "the backup has alerts that page through Alertmanager, such as %s: "+
			"add --notify if this cluster replaces that of the backup, or --no-notify for a drill or a copy", paging[0])
	case a.req.Notify == nil || *a.req.Notify:
		return items, nil
	case len(paging) > 0:
		a.note("The alerts page nobody until they are applied again with notify.")
	}
	return muted, nil
}

// onlyRevocations leaves out a backup's grants, and says so.
func (a *action) onlyRevocations(items []registry.Item) []registry.Item {
	all := len(items)
	items = slices.DeleteFunc(items, func(it registry.Item) bool { return !it.IsRevocation() })
	if left := all - len(items); left > 0 {
		a.note("The backup's %d named tokens and groups were left out, as some may have been revoked since. --tokens brings them back.", left)
	}
	return items
}

// withoutRevoked leaves out those of a backup's grants whose revocation any cluster's newest backup records, and adds the records.
func (a *action) withoutRevoked(ctx context.Context, items []registry.Item) ([]registry.Item, error) {
	c, err := archive.Open(ctx, a.store)
	if err != nil {
		return nil, err
	}
	var later []registry.Item
	isRead := map[string]bool{} // by cluster
	for _, e := range slices.Backward(c.Backups) {
		if isRead[e.Name()] {
			continue
		}
		var image *archive.Image
		b, err := c.Backup(ctx, e.ID)
		if err == nil {
			image, err = archive.ReadImage(ctx, a.store, b.Image(registry.Group), b.Shape(registry.Group))
		}
		if archive.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if isRead[e.Name()] = true; len(image.Registry) > int(registry.Grants) {
			later = append(later, image.Registry[registry.Grants]...)
		}
	}
	kept := registry.FollowedGrants(later, items, true)
	if left := countGrants(items) - countGrants(kept); left > 0 {
		a.note("%d of the backup's named tokens and groups were left out, as a later backup shows that they have been revoked.", left)
	}
	return kept, nil
}

func countGrants(items []registry.Item) int {
	return len(slices.DeleteFunc(slices.Clone(items), registry.Item.IsRevocation))
}

// checkRoom tries those changes on a copy of the cluster's tables.
func (s *Service) checkRoom(ctx context.Context, puts []*registry.Put) (err error) {
	var tables [registry.Spaces]*registry.Table
	for _, put := range puts {
		if put.Rolls {
			continue
		}
		if tables[put.Space] == nil {
			if tables[put.Space], err = s.Leaders.ReadTable(ctx, put.Space); err != nil {
				return err
			}
		}
		if table := tables[put.Space]; table.Apply(put, table.Latest()+1).Full {
			return cluster.Errorf(cluster.BadRequest, "the cluster has no room for the backup's boards or tokens beside its own: delete some of those first")
		}
	}
	return nil
}

func (a *action) restoreRegistry(ctx context.Context, puts []*registry.Put) error {
	if !a.bringsSuspended {
		return a.putRegistry(ctx, puts)
	}
	a.note("Named tokens and groups are suspended, as they were in the backup. Check `shardline token list`, and run `shardline token resume`.")
	return a.putSuspended(ctx, func() error { return a.putRegistry(ctx, puts) })
}

func (a *action) putRegistry(ctx context.Context, puts []*registry.Put) error {
	for _, put := range puts {
		err := a.persistBriefly(ctx, func(ctx context.Context) error {
			out, err := a.Leaders.Put(ctx, put)
			if err == nil && out.Full {
				a.result.AddProblems("the cluster has no room for some of the backup's boards or tokens")
			} else if err == nil && out.Clash {
				a.result.AddProblems("a rule of the cluster was changed meanwhile, so the backup's rules are not back")
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
