package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// AwaitFor is how long a dead node's slices wait for it, unless DeadAfter is set. That outlasts a machine's reboot. Replicas
// do not wait: they are small, and a group stops if it loses one more.
const AwaitFor = 15 * time.Minute

const awaitEvery = 5 * time.Second

// awaits reports whether a node that is being declared dead is awaited. was is its entry until now.
func (s *Service) awaits(was cluster.Node) bool {
	return was.IsAwaited() || was.State == cluster.Active && s.cfg.DeadAfter == 0
}

// endWaits gives up on awaited nodes, until ctx ends. Each of the control group's nodes keeps the time, so that it does not
// start again with a leader's restart.
func (s *Service) endWaits(ctx context.Context) {
	rt, since := s.cfg.Runtime, map[cluster.NodeID]time.Duration{}
	for sched.Sleep(ctx, rt, sched.Beat(rt, awaitEvery)) == nil {
		t := s.client.Topology()
		maps.DeleteFunc(since, func(id cluster.NodeID, _ time.Duration) bool { return !t.Node(id).IsAwaited() })
		for _, n := range t.Nodes {
			if began, known := since[n.ID]; !known && n.IsAwaited() {
				since[n.ID] = rt.Now()
			} else if known && rt.Now()-began >= AwaitFor && slices.Contains(t.Control.Replicas, s.cfg.Net.Self()) {
				s.endWait(ctx, n)
			}
		}
	}
}

func (s *Service) endWait(ctx context.Context, n cluster.Node) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, awaitEvery)
	defer cancel()
	err := s.client.Edit(ctx, func(t *cluster.Topology) error {
		t.Nodes[n.ID-1].Awaited = false
		return nil
	})
	s.cfg.Log.Info("rebuilding the slices of a node that has not come back", "name", n.Name, "error", err)
}
