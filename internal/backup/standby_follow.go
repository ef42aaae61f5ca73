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
	"github.com/shardline/shardline/internal/model/retention"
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
	store       store.Store
	failures    int             // in a row
	trouble     string          // the last of them
	damaged     map[string]bool // the backups to pass over, while there is another to go to
	settleTries int             // of a promotion
	done        uint64          // the number of a catalogue that had nothing more to copy
	doneTill    time.Duration
	extras      []*extra // by group, those whose IDs of deletes the cluster last got
}

// Follow does a standby's work whenever this node leads the first group, and ends stale lockouts, until ctx ends.
func (s *Service) Follow(ctx context.Context) {
	var (
		f     = &follower{Service: s}
		known cluster.Standby
		due   time.Duration
		watch lockoutWatch
	)
	for sched.Sleep(ctx, s.Runtime, watchEvery) == nil {
		watch.look(ctx, s)
		sb := s.Control.Topology().Standby
		if sb == nil || s.Home.Leads(registry.Group) != nil {
			known = cluster.Standby{}
			continue
		}
		if !sameOrders(sb, &known) {
			f, known, due = &follower{Service: s, damaged: map[string]bool{}}, *sb, 0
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
	case sb.Stage == cluster.Retreating && sb.Shown.Backup != "" && !sb.Settled && f.settleTries < lastTries:
		f.settleTries++
		err = f.settleShown(ctx, a, sb)
	case sb.Stage == cluster.Retreating || sb.Stage == cluster.CatchingUp && f.failures >= lastTries:
		err = f.nextStage(ctx, sb.Stage)
	default:
		if err = f.catchUp(ctx, a, sb); err == nil && sb.Stage == cluster.CatchingUp {
			err = f.nextStage(ctx, sb.Stage)
		} else if errors.Is(err, errStoreStalled) && sb.Stage == cluster.CatchingUp { // that took as long as all tries may
			f.failures = lastTries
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
		trouble = fmt.Sprintf("%.500s", err)
		f.failures, f.trouble = f.failures+1, trouble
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

// connect gives an action the store.
func (f *follower) connect(a *action) error {
	if f.store == nil {
		opened, err := f.openFollowed(a.ticket.Store)
		if err != nil {
			return err
		}
		f.store = opened
	}
	a.store = f.store
	return nil
}

// catchUp goes on to the source's newest backup, or as near to it as it can, and fails unless it gets there.
func (f *follower) catchUp(ctx context.Context, a *action, sb *cluster.Standby) error {
	if err := f.connect(a); err != nil {
		return err
	}
	if sb.Stage == cluster.Following && sb.Round == nil && sb.Settled && f.hasNoNews(ctx) {
		return nil
	}
	f.doneTill = 0
	c, err := a.openCatalogue(ctx)
	if err != nil {
		return err
	}
	newest, other := newestOf(c, sb.Source)
	if other != "" {
		other = fmt.Sprintf(". If cluster %s has taken its place, run `shardline standby follow` with --cluster %[1]s", other)
	}
	if newest == "" {
		return fmt.Errorf("%s has no backup of cluster %s%s", sb.URL, sb.Source, other)
	}
	ahead, err := c.Since(ctx, sb.Source, sb.LastShown())
	if err != nil {
		return err
	}
	switch {
	case len(ahead) > 0:
	case sb.Stage == cluster.Following:
		return fmt.Errorf("the newest backup in %s, %s, is from before %s, which the standby has shown. It waits for a later one. "+
			"`shardline standby follow --overwrite` has it go back%s", sb.URL, newest, sb.LastShown().Backup, other)
	case newest > sb.Shown.Backup:
		return fmt.Errorf("backup %s was made later, but its source had been put back to a state from before backup %s", newest, sb.Shown.Backup)
	default:
		return checkNoneLater(c, sb.Source, sb.Shown.Backup)
	}
	id := f.choose(c, sb, ahead)
	if !sb.Settled && id != sb.Shown.Backup && c.Has(sb.Shown.Backup) && !f.damaged[sb.Shown.Backup] {
		f.damaged[sb.Shown.Backup] = archive.IsDamage(f.settleShown(ctx, a, sb)) // in case the next is never shown
	}
	began := f.Runtime.Now()
	if err := f.take(ctx, a, sb, c, id); err != nil {
		if (errors.Is(err, errDamaged) || archive.IsDamage(err)) && !f.damaged[id] {
			f.damaged[id], f.failures = true, 0                                   // a promotion has its tries at each backup
			if f.choose(c, sb, ahead) == id && f.Runtime.Now()-began > patience { // but not that long again at this one
				f.failures = lastTries
			}
		}
		return fmt.Errorf("backup %s: %w", id, err)
	}
	if now := f.Control.Topology().Standby; id != newest && now != nil && sameOrders(now, sb) {
		return f.catchUp(ctx, a, now)
	}
	if sb.Stage != cluster.Following {
		return checkNoneLater(c, sb.Source, id)
	}
	if clear(f.damaged); other != "" {
		return fmt.Errorf("cluster %s has made no backup for a while%s", sb.Source, other)
	}
	f.done, f.doneTill = c.Head.Number, f.Runtime.Now()+listEvery
	return nil
}

// choose returns the backup to go to, given those that are not behind the standby, newest first. An unfinished round
// comes first, as it leaves less to compare. If all are damaged it is the newest, which may have been mended.
func (f *follower) choose(c *archive.Catalogue, sb *cluster.Standby, ahead []string) string {
	var begun string
	if r := f.Control.Topology().Restore; sb.Round != nil {
		begun = sb.Round.Goal.Backup
	} else if r.Unfinished {
		begun = r.Backup
	}
	ofSource := slices.ContainsFunc(c.Backups, func(e archive.Entry) bool { return e.ID == begun && e.Name() == sb.Source })
	if ofSource && !f.damaged[begun] && (sb.Stage == cluster.Following || f.failures == 0) {
		return begun
	}
	return ahead[max(0, slices.IndexFunc(ahead, func(id string) bool { return !f.damaged[id] && id != sb.Shown.Backup }))]
}

// checkNoneLater fails if a promotion from a backup may miss a later one, which the catalogue has lost or has under another name.
func checkNoneLater(c *archive.Catalogue, source, shown string) error {
	if id := c.NewestUnlisted(source); id > shown {
		return fmt.Errorf("the store also has the later backup %s, which is in no catalogue", id)
	}
	if _, heir := newestOf(c, source); heir != "" {
		return fmt.Errorf("after the last backup of cluster %s come those of %s, which may have taken its place", source, heir)
	}
	return nil
}

// followedStore gives up on a listing soon, so that a store which hangs holds up no promotion for long.
type followedStore struct{ judgedStore }

func (s *Service) openFollowed(at backups.Location) (followedStore, error) {
	opened, err := s.openStore(at)
	return followedStore{opened}, err
}

func (s followedStore) List(ctx context.Context, dir string) ([]store.Object, error) {
	ctx, cancel := s.service.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	return s.Store.List(ctx, dir)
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
	if c, err = archive.Open(ctx, a.store); err == nil && c.Head.Damage != "" {
		err = fmt.Errorf("the latest catalogue of %s is damaged: %s", a.ticket.Store, c.Head.Damage)
	}
	return c, err
}

// newestOf returns a cluster's newest backup, and any cluster whose backups begin after that, and so may have taken its place.
func newestOf(c *archive.Catalogue, source string) (id, heir string) {
	at := len(c.Backups) - 1
	for at >= 0 && c.Backups[at].Name() != source {
		at--
	}
	for _, e := range c.Backups[at+1:] {
		if !e.Unknown && !slices.ContainsFunc(c.Backups[:at+1], func(earlier archive.Entry) bool { return earlier.Name() == e.Name() }) {
			heir = e.Name()
		}
	}
	if at >= 0 {
		id = c.Backups[at].ID
	}
	return id, heir
}

// take shows a backup, with all that it has beside points.
func (f *follower) take(ctx context.Context, a *action, sb *cluster.Standby, c *archive.Catalogue, id string) error {
	shown := sb.Shown.Backup == id && sb.Round == nil && sb.ShowsSource()
	if shown && sb.Settled {
		return nil
	}
	b, err := c.Backup(ctx, id)
	if err == nil {
		err = f.checkRelease(b)
	}
	if err != nil {
		return err
	}
	a.ticket.KnownKey = archive.BackupKey(id)
	if sb.Shown.Backup == "" {
		err = f.adoptAhead(ctx, a, b)
	}
	if err == nil && sb.Shown.Backup == "" && sb.Round == nil {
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
	t := f.Control.Topology()
	if t.Standby == nil { // another node has ended the promotion, so a restore would be the operator's
		return errOvertaken
	}
	run := t.Restore
	if run.Unfinished {
		return a.abandon(ctx)
	}
	_, err := a.closeAll(ctx, state.Fence{Key: keyOf(run.Backup), Attempt: run.Run})
	return err
}

// nextStage takes a promotion on. It releases no groups that are in a round, and calls it off if they have no whole backup.
func (f *follower) nextStage(ctx context.Context, from cluster.StandbyStage) error {
	sb := f.Control.Topology().Standby
	if sb == nil || sb.Stage != from || from == cluster.Retreating && sb.Round != nil {
		return errOvertaken
	}
	_, err := f.editStandby(ctx, sb, func(t *cluster.Topology, next *cluster.Standby) {
		switch next.Stage++; {
		case next.Shown.Backup == "": // since an override
			next.Stage, t.LeftBehind = cluster.Following, ""
		case from == cluster.CatchingUp && f.failures >= lastTries:
			t.LeftBehind = "any later backup: " + f.trouble
		case from == cluster.Retreating && next.Shown.Backup != "" && !next.Settled:
			t.LeaveBehind(fmt.Sprintf("the boards, tokens and IDs of deletes of backup %s: %s", next.Shown.Backup, f.trouble))
		}
	})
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
		retention.Disown(t)
		if last.Overridden {
			retention.Suspend(t)
		}
	})
	return err
}
