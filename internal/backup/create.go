package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
)

// create adds a backup to the store.
func (a *action) create(ctx context.Context) error {
	a.begin("starting")
	id, lease, err := a.claimStore(ctx)
	if lease != nil {
		defer lease.Release()
	}
	if err != nil {
		return err
	}
	var (
		cut cluster.Cut
		t   *cluster.Topology
	)
	err = a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		cut, t, err = cutWithItsRestore(a.Control.Topology, func() (cluster.Cut, error) { return a.Control.ReadCut(ctx) })
		return err
	})
	if err != nil {
		return err
	}
	if t.Restore.Unfinished {
		return cluster.Errorf(cluster.BadRequest, "the cluster has only part of backup %s: finish or abandon that restore first", t.Restore.Backup)
	}
	a.Runtime.Go(func() { a.stop(a.Leaders.KeepHolding(ctx, cut, true)) })
	c := &archive.Catalogue{
		ID: id, ClusterID: t.ClusterID, Taken: a.Runtime.Wall().UTC(), Slice: time.Duration(t.SliceNanos), Groups: make([]archive.Group, len(cut)),
	}
	if homes := t.HomesAt(len(cut)); !homes.Even() {
		c.FirstGroups = homes.First
	}
	for _, rule := range retention.Resumed(t.Suspended, t.Retention) {
		c.Retention = append(c.Retention, archive.Rule(rule))
	}
	a.begin("uploading")
	u := &uploads{action: a, cut: cut, fresh: archive.Upload(a.Runtime.Rand()), entries: c.Groups, stored: map[stored]bool{}}
	if err := u.run(ctx); err != nil {
		return err
	}
	c.Version = a.Control.Topology().InUse()
	return a.publish(ctx, c, lease)
}

// cutWithItsRestore returns a cut, and a topology that says whether a restore was unfinished at that cut.
func cutWithItsRestore(topology func() *cluster.Topology, read func() (cluster.Cut, error)) (cluster.Cut, *cluster.Topology, error) {
	for {
		before := topology().Restore
		cut, err := read()
		if t := topology(); err != nil || t.Restore == before {
			return cut, t, err
		}
	}
}

// claimStore returns once all nodes can use the store, and no prune will delete what they find there.
func (a *action) claimStore(ctx context.Context) (id string, lease *archive.Lease, _ error) {
	limited, cancel := a.Runtime.WithTimeout(ctx, patience+briefly)
	defer cancel()
	earlier, err := archive.IDs(limited, a.store)
	if err == nil && a.req.Attempt != "" {
		err = archive.Evict(limited, a.store, a.req.Attempt)
	}
	if err != nil {
		return "", nil, notHere(err)
	}
	id = archive.NewID(a.Runtime.Wall(), a.Runtime.Rand(), earlier)
	a.update(func(p *backups.Progress, _ *backups.Result) { p.Attempt = id })
	err = a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		lease, err = archive.TakeLease(ctx, a.store, a.Runtime, archive.Use, id)
		return err
	})
	if err != nil {
		return "", lease, err
	}
	a.Runtime.Go(func() { a.stop(lease.Keep(ctx)) })
	a.ticket.Witness, a.ticket.ClusterID = lease.Name(), a.Control.Topology().ClusterID
	err = a.checkNodes(ctx)
	for sweeping := true; sweeping && err == nil; {
		err = a.persistBriefly(ctx, func(ctx context.Context) (err error) {
			sweeping, err = lease.Rivals(ctx, archive.Sweep)
			return err
		})
		if sweeping && err == nil {
			a.begin("waiting for a prune")
			err = sched.Sleep(ctx, a.Runtime, time.Second)
		}
	}
	return id, lease, err
}

// checkStored asks the store itself. A node that has lost its mount puts its files on its own disk, and sees no error.
func (a *action) checkStored(ctx context.Context, c *archive.Catalogue) error {
	const width = 4
	return sched.Each(a.Runtime, len(c.Groups), width, func(g int) error {
		err := archive.CheckGroup(ctx, a.store, c, cluster.GroupID(g))
		if archive.IsDamage(err) { // one listing may be stale
			err = archive.CheckGroup(ctx, a.store, c, cluster.GroupID(g))
		}
		if archive.IsDamage(err) {
			return cluster.Errorf(cluster.BadRequest, "no backup was made, since the store lacks what a node has put there: %v. "+
				"See that every node still reaches %s, and run this again", err, a.req.Store)
		}
		return notHere(err)
	})
}

// publish stores the catalogue, and tells the cluster.
func (a *action) publish(ctx context.Context, c *archive.Catalogue, lease *archive.Lease) error {
	if err := a.checkStored(ctx, c); err != nil {
		return err
	}
	a.claim(ctx, c)
	if err := archive.Enrol(ctx, a.store, c.ID); isFinal(err) { // the store may forbid replacing an object
		a.note("The store's roll of backups could not be written, so only listings lead to this one: %v", err)
	} else if err != nil {
		return notHere(err)
	}
	if err := archive.Publish(ctx, lease, c, a.persistBriefly); err != nil {
		return err
	}
	// The catalogue went to the same place if the lease is still there.
	if same, err := archive.Sees(ctx, a.store, lease.Name()); err != nil || !same {
		return notHere(cmp.Or(err, errors.New("this node has lost the store, which may lack the backup")))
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
