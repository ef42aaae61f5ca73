package home

import (
	"cmp"
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// Retract logs the entry in a group that this node leads, and returns once a cut covers it. modulus and generation are
// as in a WriteHeader.
func (s *Service) Retract(ctx context.Context, group cluster.GroupID, modulus int, generation uint64, entry state.Retract) error {
	r, err := s.leaderAt(ctx, group, entry.Seen)
	if err == nil {
		_, err = (&erasure{replica: r}).makeRoom(ctx, append(r.state.UnsealedIn(entry.Spans), View{}))
	}
	if err == nil {
		entry.Checked, err = r.checkHome(ctx, &WriteHeader{Group: group, By: entry.By, Modulus: modulus, Generation: generation}, partOfDevices(entry.Spans))
	}
	if err != nil {
		return err
	}
	index, result, err := r.propose(ctx, &entry, nil)
	if err == nil {
		err = r.makeFinal(ctx, index) // also if it is stale, so that the next try has seen more
	}
	if err == nil && result.Stale {
		return cmp.Or[error](r.checkFence(entry.By), cluster.Errorf(cluster.Overloaded, "group %d changed while points were being erased", group))
	}
	return err
}

// holdShownEdition pins the snapshot that a standby's queries read during a round, whichever nodes are running.
func (r *replica) holdShownEdition() {
	if index, shown := r.shownEdition(); shown {
		_ = r.leases.renew(index, r.state.Readable(index), r.svc.Runtime.Now()) // if it is lost, queries say so
	}
}

func (r *replica) shownEdition() (index uint64, shown bool) {
	if round := r.svc.Control.Topology().StandbyRound(); round != nil && int(r.group) < len(round.Cut) {
		return round.Cut[r.group], true
	}
	return 0, false
}
