package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/storage/state"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	// watchEvery is how often a node looks at the topology, and pollEvery how often a standby's leader looks at the store.
	watchEvery = 500 * time.Millisecond
	pollEvery  = 5 * time.Second
	// listEvery is how often it lists a store whose catalogue has not changed. Release 0.5.0 adds backups without one.
	listEvery = 2 * time.Minute
	// lastTries is how often a promotion tries to catch up.
	lastTries = 3
)

// follower is what the leader of a standby's first group remembers. All of it may be forgotten.
type follower struct {
	*Service
	store     store.Store
	failures  int    // in a row
	damaged   string // a backup that is not worth finishing
	done      uint64 // the number of a catalogue that had nothing more to copy
	doneTill  time.Duration
	adopted   map[archive.DeleteID]bool
	adoptedOf map[cluster.GroupID]uint64 // the last archive.Group.IDsChecksum
}

// Follow does a standby's work whenever this node leads the first group, until ctx ends.
func (s *Service) Follow(ctx context.Context) {
	var (
		f     = &follower{Service: s}
		known cluster.Standby
		due   time.Duration
	)
	for sched.Sleep(ctx, s.Runtime, watchEvery) == nil {
		sb := s.Control.Topology().Standby
		if sb == nil || s.Home.Leads(registry.Group) != nil {
			known = cluster.Standby{}
			continue
		}
		if !sameOrders(sb, &known) {
			f, known, due = &follower{Service: s, adopted: map[archive.DeleteID]bool{}, adoptedOf: map[cluster.GroupID]uint64{}}, *sb, 0
		}
		if s.Runtime.Now() < due {
			continue
		}
		f.report(ctx, sb, f.turn(ctx, sb))
		if sb.Stage == cluster.Following {
			due = s.Runtime.Now() + pollEvery
		}
	}
}

func sameOrders(a, b *cluster.Standby) bool {
	return storeOf(a) == storeOf(b) && a.Source == b.Source && a.Tokens == b.Tokens && a.Stage == b.Stage
}

func storeOf(sb *cluster.Standby) backups.Location {
	return backups.Location{URL: sb.URL, Region: sb.Region, Addressing: sb.Addressing}
}

// turn does what is due, and stops if the node or the work is no longer wanted.
func (f *follower) turn(ctx context.Context, sb *cluster.Standby) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	f.Runtime.Go(func() {
		for sched.Sleep(ctx, f.Runtime, watchEvery) == nil {
			if now := f.Control.Topology().Standby; now == nil || !sameOrders(now, sb) || f.Home.Leads(registry.Group) != nil {
				stop(errOvertaken)
			}
		}
	})
	a := &action{Service: f.Service, seeding: true, report: func(backups.Progress) {}, ticket: ticket{Store: storeOf(sb).WithEnvironment(f.Getenv), BusyRate: backups.DefaultBusyRate}}
	switch {
	case sb.Stage == cluster.Releasing:
		err = f.release(ctx, a, sb)
	case sb.Stage == cluster.Retreating && sb.Round != nil:
		err = f.retreat(ctx, a, sb)
	case sb.Stage == cluster.Retreating || sb.Stage == cluster.CatchingUp && f.failures >= lastTries:
		err = f.nextStage(ctx, sb.Stage)
	default:
		if err = f.catchUp(ctx, a, sb); err == nil && sb.Stage == cluster.CatchingUp {
			err = f.nextStage(ctx, sb.Stage)
		}
	}
	if err != nil && ctx.Err() != nil {
		return errOvertaken
	}
	return err
}

// report lets every node know of the trouble, or of its end.
func (f *follower) report(ctx context.Context, sb *cluster.Standby, err error) {
	var trouble string
	switch {
	case errors.Is(err, errOvertaken):
		return
	case err != nil:
		f.failures, trouble = f.failures+1, fmt.Sprintf("%.500s", err)
	default:
		f.failures = 0
	}
	if now := f.Control.Topology().Standby; now != nil && now.Trouble != trouble && sameOrders(now, sb) {
		if err != nil {
			f.Log.Warn("the standby is held up", "error", err)
		}
		_, _ = f.editStandby(ctx, now, func(_ *cluster.Topology, next *cluster.Standby) { next.Trouble = trouble }) // or else after the next turn
	}
}

// catchUp goes on to the source's newest backup. It first finishes a round towards an earlier one, which is less to compare.
func (f *follower) catchUp(ctx context.Context, a *action, sb *cluster.Standby) error {
	if f.store == nil {
		opened, err := f.Open(a.ticket.Store)
		if err != nil {
			return err
		}
		f.store = opened
	}
	if a.store = f.store; sb.Stage == cluster.Following && sb.Round == nil && sb.Settled && f.hasNoNews(ctx) {
		return nil
	}
	f.doneTill = 0
	c, err := a.openCatalogue(ctx)
	if err != nil {
		return err
	}
	newest, other := newestOf(c, sb.Source)
	if newest == "" {
		return fmt.Errorf("%s has no backup of cluster %s%s", sb.URL, sb.Source, other)
	}
	id := newest
	if r := sb.Round; r != nil && c.Has(r.Goal.Backup) && r.Goal.Backup != f.damaged {
		id = r.Goal.Backup
	} else if r := f.Control.Topology().Restore; r.Unfinished && c.Has(r.Backup) && r.Backup != f.damaged {
		id = r.Backup
	}
	if err := f.take(ctx, a, sb, id); err != nil {
		if errors.Is(err, errDamaged) || archive.IsDamage(err) {
			f.damaged = id
		}
		return fmt.Errorf("backup %s: %w", id, err)
	}
	if now := f.Control.Topology().Standby; id != newest && now != nil && sameOrders(now, sb) {
		return f.catchUp(ctx, a, now)
	}
	if other != "" && sb.Stage == cluster.Following {
		return fmt.Errorf("cluster %s has made no backup for a while%s", sb.Source, other)
	}
	f.done, f.doneTill = c.Head.Number, f.Runtime.Now()+listEvery
	return nil
}

