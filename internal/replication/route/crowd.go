package route

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// A call that hangs has its group probed, pinged and sounded, which makes over twenty calls of one. When the control leader of
// a large cluster is slow, all nodes' calls hang at once, and those checks would keep it slow. So a call that no client waits
// for goes with the crowd: it leaves the search for the leader to its node's heartbeats.

type unawaitedKey struct{}

// Unawaited marks the context of work that no client waits for.
func Unawaited(ctx context.Context) context.Context {
	return context.WithValue(ctx, unawaitedKey{}, true)
}

// InCrowd reports whether calls to the control group under ctx go with the crowd.
func (r *Router) InCrowd(ctx context.Context) bool {
	return ctx.Value(unawaitedKey{}) != nil && r.cfg.Topology().IsLarge()
}

// isShared reports whether very many nodes may be checking on a group at once. Each then asks one member at a time, and seldom.
func (r *Router) isShared(group cluster.GroupID) bool {
	return group == cluster.ControlGroup && r.cfg.Topology().IsLarge()
}

// restInCrowd follows a failed call. It goes on at once only the first time, and only if it was told where to.
func (r *Router) restInCrowd(ctx context.Context, target cluster.NodeID, tries int, err error) {
	if cluster.Is(err, cluster.NotLeader) && cluster.AsError(err).Leader != 0 {
		if r.Failed(cluster.ControlGroup, target, err); tries == 1 {
			return
		}
	}
	period := liveness.HeartbeatPeriod(r.cfg.Topology())
	_ = sched.Sleep(ctx, r.cfg.Runtime, period/2+time.Duration(r.cfg.Runtime.Rand()%uint64(period/2)))
}

// Beat notes how a heartbeat to the supposed control leader has ended. In a large cluster, the path to that is doubted
// only at its second failure.
func (r *Router) Beat(target cluster.NodeID, err error) {
	r.mu.Lock()
	switch {
	case err == nil:
		r.unbeaten = nil
		for _, a := range r.attempts {
			if a.inCrowd && a.target != target && r.belief(a.group).leader == target {
				a.abandon()
			}
		}
	case !cluster.Is(err, cluster.NotLeader) && r.cfg.Topology().IsLarge() && !slices.Contains(r.unbeaten, target):
		r.unbeaten, err = append(r.unbeaten, target), cluster.NotLeading(cluster.ControlGroup, 0)
	}
	r.mu.Unlock()
	if err != nil {
		r.Failed(cluster.ControlGroup, target, err)
	}
}
