package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
)

func (s *Service) serveWaiting(ctx context.Context, req *leaders.WaitingRequest) (*leaders.WaitingReply, error) {
	if len(req.Before) != len(req.Series) {
		return nil, cluster.Errorf(cluster.BadRequest, "the request has %d times for %d series", len(req.Before), len(req.Series))
	}
	r, err := s.leaderAt(ctx, req.Group, req.Index)
	if err != nil {
		return nil, err
	}
	reply := new(leaders.WaitingReply)
	for i, name := range req.Series {
		if r.state.WaitsForStatistics(name, req.Before[i]) {
			reply.Series = append(reply.Series, name)
		}
	}
	return reply, nil
}
