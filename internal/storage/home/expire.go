package home

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// expirer turns the topology's retention rules into times in the log.
type expirer struct {
	chore
	logged  *cluster.Topology // whose rules were logged last
	at      time.Duration
	term    uint64
	inForce atomic.Uint64 // a version of the topology whose rules are in the log
}

func (r *replica) expiryDue() bool {
	topology := r.svc.Control.Topology()
	due := r.rulesDue(topology)
	if !due {
		r.expirer.inForce.Store(topology.Version)
	}
	return due
}

func (r *replica) rulesDue(t *cluster.Topology) bool {
	e, rules := &r.expirer, t.Retention
	if len(rules) == 0 {
		return len(r.state.Rules()) > 0
	}
	every := time.Minute
	for _, rule := range rules {
		if rule.KeepNanos > 0 {
			every = min(every, max(time.Duration(rule.KeepNanos/20), time.Second))
		}
	}
	return e.logged == nil || !retention.SpellAlike(t, e.logged) || e.term != r.state.Stats().Term || r.svc.Runtime.Now()-e.at >= every
}

func (r *replica) expire(ctx context.Context) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	now, err := r.askClocks(ctx)
	if err != nil {
		return err
	}
	// Expiry cannot be undone, so it must not rest on rules that an operator has since relaxed.
	if _, err := r.svc.Control.ReadCut(ctx); err != nil {
		return err
	}
	topology := r.svc.Control.Topology()
	entry := state.Retain{Rules: now.cutoffs(retention.Spell(topology), r.state.Rules())}
	index, _, err := r.propose(ctx, &entry, nil)
	if err != nil {
		return err
	}
	r.expirer.logged, r.expirer.at, r.expirer.term = topology, r.svc.Runtime.Now(), r.state.Stats().Term
	if err := r.cover(ctx, index); err != nil {
		return err
	}
	r.expirer.inForce.Store(topology.Version)
	return nil
}

// lastExpiring returns the latest time that the series of a narrowing would lose, if its rules were logged now.
func (r *replica) lastExpiring(ctx context.Context, n *retention.Narrowing) (int64, error) {
	now, err := r.askClocks(ctx)
	from := int64(math.MinInt64 + 1)
	for _, rule := range now.cutoffs(n.After, r.state.Rules()) {
		if rule.KeepNanos == n.KeepNanos {
			from = max(from, rule.KeepFrom)
		}
	}
	return from - 1, err
}

// serveRetention takes a version of the topology for an index.
func (s *Service) serveRetention(ctx context.Context, req *leaders.Question) (*rpc.Empty, error) {
	for {
		r, err := s.leader(req.Group)
		if err != nil || r.expirer.inForce.Load() >= req.Index {
			return &rpc.Empty{}, err
		}
		s.wake.Notify()
		if err := sched.Sleep(ctx, s.Runtime, 20*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// agreedTime is what a group's clocks say: a majority have reached earliest, and a majority have not passed latest.
type agreedTime struct{ earliest, latest int64 }

// cutoffs moves a rule's cut-off from where it is only as far as a majority of the clocks require. So one clock
// that jumps ahead deletes nothing, and one that falls behind makes no expired time writable.
func (now agreedTime) cutoffs(rules []state.Rule, logged []state.Rule) (cutoffs []state.Rule) {
	for _, rule := range rules {
		before := func(t int64) int64 {
			if rule.KeepNanos == 0 || t < math.MinInt64+rule.KeepNanos {
				return math.MinInt64
			}
			return t - rule.KeepNanos
		}
		next := rule
		next.KeepFrom = before(now.earliest)
		if i := slices.IndexFunc(logged, func(r state.Rule) bool { return r.Selector == rule.Selector && r.KeepNanos == rule.KeepNanos }); i >= 0 {
			next.KeepFrom = min(max(logged[i].KeepFrom, next.KeepFrom), before(now.latest))
		}
		cutoffs = append(cutoffs, next)
	}
	return cutoffs
}

func (r *replica) askClocks(ctx context.Context) (agreedTime, error) {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	voters := r.svc.Host.Status(r.group).Voters
	times := make([]int64, len(voters))
	err := sched.Each(r.svc.Runtime, len(voters), len(voters), func(i int) error {
		times[i] = math.MinInt64
		reply, err := clockMethod.Call(ctx, r.svc.Net, voters[i], &rpc.Empty{})
		if err == nil {
			times[i] = reply.UnixNanos
		}
		return err
	})
	slices.Sort(times)
	if len(times) == 0 || times[(len(times)-1)/2] == math.MinInt64 {
		return agreedTime{}, cluster.Errorf(cluster.Unavailable, "too few replicas told the time: %v", err)
	}
	silent, _ := slices.BinarySearch(times, math.MinInt64+1)
	return agreedTime{times[(len(times)-1)/2], times[silent+len(times)/2]}, nil
}

func (s *Service) serveClock(context.Context, *rpc.Empty) (*clockReply, error) {
	return &clockReply{s.Runtime.Wall().UnixNano()}, nil
}
