package consensus

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Status is a replica's view of its group.
type Status struct {
	Running          bool
	Leader           cluster.NodeID // zero if unknown
	Leading          bool           // this replica leads, and has applied an entry of its own term
	Term             uint64
	Commit, Applied  uint64
	Voters, Learners []cluster.NodeID // shared: do not change them
	CaughtUp         bool             // it has applied all that was committed before it started
	Stuck            bool             // it makes no progress, and is not Leading
	Halted           bool             // it has stood still for too long to blame a queue, and may soon be Stuck
	Superseded       bool             // an override has ended its membership, and it has yet to get the heir's state
	Unproven         bool             // what it has applied may be of another history than its group's, so it serves nothing
	Diverged         string           // what its history contradicts, if anything; it is then Unproven
	AwaitsSecond     bool             // it is an override's heir, and confirms nothing until it has a second voter
}

// view is a published Status, which others read without the replica's lock.
type view struct {
	Status
	open     bool          // it takes proposals
	replaced chan struct{} // closed when there is a newer view
}

func (r *replica) publish() {
	next := view{
		Status: Status{
			Running: !r.stopped, Leader: r.leader, Leading: !r.stopped && r.leading(), Term: r.term, Commit: r.commit,
			Applied: r.applied.Index, Voters: r.members.Voters, Learners: r.members.Learners, CaughtUp: r.caughtUp(),
			Superseded: r.applied.Index > 0 && superseded(r.store.last(), r.term), Unproven: r.unproven(), Diverged: r.diverged,
			AwaitsSecond: r.awaitsSecond(),
		},
		open: r.takesData(),
	}
	if next.CaughtUp && r.caughtUpAt == 0 {
		r.caughtUpAt = next.Applied
	}
	old := r.view.Load()
	if old != nil && old.equal(&next) {
		return
	}
	next.replaced = make(chan struct{})
	r.view.Store(new(next))
	if old != nil {
		close(old.replaced)
	}
	if old == nil || old.Leader != next.Leader || !old.sameMembers(&next) {
		r.host.regroup.Store(true)
	}
}

func (v *view) equal(w *view) bool {
	return v.Commit == w.Commit && v.Applied == w.Applied && v.Term == w.Term && v.Leader == w.Leader &&
		v.Running == w.Running && v.Leading == w.Leading && v.CaughtUp == w.CaughtUp && v.open == w.open && v.sameMembers(w) &&
		v.Superseded == w.Superseded && v.Unproven == w.Unproven && v.Diverged == w.Diverged && v.AwaitsSecond == w.AwaitsSecond
}

func (v *view) sameMembers(w *view) bool {
	return slices.Equal(v.Voters, w.Voters) && slices.Equal(v.Learners, w.Learners)
}

// await returns the first view that satisfies ok.
func (r *replica) await(ctx context.Context, ok func(*view) bool) (*view, error) {
	for {
		v := r.view.Load()
		if !v.Running {
			return nil, errNoReplica(r.group)
		}
		if ok(v) {
			return v, nil
		}
		if err := r.host.wait(ctx, v.replaced); err != nil {
			return nil, err
		}
	}
}

// awaitLead returns once this replica leads and satisfies ok, and fails at once if it does not lead.
func (r *replica) awaitLead(ctx context.Context, ok func(*view) bool) error {
	v, err := r.await(ctx, func(v *view) bool { return v.Leader != r.host.self || ok(v) })
	if err == nil && v.Leader != r.host.self {
		return r.errNotLeader(v.Leader)
	}
	return err
}

func (r *replica) errNotLeader(leader cluster.NodeID) error {
	return cluster.NotLeading(r.group, leader)
}

func errNoReplica(group cluster.GroupID) error {
	return cluster.Errorf(cluster.Unavailable, "the node runs no replica of group %d", group)
}

func (r *replica) status() Status {
	s := r.view.Load().Status
	s.Stuck, s.Halted = r.stuck(), r.applying.halted.Load() || r.stepping.halted.Load()
	s.Leading = s.Leading && !s.Stuck
	return s
}

// Refusal returns nil if a replica may serve reads, or else the reason.
func (s Status) Refusal(group cluster.GroupID) error {
	switch {
	case s.Stuck:
		return ErrStuck(group)
	case s.Unproven:
		return cluster.Errorf(cluster.Unavailable, "the node's replica of %s may have another history than its group", GroupName(group))
	}
	return nil
}

// ErrStuck turns a caller away from a replica that would keep it waiting.
func ErrStuck(group cluster.GroupID) error {
	return cluster.Errorf(cluster.Unavailable, "the node's replica of %s is stuck", GroupName(group))
}