// hasNoNews saves a listing, which grows with every backup that the store has ever had.
func (f *follower) hasNoNews(ctx context.Context) bool {
	ctx, cancel := f.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	if f.Runtime.Now() >= f.doneTill {
		return false
	}
	head, err := archive.Ledger(f.store).Read(ctx, f.done)
	return err == nil && head.Number == f.done && head.Damage == ""
}

func (a *action) openCatalogue(ctx context.Context) (c *archive.Catalogue, err error) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	if c, err = archive.Open(ctx, a.store); err == nil && c.Head.Damage != "" {
		err = fmt.Errorf("the latest catalogue of %s is damaged: %s", a.ticket.Store, c.Head.Damage)
	}
	return c, err
}

// newestOf returns a cluster's newest backup, and advice if the next are of a cluster that may have taken its place.
func newestOf(c *archive.Catalogue, source string) (id, advice string) {
	at := len(c.Backups) - 1
	for at >= 0 && c.Backups[at].Name() != source {
		at--
	}
	for _, e := range c.Backups[at+1:] {
		if !e.Unknown && !slices.ContainsFunc(c.Backups[:at+1], func(earlier archive.Entry) bool { return earlier.Name() == e.Name() }) {
			advice = fmt.Sprintf(". If cluster %s has taken its place, run `shardline standby follow` with --cluster %[1]s", e.Name())
		}
	}
	if at >= 0 {
		id = c.Backups[at].ID
	}
	return id, advice
}

// take shows a backup, with all that it has beside points.
func (f *follower) take(ctx context.Context, a *action, sb *cluster.Standby, id string) error {
	shown := sb.Shown.Backup == id && sb.Round == nil
	if shown && sb.Settled {
		return nil
	}
	limited, cancel := f.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	b, err := archive.ReadBackup(limited, a.store, id)
	if err != nil {
		return err
	}
	if !f.Control.Topology().Has(b.Version) {
		return errors.New("it is from a later release of Shardline: upgrade the standby")
	}
	a.ticket.KnownKey = archive.BackupKey(id)
	if sb.Shown.Backup == "" && sb.Round == nil {
		err = f.seed(ctx, a, id)
	}
	if began := f.Runtime.Now(); err == nil && !shown {
		if err = f.advance(ctx, a, sb, b); err == nil {
			f.Log.Info("the standby shows another backup", "backup", id, "took", f.Runtime.Now()-began)
		}
	}
	if err != nil {
		return err
	}
	return f.settle(ctx, a, b, sb.Tokens)
}

// seed restores the first backup into an empty cluster, as that can copy whole files. The round mends whatever it leaves.
func (f *follower) seed(ctx context.Context, a *action, id string) error {
	req := backups.Request{Action: backups.Restore, Store: a.ticket.Store, Backup: id}
	if r := f.Control.Topology().Restore; r.Backup == "" || r.Backup == id {
		if _, err := f.do(ctx, &req, true, a.report); err != nil && !isFinal(err) {
			return err
		}
	}
	return f.endSeed(ctx, a)
}

// endSeed sees to it that no run of that restore writes any more.
func (f *follower) endSeed(ctx context.Context, a *action) error {
	if _, err := a.newEpoch(ctx); err != nil { // brings the latest topology
		return err
	}
	run := f.Control.Topology().Restore
	if run.Unfinished {
		return a.abandon(ctx)
	}
	_, err := a.closeAll(ctx, state.Fence{Key: keyOf(run.Backup), Attempt: run.Run})
	return err
}

// nextStage takes a promotion on. It releases no groups that are in a round.
func (f *follower) nextStage(ctx context.Context, from cluster.StandbyStage) error {
	sb := f.Control.Topology().Standby
	if sb == nil || sb.Stage != from || from == cluster.Retreating && sb.Round != nil {
		return errOvertaken
	}
	_, err := f.editStandby(ctx, sb, func(_ *cluster.Topology, next *cluster.Standby) { next.Stage++ })
	return err
}

// release ends all epochs, and with them the standby.
func (f *follower) release(ctx context.Context, a *action, sb *cluster.Standby) error {
	if err := f.endSeed(ctx, a); err != nil {
		return err
	}
	if _, err := a.fence(ctx, state.StandbyFence(sb.Epoch+1, false)); err != nil {
		return err
	}
	_, err := f.editStandby(ctx, sb, func(t *cluster.Topology, last *cluster.Standby) {
		t.Standby, t.Restore = nil, cluster.Restore{Backup: last.Shown.Backup, Run: t.Version}
	})
	return err
}
