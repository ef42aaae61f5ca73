package backup

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/store"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

func (a *action) list(ctx context.Context) (err error) {
	a.begin("listing")
	a.result.Backups, err = archive.Summaries(ctx, a.store)
	return notHere(err)
}

// verify reads every object of a backup.
func (a *action) verify(ctx context.Context) error {
	c, release, err := a.openBackup(ctx)
	if err != nil {
		return err
	}
	defer release()
	return a.runSteps(ctx, "verifying", c, stepRequest{Verify: true, First: math.MinInt64, Last: math.MaxInt64})
}

// openBackup reads the catalogue that the request names, or the newest, and keeps sweeps away if it may write.
func (a *action) openBackup(ctx context.Context) (_ *archive.Catalogue, release func(), _ error) {
	a.begin("starting")
	limited, cancel := a.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	ids, err := archive.IDs(limited, a.store)
	id := a.req.Backup
	switch {
	case err != nil:
		return nil, nil, notHere(err)
	case len(ids) == 0:
		return nil, nil, cluster.Errorf(cluster.BadRequest, "%s has no whole backup", a.req.Store)
	case id == "":
		id = ids[len(ids)-1]
	case !slices.Contains(ids, id):
		return nil, nil, a.noSuchBackup()
	}
	c, err := archive.ReadCatalogue(limited, a.store, id)
	if archive.IsDamage(err) {
		err = cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	if err == nil && c.Version > cluster.NewestVersion {
		err = cluster.Errorf(cluster.BadRequest, "backup %s is from a later release of Shardline", id)
	}
	if err != nil {
		return nil, nil, notHere(err)
	}
	a.ticket.Witness, a.ticket.ClusterID = archive.CatalogueKey(id), c.ClusterID
	a.update(func(p *backups.Progress, r *backups.Result) { p.Backup, r.Backups = id, append(r.Backups, c.Summary()) })
	if err := a.checkNodes(ctx); err != nil {
		return nil, nil, err
	}
	lease, err := archive.TakeLease(limited, a.store, a.Runtime, archive.Use, id)
	if err != nil { // the store may be read-only; what a prune takes then shows as missing
		return c, func() {}, nil
	}
	a.Runtime.Go(func() { _ = lease.Keep(ctx) })
	return c, lease.Release, nil
}

func (a *action) noSuchBackup() error {
	return cluster.Errorf(cluster.BadRequest, "%s has no backup %.60q", a.req.Store, a.req.Backup)
}

// prune drops catalogues, and then the objects that no other lists.
func (a *action) prune(ctx context.Context) error {
	a.begin("listing")
	going, ids, err := a.chooseDropped(ctx)
	if err != nil {
		return notHere(err)
	}
	for _, b := range going {
		ids = append(ids, b.ID)
	}
	a.result.Backups = append(a.result.Backups, going...)
	count := func(objects []store.Object, total int64) {
		a.update(func(p *backups.Progress, r *backups.Result) {
			for _, o := range objects {
				r.Files, r.Bytes = r.Files+1, r.Bytes+o.Size
			}
			p.Done, p.Total = r.Bytes, total
		})
	}
	if a.req.DryRun {
		garbage, err := archive.Garbage(ctx, a.store, ids)
		count(garbage, 0)
		return notHere(err)
	}
	a.begin("deleting")
	if err := archive.Drop(ctx, a.store, ids); err != nil {
		return notHere(err)
	}
	swept, err := archive.SweepGarbage(ctx, a.store, a.Runtime, count)
	if err == nil && !swept {
		a.note("No space was freed, since a backup or a restore is using the store. The next prune will free it.")
	}
	return notHere(err)
}

func (a *action) chooseDropped(ctx context.Context) (_ []backups.Summary, drafts []string, _ error) {
	req := a.req
	if byAge := req.Keep != 0 || req.KeepWithin != 0; req.Keep < 0 || req.KeepWithin < 0 || byAge == (req.Backup != "") {
		return nil, nil, cluster.Errorf(cluster.BadRequest, "a prune takes how many backups to keep or for how long, or else one backup to drop")
	}
	if req.Backup == "" {
		settled, err := archive.Settled(ctx, a.store)
		if err == nil {
			drafts, err = archive.OutdatedDrafts(ctx, a.store, settled, req.Keep, req.KeepWithin)
		}
		return archive.Outdated(settled, req.Keep, req.KeepWithin), drafts, err
	}
	all, err := archive.Summaries(ctx, a.store)
	if err != nil {
		return nil, nil, err
	}
	named := slices.DeleteFunc(all, func(b backups.Summary) bool { return b.ID != req.Backup })
	if len(named) == 0 {
		return nil, nil, a.noSuchBackup()
	}
	return named, nil, nil
}
