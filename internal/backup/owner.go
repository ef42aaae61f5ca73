package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// locate finds the cluster's line of backups in the store.
func (a *action) locate(ctx context.Context) error {
	c, err := archive.Open(ctx, a.store)
	if err != nil {
		return err
	}
	return a.persistBriefly(ctx, func(ctx context.Context) error {
		_, err := a.Control.ReadCut(ctx) // brings the latest tokens
		a.place = a.placeIn(c)
		return err
	})
}

func (s *Service) placeIn(c *archive.Catalogue) archive.Place {
	var site uint64
	if s.Site != nil {
		site = s.Site()
	}
	return c.Locate(s.Control.Topology(), site, s.Seeds)
}

// owner changes the catalogue in this cluster's name.
func (a *action) owner() ledger.Owner {
	edit := func(ctx context.Context, change func(*cluster.Topology) error) (refusal error) {
		err := a.persistBriefly(ctx, func(ctx context.Context) error {
			return a.Control.Edit(ctx, func(t *cluster.Topology) error {
				refusal = change(t)
				return nil
			})
		})
		if err != nil {
			return err
		}
		return refusal
	}
	return ledger.Owner{Ledger: archive.Ledger(a.store), Name: a.place.Name(), Edit: edit, Rand: a.Runtime.Rand}
}

// made reports whether a cluster may have made the latest backup under a name that has no token yet. Release 0.5.0 kept
// the IDs of its backups to that end.
func made(ctx context.Context, t *cluster.Topology, c *archive.Catalogue, name string) bool {
	for _, e := range slices.Backward(c.Backups) {
		if e.Name() == name && !c.Head.Claimed(name) {
			b, err := c.Backup(ctx, e.ID)
			return err != nil || !b.Remembered || slices.Contains(t.OwnBackups, e.ID)
		}
	}
	return true
}

// mayChange fails unless this node may change the catalogue now.
func (a *action) mayChange(ctx context.Context, c *archive.Catalogue, by ledger.Owner) error {
	err := by.Check(ctx, c.Head) // which also brings the latest topology
	if err == nil && !by.TakeOver && !made(ctx, a.Control.Topology(), c, by.Name) {
		err = ledger.ErrNotOwner
	}
	if errors.Is(err, ledger.ErrNotOwner) && c.Head.Damage != "" {
		return cluster.Errorf(cluster.BadRequest, "the store's latest catalogue, %s. `backup --take-over` makes a new one from the backups that are there", c.Head.Damage)
	}
	return err
}

// explain gives the failure of a change to the catalogue its code.
func (a *action) explain(err error) error {
	if errors.Is(err, ledger.ErrNotOwner) {
		return cluster.Errorf(cluster.BadRequest, "%s belongs to another cluster with the name %s: one is a copy of the other, or this one or the store "+
			"was put back to an earlier state, as by an override or the loss of a catalogue. "+
			"Give this cluster a store of its own, or take this one with `backup --take-over`", a.req.Store, a.place.Name())
	}
	return notHere(err)
}
