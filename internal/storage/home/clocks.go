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

func (r *replica) askClocks(ctx context.Context) (agreedTime, error) {
	return r.svc.askClocksOf(ctx, r.svc.Host.Status(r.group).Voters)
}

func (s *Service) askClocksOf(ctx context.Context, voters []cluster.NodeID) (agreedTime, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	times := make([]int64, len(voters))
	err := sched.Each(s.Runtime, len(voters), len(voters), func(i int) error {
		times[i] = math.MinInt64
		reply, err := clockMethod.Call(ctx, s.Net, voters[i], &rpc.Empty{})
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

// ClockError returns how far this node's wall clock is ahead of what a majority of the control group allow.
func (s *Service) ClockError(ctx context.Context) (time.Duration, error) {
	agreed, err := s.askClocksOf(ctx, s.Control.Topology().Control.Replicas)
	if err != nil {
		return 0, err
	}
	if agreed.latest-agreed.earliest > int64(time.Minute) {
		return 0, cluster.Errorf(cluster.Unavailable, "no majority of the clocks agree")
	}
	own := s.Runtime.Wall().UnixNano()
	return time.Duration(own - min(max(own, agreed.earliest), agreed.latest)), nil
}

// expiryTime returns the time that rules are to count from, after the logged ones. It moves only as far as a majority
// of the clocks require, so one that jumps ahead deletes nothing.
func (r *replica) expiryTime(now agreedTime, logged []state.Rule) int64 {
	reached, shortest := logTime(logged)
	if reached == cluster.HeldClock { // which tells no time
		reached = math.MinInt64
	}
	at := max(now.earliest, min(reached, now.latest)) // a silent clock may have helped the log that far
	if status := r.svc.Host.Status(r.group); len(status.Voters) == 1 {
		at = r.expirer.steady.limit(at, r.svc.Runtime, status.Term, r.svc.Uptimes.advance(r.group, reached), shortest)
		if ahead := time.Duration(now.latest - at); ahead > time.Minute {
			r.svc.Log.Warn("the clock has jumped ahead, or the machine was off for long, so points expire late: set the clock back, or if it is right, "+
				"run `shardline admin retention --reset`", "group", r.group, "ahead", ahead.Round(time.Second))
		}
	}
	if now.latest < unsetClock {
		return max(at, reached)
	}
	return at
}

// mayBeKept reports whether this node's clock, or the time in the log, would keep points that a cut-off has refused.
func (r *replica) mayBeKept(part []byte, refused []uint32) bool {
	if len(refused) == 0 {
		return false
	}
	reached, _ := logTime(r.state.Rules())
	return r.state.WithinRetention(part, refused, min(reached, r.svc.Runtime.Wall().UnixNano()))
}

// checkTooOld fails if a cut-off has refused points that the clocks would keep. Their sender must not drop them.
func (r *replica) checkTooOld(ctx context.Context, part []byte, refused []uint32) error {
	if !r.mayBeKept(part, refused) {
		return nil
	}
	now, err := r.askClocks(ctx)
	if err == nil && r.state.WithinRetention(part, refused, now.latest) {
		return cluster.Errorf(cluster.Overloaded, "some points are at times that have expired, but the clocks have gone back since: "+
			"set them right, or if they are right now, run `shardline admin retention --reset`")
	}
	return err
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
