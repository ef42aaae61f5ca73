package control

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

// DefaultDeadAfter outlasts a restart of the process, so that one moves no data.
const DefaultDeadAfter = 30 * time.Second

const (
	wardenPeriod = liveness.RollPeriod
	wardenPause  = 50 * time.Millisecond // lets a burst of changes share one topology
	surveyWidth  = 32
	auditEvery   = 20 * time.Second
)

// Run does the control leader's work whenever this node is that, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	parts := []func(context.Context){s.ward, s.remindAbsent, s.watchOwnLink, s.endWaits}
	_ = sched.Each(s.cfg.Runtime, len(parts), len(parts), func(i int) error {
		parts[i](ctx)
		return nil
	})
}

// ward is the warden: while this node leads the control group, it keeps the topology true to the
// heartbeats, and moves replicas to where they belong. It returns when ctx ends.
func (s *Service) ward(ctx context.Context) {
	rt := s.cfg.Runtime
	var balanced, term uint64 // the version that needed no move; the term that was last led
	for last, audited := rt.Now(), rt.Now(); ctx.Err() == nil; {
		_ = rt.Wait(ctx, s.wake, sched.Beat(rt, wardenPeriod))
		t, err := s.leading()
		now, current := rt.Now(), s.cfg.Host.Status(cluster.ControlGroup).Term
		if err != nil || current != term || now-last > s.roll.DeadAfter(t)/2 || t.IsLarge() && s.cfg.Host.Woken() {
			s.roll.Listen(s.state.silences())
			s.mu.Lock()
			s.absent, term = nil, current
			s.mu.Unlock()
		}
		last = now
		if err != nil {
			s.remindReplica(ctx)
			continue
		}
		s.client.Learn(t)
		s.tryOwnDisks(ctx, t)
		s.noteAbsent(t)
		s.roll.CallBack(ctx, t)
		s.logSilences(ctx, t)
		if now-audited >= auditEvery { // older releases take it for an empty command
			audited = now
			_ = s.commit(ctx, s.state.nextAudit()) // the next one does as well
		}
		next := t.Next()
		reviewed := s.review(next, term)
		if !reviewed && t.Version == balanced {
			continue
		}
		changed, done := s.moveReplicas(ctx, next)
		if changed || reviewed {
			if err := s.commit(ctx, &command{Topology: next.Encode()}); err != nil {
				s.cfg.Log.Info("the topology was not changed", "error", err)
			} else {
				s.logChanges(t, next)
				s.wake.Notify()
			}
		} else if done {
			balanced = t.Version
		}
		_ = sched.Sleep(ctx, rt, max(wardenPause, time.Duration(len(t.Nodes))*time.Millisecond))
	}
}

// noteAbsent finds the members that have missed a heartbeat, or are lost.
func (s *Service) noteAbsent(t *cluster.Topology) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.absent = nil
	for _, n := range t.Nodes {
		if n.State != cluster.Removed && s.roll.Of(t, n).Absent {
			s.absent = append(s.absent, n.ID)
		}
	}
}

// revised returns a member's entry after a heartbeat in which it described itself as told.
func revised(known, told cluster.Node) cluster.Node {
	if known.State == cluster.Removed {
		return known
	}
	if told.Addr != "" {
		known.Addr, known.HTTP, known.Domain = told.Addr, told.HTTP, told.Domain
	}
	known.Newest = told.Newest
	if known.State == cluster.Dead {
		known.State = cluster.Active
	}
	return known
}

// review updates the nodes and the cluster's version from the heartbeats, and reports whether any changed.
func (s *Service) review(t *cluster.Topology, term uint64) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range t.Nodes {
		if seen := s.heard[n.ID]; s.roll.Of(t, n).Heard {
			t.Nodes[i] = revised(n, seen.node)
			if seen.term != term { // it may have told another leader of an older release since
				t.Nodes[i].Newest = n.Newest
			}
		}
		m := &t.Nodes[i]
		if is := s.roll.Of(t, *m); m.State == cluster.Active && (is.Lost || n.State == cluster.Dead && !is.Answers) {
			m.State, m.Awaited = cluster.Dead, s.awaits(n)
			if n.State == cluster.Active && is.Silence < s.roll.DeadAfter(t)/2 && !is.DiskStuck {
				s.cfg.Log.Warn("a node sends heartbeats, but cannot be called; check its --advertise, firewall and MTU", "name", n.Name, "addr", n.Addr)
			}
		}
		changed = changed || t.Nodes[i] != n
	}
	return s.raiseVersion(t) || changed
}

