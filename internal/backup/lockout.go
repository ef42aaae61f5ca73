package backup

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A cluster is known to be empty only while nobody can write to it. So a restore or a standby begins in four steps:
//
//  1. The topology records a lockout, so that any node can end it.
//  2. All groups refuse clients' points, as a standby's do.
//  3. The checks are made, and one edit commits their outcome, if that lockout still stands.
//  4. Unless the cluster is now a standby, the groups let clients in again, and the topology drops the lockout.

var errLockoutEnded = cluster.Errorf(cluster.Overloaded, "another restore or standby has begun meanwhile, or this one took too long to begin")

// checkThenCommit calls check while clients cannot write, and then edits the topology. The groups are fenced in the
// epoch that commit is given. A first check spares a cluster that is plainly in use the pause.
func (s *Service) checkThenCommit(ctx context.Context, check func() error, commit func(t *cluster.Topology, epoch uint64) error) error {
	if err := check(); err != nil {
		return err
	}
	if s.Control.Topology().Standby != nil { // a standby's groups are fenced already
		return s.Control.Edit(ctx, func(next *cluster.Topology) error {
			if next.Standby == nil {
				return errOvertaken
			}
			return commit(next, 0)
		})
	}
	mine := cluster.Lockout{ID: s.Runtime.Rand()}
	defer func() {
		limited, cancel := s.Runtime.WithTimeout(context.WithoutCancel(ctx), closeLimit)
		defer cancel()
		_ = s.endLockout(limited, mine.ID) // or a lockoutWatch will
	}()
	err := s.Control.Edit(ctx, func(t *cluster.Topology) error {
		if t.Standby != nil {
			return errOvertaken
		}
		t.Lockout = &mine
		return nil
	})
	if err != nil {
		return err
	}
	epoch, err := s.fenceFor(ctx, mine)
	if err == nil {
		err = check()
	}
	if err != nil {
		return err
	}
	return s.Control.Edit(ctx, func(t *cluster.Topology) error {
		if !stands(t, mine) {
			return errLockoutEnded
		}
		err := commit(t, epoch)
		if t.Standby != nil { // the fences are now its own
			t.Lockout = nil
		}
		return err
	})
}

func stands(t *cluster.Topology, l cluster.Lockout) bool { return t.Lockout != nil && *t.Lockout == l }

// fenceFor has all groups do as a lockout says. The epoch is of a cut at which that stood, so a fence that arrives late
// undoes none of a later state.
func (s *Service) fenceFor(ctx context.Context, l cluster.Lockout) (epoch uint64, _ error) {
	for {
		cut, t, err := s.readSnapshot(ctx)
		if err != nil {
			return 0, err
		}
		if !stands(t, l) {
			return 0, errLockoutEnded
		}
		// A group that has had that epoch logs its refusal, so the next is higher.
		if _, err := s.Leaders.Fence(ctx, state.StandbyFence(cut.Clock(), !l.Over)); !isFinal(err) {
			return cut.Clock(), err
		}
	}
}

// endLockout does nothing if another lockout or a standby has taken that one's place.
func (s *Service) endLockout(ctx context.Context, id uint64) error {
	over := cluster.Lockout{ID: id, Over: true}
	replace := func(next *cluster.Lockout) error {
		return s.Control.Edit(ctx, func(t *cluster.Topology) error {
			if t.Lockout == nil || t.Lockout.ID != id {
				return errLockoutEnded
			}
			t.Lockout = next
			if t.Standby != nil { // release 0.6.0 could store both, and a standby needs the fences
				t.Lockout = nil
			}
			return nil
		})
	}
	err := replace(&over)
	if err == nil {
		_, err = s.fenceFor(ctx, over)
	}
	if err == nil {
		err = replace(nil)
	}
	if errors.Is(err, errLockoutEnded) {
		return nil
	}
	return err
}

// lockoutWatch stands in for a node that has failed during one. The nodes take turns by their IDs.
type lockoutWatch struct {
	seen cluster.Lockout
	due  time.Duration
}

func (w *lockoutWatch) look(ctx context.Context, s *Service) {
	const turns = 16
	switch l := s.Control.Topology().Lockout; {
	case l == nil:
	case *l != w.seen:
		if w.seen, w.due = *l, s.Runtime.Now()+time.Duration(s.Net.Self()%turns)*watchEvery; !l.Over {
			w.due += briefly
		}
	case s.Runtime.Now() >= w.due:
		ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
		defer cancel()
		_ = s.endLockout(ctx, l.ID) // or at the next look
	}
}
