package home

import (
	"context"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Write stores the parts and returns their outcomes once a cut covers them. After an error any part
// may have been stored. Large parts go straight into slice files.
func (s *Service) Write(ctx context.Context, parts []batch.Part) ([]batch.Outcome, error) {
	// A group keeps receipts for longer than this, so a part that is sent again never counts as its own replay.
	ctx, cancel := s.Runtime.WithTimeout(ctx, chart.MaxTimeout)
	defer cancel()
	outcomes := make([]batch.Outcome, len(parts))
	positions := make([]cluster.Position, len(parts))
	parcels := s.post(ctx, parts)
	err := sched.Each(s.Runtime, len(parts), len(parts), func(i int) error {
		receipt, err := s.deliver(ctx, &parcels[i])
		if err != nil {
			return err
		}
		o := &receipt.Outcome
		outcomes[i] = batch.Outcome{Replays: o.Replays, Conflicts: o.Conflicts, TooOld: o.TooOld, NoRoom: o.NoRoom}
		positions[i] = receipt.Position
		return nil
	})
	if err == nil && len(parts) > 0 {
		err = s.Control.Cover(ctx, positions)
	}
	if err != nil {
		return nil, cluster.AsError(err)
	}
	return outcomes, nil
}

// Seal returns once every point acknowledged before the call is in slice files.
func (s *Service) Seal(ctx context.Context) error {
	cut, err := s.Control.ReadCut(ctx)
	if err != nil {
		return err
	}
	positions := make([]cluster.Position, len(cut))
	err = sched.Each(s.Runtime, len(cut), len(cut), func(g int) error {
		group := cluster.GroupID(g)
		sealed, err := callLeader(ctx, s, group, sealMethod, &position{group, cut[g]})
		if err == nil {
			positions[g] = *sealed
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.Control.Cover(ctx, positions)
}

// Hold keeps a cut readable for another chart.SnapshotLife.
func (s *Service) Hold(ctx context.Context, cut cluster.Cut) error {
	return sched.Each(s.Runtime, len(cut), len(cut), func(g int) error {
		_, err := callLeader(ctx, s, cluster.GroupID(g), holdMethod, &position{cluster.GroupID(g), cut[g]})
		return err
	})
}

// Summary describes a group, as its leader sees it. Any node may ask.
func (s *Service) Summary(ctx context.Context, group cluster.GroupID) (*Summary, error) {
	return callLeader(ctx, s, group, summaryMethod, &position{Group: group})
}
