package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

func (a *action) restore(ctx context.Context) error {
	steps, err := a.selection()
	if err != nil {
		return err
	}
	epoch, err := a.newEpoch(ctx) // first, so that whatever ends the restore after this run has seen it unfinished ends this run too
	if err != nil {
		return err
	}
	if err := a.checkStandby(a.Control.Topology()); err != nil {
		return err
	}
	return a.withBackup(ctx, func(c *archive.Backup) error {
		if err := a.checkVersion(ctx, c, &steps); err != nil {
			return err
		}
		for _, r := range c.Renames {
			a.note("The backup was made during a rename, so some of its points may be under both names: %.1000s", r.Command)
		}
		if len(steps.Selectors) == 0 {
			return a.restoreAll(ctx, c, steps, epoch)
		}
		return a.restoreSome(ctx, c, steps, epoch)
	})
}

func (a *action) restoreSome(ctx context.Context, c *archive.Backup, steps stepRequest, epoch uint64) error {
	if err := a.adoptFields(ctx, c, &steps); err != nil {
		return err
	}
	a.changed = true
	attempt := cmp.Or(a.req.Attempt, strconv.FormatUint(a.Runtime.Rand(), 10))
	a.update(func(p *backups.Progress, _ *backups.Result) { p.Attempt = attempt })
	key := keyOf(c.ID, append([]string{a.req.Start.Text, a.req.End.Text}, steps.Selectors...)...)
	fence := state.Fence{Key: key, Attempt: xxhash.Sum64String(attempt), Epoch: epoch}
	fence.Unspared = c.Version < cluster.Version7 && !c.RecordsLost() && a.Control.Topology().Has(cluster.Version8)
	return a.inEpoch(ctx, fence, func(by state.Writer) error {
		if _, err := a.newEpoch(ctx); err != nil { // brings the latest topology
			return err
		}
		if err := a.checkStandby(a.Control.Topology()); err != nil { // the rounds of one that begins later close this epoch
			return err
		}
		steps.By = by
		if teller := a.teller(c, by); teller != nil {
			if err := teller.beforeSome(ctx, &steps); err != nil {
				return err
			}
		}
		return a.restorePoints(ctx, c, steps)
	})
}

// selection checks which points the request asks for.
func (a *action) selection() (steps stepRequest, _ error) {
	req := a.req
	if len(req.Selectors) == 0 && (req.Start.Given || req.End.Given) {
		return steps, cluster.Errorf(cluster.BadRequest, "a range needs a selector")
	}
	if len(req.Selectors) > 0 && req.Tokens {
		return steps, cluster.Errorf(cluster.BadRequest, "only a whole restore brings back tokens")
	}
	if len(req.Selectors) > 0 && req.Notify != nil {
		return steps, cluster.Errorf(cluster.BadRequest, "only a whole restore brings back alerts that notify")
	}
	if _, err := parseSelectors(req.Selectors); err != nil {
		return steps, err
	}
	times, err := chart.ParseRange(req.Start, req.End, a.Runtime.Wall())
	if err != nil {
		return steps, cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	a.result.Range = &times
	return stepRequest{Selectors: req.Selectors, First: times.Start, Last: times.Last()}, nil
}

func parseSelectors(texts []string) ([]selector.Selector, error) {
	const most = 100
	if len(texts) > most {
		return nil, cluster.Errorf(cluster.BadRequest, "series: there may be %d selectors", most)
	}
	if err := new(selector.Budget).AddSelectors(texts...); err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	selectors, err := selector.ParseAll(texts)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	return selectors, nil
}

// restorePoints runs a restore's steps, and judges what became of the points that they wrote.
func (a *action) restorePoints(ctx context.Context, c *archive.Backup, steps stepRequest) error {
	if err := a.runSteps(ctx, "restoring", c, steps); err != nil {
		return err
	}
	if n := a.result.Points.TooOld; n > 0 {
		a.result.AddProblems(fmt.Sprintf("%d points are older than the retention rules allow", n))
	}
	if n := a.result.Points.NoRoom; n > 0 {
		a.result.AddProblems(fmt.Sprintf("the index has no room for %d points: raise --memory or add nodes", n))
	}
	return nil
}

func (a *action) restoreAll(ctx context.Context, c *archive.Backup, steps stepRequest, epoch uint64) error {
	puts, err := a.planRegistry(ctx, c)
	if err != nil {
		return notHere(err)
	}
	var run cluster.Restore
	err = a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		if err = a.AnnounceRules(ctx, puts); err == nil {
			run, err = a.claimCluster(ctx, c, puts)
		}
		return err
	})
	if err != nil {
		return err
	}
	a.changed = true
	fence := state.Fence{Key: keyOf(c.ID), Attempt: run.Run, Epoch: epoch}
	a.update(func(p *backups.Progress, _ *backups.Result) { p.Attempt = strconv.FormatUint(run.Run, 10) })
	t := a.Control.Topology()
	if len(t.Suspended) > 0 {
		a.note("Retention is suspended, or old points would expire at once. `shardline admin retention` shows the rules, and --resume applies them.")
	}
	if !run.Unfinished { // the node that was asked first got this far
		_, err := a.closeAll(ctx, fence)
		return err
	}
	sameHomes, err := a.adoptHomes(ctx, c, run.Run)
	switch {
	case err != nil:
		return err
	case c.FirstGroups != 0 || !t.Homes().Even():
		a.note("Groups were splitting, in the backup or in this cluster, so every point was written anew.")
	case len(t.Groups) != len(c.Groups):
		a.note("The backup has %d groups and the cluster %d, so every point was written anew. With --groups %[1]d, a cluster copies whole files, which is faster.",
			len(c.Groups), len(t.Groups))
	case !sameHomes:
		a.note("The backup's devices were not all placed by this cluster's label, so every point was written anew.")
	case t.Has(c.Version) && t.SliceNanos == int64(c.Slice):
		steps.Run = run.Run
	}
	err = a.each(len(t.Groups), func(g int) error {
		_, err := callLeader(ctx, a.Service, cluster.GroupID(g), prepareMethod, &stepRequest{Leader: cluster.GroupID(g)})
		return err
	})
	if err != nil {
		return err
	}
	return a.inEpoch(ctx, fence, func(by state.Writer) error {
		steps.By = by
		if err := a.restoreRegistry(ctx, puts); err != nil {
			return err
		}
		if err := a.restoreAllPoints(ctx, c, steps); err != nil || a.result.ProblemCount > 0 {
			return err
		}
		return a.endRestore(ctx, run.Run)
	})
}

