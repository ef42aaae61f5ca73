package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// Create durably stores the first state of a new group, before Start. Every voter must get the same
// arguments. Only the explicit creation of a cluster may call it. It leaves a known group as it is.
func (h *Host) Create(group cluster.GroupID, voters []cluster.NodeID, snapshot []byte) error {
	return h.create(group, raftlog.Position{Term: 1, Index: 1}, voters, snapshot, true)
}

// Fork is Create for a group whose log goes on from an entry that its parent's replica here has applied.
//
// If that replica had caught up by then, the entry is newer than this process, and so the node cannot have promised
// anything in the child. Otherwise its disk may be old, and the child's replica starts under the restart rule.
func (h *Host) Fork(parent, child cluster.GroupID, at raftlog.Position, voters []cluster.NodeID, snapshot []byte) error {
	caughtUp := false
	if err := h.with(parent, func(r *replica) { caughtUp = r.caughtUpAt != 0 && r.caughtUpAt <= at.Index }); err != nil {
		return err
	}
	return h.create(child, at, voters, snapshot, caughtUp)
}

func (h *Host) create(group cluster.GroupID, at raftlog.Position, voters []cluster.NodeID, snapshot []byte, trusted bool) error {
	h.mu.RLock()
	known := h.stored[group] != nil || h.replicas[group] != nil
	h.mu.RUnlock()
	if known {
		return nil
	}
	stored, err := h.storeOrigin(group, at, voters, snapshot)
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// That nothing has been promised yet is known only in memory: a copy of the disk must not say so.
	h.stored[group], h.created[group] = stored, trusted
	return nil
}

// storeOrigin durably replaces a group's log with a checkpoint.
func (h *Host) storeOrigin(group cluster.GroupID, at raftlog.Position, voters []cluster.NodeID, data []byte) (*raftlog.Group, error) {
	members := raftlog.Members{Index: at.Index, Voters: slices.Clone(voters)}
	state := raftlog.State{Term: at.Term, Commit: at, Members: members, Checkpoint: raftlog.Checkpoint{Position: at, Members: members}}
	if err := h.disk.WriteCheckpoint(group, state.Checkpoint, data); err != nil {
		return nil, err
	}
	return &raftlog.Group{State: state}, h.store(raftlog.Update{Group: group, Reset: true, State: &state})
}

// Stored returns the groups that have data on this node but do not run. Each holds on to its part of
// the log until it is started or removed.
func (h *Host) Stored() []cluster.GroupID {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.stored)), func(group cluster.GroupID) bool {
		return h.stored[group].State.Checkpoint.Position.Index == 0
	})
}

// Start runs a replica from what is stored, which may be old or nothing. It is silent until the group's
// other members, found through peers, have told it how far it must catch up.
// Start, Remove and Override of one group must be called one at a time.
func (h *Host) Start(group cluster.GroupID, sm StateMachine, peers []cluster.NodeID) error {
	h.mu.RLock()
	stored, running, created := cmp.Or(h.stored[group], new(raftlog.Group)), h.replicas[group] != nil, h.created[group]
	h.mu.RUnlock()
	if running {
		return fmt.Errorf("group %d already runs", group)
	}
	size := 0
	if index := stored.State.Checkpoint.Position.Index; index > 0 {
		data, err := h.disk.ReadCheckpoint(group, index)
		switch {
		case errors.Is(err, raftlog.ErrDamaged) && h.onlyCopy(stored, err):
			return errOnlyCopy(err)
		case errors.Is(err, raftlog.ErrDamaged):
			if h.votesAlone(stored) {
				if err := h.requireVouches(h.ctx, map[cluster.GroupID][]cluster.NodeID{group: peers}, err); err != nil {
					return err
				}
			}
			h.log.Error("a checkpoint is damaged; the replica will be rebuilt from its peers", "group", group, "error", err)
			h.metrics.damage.Inc()
			h.disk.SetCheckpointAside(group, index)
			stored, err = h.dropData(newStorage(h, group, stored))
			if err != nil {
				return err
			}
			created = false
		case err != nil:
			return err
		default:
			if err := sm.Restore(index, data); err != nil {
				return errRestore(group, err)
			}
			size = len(data)
		}
	}
	r := newReplica(h, group, sm, stored)
	r.restartCount(size, r.bufferedBytes())
	h.run(r, peers, created)
	return nil
}

// run lets a replica take part. Only one that cannot have forgotten anything is trusted.
func (h *Host) run(r *replica, peers []cluster.NodeID, trusted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hints = slices.Clone(peers)
	if trusted {
		r.startTerm = r.term
		r.scheduleCampaign(0)
	} else {
		r.inquire()
	}
	r.publish()
	h.setReplica(r.group, r, nil)
	r.spawn(r.runTasks)
	r.advance()
	h.Rouse()
	h.wake.Notify()
}

// setReplica makes a group either running or stored.
func (h *Host) setReplica(group cluster.GroupID, r *replica, stored *raftlog.Group) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.created, group)
	if r != nil {
		h.replicas[group] = r
		delete(h.stored, group)
	} else {
		h.stored[group] = stored
		delete(h.replicas, group)
	}
	h.ordered = slices.SortedFunc(maps.Values(h.replicas), func(a, b *replica) int { return cmp.Compare(a.group, b.group) })
	h.regroup.Store(true)
}

// SetMembers names the nodes that the group should run on, the preferred leader first. While this replica
// leads, it moves the membership and the lead there in safe steps. Others are nodes that may still be members.
func (h *Host) SetMembers(group cluster.GroupID, want, others []cluster.NodeID) {
	_ = h.with(group, func(r *replica) { r.want, r.hints = slices.Clone(want), slices.Concat(want, others) })
}

// Remove stops a replica that is no longer a member, and deletes its data.
func (h *Host) Remove(group cluster.GroupID) error {
	h.mu.RLock()
	r, stored := h.replicas[group], h.stored[group]
	h.mu.RUnlock()
	var s *storage
	switch {
	case r != nil:
		if err := r.haltAndWait(); err != nil {
			return err
		}
		s = r.store
	case stored != nil && stored.State.Checkpoint.Position.Index > 0:
		s = newStorage(h, group, stored)
	default:
		return nil
	}
	if _, err := h.dropData(s); err != nil {
		return err
	}
	h.disk.RemoveCheckpoint(group, s.state.Checkpoint.Position.Index)
	return nil
}

// dropData leaves of a group only what its peers may ask about.
func (h *Host) dropData(s *storage) (*raftlog.Group, error) {
	group, state := s.group, s.state
	state.Checkpoint, state.Pending = raftlog.Checkpoint{}, s.report().Pending
	if err := h.store(raftlog.Update{Group: group, Reset: true, State: &state}); err != nil {
		return nil, err
	}
	stored := &raftlog.Group{State: state}
	h.setReplica(group, nil, stored)
	h.requestTrim()
	return stored, nil
}

// halt stops the replica and fails all that waits for it.
func (r *replica) halt() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.haltLocked()
}

func (r *replica) haltLocked() {
	r.stopped, r.leader = true, 0
	r.tasked.Notify()
	r.resign()
	r.endCheckpoint()
	r.publish()
	r.stepping.rest()
}

// haltAndWait returns once nothing uses the replica's state machine or files.
func (r *replica) haltAndWait() error {
	r.halt()
	for {
		r.mu.Lock()
		jobs := r.jobs
		r.mu.Unlock()
		if jobs == 0 {
			return nil
		}
		if sched.Sleep(r.host.ctx, r.host.rt, time.Millisecond) != nil {
			return context.Cause(r.host.ctx)
		}
	}
}
