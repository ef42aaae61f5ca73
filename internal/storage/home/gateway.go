package home

import (
	"context"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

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

// Summary describes a group, as its leader sees it. Any node may ask.
func (s *Service) Summary(ctx context.Context, group cluster.GroupID) (*Summary, error) {
	return callLeader(ctx, s, group, summaryMethod, &position{Group: group})
}
