package control

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

const (
	indexSurveyLimit = 500 * time.Millisecond
	indexSurveyLife  = 5 * time.Second
)

// IndexMethod asks a node about all its home replicas, whatever group is named. One of release 0.6.1 does not answer.
var IndexMethod = rpc.NewMethod[route.Question, IndexReport]("control.Indexes")

// SurveyIndexes returns what limits the moves of replicas in t, or nil if nothing does. It does not ask the absent nodes.
func (c *Client) SurveyIndexes(ctx context.Context, t *cluster.Topology, absent []cluster.NodeID) *placement.Indexes {
	if !placement.ShortOfMembers(t) {
		return nil
	}
	reports := make([]*IndexReport, len(t.Nodes))
	_ = sched.Each(c.cfg.Runtime, len(t.Nodes), surveyWidth, func(i int) error {
		if n := t.Nodes[i]; !n.Gone() && !n.VoterOnly && !slices.Contains(absent, n.ID) {
			ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, indexSurveyLimit)
			defer cancel()
			if report, err := IndexMethod.Call(ctx, c.router.Network(), n.ID, new(route.Question)); err == nil {
				reports[i] = report
			}
		}
		return nil
	})
	found := &placement.Indexes{Bytes: map[cluster.GroupID]int64{}, Memory: map[cluster.NodeID]int64{}}
	for i, report := range reports {
		if report != nil {
			found.Memory[t.Nodes[i].ID] = report.Memory
			for _, index := range report.Indexes {
				found.Bytes[index.Group] = max(found.Bytes[index.Group], index.Bytes)
			}
		}
	}
	return found
}

// indexSurvey is the warden's latest.
type indexSurvey struct {
	found *placement.Indexes
	nodes []cluster.Node
	until time.Duration
}

func (s *Service) indexes(ctx context.Context, t *cluster.Topology) *placement.Indexes {
	if now := s.cfg.Runtime.Now(); now >= s.surveyed.until || !slices.Equal(t.Nodes, s.surveyed.nodes) {
		s.mu.Lock()
		absent := s.absent
		s.mu.Unlock()
		s.surveyed = indexSurvey{s.client.SurveyIndexes(ctx, t, absent), t.Nodes, now + indexSurveyLife}
	}
	return s.surveyed.found
}
