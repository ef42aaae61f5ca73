package liveness

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// RollPeriod is how often the control leader calls CallBack and WatchOwnLink.
const RollPeriod = 500 * time.Millisecond

// HeartbeatPeriod grows with the cluster, so that the leader gets at most 250 a second.
func HeartbeatPeriod(t *cluster.Topology) time.Duration {
	const each = 4 * time.Millisecond
	return max(time.Second, time.Duration(len(t.Nodes))*each)
}

// RollConfig is what a Roll runs on.
type RollConfig struct {
	DeadAfter time.Duration
	// Call calls a node at its address in the topology.
	Call func(context.Context, cluster.NodeID) error
	// Revived says that a dead node has answered. It must not wait.
	Revived func()
}

// Roll is the part of a Table by which the control leader gives nodes up. It is safe for concurrent use.
type Roll struct {
	cfg   RollConfig
	rt    sched.Runtime
	table *Table

	mu      locks.Mutex[Roll]
	heard   map[cluster.NodeID]heartbeat
	reaches map[cluster.NodeID]*reach
	link    ownLink
	met     []time.Duration // when each node was first seen in the topology
	since   time.Duration   // silence before this moment does not count, as this node was not listening
	// haltedAt is when all disks last seemed to have stalled. No disk is to blame for the time before.
	haltedAt time.Duration
	// inherited is the silence that earlier leaders have counted, of the nodes that this one has not heard.
	inherited map[cluster.NodeID]time.Duration
}

// heartbeat is a node's last.
type heartbeat struct {
	at time.Duration
	// diskWorked is when it last said that its disk was not stuck, or else first said that it was.
	diskWorked time.Duration
	diskStuck  bool
}

// NewRoll returns a Roll that has heard nobody.
func (t *Table) NewRoll(cfg RollConfig) *Roll {
	return &Roll{
		cfg: cfg, rt: t.rt, table: t, heard: map[cluster.NodeID]heartbeat{}, reaches: map[cluster.NodeID]*reach{},
		link: ownLink{pulsedAt: map[cluster.NodeID]time.Duration{}},
	}
}

// DeadAfter returns how long a node's trouble must last.
func (s *Roll) DeadAfter(t *cluster.Topology) time.Duration {
	return max(s.cfg.DeadAfter, 3*HeartbeatPeriod(t)+time.Second)
}

// Listen says that this node has not been listening until now, and what others have counted: see Silences.
func (s *Roll) Listen(inherited map[cluster.NodeID]time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since, s.inherited = s.rt.Now(), inherited
}

// Silences returns how much counts against each active node whose heartbeats are overdue.
func (s *Roll) Silences(t *cluster.Topology) map[cluster.NodeID]time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, all := s.rt.Now(), map[cluster.NodeID]time.Duration{}
	for _, n := range t.Nodes {
		counted, inherits := s.inherited[n.ID]
		if n.State == cluster.Active && (inherits || s.silence(n.ID, now) > 2*HeartbeatPeriod(t)) {
			all[n.ID] = counted + s.blamed(n.ID, now)
		}
	}
	return all
}

// blamed returns the part of a node's silence that this node's link does not explain. It needs s.mu.
func (s *Roll) blamed(id cluster.NodeID, now time.Duration) time.Duration {
	since := now - s.silence(id, now)
	return max(0, now-max(since, s.link.pulsedAt[id]), s.link.provenFor(since, now))
}

// Hear takes a heartbeat.
func (s *Roll) Hear(id cluster.NodeID, diskStuck bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Now()
	seen := heartbeat{now, now, diskStuck}
	if before, ok := s.heard[id]; ok && diskStuck {
		seen.diskWorked = before.diskWorked
	}
	s.heard[id] = seen
	delete(s.inherited, id)
}

// Standing is the verdict on a member.
type Standing struct {
	Silence time.Duration // for which this leader has waited for its heartbeat
	Heard   bool          // within half of DeadAfter
	Present bool          // no heartbeat is overdue, and one has come since this node listens
	Absent  bool          // one is overdue, or it is Lost
	Lost    bool          // see lost
	// Answers says that it has been called at its present address, and its disk works.
	Answers, DiskStuck bool
}

// Of judges a member, which may be t's entry with a newer address.
func (s *Roll) Of(t *cluster.Topology, n cluster.Node) Standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, overdue := s.rt.Now(), 2*HeartbeatPeriod(t)
	seen, heard := s.heard[n.ID]
	silence, lost := s.silence(n.ID, now), s.lost(t, n)
	return Standing{
		Silence: silence, Heard: heard && now-seen.at < s.DeadAfter(t)/2, Present: seen.at >= max(s.since, now-overdue),
		Absent: silence > overdue || lost, Lost: lost, Answers: s.answers(n), DiskStuck: seen.diskStuck,
	}
}

// SuspectsADisk reports whether a node that is not yet lost has a stuck disk. The caller then tries its group's disks.
func (s *Roll) SuspectsADisk(t *cluster.Topology) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool {
		return (n.State == cluster.Active || n.State == cluster.Draining) && s.heard[n.ID].diskStuck && !s.lost(t, n)
	})
}

// ExcuseDisks says that those have stalled too.
func (s *Roll) ExcuseDisks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.haltedAt = s.rt.Now()
}

// silence returns how long this leader has waited for a member's heartbeat. A newcomer owes none from before it joined.
// It needs s.mu.
func (s *Roll) silence(id cluster.NodeID, now time.Duration) time.Duration {
	for len(s.met) < int(id) {
		s.met = append(s.met, now)
	}
	return now - max(s.heard[id].at, s.met[id-1], s.since)
}

// lost reports whether a node has for too long had a stuck disk while the control group's worked, or through no fault of
// this node's link been silent, or could not be called, or lost large packets. It needs s.mu.
func (s *Roll) lost(t *cluster.Topology, n cluster.Node) bool {
	now, limit := s.rt.Now(), s.DeadAfter(t)
	if seen := s.heard[n.ID]; seen.diskStuck && now-max(seen.diskWorked, s.since, s.haltedAt) > limit {
		return true
	}
	pulseless := func(since time.Duration) bool { return now-max(since, s.link.pulsedAt[n.ID]) > limit }
	witnessed := func(since time.Duration) bool { return s.link.provenFor(since, now) > limit }
	if s.blamed(n.ID, now) > max(limit-s.inherited[n.ID], 3*HeartbeatPeriod(t)) { // it may just have come back
		return true
	}
	r := s.reachOf(n)
	if r == nil || !r.failing {
		return false
	}
	since := max(r.since, s.since)
	return !r.works && pulseless(since) || r.failedAt >= max(s.link.provenSince, s.since) && witnessed(since)
}