func (a *action) restoreAllPoints(ctx context.Context, c *archive.Backup, steps stepRequest) error {
	teller := a.teller(c, steps.By)
	if teller == nil {
		return a.restorePoints(ctx, c, steps)
	}
	if err := teller.beforeAll(ctx); err != nil {
		return err
	}
	if err := a.restorePoints(ctx, c, steps); err != nil {
		return err
	}
	return teller.afterAll(ctx)
}

func (s *Service) servePrepare(ctx context.Context, req *stepRequest) (*rpc.Empty, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	return &rpc.Empty{}, s.Home.AwaitNoRules(ctx, req.Leader)
}

// claimCluster gives an empty cluster the backup's settings, or finds that a restore of it has begun there.
func (a *action) claimCluster(ctx context.Context, c *archive.Backup, puts []*registry.Put) (cluster.Restore, error) {
	if _, err := a.Control.ReadCut(ctx); err != nil {
		return cluster.Restore{}, err
	}
	begun := func(t *cluster.Topology) bool {
		r := t.Restore
		own := a.req.Attempt == strconv.FormatUint(r.Run, 10) || a.req.Attempt != "" && t.RestoreEndedBy == a.attemptOn(r)
		return r.Backup == c.ID && (r.Unfinished || own)
	}
	first := a.Control.Topology()
	before := first.Restore
	if begun(first) {
		return before, nil
	}
	if before.Unfinished {
		return before, cluster.Errorf(cluster.BadRequest,
			"the restore of backup %[1]s into this cluster is unfinished: go on with --backup %[1]s, or give it up with --abandon", before.Backup)
	}
	var slice int64
	check := func() error {
		has, err := a.HasPoints(ctx)
		if err == nil && has {
			err = cluster.Errorf(cluster.BadRequest, "the cluster is not empty. To bring points back into a live cluster, name them with --match")
		}
		if err == nil {
			err = a.checkRoom(ctx, puts)
		}
		if err == nil {
			slice, err = a.chooseSlice(ctx, c)
		}
		return err
	}
	err := a.checkThenCommit(ctx, check, func(t *cluster.Topology, _ uint64) error {
		if err := a.checkStandby(t); err != nil {
			return err
		}
		if t.Restore == before {
			told := *t // so that a refusal changes nothing
			if err := restoreMetadata(&told, c); err != nil {
				return err
			}
			if err := retention.Restore(t, c.ID, c.Rules()); err != nil { // the last check, since rules can be set until now
				return err
			}
			if t.Metadata = told.Metadata; t.Has(cluster.Version7) {
				t.Renames = c.UnfinishedRenames()
			}
			t.Restore, t.LeftBehind = cluster.Restore{Backup: c.ID, Run: t.Version, Unfinished: true}, ""
			t.SliceNanos = slice
		}
		return nil
	})
	last := a.Control.Topology()
	run := last.Restore
	if begun(last) { // perhaps by another node, whose points the check has found
		return run, nil
	}
	return run, cmp.Or(err, fmt.Errorf("another restore, of backup %s, has just begun", run.Backup))
}

