package home

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

// repairs is the leader's side of package repair.
type repairs struct {
	moving, notifying chore
	mover             repair.Mover
	notifier          repair.Notifier
	lacking           repair.Lacking
	holders           jobHolders
	upload            atomic.Uint64 // the latest job that takes slices to a store
	recall            atomic.Uint64 // the latest job that brings offloaded slices back
}

func (r *replica) initRepairs() {
	s := r.svc
	leader := repair.Leader{
		Runtime: s.Runtime, Net: s.Net, Store: s.Store, Group: r.group, State: r.state, Layout: s.currentLayout,
		Leading: func() bool { return s.Host.Status(r.group).Leading }, Ping: s.ping, Log: r.logMove, Lacking: &r.lacking,
		Confinement: new(repair.Confinement),
	}
	r.mover.Leader, r.notifier.Leader = leader, leader
	r.holders.byJob = map[uint64]*countedOn{}
}

func (r *replica) logMove(ctx context.Context, entry *state.Move) error {
	if _, _, err := r.propose(ctx, entry, nil); err != nil {
		return err
	}
	for _, ref := range entry.Files {
		if !ref.Offloaded() {
			r.svc.metrics.movedBytes.Add(float64(ref.Size))
		}
	}
	return nil
}

func (r *replica) notify(ctx context.Context) error {
	r.notifier.Notify(ctx)
	r.notifying.retryAt = r.svc.Runtime.Now() + patrolEvery
	return nil
}

func (s *Service) ping(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := s.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	return s.Router.Peers().Ping(ctx, node)
}

func (s *Service) serveWeights(_ context.Context, req *repair.Group) (*repair.Weights, error) {
	r, err := s.leader(req.ID)
	if err != nil {
		return nil, err
	}
	return r.mover.Weigh(), nil
}
