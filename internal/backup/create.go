package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// attempt is one try at a backup.
type attempt struct {
	*action
	by     ledger.Owner
	began  *archive.Catalogue // as it was before the snapshot
	upload archive.Upload     // for the objects that it adds
	base   string             // the backup whose objects it shares
	others []string           // the backups that a recheck mends too
}

// create adds a backup to the store. If another overtakes it, or a prune that did not hear of it, it begins again.
func (a *action) create(ctx context.Context) (err error) {
	const tries = 3
	if err := a.CheckPlace(ctx, a.req.Store.URL, a.store); err != nil {
		return err
	}
	if err := a.locate(ctx); err != nil {
		return notHere(err)
	}
	by := a.owner()
	for try := range tries {
		by.TakeOver = a.req.TakeOver && try == 0
		if err = (&attempt{action: a, by: by}).run(ctx); !mustBeginAgain(err) {
			break
		}
	}
	return a.explain(err)
}

func mustBeginAgain(err error) bool {
	return errors.Is(err, archive.ErrSwept) || errors.Is(err, archive.ErrOutOfOrder)
}

func (a *attempt) run(ctx context.Context) error {
	a.begin("starting")
	defer a.announce(reader{Adding: true})()
	if err := a.claimStore(ctx); err != nil {
		return err
	}
	defer a.announce(reader{Backup: a.base})()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		cut cluster.Cut
		t   *cluster.Topology
	)
	err := a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		cut, t, err = a.readSnapshot(ctx)
		return err
	})
	if err != nil {
		return err
	}
	if err := a.checkStandby(t); err != nil {
		return err
	}
	if t.Restore.Unfinished {
		return cluster.Errorf(cluster.BadRequest, "the cluster has only part of backup %s: finish or abandon that restore first", t.Restore.Backup)
	}
	a.Runtime.Go(func() {
		if err := a.Leaders.KeepHolding(ctx, cut, true); ctx.Err() == nil {
			a.stop(err)
		}
	})
	c := &archive.Backup{
		ID: a.began.NewID(a.Runtime.Wall(), a.Runtime.Rand()), Snapshot: cut.Clock(), ClusterID: t.ClusterID, Line: a.place.Line, Catalogued: true,
		Taken: a.Runtime.Wall().UTC(), Slice: time.Duration(t.SliceNanos), Groups: make([]archive.Group, len(cut)),
	}
	if homes := t.HomesAt(len(cut)); !homes.Even() {
		c.FirstGroups = homes.First
	}
	c.Placement, c.Expiring = t.Homes().Placed, len(t.Suspended) == 0 && t.FormerReading() == 0
	c.Metadata, c.SuspendedGrants = archive.MetadataOf(t), t.SuspendedGrants
	for _, rule := range retention.Resumed(t.Suspended, t.Retention) {
		c.Retention = append(c.Retention, archive.Rule(rule))
	}
	for _, r := range t.Renames {
		c.Renames = append(c.Renames, archive.Rename(r))
	}
	a.begin("uploading")
	u := &uploads{attempt: a, cut: cut, generation: t.Generation(), version: t.InUse(), taken: c.Taken, entries: c.Groups, stored: map[stored]bool{}}
	if err := u.run(ctx); err != nil {
		return err
	}
	c.SetVersion()
	return a.publish(ctx, c)
}

func (s *Service) readSnapshot(ctx context.Context) (cluster.Cut, *cluster.Topology, error) {
	return cutWithItsRestore(s.Control.Topology, func() (cluster.Cut, error) { return s.Control.ReadCut(ctx) })
}

// cutWithItsRestore returns a cut, and a topology that has its generation and says whether a restore or a rename was unfinished at that cut.
func cutWithItsRestore(topology func() *cluster.Topology, read func() (cluster.Cut, error)) (cluster.Cut, *cluster.Topology, error) {
	for {
		before := topology()
		cut, err := read()
		if t := topology(); err != nil || t.ReadsAs(before) && renamesAlike(before, t) {
			return cut, t, err
		}
	}
}

// renamesAlike is false if a rename may have ended between two topologies.
func renamesAlike(a, b *cluster.Topology) bool {
	return slices.Equal(a.Renames, b.Renames) && (len(b.Renames) > 0 || a.StepClock == b.StepClock)
}

