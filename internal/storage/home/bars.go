package home

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group's record of bars says what each erasure names. How long ago one began is known in four ways, and the greatest age holds.
//
//   - The node that logged it knows exactly, for as long as its machine stays up.
//   - Each replica knows when it learned of it, likewise.
//   - The leader logs the age whenever that has doubled, which outlasts a power cut.
//   - The floor passes a bar only after a fixed delay.

const (
	// witnessTime is how long other nodes have to tell the age of an erasure.
	witnessTime = 250 * time.Millisecond
	// ever is before any time of a Runtime.
	ever = time.Duration(math.MinInt64)
)

// moment reads the machine's uptime, or else the process's.
func (s *Service) moment() state.Moment {
	if boot, uptime := s.Uptimes.read(); boot != "" {
		return state.Moment{Node: s.Net.Self(), Clock: xxhash.Sum64String(boot), Nanos: int64(uptime)}
	}
	return state.Moment{Node: s.Net.Self(), Clock: s.processClock(), Nanos: int64(s.Runtime.Now())}
}

// inheritBars states the erasures of a group that gives devices to this one. If the round fails they do no harm.
func (r *replica) inheritBars(ctx context.Context, barred []state.Barred) (err error) {
	if barred = r.state.Unbarred(barred); len(barred) > 0 {
		if err = r.shareBars(ctx); err == nil {
			_, _, err = r.propose(ctx, &state.Bar{}, state.Statement(barred))
		}
	}
	return err
}

// shareBars puts the record into checkpoints, while nothing is being added to it.
func (r *replica) shareBars(ctx context.Context) error {
	stats := r.state.Stats()
	if stats.SharesBars {
		return nil
	}
	calls, err := r.underWay()
	if err == nil && len(calls) == 0 {
		_, _, err = r.propose(ctx, &state.ShareBars{Checked: stats.Applied, Barred: r.state.BarredSince(0, ever)}, nil)
	}
	return err
}

func (r *replica) agesDue() bool {
	stats := r.state.Stats()
	return stats.LastBar != 0 && (!stats.SharesBars || len(r.state.AgesToLog()) > 0)
}

func (r *replica) logAges(ctx context.Context) error {
	if !r.state.Stats().SharesBars {
		return r.shareBars(ctx)
	}
	_, _, err := r.propose(ctx, &state.AgeBars{Ages: r.state.AgesToLog()}, nil)
	return err
}

func (s *Service) serveAges(_ context.Context, req *agesRequest) (*agesReply, error) {
	reply, now := new(agesReply), s.moment()
	if r := s.replica(req.Group); r != nil {
		reply.Ages = append(r.state.Ages(req.Moments, s.Tuning.FloorDelay), r.notedAges(req.Moments)...)
	}
	for _, moment := range req.Moments {
		if moment.SameClock(now) {
			reply.Ages = append(reply.Ages, state.Dating{Moment: moment, AgeNanos: now.Nanos - moment.Nanos})
		}
	}
	return reply, nil
}

// askAges learns what the nodes that answer in time know of some erasures.
func (r *replica) askAges(ctx context.Context, moments []state.Moment) {
	s, own := r.svc, r.svc.moment()
	var nodes []cluster.NodeID
	if slices.ContainsFunc(moments, func(moment state.Moment) bool { return !moment.SameClock(own) }) {
		nodes = slices.Clone(s.Host.Status(r.group).Voters)
	}
	for _, moment := range moments {
		if moment.Node != 0 && !slices.Contains(nodes, moment.Node) {
			nodes = append(nodes, moment.Node)
		}
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, witnessTime)
	defer cancel()
	_ = sched.Each(s.Runtime, len(nodes), len(nodes), func(i int) error {
		reply, err := agesMethod.Call(ctx, s.Router.AnyPath(r.group), nodes[i], &agesRequest{r.group, moments})
		if err == nil {
			r.state.LearnAges(reply.Ages)
		}
		return err
	})
}
