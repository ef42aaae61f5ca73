// Package route finds the leader of a group.
package route

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
)

const (
	// A call pauses for an eighth of the time that it has been failing, within these limits.
	minRetryPause = 2 * time.Millisecond
	maxRetryPause = 250 * time.Millisecond
	// After longSearch, a pause for each replica would cost more than an election.
	longSearch = time.Second
	// searchPause separates the retries of all calls to a group that does not answer.
	searchPause = 10 * time.Millisecond
)

// Config is what a Router runs on.
type Config struct {
	Runtime  sched.Runtime
	Net      rpc.Network
	Peers    *liveness.Table
	Topology func() *cluster.Topology
	Status   func(cluster.GroupID) consensus.Status // of this node's replicas
	Rouse    func()                                 // if set, is told that somebody is looking for a leader
	Doubt    func(leader cluster.NodeID)            // if set, is told of calls that are late
	Blocked  func(leader cluster.NodeID) bool       // if set, is asked about a late call to a group that answers none
}

// Router remembers who leads each group.
type Router struct {
	cfg      Config
	onOutage atomic.Pointer[func()]
	troubles atomic.Pointer[func(cluster.GroupID) []string]

	mu       locks.Mutex[Router]
	groups   map[cluster.GroupID]*belief
	attempts []*attempt // in flight, oldest first
	watching bool
	probing  map[probe]bool                    // in flight
	paths    map[cluster.NodeID]cluster.NodeID // the nodes whose path is in doubt, each with its relay or zero
	unbeaten []cluster.NodeID                  // that have failed a heartbeat since one succeeded
}

// belief is who seems to lead a group. It may be wrong, which costs only time.
type belief struct {
	leader     cluster.NodeID
	term       uint64 // the highest that a replica has reported
	nextProbe  time.Duration
	nextSearch time.Duration
	answeredAt time.Duration // when a call last succeeded
}

// probe is a question to one member of a group.
type probe struct {
	group cluster.GroupID
	node  cluster.NodeID
}

// attempt is one call to a supposed leader.
type attempt struct {
	group   cluster.GroupID
	target  cluster.NodeID
	start   time.Duration
	abandon context.CancelFunc
	inCrowd bool // it is not watched
}

// New returns a Router that tells other nodes about this node's replicas.
func New(cfg Config) *Router {
	r := &Router{cfg: cfg, groups: map[cluster.GroupID]*belief{}, probing: map[probe]bool{}, paths: map[cluster.NodeID]cluster.NodeID{}}
	cfg.Net.Handle(relayMethod, r.relay)
	cfg.Peers.UseRelays(r.reaches)
	methodReplica.Handle(cfg.Net, r.describe)
	return r
}

// ToLeader runs call against the group's leader until it succeeds, fails with a code other than
// cluster.NotLeader or cluster.Unavailable, or ctx ends. It abandons a call whose target is deposed,
// so call must be safe to repeat, also while an abandoned one still runs. It should use r.Network().
func ToLeader[T any](ctx context.Context, r *Router, group cluster.GroupID,
	call func(ctx context.Context, leader cluster.NodeID) (T, error),
) (T, error) {
	rt := r.cfg.Runtime
	for !r.knows(group) { // another node has named it, which has heard of a split sooner
		if sched.Sleep(ctx, rt, searchPause) != nil {
			return *new(T), cluster.Errorf(cluster.Unavailable, "this node has not yet heard of %s", consensus.GroupName(group))
		}
	}
	start := rt.Now()
	cause := "" // the last failure that may have been the leader's own
	inCrowd := group == cluster.ControlGroup && r.InCrowd(ctx)
	for tries := 1; ; tries++ {
		callCtx, abandon := context.WithCancel(ctx)
		a := r.begin(group, abandon, inCrowd)
		result, err := call(callCtx, a.target)
		abandoned := callCtx.Err() != nil
		r.end(a, err == nil)
		if err == nil || !abandoned && !cluster.Is(err, cluster.NotLeader) && !cluster.Is(err, cluster.Unavailable) {
			return result, err
		}
		if !abandoned && inCrowd {
			r.restInCrowd(ctx, a.target, tries, err)
		} else if !abandoned {
			r.Failed(group, a.target, err)
			if tries == cluster.Copies {
				r.probe(group, 0)
				if f, ok := ctx.Value(leaderlessKey{}).(func()); ok {
					f()
				}
			}
			if pausesAfter(tries, group, rt.Now()-start) {
				r.cfg.Peers.Recheck(r.cfg.Topology().Group(group).Members())
				r.awaitTurn(ctx, group, start)
				if rt.Now()-start >= halting { // this call never hangs, but the writes that share it do
					r.tellOutage()
				}
			}
		}
		name, earlier := r.cfg.Topology().Name(a.target), cause
		if !abandoned && cluster.Is(err, cluster.Unavailable) {
			earlier, cause = "", fmt.Sprintf("; before that, %s: %v", name, err)
		}
		if ctx.Err() != nil {
			return result, cluster.Errorf(cluster.Unavailable, "no leader of %s answered in time: %s: %v%s%s",
				consensus.GroupName(group), name, err, earlier, r.Advice(group))
		}
	}
}

