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

// An erasure's timekeepers are the leader that began it, and the group's other voters that told it their clocks meanwhile.
// The record of bars has those readings. So each timekeeper can say exactly how old the erasure is, until its machine reboots.

const (
	// timekeeperWait is how long a timekeeper has to tell the age of an erasure.
	timekeeperWait = 250 * time.Millisecond
	// noGroup has no replica anywhere.
	noGroup = cluster.GroupID(math.MaxUint32)
)

// moment reads the machine's uptime, or else the process's.
func (s *Service) moment() state.Moment {
	if boot, uptime := s.Uptimes.read(); boot != "" {
		return state.Moment{Node: s.Net.Self(), Clock: xxhash.Sum64String(boot), Nanos: int64(uptime)}
	}
	return state.Moment{Node: s.Net.Self(), Clock: s.processClock(), Nanos: int64(s.Runtime.Now())}
}

func (s *Service) serveAges(_ context.Context, req *agesRequest) (*agesReply, error) {
	reply := &agesReply{Now: s.moment()}
	for _, moment := range req.Moments {
		if moment.SameClock(reply.Now) {
			reply.Ages = append(reply.Ages, state.Dating{Moment: moment, AgeNanos: reply.Now.Nanos - moment.Nanos})
		}
	}
	return reply, nil
}

// askAges returns nil if the node does not answer.
func (r *replica) askAges(ctx context.Context, node cluster.NodeID, moments []state.Moment) *agesReply {
	ask, req := r.svc.serveAges, &agesRequest{noGroup, moments}
	if node != r.svc.Net.Self() {
		ask = func(ctx context.Context, req *agesRequest) (*agesReply, error) {
			return agesMethod.Call(ctx, r.svc.Router.AnyPath(r.group), node, req)
		}
	}
	reply, err := ask(ctx, req)
	if err != nil {
		return nil
	}
	return reply
}

// callTimekeepers asks the other voters for their clocks. collect must follow, and waits only briefly for those that are late.
func (r *replica) callTimekeepers(ctx context.Context) (collect func() []state.Moment) {
	s, rt := r.svc, r.svc.Runtime
	voters := slices.DeleteFunc(slices.Clone(s.Host.Status(r.group).Voters), func(id cluster.NodeID) bool { return id == s.Net.Self() })
	if len(voters) == 0 || !s.Control.Topology().Has(cluster.Version7) {
		return func() []state.Moment { return nil }
	}
	moments, done := make([]state.Moment, len(voters)), make(chan struct{})
	asking, cancel := rt.WithTimeout(ctx, stepTimeout)
	rt.Go(func() {
		defer close(done)
		_ = sched.Each(rt, len(voters), len(voters), func(i int) error {
			if reply := r.askAges(asking, voters[i], nil); reply != nil {
				moments[i] = reply.Now
			}
			return nil
		})
	})
	return func() []state.Moment {
		_ = rt.Wait(asking, done, promptAnswer)
		cancel()
		_ = rt.Wait(context.Background(), done, sched.Forever) // the calls end with their context
		return slices.DeleteFunc(moments, func(m state.Moment) bool { return m.Node == 0 })
	}
}

// interval holds something that happened, on this node's Runtime.
type interval struct{ earliest, latest time.Duration }

// anyTime holds what nobody can date.
var anyTime = interval{math.MinInt64, math.MaxInt64}

// dated returns when something happened whose age was told in answer to a question.
func dated(asked, answered time.Duration, ageNanos int64) interval {
	return interval{asked - time.Duration(ageNanos), answered - time.Duration(ageNanos)}
}

func (i interval) narrowedBy(other interval) interval {
	return interval{max(i.earliest, other.earliest), min(i.latest, other.latest)}
}

// onsets are when some erasures began.
type onsets map[state.Moment]interval

// date narrows the onsets by the word of their timekeepers.
func (r *replica) date(ctx context.Context, known onsets, moments []state.Moment) {
	var nodes []cluster.NodeID
	for _, moment := range moments {
		if _, ok := known[moment]; !ok {
			known[moment] = anyTime
		}
		if moment.Node != 0 && !slices.Contains(nodes, moment.Node) {
			nodes = append(nodes, moment.Node)
		}
	}
	rt := r.svc.Runtime
	ctx, cancel := rt.WithTimeout(ctx, timekeeperWait)
	defer cancel()
	told := make([]onsets, len(nodes))
	_ = sched.Each(rt, len(nodes), len(nodes), func(i int) error {
		asked := rt.Now()
		if reply := r.askAges(ctx, nodes[i], moments); reply != nil {
			told[i] = onsets{}
			for _, d := range reply.Ages {
				told[i][d.Moment] = dated(asked, rt.Now(), d.AgeNanos)
			}
		}
		return nil
	})
	for _, moment := range moments {
		if i := slices.Index(nodes, moment.Node); i >= 0 {
			if onset, ok := told[i][moment]; ok {
				known[moment] = known[moment].narrowedBy(onset)
			}
		}
	}
}