// moveReplicas ends the moves that are complete and starts more. done means that none is wanted or under way.
func (s *Service) moveReplicas(ctx context.Context, t *cluster.Topology) (changed, done bool) {
	if s.awaitsNewcomer(t) {
		return false, false
	}
	if placement.FormCells(t) {
		return true, false
	}
	indexes := s.indexes(ctx, t)
	defer func(wanted []cluster.Node) { t.Nodes = wanted }(t.Nodes)
	t.Nodes = s.asAlive(t)
	wish := t.Next()
	placement.Rebalance(wish, indexes, nil, len(t.Groups)+1, func(cluster.GroupID) bool { return true })
	ids := slices.DeleteFunc(t.GroupIDs(), func(id cluster.GroupID) bool {
		return len(t.Group(id).Leaving) == 0 && reflect.DeepEqual(t.Group(id), wish.Group(id)) && !hasDeadSecond(t, t.Group(id))
	})
	if len(ids) == 0 {
		s.arrivals = nil
		return false, placement.Unplaced(t, indexes) == 0 // room may come with no change of the topology
	}
	states, views := make([]progress, len(ids)), make([][]route.Replica, len(ids))
	_ = sched.Each(s.cfg.Runtime, len(ids), surveyWidth, func(i int) error {
		live := liveMembers(t, ids[i])
		views[i] = s.client.router.Survey(ctx, live, ids[i])
		states[i] = judge(t.Group(ids[i]), t.Version-1, live, views[i])
		return nil
	})
	paced := s.arrivals.follow(t, ids, views, s.cfg.Runtime.Now())
	s.mu.Lock()
	for _, n := range s.absent { // the nodes of a lost zone are given up a moment apart
		paced.Busy[n] = true
	}
	s.mu.Unlock()
	// A move sends a group's head over the network, so only a few run at once.
	limit, movable := max(2, len(t.Nodes)/4), map[cluster.GroupID]bool{}
	for i, id := range ids {
		g := t.Group(id)
		if states[i] == settled && len(g.Leaving) > 0 {
			t.SetGroup(id, cluster.Group{Replicas: g.Replicas})
			changed = true
			continue
		}
		if rest, ok := withoutDeadNewcomer(t, g, views[i]); ok && reflect.DeepEqual(g, wish.Group(id)) { // no other node can take the place
			t.SetGroup(id, rest)
			changed = true
			continue
		}
		broken := slices.ContainsFunc(g.Replicas, func(n cluster.NodeID) bool { return t.Node(n).State != cluster.Active })
		movable[id] = states[i] == settled || states[i] == moving && broken
		if states[i] == moving && !broken {
			limit--
		}
	}
	changed = placement.Rebalance(t, indexes, paced, limit, func(id cluster.GroupID) bool { return movable[id] }) || changed
	if paced.Waiting {
		s.wake.Notify() // most arrive well within a wardenPeriod
	}
	return changed, false
}

// progress is how far a group is from its layout.
type progress int

const (
	leaderless progress = iota // it can change nothing
	moving
	settled // the voters are the wanted ones, have caught up, and would not undo that if they led
)

// judge reads the views of a group's live members. version is that of the topology with this layout.
func judge(g cluster.Group, version uint64, nodes []cluster.NodeID, views []route.Replica) progress {
	if !slices.ContainsFunc(views, func(v route.Replica) bool { return v.Leading }) {
		return leaderless
	}
	want := slices.Sorted(slices.Values(g.Replicas))
	for i, v := range views {
		if !slices.Contains(want, nodes[i]) {
			if v.Leading {
				return moving
			}
			continue
		}
		if !v.CaughtUp || v.TopologyVersion < version || len(v.Learners) > 0 ||
			!slices.Equal(want, slices.Sorted(slices.Values(v.Voters))) {
			return moving
		}
	}
	return settled
}

func (s *Service) logChanges(old, t *cluster.Topology) {
	if t.InUse() != old.InUse() {
		s.cfg.Log.Info("the cluster's version rose, so older releases can no longer run", "from", old.InUse(), "to", t.InUse())
	}
	for i, n := range t.Nodes {
		if n != old.Nodes[i] {
			s.cfg.Log.Info("node changed", "name", n.Name, "state", n.State.String(), "addr", n.Addr, "version", t.Version)
		}
	}
	for _, id := range t.GroupIDs() {
		if g := t.Group(id); !reflect.DeepEqual(g, old.Group(id)) {
			s.cfg.Log.Info("group changed", "group", id, "replicas", g.Replicas, "leaving", g.Leaving, "version", t.Version)
		}
	}
}
