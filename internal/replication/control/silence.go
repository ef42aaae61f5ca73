package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// rollSteps is how many times the leader logs a node's silence before it gives the node up.
const rollSteps = 16

// silences returns what the last leader has logged.
func (s *state) silences() map[cluster.NodeID]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[cluster.NodeID]time.Duration{}
	for i, id := range s.roll.Nodes[:min(len(s.roll.Nodes), len(s.roll.Nanos))] {
		all[id] = time.Duration(s.roll.Nanos[i])
	}
	return all
}

// logSilences lets a node be given up however often the leader changes.
func (s *Service) logSilences(ctx context.Context, t *cluster.Topology) {
	counted := s.roll.Silences(t)
	alike := func(now, logged time.Duration) bool { return (now - logged).Abs() < s.roll.DeadAfter(t)/rollSteps }
	if !t.Has(cluster.Version8) || maps.EqualFunc(counted, s.state.silences(), alike) {
		return
	}
	roll := &rollCall{Nodes: slices.Sorted(maps.Keys(counted))}
	for _, id := range roll.Nodes {
		roll.Nanos = append(roll.Nanos, int64(counted[id]))
	}
	_ = s.commit(ctx, &command{Roll: roll}) // the next one does as well
}
