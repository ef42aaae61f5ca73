package home

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/regroup"
	"github.com/shardline/shardline/internal/storage/state"
)

// roundPoll is how often a request looks whether the round that it waits for has gone on.
const roundPoll = 5 * time.Millisecond

// inStepEvery is after how many entries a group renews its InStep, long before they could be taken for an override's leap.
const inStepEvery = cluster.OverrideLeap / 16

// transfers is a replica's part in the rounds of package regroup.
type transfers struct {
	settler, taker chore
	order          order
	reads          reads
	relief         relief
	deletingUntil  atomic.Int64 // a time of the Runtime: see regroup.SettleReply
}

func (s *Service) initTransfers() {
	s.taking = sched.NewSemaphore(max(1, s.Tuning.BulkJobs/2))
	regroup.TakeMethod.Handle(s.Net, s.serveTake)
	regroup.ChangesMethod.Handle(s.Net, s.serveChanges)
	regroup.HaltMethod.Handle(s.Net, s.serveHalt)
	regroup.SettleMethod.Handle(s.Net, s.serveSettle)
	regroup.RecallMethod.Handle(s.Net, s.serveRecalled)
	regroup.WeighMethod.Handle(s.Net, s.serveDeviceWeights)
	regroup.SizesMethod.Handle(s.Net, s.serveSizes)
	regroup.ReadsMethod.Handle(s.Net, s.serveDeviceReads)
}

func errRoundOver(group cluster.GroupID) error {
	return cluster.Errorf(cluster.BadRequest, "group %d is past that step of the round", group)
}

func (s *Service) serveHalt(ctx context.Context, req *regroup.HaltRequest) (*rpc.Empty, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	if !req.Halt.Lift && s.Control.Topology().HasRules { // a rule that its takers have begun must see the results that leave
		if err := s.WatchRules(ctx, r.watcher()); err != nil {
			return nil, err
		}
	}
	index, result, err := r.propose(ctx, &req.Halt, nil)
	if err != nil {
		return nil, err
	}
	if result.Stale {
		return nil, errRoundOver(r.group)
	}
	return &rpc.Empty{}, r.makeFinal(ctx, index)
}

// nextSettle returns the entry that a topology calls for, or nil. A group that had no part in the last round needs one
// too, as the heir of an override may not know its part. The topology was read after an index had been applied.
func (r *replica) nextSettle(t *cluster.Topology, applied uint64) *state.Settle {
	stats := r.state.Stats()
	ends := stats.Round <= t.Ended() && (stats.Round != 0 || stats.RoundsEnded < t.Generation())
	idle := t.Cells != nil && t.Cells.Round == 0
	if !ends && (!idle || stats.Generation != t.Generation() || stats.Applied-stats.InStep < inStepEvery) {
		return nil
	}
	e := &state.Settle{Homes: t.Homes()}
	if ends {
		e.Ended = t.Ended()
	}
	if idle {
		e.InStep = applied
	}
	return e
}

func (r *replica) settleDue() bool { return r.nextSettle(r.svc.Control.Topology(), 0) != nil }

// settle asks the control group, since the topology on an heir's node may be as old as its log.
func (r *replica) settle(ctx context.Context) error {
	s := r.svc
	ctx, cancel := s.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	applied := r.state.Stats().Applied
	cut, err := s.Control.ReadCut(ctx)
	if err == nil && int(r.group) < len(cut) {
		err = s.Host.WaitApplied(ctx, r.group, cut[r.group])
	}
	e, refuses := r.nextSettle(s.Control.Topology(), applied), r.mayHaveMissed(0)
	if err != nil || e == nil {
		return err
	}
	if _, _, err = r.propose(ctx, e, nil); err != nil || !refuses {
		return err
	}
	return r.makeFinal(ctx, applied) // until then, fresh snapshots are refused too
}

func (s *Service) serveSettle(ctx context.Context, req *leaders.Question) (*regroup.SettleReply, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	began := r.state.Stats().Applied
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	deleting := int64(s.Runtime.Now()) < r.transfers.deletingUntil.Load()
	return &regroup.SettleReply{Generation: r.state.Stats().Generation, Deleting: deleting}, r.makeFinal(ctx, began)
}

func (s *Service) serveRecalled(ctx context.Context, req *regroup.RecallRequest) (*regroup.Recalled, error) {
	r, err := s.leaderAt(ctx, req.Group, req.Index)
	if err != nil {
		return nil, err
	}
	reply, generation := &regroup.Recalled{}, req.Generation
	for _, p := range []*cluster.Placement{r.state.Placement(), s.Control.Topology().Homes().Placed} { // a Settle of the second may be on its way
		if p != nil && p.Generation > generation {
			reply.Later, generation = p, p.Generation
		}
	}
	return reply, nil
}

func (r *replica) detains(header *WriteHeader, part []byte) bool {
	return !header.By.Copies() && (r.mayHaveMissed(header.Generation) || r.state.Detains(part, header.Generation))
}

// mayHaveMissed reports whether the group may still have devices that it gave away. The generations of a request and of
// the node tell only that devices move at all, as both may be as old as the group's.
func (r *replica) mayHaveMissed(generation uint64) bool {
	return max(generation, r.svc.Control.Topology().Generation()) != 0 && r.state.Stats().MayHaveGap()
}

// awaitRound returns once no request of a generation need wait for a round.
func (r *replica) awaitRound(ctx context.Context, generation uint64) error {
	for end := r.svc.Runtime.Now() + 2*regroup.LongestHalt; r.mayHaveMissed(generation) || r.state.Stats().MayDetain(generation); {
		if _, err := r.svc.leader(r.group); err != nil {
			return err
		}
		if r.svc.Runtime.Now() > end {
			return cluster.Errorf(cluster.Overloaded, "group %d is still transferring devices", r.group)
		}
		if err := sched.Sleep(ctx, r.svc.Runtime, roundPoll); err != nil {
			return err
		}
	}
	return nil
}

// followRounds has a delete list its devices anew after a transfer, which may have changed both them and its progress.
func (e *erasure) followRounds(ctx context.Context) error {
	if e.req.Again && e.req.DryRun { // it starts from nothing each time
		e.transfers.deletingUntil.Store(int64(e.svc.Runtime.Now() + deleteCallTime))
	}
	for {
		missed := e.mayHaveMissed(e.req.Generation)
		if stats := e.state.Stats(); !missed && !stats.MayDetain(e.req.Generation) {
			e.listed, e.transfer = e.listed && e.transfer == stats.LastTransfer, stats.LastTransfer
			return nil
		}
		if err := e.awaitRound(ctx, e.req.Generation); err != nil {
			return err
		}
	}
}