// claimStore returns once the cluster owns the store, and all nodes can use it.
func (a *attempt) claimStore(ctx context.Context) error {
	clusterID := a.Control.Topology().ClusterID
	err := archive.Change(ctx, a.store, func(c *archive.Catalogue) error {
		if err := a.mayChange(ctx, c, a.by); err != nil {
			return err
		}
		if a.by.TakeOver && c.Head.Lacks(a.by.Name, a.Control.Topology()) {
			c.Reclaim(clusterID)
		}
		if a.by.TakeOver || !c.Head.Claimed(a.by.Name) {
			if err := c.Claim(ctx, a.by); err != nil {
				return err
			}
		}
		a.began, a.base = c, c.Base(clusterID, a.place.Line)
		a.upload = archive.NewUpload(c.Generation(clusterID), a.Control.Topology().InUse(), a.Runtime.Rand())
		a.ticket.KnownKey, a.ticket.ClusterID = c.Key(), clusterID
		if a.req.Recheck {
			a.others = c.IDsOf(clusterID)
		}
		if i := slices.IndexFunc(c.Backups, func(e archive.Entry) bool { return e.ID == a.base }); i >= 0 && c.Backups[i].Name() != a.by.Name {
			a.note("The cluster has moved as a whole, or is a copy, so its backups are now listed as those of %s. "+
				"Its prunes leave those of %s alone: drop them with `prune --backup` once nothing needs them.", a.by.Name, c.Backups[i].Name())
		}
		return nil
	})
	if a.by.TakeOver = false; err != nil {
		return err
	}
	return a.checkNodes(ctx)
}

// checkFiles fails with an archive.Damage unless the store has all that a backup needs.
func (a *action) checkFiles(ctx context.Context, b *archive.Backup) error {
	const width = 4
	return sched.Each(a.Runtime, len(b.Groups), width, func(g int) error { return archive.CheckGroup(ctx, a.store, b, cluster.GroupID(g)) })
}

// checkStored asks the store itself. A node that has lost its mount puts its files on its own disk, and sees no error.
func (a *attempt) checkStored(ctx context.Context, b *archive.Backup) error {
	err := a.checkFiles(ctx, b)
	if !archive.IsDamage(err) {
		return err
	}
	if c, failure := archive.Open(ctx, a.store); failure == nil && !c.Keeps(b.ClusterID, a.upload, a.base) && c.Head.Number > 0 {
		return archive.ErrSwept
	}
	return cluster.Errorf(cluster.BadRequest, "no backup was made, since the store lacks what a node has put there: %v. "+
		"See that every node still reaches %s, and run this again", err, a.req.Store)
}

// enter stores the backup's own object, and adds it to the catalogue.
func (a *attempt) enter(ctx context.Context, b *archive.Backup) error {
	if err := b.Put(ctx, a.store); err != nil {
		return err
	}
	err := archive.Change(ctx, a.store, func(c *archive.Catalogue) error {
		if !c.Head.Claimed(a.by.Name) {
			return errLostStore
		}
		if err := a.mayChange(ctx, c, a.by); err != nil {
			return err
		}
		if err := c.CheckOrder(ctx, b, a.began); err != nil {
			return err
		}
		c.Settle(a.place)
		return c.Add(ctx, a.by, b, a.upload, a.base)
	})
	if mustBeginAgain(err) { // release 0.5.0 would take it for a backup
		_ = a.store.Delete(ctx, archive.BackupKey(b.ID))
	}
	if err != nil {
		return err
	}
	// The catalogue went to the same place if the earlier one is still there.
	if same, err := archive.Sees(ctx, a.store, a.ticket.KnownKey); err != nil || !same {
		return cmp.Or(err, errLostStore)
	}
	return nil
}

var errLostStore = errors.New("this node has lost the store, which may lack the backup")

// publish makes the backup whole, and tells the cluster.
func (a *attempt) publish(ctx context.Context, c *archive.Backup) error {
	if err := a.checkStored(ctx, c); err != nil {
		return err
	}
	if err := a.enter(ctx, c); err != nil {
		return err
	}
	a.update(func(_ *backups.Progress, r *backups.Result) { r.Backups = append(r.Backups, c.Summary()) })
	limited, cancel := a.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	err := a.Control.Edit(limited, func(t *cluster.Topology) error {
		t.LastBackup = c.Taken.Unix()
		return nil
	})
	if err != nil {
		a.note("The backup is whole, but the cluster's metrics do not show it: %v", err)
	}
	return nil
}