// pausesAfter has a call go once round the replicas without a pause, as the next one usually knows. Once its pauses are long,
// it does so between any two. The control group is spared that, as all nodes call it.
func pausesAfter(tries int, group cluster.GroupID, failing time.Duration) bool {
	if failing < longSearch || group == cluster.ControlGroup {
		return tries >= cluster.Copies
	}
	return tries%cluster.Copies == 0
}

func (r *Router) knows(group cluster.GroupID) bool {
	return group == cluster.ControlGroup || int(group) < len(r.cfg.Topology().Groups)
}

type leaderlessKey struct{}

// WhenLeaderless returns a context under which ToLeader calls f once it has asked all of a group's replicas in vain.
func WhenLeaderless(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, leaderlessKey{}, f)
}

// Peers returns the node's table of liveness.
func (r *Router) Peers() *liveness.Table { return r.cfg.Peers }

// Advice ends the message of a call that a group did not answer: see liveness.Table.Advice.
func (r *Router) Advice(group cluster.GroupID) string {
	t := r.cfg.Topology()
	return r.cfg.Peers.Advice(t, t.Group(group).Members())
}

// awaitTurn pauses a call that has been failing since start. While a group has no leader, calls pile up by
// the thousand, so they take turns to look for one, and all go on once one has succeeded.
func (r *Router) awaitTurn(ctx context.Context, group cluster.GroupID, start time.Duration) {
	rt := r.cfg.Runtime
	for failedAt, turn := rt.Now(), false; !turn; {
		if sched.Sleep(ctx, rt, min(max((rt.Now()-start)/8, minRetryPause), maxRetryPause)) != nil {
			return
		}
		r.mu.Lock()
		b := r.belief(group)
		turn = b.answeredAt > failedAt || rt.Now() >= b.nextSearch
		if turn {
			b.nextSearch = rt.Now() + searchPause
		}
		r.mu.Unlock()
	}
}

// Leader returns the node that most likely leads the group.
func (r *Router) Leader(group cluster.GroupID) cluster.NodeID {
	local := r.cfg.Status(group)
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.belief(group)
	if local.Leader != 0 && local.Term > b.term {
		b.leader, b.term = local.Leader, local.Term
	}
	return b.leader
}

// belief needs r.mu.
func (r *Router) belief(group cluster.GroupID) *belief {
	b := r.groups[group]
	if b == nil {
		b = &belief{leader: r.cfg.Topology().Group(group).Replicas[0]}
		r.groups[group] = b
	}
	return b
}

// Failed notes that target did not answer as the group's leader, and moves on to its hint or to the next replica.
func (r *Router) Failed(group cluster.GroupID, target cluster.NodeID, err error) {
	if !cluster.Is(err, cluster.NotLeader) {
		r.doubtPath(group, target)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.belief(group)
	if b.leader != target {
		return // another call knows better
	}
	if hint := cluster.AsError(err).Leader; hint != 0 {
		b.leader = hint
		return
	}
	members := r.cfg.Topology().Group(group).Members()
	b.leader = members[(slices.Index(members, target)+1)%len(members)]
}

func (r *Router) begin(group cluster.GroupID, abandon context.CancelFunc, inCrowd bool) *attempt {
	a := &attempt{group, r.Leader(group), r.cfg.Runtime.Now(), abandon, inCrowd}
	r.mu.Lock()
	r.attempts = append(r.attempts, a)
	watched := r.watching
	r.watching = true
	r.mu.Unlock()
	if !watched {
		r.cfg.Runtime.Go(r.watch)
	}
	return a
}

func (r *Router) end(a *attempt, answered bool) {
	a.abandon()
	r.mu.Lock()
	defer r.mu.Unlock()
	if answered {
		r.belief(a.group).answeredAt = r.cfg.Runtime.Now()
	}
	i := slices.Index(r.attempts, a)
	r.attempts = slices.Delete(r.attempts, i, i+1)
}

// Call runs a method on a group's leader, as ToLeader does.
func Call[Req, Reply any, PReq rpc.Message[Req], PReply rpc.Message[Reply]](ctx context.Context, r *Router,
	group cluster.GroupID, method rpc.Method[Req, Reply, PReq, PReply], req *Req,
) (*Reply, error) {
	return ToLeader(ctx, r, group, func(ctx context.Context, leader cluster.NodeID) (*Reply, error) {
		return method.Call(ctx, r.Network(), leader, req)
	})
}
