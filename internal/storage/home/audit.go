package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// auditor has the replicas compare their states, once in a SealAge if the group has changed.
type auditor struct {
	chore
	index uint64 // of the last audit that this node began
	at    time.Duration
}

// auditDue prefers the time after a seal, when there is least to hash.
func (r *replica) auditDue() bool {
	a, stats := &r.auditor, r.state.Stats()
	age := r.svc.Runtime.Now() - a.at
	return stats.LastChange > a.index &&
		(age >= 2*r.svc.Tuning.SealAge || age >= r.svc.Tuning.SealAge && stats.HeadPoints < r.svc.Tuning.SealPoints)
}

func (r *replica) audit(ctx context.Context) error {
	index, _, err := r.propose(ctx, &state.Audit{}, nil)
	if err != nil {
		return err
	}
	r.auditor.index, r.auditor.at = index, r.svc.Runtime.Now()
	if err := r.hash(ctx); err != nil {
		return err
	}
	if hash, ok := r.state.HashAt(index); ok { // else another leader has come
		_, _, err = r.propose(ctx, &state.Compare{Index: index, Hash: hash}, nil)
	}
	return err
}

// hash runs on every replica. It waits for no turn, since the group saves whatever it changes meanwhile.
func (r *replica) hash(ctx context.Context) error {
	for more := true; more && ctx.Err() == nil; {
		more = r.state.Hash()
	}
	return ctx.Err()
}

// DiffersAt returns the log index at which this node's replica last differed from its leader, or zero if it agreed.
func (s *Service) DiffersAt(group cluster.GroupID) uint64 {
	if r := s.replica(group); r != nil {
		return r.state.DiffersAt()
	}
	return 0
}
