package control

import (
	"cmp"
	"context"
	"math"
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

// callBack starts calls to some of the nodes that send heartbeats.
func (s *Service) callBack(ctx context.Context, t *cluster.Topology) {
	rt := s.cfg.Runtime
	var due []cluster.NodeID
	s.mu.Lock()
	for _, n := range t.Nodes {
		seen, heard := s.heard[n.ID]
		r := s.reaches[n.ID]
		if n.State == cluster.Removed || !heard || rt.Now()-seen.at > s.deadAfter(t)/2 {
			delete(s.reaches, n.ID) // its next heartbeat begins a new try
			continue
		}
		if r == nil || r.addr != n.Addr {
			r = &reach{addr: n.Addr, since: rt.Now()}
			s.reaches[n.ID] = r
		}
		pause := wardenPeriod
		if r.works {
			pause = s.deadAfter(t) / callsPerSpan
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
			_, err := methodGossip.Call(call, s.cfg.Net, due[i], &request{Version: math.MaxUint64})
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
				s.wake.Notify()
			}
		})
	}
}

// sound exchanges an echo with a node that has just answered a call, if one is due.
func (s *Service) sound(ctx context.Context, t *cluster.Topology, node cluster.NodeID, r *reach) {
	began := s.cfg.Runtime.Now()
	s.mu.Lock()
	due := !r.wide || began-r.echoedAt >= s.deadAfter(t)
	s.mu.Unlock()
	if !due {
		return
	}
	wide := node == s.cfg.Net.Self() || s.echoes(ctx, t, node, echoTimeout)
	s.mu.Lock()
	defer s.mu.Unlock()
	r.wide, r.echoedAt = wide, began
}

// reachOf returns the tries of a node at its present address, or nil. It needs s.mu.
func (s *Service) reachOf(n cluster.Node) *reach {
	if r := s.reaches[n.ID]; r != nil && r.addr == n.Addr {
		return r
	}
	return nil
}

// answers reports whether a node has been called at its present address, and its disk works. It needs s.mu.
func (s *Service) answers(n cluster.Node) bool {
	r := s.reachOf(n)
	return r != nil && r.works && r.wide && !s.heard[n.ID].diskStuck
}

// tryOwnDisks commits an empty command while a node that is not yet lost has a stuck disk. If all disks have stalled, that fails.
// A verdict would wait in the log instead, and take effect just when they work again.
func (s *Service) tryOwnDisks(ctx context.Context, t *cluster.Topology) {
	s.mu.Lock()
	due := slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool {
		return (n.State == cluster.Active || n.State == cluster.Draining) && s.heard[n.ID].diskStuck && !s.lost(t, n)
	})
	s.mu.Unlock()
	if due && s.commit(ctx, &command{}) != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.haltedAt = s.cfg.Runtime.Now()
	}
}

// lost reports whether a node has for too long had a stuck disk while the control group's worked, or through no fault of
// this node's link been silent, or could not be called, or lost large packets. It needs s.mu.
func (s *Service) lost(t *cluster.Topology, n cluster.Node) bool {
	now, limit := s.cfg.Runtime.Now(), s.deadAfter(t)
	if seen := s.heard[n.ID]; seen.diskStuck && now-max(seen.diskWorked, s.since, s.haltedAt) > limit {
		return true
	}
	pulseless := func(since time.Duration) bool { return now-max(since, s.link.pulsedAt[n.ID]) > limit }
	witnessed := func(since time.Duration) bool { return s.link.provenFor(since, now) > limit }
	if since := now - s.silence(n.ID, now); pulseless(since) || witnessed(since) {
		return true
	}
	r := s.reachOf(n)
	if r == nil || !r.failing {
		return false
	}
	since := max(r.since, s.since)
	return !r.works && pulseless(since) || r.failedAt >= max(s.link.provenSince, s.since) && witnessed(since)
}

// asAlive returns the nodes with each draining one that is lost marked as removed. That is for planning only: the topology
// keeps what the operator wants, or the node would take copies again when it came back.
func (s *Service) asAlive(t *cluster.Topology) []cluster.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	nodes := slices.Clone(t.Nodes)
	for i, n := range nodes {
		if n.State == cluster.Draining && s.lost(t, n) {
			nodes[i].State = cluster.Removed // it is not expected back, as a dead one is
		}
	}
	return nodes
}
