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

// reach is how the calls to a node have gone.
type reach struct {
	addr           string
	since, triedAt time.Duration // of the first try since one worked, and of the latest
	calling, works bool

	wide     bool          // the last echo came back
	echoedAt time.Duration // when that was sent
	// The echoes from narrowSince to narrowUntil were all lost, and another node's came back.
	narrowSince, narrowUntil time.Duration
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
		if calls[i].triedAt == 0 || calls[i].works {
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
			r.calling = false
			if r.works && r.wide && t.Node(due[i]).State == cluster.Dead {
				s.wake.Notify()
			}
		})
	}
}

// sound exchanges an echo with a node that has just answered a call, if one is due.
func (s *Service) sound(ctx context.Context, t *cluster.Topology, node cluster.NodeID, r *reach) {
	rt, host := s.cfg.Runtime, s.cfg.Host
	began := rt.Now()
	s.mu.Lock()
	due := !r.wide || began-r.echoedAt >= s.deadAfter(t)
	s.mu.Unlock()
	if !due {
		return
	}
	wide, blamed := !t.Has(cluster.Release5) || node == s.cfg.Net.Self() || host.Echoes(ctx, node, echoTimeout), false
	if !wide { // the fault may be this node's, or every link's
		witness := s.widePeer(t, node)
		blamed = witness != 0 && host.Echoes(ctx, witness, callBackTimeout)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.wide, r.echoedAt = wide, began
	if node != s.cfg.Net.Self() {
		s.mayBeNarrow = !wide && !blamed
	}
	switch {
	case wide:
		r.narrowSince, r.narrowUntil = 0, 0
	case blamed:
		r.narrowSince, r.narrowUntil = cmp.Or(r.narrowSince, began), rt.Now()
	}
}

// widePeer returns a third node whose last echo came back, or zero.
func (s *Service) widePeer(t *cluster.Topology, suspect cluster.NodeID) cluster.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range t.Nodes {
		if r := s.reaches[n.ID]; r != nil && r.works && r.wide && n.ID != suspect && n.ID != s.cfg.Net.Self() {
			return n.ID
		}
	}
	return 0
}

// answers reports whether a node has been called at its present address, and its disk works. It needs s.mu.
func (s *Service) answers(n cluster.Node) bool {
	r := s.reaches[n.ID]
	return r != nil && r.addr == n.Addr && r.works && r.wide && !s.heard[n.ID].diskStuck
}

// lost reports whether a node has for too long been silent, had a stuck disk, or could not be called, or lost large packets.
// It needs s.mu.
func (s *Service) lost(t *cluster.Topology, n cluster.Node) bool {
	now, limit, r := s.cfg.Runtime.Now(), s.deadAfter(t), s.reaches[n.ID]
	if seen := s.heard[n.ID]; seen.diskStuck && now-max(seen.diskWorked, s.since) > limit {
		return true
	}
	if r != nil && r.addr == n.Addr && r.narrowUntil-r.narrowSince > limit {
		return true
	}
	return s.silence(n.ID, now) > limit || r != nil && r.addr == n.Addr && r.triedAt != 0 && !r.works && !s.mayBeNarrow && now-max(r.since, s.since) > limit
}

// asAlive returns the nodes with each draining one that is lost marked as dead. That is for planning only: the topology
// keeps what the operator wants, or the node would take copies again when it came back.
func (s *Service) asAlive(t *cluster.Topology) []cluster.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	nodes := slices.Clone(t.Nodes)
	for i, n := range nodes {
		if n.State == cluster.Draining && s.lost(t, n) {
			nodes[i].State = cluster.Dead
		}
	}
	return nodes
}
