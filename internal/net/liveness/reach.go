package liveness

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Heartbeats show only that a node can call. One that cannot be called, as with a wrong address, can take no copy.
// So the leader calls each node back: often until that works, and then a few times in each span of --dead-after.
// Nor can a node whose link loses large packets, so once in each span a large echo follows the call.
const (
	callBackWidth   = 32
	callBackTimeout = 5 * time.Second
	echoTimeout     = 15 * time.Second // enough at 10 kbit/s
	callsPerSpan    = 4
)

// reach is how the tries of a node have gone. A try is a call, and then an echo if one is due.
type reach struct {
	addr             string
	since, triedAt   time.Duration // of the first try since one worked, and of the latest
	failedAt         time.Duration // when the last that failed began
	calling, failing bool          // a try is under way; the last one failed

	works, wide bool          // the last call was answered; the last echo came back
	echoedAt    time.Duration // when that was sent
}

// CallBack starts calls to some of the nodes that send heartbeats.
func (s *Roll) CallBack(ctx context.Context, t *cluster.Topology) {
	rt := s.rt
	var due []cluster.NodeID
	s.mu.Lock()
	for _, n := range t.Nodes {
		seen, heard := s.heard[n.ID]
		r := s.reaches[n.ID]
		if n.State == cluster.Removed || !heard || rt.Now()-seen.at > s.DeadAfter(t)/2 {
			delete(s.reaches, n.ID) // its next heartbeat begins a new try
			continue
		}
		if r == nil || r.addr != n.Addr {
			r = &reach{addr: n.Addr, since: rt.Now()}
			s.reaches[n.ID] = r
		}
		pause := RollPeriod
		if r.works {
			pause = s.DeadAfter(t) / callsPerSpan
		}
		if !r.calling && (r.triedAt == 0 || rt.Now()-r.triedAt >= pause) {
			due = append(due, n.ID)
		}
	}
	slices.SortStableFunc(due, func(a, b cluster.NodeID) int { return cmp.Compare(s.reaches[a].triedAt, s.reaches[b].triedAt) })
	calls := make([]*reach, min(len(due), callBackWidth))
	for i := range calls {
		calls[i] = s.reaches[due[i]]
		if !calls[i].failing {
			calls[i].since = rt.Now()
		}
		calls[i].calling, calls[i].triedAt = true, rt.Now()
	}
	s.mu.Unlock()
	for i, r := range calls {
		rt.Go(func() {
			call, cancel := rt.WithTimeout(ctx, callBackTimeout)
			defer cancel()
			err := s.cfg.Call(call, due[i])
			s.mu.Lock()
			r.works = err == nil
			s.mu.Unlock()
			if err == nil {
				s.sound(ctx, t, due[i], r)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			r.calling, r.failing = false, !r.works || !r.wide
			if r.failing {
				r.failedAt = r.triedAt
			} else if t.Node(due[i]).State == cluster.Dead {
				s.cfg.Revived()
			}
		})
	}
}

// sound exchanges an echo with a node that has just answered a call, if one is due.
func (s *Roll) sound(ctx context.Context, t *cluster.Topology, node cluster.NodeID, r *reach) {
	began := s.rt.Now()
	s.mu.Lock()
	due := !r.wide || began-r.echoedAt >= s.DeadAfter(t)
	s.mu.Unlock()
	if !due {
		return
	}
	wide := node == s.table.Self() || s.echoes(ctx, t, node, echoTimeout)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.wide, r.echoedAt = wide, began
}

// reachOf returns the tries of a node at its present address, or nil. It needs s.mu.
func (s *Roll) reachOf(n cluster.Node) *reach {
	if r := s.reaches[n.ID]; r != nil && r.addr == n.Addr {
		return r
	}
	return nil
}

// answers reports whether a node has been called at its present address, and its disk works. It needs s.mu.
func (s *Roll) answers(n cluster.Node) bool {
	r := s.reachOf(n)
	return r != nil && r.works && r.wide && !s.heard[n.ID].diskStuck
}
