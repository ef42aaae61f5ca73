package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group's leader takes it through a split. Each step follows from the topology and the group's state, so any
// later leader goes on where this one stopped:
//
//	announce   the topology gains the child, on the parent's nodes, and is Splitting
//	fork       the parent logs a Split, from which each of those nodes starts a replica of the child
//	finish     a cut has the child and its replicas have caught up, so the topology stops Splitting and both may move
//	wean       the parent drops the child's first state

// birthPause is how often a parent's leader looks whether the child runs, for up to birthPatience.
const birthPause, birthPatience = 20 * time.Millisecond, time.Second

// nextSplitStep returns nil if there is nothing to do.
func (r *replica) nextSplitStep() func(context.Context, *cluster.Topology) error {
	t := r.svc.Control.Topology()
	parent, child, splitting := t.Newborn()
	origin := r.state.Origin()
	switch {
	case int(r.nextChild(t)) < len(t.Groups):
		return r.fork
	case splitting && parent == r.group && origin != nil && origin.Child == child:
		return r.finishSplit
	case origin != nil && int(origin.Child) < len(t.Groups):
		return r.wean
	}
	if next, ok := placement.NextParent(t); ok && next == r.group && r.mayGrow(t) {
		return r.announceSplit
	}
	return nil
}

// mayGrow reports whether there is room for a child. A parent and its child each move their own copies of the files
// that they began with, so splitting again before those are rewritten would multiply them.
func (r *replica) mayGrow(t *cluster.Topology) bool {
	fullness := float64(r.state.PromisedBytes()) / float64(max(1, r.indexLimit()))
	return placement.RoomToSplit(t, fullness) && r.checkDisks(space.Tight) == nil && (t.Generation() != 0 || !r.state.KeepsForeignRuns())
}

// nextChild returns the group that the next split makes.
func (r *replica) nextChild(t *cluster.Topology) cluster.GroupID {
	return r.group + cluster.GroupID(max(r.state.Stats().Modulus, t.Homes().First))
}

func (r *replica) splitDue() bool { return r.nextSplitStep() != nil }

func (r *replica) split(ctx context.Context) error {
	const steps = 4
	for range steps {
		t := r.svc.Control.Topology()
		if step := r.nextSplitStep(); step != nil {
			if err := step(ctx, t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replica) announceSplit(ctx context.Context, t *cluster.Topology) error {
	replicas := t.Groups[r.group].Replicas
	if !r.svc.runsOn(ctx, r.group, replicas) || len(r.svc.Host.Status(r.group).Voters) != len(replicas) {
		return nil
	}
	if err := r.seal(ctx, r.state.Stats().Applied); err != nil { // tombstones keep unsealed points unpacked
		return err
	}
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.svc.Control.Edit(ctx, func(next *cluster.Topology) error {
		parent, ok := placement.NextParent(next)
		if ok && parent == r.group && len(next.Groups) == len(t.Groups) && slices.Equal(next.Groups[parent].Replicas, replicas) {
			placement.BeginSplit(next, parent)
		}
		return nil
	})
}

func (r *replica) fork(ctx context.Context, t *cluster.Topology) error {
	child := r.nextChild(t)
	if int(child) >= len(t.Groups) {
		return nil
	}
	if err := r.keepLosses(ctx); err != nil {
		return err
	}
	placed := t.Homes().Placed
	entry := &state.Split{Modulus: 2 * int(child-r.group), Voters: r.svc.Host.Status(r.group).Voters, Bare: placed != nil && int(child) >= placed.Hashed}
	_, result, err := r.propose(ctx, entry, nil)
	if err == nil && !result.Stale {
		r.svc.Log.Info("a group has split", "group", r.group, "child", child)
	}
	return err
}

func (r *replica) finishSplit(ctx context.Context, t *cluster.Topology) error {
	_, child, splitting := t.Newborn()
	origin := r.state.Origin()
	if !splitting || origin == nil || origin.Child != child {
		return nil
	}
	if err := r.cover(ctx, origin.Index); err != nil {
		return err
	}
	// A replica that starts later than this must hear from both others first, as after a restart.
	live := slices.DeleteFunc(slices.Clone(t.Groups[child].Replicas), func(n cluster.NodeID) bool { return r.svc.Control.Down(t.Node(n)) })
	for began := r.svc.Runtime.Now(); !r.svc.runsOn(ctx, child, live); {
		if r.svc.Runtime.Now()-began > birthPatience || sched.Sleep(ctx, r.svc.Runtime, birthPause) != nil {
			return nil
		}
	}
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.svc.Control.Edit(ctx, func(next *cluster.Topology) error {
		next.Splitting = next.Splitting && len(next.Groups) != len(t.Groups)
		return nil
	})
}

func (r *replica) wean(ctx context.Context, t *cluster.Topology) error {
	origin := r.state.Origin()
	if _, child, splitting := t.Newborn(); origin == nil || int(origin.Child) >= len(t.Groups) || splitting && origin.Child == child {
		return nil
	}
	_, _, err := r.propose(ctx, &state.Wean{Child: origin.Child}, nil)
	return err
}

// runsOn reports whether a group has a leader among some nodes, which are all voters that have caught up.
func (s *Service) runsOn(ctx context.Context, group cluster.GroupID, nodes []cluster.NodeID) bool {
	views := s.Router.Survey(ctx, nodes, group)
	for i, v := range views {
		if !v.CaughtUp || !slices.Contains(v.Voters, nodes[i]) {
			return false
		}
	}
	return slices.ContainsFunc(views, func(v route.Replica) bool { return v.Leading })
}

// Origin returns the first state of a group, if this node's replica of its parent has that.
func (s *Service) Origin(parent, child cluster.GroupID) *state.Origin {
	if r := s.replica(parent); r != nil {
		if origin := r.state.Origin(); origin != nil && origin.Child == child {
			return origin
		}
	}
	return nil
}

func (s *Service) servePosition(ctx context.Context, req *leaders.Question) (*cluster.Position, error) {
	r, err := s.leaderAt(ctx, req.Group, req.Index)
	if err != nil {
		return nil, err
	}
	return new(r.state.Position(req.Index)), nil
}
