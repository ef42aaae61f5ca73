package holder

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/storage/space"
)

// mergeStepPoints is how many points a merge holds decoded.
const mergeStepPoints = 32 << 10

// Merge has one of the window's holders rewrite the files, and returns the new ones once they are durable.
func (s *Store) Merge(ctx context.Context, m *manifest.Merge) ([]manifest.Built, error) {
	// Start from a different holder for each job, so that merges spread over them.
	turn := int(m.Job % uint64(len(m.Holders)))
	holders := append(m.Holders[turn:len(m.Holders):len(m.Holders)], m.Holders[:turn]...)
	if slices.Contains(holders, s.cfg.Net.Self()) { // its result then travels nowhere
		holders = slices.Insert(holders, 0, s.cfg.Net.Self())
	}
	node := s.cfg.Scatter.Peers.Rank(holders)[0]
	reply, err := mergeMethod.Call(ctx, s.cfg.Net, node, m)
	if err != nil {
		s.cfg.Scatter.Peers.Failed(node)
		return nil, err
	}
	return reply.Files, nil
}

func (s *Store) serveMerge(ctx context.Context, m *manifest.Merge) (*mergeReply, error) {
	if m.Long {
		if err := s.mergingLong.Acquire(ctx, s.cfg.Runtime); err != nil {
			return nil, err
		}
		defer s.mergingLong.Release()
	}
	if err := s.merging.Acquire(ctx, s.cfg.Runtime); err != nil {
		return nil, err
	}
	defer s.merging.Release()
	w := s.NewWriter(Job{
		Group: m.Group, Index: m.Job, Use: space.Merge, Copies: m.Copies, MaxPoints: m.MaxPoints, Format: m.Format, Sift: m.Sift,
		Holders: func(int64) []cluster.NodeID { return m.Holders },
	})
	err := s.Read(ctx, m.Inputs, func(files []*slice.File) error {
		var (
			part  sample.Part
			runs  []slice.Run
			holes []manifest.Holes
			t     []int64
			v     []float64
		)
		for _, series := range m.Series {
			runs, holes = runs[:0], holes[:0]
			for _, i := range series.Files {
				run, err := files[i].Run(series.Series)
				if err != nil {
					return err
				}
				runs, holes = append(runs, run), append(holes, series.Hidden.In(m.Inputs[i].ID))
			}
			part.ResetCut(runs, holes, nil, nil, series.KeepFrom, math.MaxInt64)
			for i := 0; i < part.Len() && ctx.Err() == nil; i += mergeStepPoints {
				t, v = part.AppendPoints(t[:0], v[:0], i, min(i+mergeStepPoints, part.Len()))
				if part.Err() != nil {
					break
				}
				if err := w.Add(ctx, m.Window, series.Series, t, v); err != nil {
					return err
				}
			}
			if part.Err() != nil {
				return part.Err()
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	built, err := w.Close(ctx)
	return &mergeReply{Files: built}, err
}