// attemptOn is a hash of a restore and the request's attempt. It identifies a client that has heard no progress, and so lacks the Run.
func (a *action) attemptOn(r cluster.Restore) uint64 {
	return keyOf(r.Backup, strconv.FormatUint(r.Run, 10), a.req.Attempt)
}

// chooseSlice takes the backup's length of a window, unless the cluster still has files of deleted points in its own.
func (a *action) chooseSlice(ctx context.Context, c *archive.Backup) (int64, error) {
	t := a.Control.Topology()
	var used atomic.Bool
	err := sched.Each(a.Runtime, len(t.Groups), len(t.Groups), func(g int) error {
		summary, err := a.Leaders.Summary(ctx, cluster.GroupID(g))
		if err == nil && summary.Series > 0 {
			used.Store(true)
		}
		return err
	})
	if used.Load() {
		return t.SliceNanos, err
	}
	return int64(c.Slice), err
}

func (a *action) endRestore(ctx context.Context, run uint64) error {
	return a.persistBriefly(ctx, func(ctx context.Context) error {
		return a.Control.Edit(ctx, func(t *cluster.Topology) error {
			if t.Restore.Unfinished && t.Restore.Run == run {
				t.Restore.Unfinished = false
				t.RestoreEndedBy = a.attemptOn(t.Restore)
			}
			return nil
		})
	})
}

// abandon leaves the cluster with what it has.
func (a *action) abandon(ctx context.Context) error {
	if _, err := a.Control.ReadCut(ctx); err != nil {
		return err
	}
	t := a.Control.Topology()
	if t.Standby != nil && !a.seeding {
		return cluster.StandbyRefusal(cluster.BadRequest)
	} else if t.Standby == nil && a.seeding {
		return errOvertaken
	}
	run := t.Restore
	if !run.Unfinished {
		return cluster.Errorf(cluster.BadRequest, "no restore is unfinished")
	}
	a.changed = true
	if _, err := a.closeAll(ctx, state.Fence{Key: keyOf(run.Backup), Attempt: run.Run}); err != nil {
		return err
	}
	a.note("The restore of backup %s is given up. The cluster keeps the points that it has.", run.Backup)
	return a.Control.Edit(ctx, func(t *cluster.Topology) error {
		if t.Restore == run {
			t.Restore = cluster.Restore{}
		}
		return nil
	})
}

// runSteps takes all groups of a backup through their steps at once.
func (a *action) runSteps(ctx context.Context, phase string, c *archive.Backup, common stepRequest) error {
	a.begin(phase)
	common.Ticket, common.Groups, common.SliceNanos = a.ticket, len(c.Groups), int64(c.Slice)
	common.FirstGroups, common.Placement = c.FirstGroups, c.Placement
	leaders := len(a.Control.Topology().Groups)
	a.lacking, a.unlisted = map[cluster.FileID]bool{}, make([]bool, len(c.Groups))
	err := a.each(len(c.Groups), func(g int) error {
		req := common
		req.Leader, req.Group, req.Entry = cluster.GroupID(g%leaders), cluster.GroupID(g), c.Groups[g]
		for ; ; req.Step++ {
			reply, err := callLeader(ctx, a.Service, req.Leader, stepMethod, &req)
			if err != nil {
				return err
			}
			a.update(func(p *backups.Progress, r *backups.Result) {
				p.Total, p.Done = p.Total+reply.TotalBytes, p.Done+reply.Done.Bytes
				r.Files, r.Bytes = r.Files+reply.Done.Files, r.Bytes+reply.Done.Bytes
				r.Points.Add(reply.Points)
				r.AddProblems(reply.Problems...)
				for _, id := range reply.Lacking {
					a.lacking[id] = true
				}
				a.unlisted[g] = a.unlisted[g] || reply.Unlisted
			})
			if req.Step >= reply.Steps {
				return nil
			}
		}
	})
	slices.Sort(a.result.Problems)
	return err
}
