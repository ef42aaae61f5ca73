package home

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

// agreedTime is what a group's clocks say: a majority have reached earliest, and a majority have not passed latest.
type agreedTime struct{ earliest, latest int64 }

// unsetClock is a time before any cluster was made. Clocks that say less have been reset, and were not wrong before.
var unsetClock = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// cutoffs moves a rule's cut-off forward only as far as a majority of the clocks require, so one clock that jumps
// ahead deletes nothing. It moves one back only if most clocks have come near it. They may have been wrong before,
// and live points would then be refused.
func (now agreedTime) cutoffs(rules, logged []state.Rule) (cutoffs []state.Rule) {
	for _, rule := range rules {
		rule.KeepFrom = countBack(now.earliest, rule.KeepNanos)
		rule.KeepFrom = max(rule.KeepFrom, expiredBefore(rule, logged))
		if now.latest > unsetClock && rule.KeepFrom > countBack(now.latest, rule.KeepNanos-rule.KeepNanos/2) {
			rule.KeepFrom = countBack(now.latest, rule.KeepNanos)
		}
		cutoffs = append(cutoffs, rule)
	}
	return cutoffs
}

// expiredBefore returns the cut-off that a rule's series have had so far, unless the rule now keeps them longer.
func expiredBefore(rule state.Rule, logged []state.Rule) int64 {
	former := rule.Selector
	if !rule.Takes && !slices.ContainsFunc(logged, func(r state.Rule) bool { return r.Selector == former }) {
		former = "" // a new rule comes after all others, but for that one
	}
	for _, r := range logged {
		if r.Selector == former && rule.KeepNanos != 0 && r.KeepNanos >= rule.KeepNanos {
			return r.KeepFrom
		}
	}
	return math.MinInt64
}

// countBack takes a keep of zero for ever.
func countBack(t, keepNanos int64) int64 {
	if keepNanos == 0 || t < math.MinInt64+keepNanos {
		return math.MinInt64
	}
	return t - keepNanos
}

func (r *replica) askClocks(ctx context.Context) (agreedTime, error) {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	status := r.svc.Host.Status(r.group)
	voters := status.Voters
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
	now := agreedTime{times[(len(times)-1)/2], times[silent+len(times)/2]}
	reached, shortest := logTime(r.state.Rules())
	if len(voters) > 1 { // a silent clock may have helped the log that far, and a new rule must not count from before it
		now.earliest = max(now.earliest, min(reached, now.latest))
	}
	if len(voters) == 1 {
		now.earliest = r.expirer.steady.limit(now.earliest, r.svc.Runtime, status.Term, r.svc.Uptimes.advance(r.group, reached), shortest)
		if ahead := time.Duration(now.latest - now.earliest); ahead > time.Minute {
			r.svc.Log.Warn("the clock has jumped ahead, or the machine was off for long, so points expire late: set the clock back, or if it is right, "+
				"delete all retention rules and set them again",
				"group", r.group, "ahead", ahead.Round(time.Second))
		}
	}
	return now, nil
}

func (s *Service) serveClock(context.Context, *rpc.Empty) (*clockReply, error) {
	return &clockReply{s.Runtime.Wall().UnixNano()}, nil
}

// steadyClock is the second opinion of a group that has only one wall clock: the time that its log had reached
// when this process began to expire its points, and the time that is known to have passed since.
type steadyClock struct {
	mu      locks.Mutex[steadyClock]
	running bool
	term    uint64        // an override begins the clock anew, as the group may have had other clocks since it last ran
	time    int64         // the latest that the wall clock may say
	at      time.Duration // by the monotonic clock
}

// steadyGain is the share by which the wall clock may run fast: enough for any drift, and to make up for small steps.
const steadyGain = 100

// restartGap is about how old the log's time is after a prompt restart.
const restartGap = 2 * time.Minute

// logTime returns the time that all rules have reached, and the least that one keeps.
func logTime(logged []state.Rule) (reached, shortest int64) {
	reached, shortest = math.MinInt64, math.MaxInt64
	for _, rule := range logged {
		if rule.KeepFrom == math.MinInt64 || rule.KeepNanos == 0 {
			continue
		}
		if at := rule.KeepFrom + rule.KeepNanos; reached == math.MinInt64 || at < reached {
			reached = at
		}
		shortest = min(shortest, rule.KeepNanos)
	}
	return reached, shortest
}

// limit returns the wall clock's time, less what it has jumped ahead.
func (c *steadyClock) limit(wall int64, rt sched.Runtime, term uint64, reached, shortest int64) int64 {
	// A time before near does not move towards the wall clock, as small steps would add up to the whole jump.
	near := wall - max(shortest/steadyGain, int64(restartGap))
	c.mu.Lock()
	defer c.mu.Unlock()
	now := rt.Now()
	if passed := int64(now - c.at); c.running && !cluster.Leapt(c.term, term) && reached != math.MinInt64 {
		if c.time += passed; c.time >= near {
			c.time = max(c.time, min(wall, c.time+passed/steadyGain))
		}
		if wall < c.time && wall > unsetClock { // the clock may have been ahead before
			c.time = wall
		}
	} else {
		c.time = max(wall, reached)                     // a machine may start before its clock is set
		if reached != math.MinInt64 && reached < near { // a machine that was off for long looks just the same
			c.time = reached
		}
	}
	c.running, c.term, c.at = true, term, now
	return min(wall, c.time)
}
