package backup

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// everyGrant is a cluster.Topology.SuspendedGrants that also covers those which are yet to be stored.
const everyGrant = math.MaxUint64

// putSuspended has put store grants from a backup whose cluster had suspended some. They come into force only by an operator's word,
// as do those that are here already.
func (s *Service) putSuspended(ctx context.Context, put func() error) error {
	err := s.persistBriefly(ctx, func(ctx context.Context) error {
		return s.Control.Edit(ctx, func(t *cluster.Topology) error {
			registry.SuspendGrants(t, cluster.Cut{registry.Group: everyGrant})
			return nil
		})
	})
	if err != nil {
		return err
	}
	if err := put(); err != nil {
		return err
	}
	return s.persistBriefly(ctx, func(ctx context.Context) error {
		cut, err := s.Control.ReadCut(ctx)
		if err != nil {
			return err
		}
		return s.Control.Edit(ctx, func(t *cluster.Topology) error {
			t.SuspendedGrants = min(t.SuspendedGrants, cut[registry.Group])
			return nil
		})
	})
}

// followResumption is for a standby that has just the grants of a backup in which none is suspended.
func (f *follower) followResumption(ctx context.Context, backup string) error {
	if f.Control.Topology().SuspendedGrants == 0 {
		return nil
	}
	return f.Control.Edit(ctx, func(t *cluster.Topology) error {
		if t.Standby == nil || t.Standby.Shown.Backup != backup {
			return errOvertaken
		}
		t.SuspendedGrants = 0
		return nil
	})
}
