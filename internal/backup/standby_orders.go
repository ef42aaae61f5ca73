package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// BeginFollowing makes the cluster a standby with those orders, or gives one others. Without a Source it takes the
// store's only cluster. Unless overwrite is set, it refuses if points that no backup there has could be lost.
// It also refuses if the cluster has been promoted or restored since its Restore.Run was restoreRun.
func (s *Service) BeginFollowing(ctx context.Context, orders cluster.Standby, overwrite bool, restoreRun uint64) error {
	limited, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	_, t, err := s.readSnapshot(limited)
	switch {
	case err != nil:
		return err
	case t.Standby != nil && orders.Source == "":
		orders.Source = t.Standby.Source
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	a := &action{Service: s, stop: stop, ticket: ticket{Store: storeOf(&orders).WithEnvironment(s.Getenv)}}
	if a.store, err = s.openFollowed(a.ticket.Store); err != nil {
		return err
	}
	c, err := a.openCatalogue(ctx)
	if err != nil {
		return err
	}
	if orders.Source, err = a.findSource(ctx, c, orders.Source); err != nil {
		return err
	}
	if err := a.checkFollowable(ctx, c, orders.Source, t.Standby == nil && overwrite); err != nil {
		return err
	}
	var givenUp cluster.BackupMark
	if t.Standby != nil && overwrite {
		if later, err := c.Since(ctx, orders.Source, t.Standby.LastShown()); err != nil {
			return err
		} else if len(later) == 0 {
			givenUp = t.Standby.LastShown()
		}
	}
	return s.persistBriefly(ctx, func(ctx context.Context) error {
		return s.checkThenCommit(ctx, func() error { return s.checkMayFollow(ctx, t, min(restoreRun, t.Restore.Run), overwrite) },
			func(t *cluster.Topology, epoch uint64) error { return giveOrders(t, &orders, epoch, givenUp) })
	})
}

// checkMayFollow takes the topology that the order first met. Every promotion changes its Restore.
func (s *Service) checkMayFollow(ctx context.Context, first *cluster.Topology, restoreRun uint64, overwrite bool) error {
	_, t, err := s.readSnapshot(ctx)
	switch {
	case err != nil:
		return err
	case t.Standby == nil && (first.Standby != nil || restoreRun < t.Restore.Run):
		return cluster.Errorf(cluster.BadRequest, "the cluster has been promoted or restored meanwhile, so the order was not carried out")
	case t.Standby != nil || t.Restore.Unfinished || overwrite:
		return takesOrders(t)
	}
	has, err := s.HasPoints(ctx)
	if err == nil && has {
		return cluster.Errorf(cluster.BadRequest, "the cluster is not empty. --overwrite has it follow all the same, and deletes every point and board that the backups lack")
	}
	return err
}

func takesOrders(t *cluster.Topology) error {
	switch {
	case t.Standby == nil && t.Restore.Unfinished:
		return cluster.Errorf(cluster.BadRequest, "the restore of backup %s is unfinished: let it end, or give it up with `shardline restore --abandon`", t.Restore.Backup)
	case t.Standby != nil && t.Standby.Stage == cluster.Releasing:
		return cluster.Errorf(cluster.BadRequest, "the cluster is being promoted")
	}
	return nil
}

// giveOrders edits a topology. If the backup that was last shown is given up, the standby may go to an earlier backup.
func giveOrders(t *cluster.Topology, orders *cluster.Standby, epoch uint64, givenUp cluster.BackupMark) error {
	if err := takesOrders(t); err != nil {
		return err
	}
	if t.Standby == nil {
		t.Standby = &cluster.Standby{Epoch: epoch}
		t.Retention, t.Suspended, t.FormerRetention, t.RetentionResets = nil, nil, 0, t.RetentionResets+1
		t.RestoredRules, t.RuleOriginsKnown = nil, false
	}
	sb, reached := t.Standby, t.Standby.LastShown()
	if reached == givenUp {
		reached.Source = ""
	}
	sb.Settled = sb.Settled && sb.Tokens == orders.Tokens
	sb.URL, sb.Region, sb.Addressing, sb.Source, sb.Tokens = orders.URL, orders.Region, orders.Addressing, orders.Source, orders.Tokens
	sb.Stage, sb.Trouble, t.LeftBehind = cluster.Following, "", ""
	sb.Reached = reached
	return nil
}

// checkFollowable refuses a source of which this cluster could show no backup. If the cluster is to lose points of its
// own, the store must also have all the files of one.
func (a *action) checkFollowable(ctx context.Context, c *archive.Catalogue, source string, withFiles bool) error {
	ids, err := c.Since(ctx, source, cluster.BackupMark{})
	if err != nil {
		return err
	}
	var damage error
	for _, id := range ids {
		b, err := c.Backup(ctx, id)
		if err == nil {
			err = a.checkRelease(b)
		}
		if err == nil && withFiles {
			err = a.checkFiles(ctx, b)
		}
		if !archive.IsDamage(err) {
			return err
		}
		damage = cmp.Or(damage, err)
	}
	return cluster.Errorf(cluster.BadRequest, "%s has no whole backup of cluster %s: %v", a.ticket.Store, source, damage)
}

func (s *Service) checkRelease(b *archive.Backup) error {
	t, cure := s.Control.Topology(), "upgrade the standby"
	if t.Has(b.Version) {
		return nil
	}
	if t.HoldVersion {
		cure += ", and end the hold on its version with shardline admin upgrade --release"
	}
	return cluster.Errorf(cluster.BadRequest, "backup %s is from a later release of Shardline: %s", b.ID, cure)
}

// findSource returns the cluster that is named or meant, once all nodes see the store.
func (a *action) findSource(ctx context.Context, c *archive.Catalogue, source string) (string, error) {
	if len(c.Backups) == 0 {
		return "", cluster.Errorf(cluster.BadRequest, "%s has no whole backup", a.ticket.Store)
	}
	if _, certain := (asker{replacing: true}).choose(c.Backups); certain && source == "" {
		source = c.Backups[0].Name()
	}
	id, _ := newestOf(c, source)
	if id == "" || source == "" {
		all, err := c.Summaries(ctx, c.Backups)
		if err != nil {
			return "", err
		}
		return "", cluster.Errorf(cluster.BadRequest, "say with --cluster which of these to follow. %s has:%s", a.ticket.Store, choices(all))
	}
	if a.ticket.KnownKey = c.Key(); c.Head.Number == 0 { // release 0.5.0 kept no catalogue
		a.ticket.KnownKey = archive.BackupKey(id)
	}
	return source, a.checkNodes(ctx)
}

// Promote takes a standby at least to a stage, from which its leader goes on. Releasing gives up a round as it is.
// Any other cluster releases its groups again, as the heir of an override may have missed that.
func (s *Service) Promote(ctx context.Context, stage cluster.StandbyStage) error {
	cut, t, err := s.readSnapshot(ctx)
	if err != nil {
		return err
	}
	if t.Lockout != nil && t.Standby == nil {
		if err := s.endLockout(ctx, t.Lockout.ID); err != nil {
			return err
		}
		return s.Promote(ctx, stage)
	}
	if t.Standby == nil {
		if _, err = s.Leaders.Fence(ctx, state.StandbyFence(cut.Clock(), false)); isFinal(err) { // a later order has come
			return nil
		}
		return err
	}
	return s.Control.Edit(ctx, func(t *cluster.Topology) error {
		sb := t.Standby
		switch {
		case sb == nil:
			return nil
		case stage == cluster.Releasing && sb.Round != nil && sb.Shown.Backup != "" && sb.Stage < cluster.Retreating:
			return cluster.Errorf(cluster.BadRequest, "--as-is would keep half a round in place of backup %s, which is whole: try --now first, which needs no store", sb.Shown.Backup)
		case stage == cluster.Releasing:
			if sb.Round != nil {
				sb.Shown, sb.Round = cluster.Edition{}, nil
			}
		case sb.Shown.Backup == "" && sb.Stage != cluster.Releasing:
			return cluster.Errorf(cluster.BadRequest, "the standby has no whole backup yet. --as-is promotes it with the points that it has")
		}
		if stage > sb.Stage {
			sb.Stage, sb.Trouble = stage, ""
		}
		return nil
	})
}

// Lag returns the age of the backup that a standby shows, or zero if there is none.
func (s *Service) Lag(sb *cluster.Standby) time.Duration {
	if sb == nil || sb.Shown.Backup == "" {
		return 0
	}
	return max(0, s.Runtime.Wall().Sub(time.Unix(0, sb.Shown.Taken)))
}

func (s *Service) serveAsStandby() {
	matchMethod.Handle(s.Net, unlessStalled(s, s.serveMatch))
	outlineMethod.Handle(s.Net, asLeader(s.serveOutline))
	retractMethod.Handle(s.Net, s.serveRetract)
	with := promauto.With(s.Metrics)
	s.compared = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_standby_compared_points_total", Help: "Points of followed backups that this node has compared with the cluster's.",
	})
	s.copied = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_standby_written_points_total", Help: "Points of followed backups that this node has written.",
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardline_standby_lag_seconds", Help: "The age of the backup that this standby shows, or 0."},
		func() float64 { return s.Lag(s.Control.Topology().Standby).Seconds() })
}

// checkStandby lets a standby restore only its first backup, by itself, and make none.
func (a *action) checkStandby(t *cluster.Topology) error {
	switch sb := t.Standby; {
	case a.seeding && (sb == nil || sb.Stage != cluster.Following || sb.Shown.Backup != "" || sb.Round != nil):
		return cluster.Errorf(cluster.BadRequest, "the standby needs no restore any more")
	case !a.seeding && sb != nil:
		return cluster.Errorf(cluster.BadRequest, "this cluster is a standby, which makes no backup and takes no restore until `shardline standby promote`")
	}
	return nil
}
