package home

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// Watcher is a local replica, as those who evaluate rules on its devices see it.
type Watcher struct {
	Group cluster.GroupID
	State *state.State
	r     *replica
}

// Watchers returns one for each local replica, in the order of their groups.
func (s *Service) Watchers() (all []Watcher) {
	for _, r := range s.allReplicas() {
		all = append(all, r.watcher())
	}
	return all
}

// Watcher returns the replica of a group that this node leads.
func (s *Service) Watcher(group cluster.GroupID) (Watcher, error) {
	r, err := s.leader(group)
	if err != nil {
		return Watcher{}, err
	}
	return r.watcher(), nil
}

func (r *replica) watcher() Watcher { return Watcher{r.group, r.state, r} }

// Term returns that in which the replica leads, or cluster.NotLeader.
func (w Watcher) Term() (uint64, error) {
	r, err := w.r.svc.leader(w.Group)
	if err == nil && r != w.r {
		err = cluster.NotLeading(w.Group, 0)
	}
	return w.r.svc.Host.Status(w.Group).Term, err
}

// HasLeader reports whether the replica knows of one.
func (w Watcher) HasLeader() bool { return w.r.svc.Host.Status(w.Group).Leader != 0 }

// Now returns a time that most of the group's clocks have reached.
func (w Watcher) Now(ctx context.Context) (int64, error) {
	now, err := w.r.askClocks(ctx)
	return now.earliest, err
}

// NowNear is Now, unless too few replicas answer to outvote a slow clock. It then goes by the clock that is nearer to a time which
// has surely been reached.
func (w Watcher) NowNear(ctx context.Context, reached int64) (int64, error) {
	now, err := w.r.askClocks(ctx)
	if reached > now.earliest/2+now.latest/2 {
		return now.latest, err
	}
	return now.earliest, err
}

// RefusesWrites reports whether the group has no room for points.
func (w Watcher) RefusesWrites() bool {
	return w.r.checkDisks(space.Full) != nil || !w.r.headHasRoom(w.State.Stats().HeadBytes)
}

// Commit returns once every fresh snapshot has the entry. So it takes all that a write does.
func (w Watcher) Commit(ctx context.Context, entry state.Entry) error {
	index, result, err := w.r.propose(ctx, entry, nil)
	if err != nil {
		return err
	}
	if result.Stale {
		return cluster.Errorf(cluster.Overloaded, "group %d has changed meanwhile", w.Group)
	}
	return w.r.makeFinal(ctx, index)
}
