package route

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file probe.go -o probe_gen.go -io=false -tests=false
//msgp:vartuple Question Replica
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

const (
	// hanging is how long a call runs before the other replicas are asked whether its target still leads.
	hanging      = 80 * time.Millisecond
	watchPeriod  = 25 * time.Millisecond
	probeTimeout = 500 * time.Millisecond
	// halting is how long a call runs before its target is asked too, as no replica is Halted sooner. A call that has
	// failed for so long has outlasted a take-over.
	halting = 400 * time.Millisecond
)

// Question names a group.
type Question struct{ Group cluster.GroupID }

// Replica is a node's view of one group.
type Replica struct {
	Running, Leading, CaughtUp bool
	Leader                     cluster.NodeID
	Term, Commit, Applied      uint64
	Voters, Learners           []cluster.NodeID
	TopologyVersion            uint64
	Troubles                   []string // of the replica or its node, for operators; each can follow the node's name
	Halted                     bool     // see consensus.Status
}

var methodReplica = rpc.NewMethod[Question, Replica]("route.Replica")

func (r *Router) describe(_ context.Context, q *Question) (*Replica, error) {
	if r.cfg.Rouse != nil {
		r.cfg.Rouse()
	}
	s := r.cfg.Status(q.Group)
	var troubles []string
	if f := r.troubles.Load(); f != nil {
		troubles = (*f)(q.Group)
	}
	return &Replica{
		Running: s.Running, Leading: s.Leading, CaughtUp: s.CaughtUp, Leader: s.Leader,
		Term: s.Term, Commit: s.Commit, Applied: s.Applied, Voters: s.Voters, Learners: s.Learners,
		TopologyVersion: r.cfg.Topology().Version, Troubles: troubles, Halted: s.Halted,
	}, nil
}

// ReportTroubles has f fill in Replica.Troubles. It must not wait.
func (r *Router) ReportTroubles(f func(cluster.GroupID) []string) { r.troubles.Store(&f) }

// Ask returns a node's view of a group. A node that does not answer promptly has the zero view.
func (r *Router) Ask(ctx context.Context, node cluster.NodeID, group cluster.GroupID) Replica {
	ctx, cancel := r.cfg.Runtime.WithTimeout(ctx, probeTimeout)
	defer cancel()
	view, err := methodReplica.Call(ctx, r.Network(), node, &Question{group})
	if err != nil {
		return Replica{}
	}
	return *view
}

// Survey returns the views of the given nodes, in their order.
func (r *Router) Survey(ctx context.Context, nodes []cluster.NodeID, group cluster.GroupID) []Replica {
	views := make([]Replica, len(nodes))
	_ = sched.Each(r.cfg.Runtime, len(nodes), len(nodes), func(i int) error {
		views[i] = r.Ask(ctx, nodes[i], group)
		return nil
	})
	return views
}

// watch probes the groups of hanging calls, until no call is in flight. A paused leader says nothing, so
// only its replicas can tell that it was deposed. All calls to a group share the probes.
func (r *Router) watch() {
	rt := r.cfg.Runtime
	var doubtAt, probeAt time.Duration
	for more := true; more; {
		_ = sched.Sleep(context.Background(), rt, watchPeriod)
		var due []*attempt
		due, more = r.due(r.cfg.Peers.Lag())
		probed := false
		for _, a := range due {
			if r.cfg.Doubt != nil && rt.Now()-a.start >= halting && rt.Now() >= doubtAt {
				r.cfg.Doubt(a.target)
				if r.cfg.Topology().IsLarge() { // hundreds of calls may be late, and each doubt has large echoes exchanged
					doubtAt = rt.Now() + hanging
				}
			}
			if r.blocked(a) {
				r.tellOutage()
			}
			// On a busy cluster all calls are slow, and probing them all would make them slower. So of the targets
			// that answer pings and have not halted, only the one with the oldest call is doubted.
			switch {
			case r.cfg.Peers.Await(a.target, a.start) != liveness.Healthy:
				r.doubtPath(a.group, a.target)
			case r.cfg.Peers.Halted(a.target):
				r.tellOutage()
			case probed || rt.Now() < probeAt:
				continue
			case r.cfg.Topology().IsLarge(): // each probe rouses nodes, and may have to connect to them
				probeAt = rt.Now() + halting
			}
			probed = true
			if rt.Now()-a.start < halting {
				r.probe(a.group, a.target)
			} else {
				r.probe(a.group, 0)
			}
			r.noteOutage(a.group)
		}
	}
}

// blocked reports whether a call hangs because large packets do not reach its target. A link that is merely full of calls
// goes on answering some.
func (r *Router) blocked(a *attempt) bool {
	r.mu.Lock()
	quiet := r.cfg.Runtime.Now() - max(a.start, r.belief(a.group).answeredAt)
	r.mu.Unlock()
	return r.cfg.Blocked != nil && quiet >= halting && r.cfg.Blocked(a.target)
}

// noteOutage is for a group to which a call hangs. If a majority of it is down, the cause is no queue.
func (r *Router) noteOutage(group cluster.GroupID) {
	if r.cfg.Peers.MostlyDown(r.cfg.Topology().Group(group).Members()) {
		r.tellOutage()
	}
}

func (r *Router) tellOutage() {
	if f := r.onOutage.Load(); f != nil {
		(*f)()
	}
}

// OnOutage has f called several times a second while a call hangs on a group whose majority is down or whose leader
// has halted or is blocked, and while one finds no leader.
func (r *Router) OnOutage(f func()) { r.onOutage.Store(&f) }

// probe asks a group's members, but one, who leads. That also has idle ones look for a failure.
// A member that still owes an answer is not asked again, or on a busy cluster the probes would make more calls hang.
func (r *Router) probe(group cluster.GroupID, except cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	members := r.cfg.Topology().Group(group).Members()
	if r.isShared(group) && len(members) > 1 {
		members = slices.DeleteFunc(slices.Clone(members), func(n cluster.NodeID) bool { return n == except })
		members = members[r.cfg.Runtime.Rand()%uint64(len(members)):][:1]
	}
	for _, node := range members {
		p := probe{group, node}
		if node == except || r.probing[p] {
			continue
		}
		r.probing[p] = true
		r.cfg.Runtime.Go(func() {
			view := r.Ask(context.Background(), node, group)
			r.learn(group, view)
			if view.Halted && view.Leader == node {
				r.tellOutage()
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(r.probing, p)
		})
	}
}

// due returns a hanging call of each group that needs a probe, and whether to go on watching.
// Both the first and later ones wait for as long as messages now lag.
func (r *Router) due(lag time.Duration) (due []*attempt, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.cfg.Runtime.Now()
	for _, a := range r.attempts {
		age := now - a.start
		if age < hanging+lag {
			break
		}
		if b := r.belief(a.group); now >= b.nextProbe && !a.inCrowd {
			// A call that outlasts a take-over is most likely just long.
			b.nextProbe = now + lag + min(age/16, 200*time.Millisecond)
			if r.isShared(a.group) {
				b.nextProbe = now + lag + min(max(age/4, hanging), probeTimeout)
			}
			due = append(due, a)
		}
	}
	r.watching = len(r.attempts) > 0
	return due, r.watching
}

// learn believes a view unless it is from an old term, and abandons the calls to other nodes.
func (r *Router) learn(group cluster.GroupID, view Replica) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.belief(group)
	if view.Leader == 0 || view.Term < b.term {
		return
	}
	b.leader, b.term = view.Leader, view.Term
	for _, a := range r.attempts {
		if a.group == group && a.target != b.leader {
			a.abandon()
		}
	}
}
