package backup

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func (a *action) list(ctx context.Context) error {
	a.begin("listing")
	c, err := archive.Open(ctx, a.store)
	if err != nil {
		return notHere(err)
	}
	if c.Head.Damage != "" {
		a.note("The store's latest catalogue, %s. These are the backups that its listing shows.", c.Head.Damage)
	}
	a.result.Backups, err = c.Summaries(ctx, c.Backups)
	return notHere(err)
}

// verify reads every object of a backup.
func (a *action) verify(ctx context.Context) error {
	return a.withBackup(ctx, func(b *archive.Backup) error {
		return a.runSteps(ctx, "verifying", b, stepRequest{Verify: true, First: math.MinInt64, Last: math.MaxInt64})
	})
}

// prune drops backups, and then the objects that no other needs.
func (a *action) prune(ctx context.Context) error {
	req := a.req
	if byAge := req.Keep != 0 || req.KeepWithin != 0; req.Keep < 0 || req.KeepWithin < 0 || byAge && req.Backup != "" || !byAge && req.Backup == "" && !req.Unlisted {
		return cluster.Errorf(cluster.BadRequest, "a prune takes how many backups to keep or for how long, or else one backup to drop")
	}
	a.begin("checking")
	if err := a.locate(ctx); err != nil {
		return notHere(err)
	}
	pruner := archive.Pruner{Owner: a.owner(), Deleted: a.showDeleted}
	pruner.Policy = func(c *archive.Catalogue) (archive.Policy, error) {
		policy := archive.Policy{Backup: req.Backup, Keep: req.Keep, Within: req.KeepWithin, ClusterID: a.Control.Topology().ClusterID, Line: a.place.Line}
		if err := a.mayChange(ctx, c, pruner.Owner); err != nil {
			return policy, err
		}
		if req.Unlisted {
			policy.Unlisted = c.NewID(a.Runtime.Wall(), 0)
		}
		policy.InUse, policy.Adding = a.askReaders(ctx)
		return policy, nil
	}
	run := pruner.Prune
	if req.DryRun {
		run = pruner.Preview
	}
	plan, err := run(ctx)
	if err != nil {
		return a.explain(err)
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
