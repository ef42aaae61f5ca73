package backup

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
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

// prune drops catalogues, and then the objects that no other lists.
func (a *action) prune(ctx context.Context) (err error) {
	req := a.req
	if byAge := req.Keep != 0 || req.KeepWithin != 0; req.Keep < 0 || req.KeepWithin < 0 || byAge == (req.Backup != "") {
		return cluster.Errorf(cluster.BadRequest, "a prune takes how many backups to keep or for how long, or else one backup to drop")
	}
	a.begin("checking")
	policy := archive.Policy{Backup: req.Backup, Keep: req.Keep, Within: req.KeepWithin, Unleased: a.leasedFromNodes}
	var plan *archive.Plan
	if req.DryRun {
		plan, err = archive.Preview(ctx, a.store, policy)
	} else {
		pruner := archive.Pruner{Store: a.store, Runtime: a.Runtime, NamedKeys: true, Deleted: a.showDeleted}
		plan, err = pruner.Prune(ctx, policy)
	}
	if err != nil {
		return notHere(err)
	}
	hidden := len(plan.Garbage) > 0 && a.store.KeepsDeleted(ctx)
	a.update(func(_ *backups.Progress, r *backups.Result) {
		r.Backups, r.Notes, r.Files = append(r.Backups, plan.Dropped...), plan.Notes, int64(len(plan.Garbage))
		if hidden {
			r.HiddenBytes = store.Bytes(plan.Garbage)
		} else {
			r.Bytes = store.Bytes(plan.Garbage)
		}
	})
	return nil
}

func (a *action) showDeleted(objects []store.Object, totalBytes int64) {
	a.update(func(p *backups.Progress, _ *backups.Result) {
		p.Phase, p.Done, p.Total = "deleting", p.Done+store.Bytes(objects), totalBytes
	})
}
