package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/replication/route"
)

// These are the calls of an override. They cannot wait for a cluster version, as a lost node keeps that from rising.
// An older node does not answer them, so the override is refused before it has changed a group.

//go:generate go tool msgp -file succession.go -o succession_gen.go -io=false -tests=false -unexported
//msgp:vartuple nameList absentee standingReply ballot revival logIndex
//msgp:ignore heir
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

const (
	standingLimit = time.Second
	// leaderLimit is how long an override waits for a group that can elect a leader.
	leaderLimit = 10 * time.Second
)

// nameList names nodes or groups.
type nameList struct {
	Names  []string
	Stayed bool // in the reply to an override: it has removed no node
}

type standingReply struct {
	Running    bool
	Standing   consensus.Standing
	Overriding bool // an operator's override has just stopped one of the node's replicas, or this one is beginning a reign
	DiskFull   bool // the disk could not take the checkpoint with which a reign begins
}

// ballot is one override of one group.
type ballot struct {
	Group cluster.GroupID
	Term  uint64
}

// revival asks a node to restart a group from its replica.
type revival struct {
	Ballot          ballot
	Topology        cluster.Topology
	Cut             cluster.Cut
	Lost, Abandoned []cluster.NodeID
	Partner         cluster.NodeID // see consensus.Succession
}

type logIndex struct{ Index, Term uint64 }

// absentee names a node that seems to be down. In a reply it is zero unless the receiver agrees.
type absentee struct{ Node cluster.NodeID }

var (
	methodMisses    = rpc.NewMethod[absentee, absentee]("node.Misses")
	methodOverride  = rpc.NewMethod[nameList, nameList]("node.Override")
	methodStanding  = rpc.NewMethod[route.Question, standingReply]("node.Standing")
	methodSupersede = rpc.NewMethod[ballot, raftlog.Position]("node.Supersede")
	methodCrown     = rpc.NewMethod[revival, rpc.Empty]("node.Crown")
	methodCommitted = rpc.NewMethod[route.Question, logIndex]("node.Committed")
)

func (n *Node) handleOverrides() {
	net := n.cfg.Net
	methodOverride.Handle(net, n.oversee)
	methodStanding.Handle(net, func(_ context.Context, q *route.Question) (*standingReply, error) {
		standing, err := n.Host.Standing(q.Group)
		disk, now := n.Space.Disk().Usage(), n.cfg.Runtime.Now()
		overriding := now < time.Duration(n.overridingTill.Load()) || n.crowning.lasts(q.Group, n.Host.Progress(q.Group), now)
		return &standingReply{err == nil, standing, overriding, disk.Free < disk.CheckpointBytes || n.Host.RefusesCheckpoints()}, nil
	})
	methodSupersede.Handle(net, func(_ context.Context, b *ballot) (*raftlog.Position, error) {
		n.overridingTill.Store(int64(n.cfg.Runtime.Now() + leaderLimit))
		last, err := n.Host.Supersede(b.Group, b.Term)
		return &last, err
	})
	methodMisses.Handle(net, n.serveMisses)
	methodPardon.Handle(net, n.servePardon)
	methodCrown.Handle(net, n.revive)
	methodCommitted.Handle(net, func(ctx context.Context, q *route.Question) (*logIndex, error) {
		err := n.Host.ReadBarrier(ctx, q.Group)
		s := n.Host.Status(q.Group)
		if err == nil && !s.Leading {
			err = cluster.NotLeading(q.Group, s.Leader)
		}
		return &logIndex{s.Applied, s.Term}, err
	})
}

func (n *Node) askStanding(ctx context.Context, node cluster.NodeID, group cluster.GroupID) (*standingReply, error) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, standingLimit)
	defer cancel()
	return methodStanding.Call(ctx, n.Control.Router().Network(), node, &route.Question{Group: group})
}

// heir is the replica that a group restarts from. The zero value is for a group that goes on as it is.
type heir struct {
	node   cluster.NodeID
	ballot ballot
}

// supersede ends a group's membership on all its survivors, if the plan says so. Only then are their logs compared.
func (n *Node) supersede(ctx context.Context, p *overridePlan, group cluster.GroupID) (heir, error) {
	survivors := p.survivors[group]
	if survivors == nil {
		return heir{}, nil
	}
	former := n.Control.Topology().Reign(group).Term
	b, nodes := ballot{group, survivors.NextTerm(former)}, slices.Sorted(maps.Keys(survivors))
	// Lost nodes that wake could begin a reign of their own, which must come before this one or after it.
	if p.survivors[cluster.ControlGroup] == nil {
		reign := cluster.Reign{Group: group, Term: b.Term, Heir: n.cfg.Net.Self()}
		if err := n.Control.Claim(ctx, reign, former, 0); err != nil {
			return heir{}, fmt.Errorf("%w; run the override again", err)
		}
	} else {
		b.Term += cluster.OverrideLeap
	}
	ends := make([]*raftlog.Position, len(nodes))
	err := sched.Each(n.cfg.Runtime, len(nodes), len(nodes), func(i int) (err error) {
		ends[i], err = methodSupersede.Call(ctx, n.Control.Router().Network(), nodes[i], &b)
		return p.failure("stop", group, nodes[i], err)
	})
	if err != nil {
		return heir{}, err
	}
	for i, node := range nodes {
		s := survivors[node]
		s.Last = *ends[i]
		survivors[node] = s
	}
	if survivors.Winner() == 0 {
		return heir{}, errNoCopy(group)
	}
	var acknowledged uint64
	if group != cluster.ControlGroup {
		acknowledged = p.cut[group]
	}
	return heir{survivors.Heir(acknowledged), b}, nil
}

func (n *Node) crown(ctx context.Context, p *overridePlan, h heir) error {
	if h.node == 0 {
		return nil
	}
	_, err := methodCrown.Call(ctx, n.Control.Router().Network(), h.node, &revival{h.ballot, *p.topology, p.cut, p.lost, p.abandoned, 0})
	return p.failure("restart", h.ballot.Group, h.node, err)
}

func (p *overridePlan) failure(step string, group cluster.GroupID, node cluster.NodeID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s on %s: %w; run the override again", step, consensus.GroupName(group), p.topology.Name(node), err)
}

// committed returns a position of a group that no cut so far can have passed.
func (n *Node) committed(ctx context.Context, group cluster.GroupID) (*logIndex, error) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, leaderLimit)
	defer cancel()
	return route.Call(ctx, n.Control.Router(), group, methodCommitted, &route.Question{Group: group})
}

func (n *Node) revive(ctx context.Context, r *revival) (*rpc.Empty, error) {
	group, succession := r.Ballot.Group, consensus.Succession{Term: r.Ballot.Term, Lost: r.Lost, Partner: r.Partner}
	if group != cluster.ControlGroup && int(group) < len(r.Cut) {
		succession.MinIndex = r.Cut[group]
	}
	if group != cluster.ControlGroup && r.Partner == 0 { // else its log has the cut, and no file goes before that
		if err := n.Home.Inherit(ctx, &r.Topology, group, &succession); err != nil {
			return nil, err
		}
	}
	if err := n.changing.Acquire(ctx, n.cfg.Runtime); err != nil {
		return nil, err
	}
	defer n.changing.Release()
	n.crowning.begin(r.Ballot, n.Host.Progress(group), n.cfg.Runtime.Now())
	defer func() { n.crowning.end(n.cfg.Runtime.Now()) }()
	var err error
	if group == cluster.ControlGroup {
		err = n.service.Override(ctx, succession, &control.Recovery{Topology: &r.Topology, Cut: r.Cut, Lost: r.Abandoned})
	} else {
		err = n.Host.Override(ctx, group, succession)
	}
	if err == nil && r.Partner == 0 {
		n.cfg.Log.Warn("overrode the group's membership; writes may be lost", "group", group)
	}
	t := n.Control.Topology()
	n.Host.SetMembers(group, t.Group(group).Replicas, notRemoved(t, t.Group(group).Leaving))
	return &rpc.Empty{}, err
}

// notRemoved leaves out the nodes that an override has given up. A layout lists them as leaving for a while, but no
// replica may wait for them.
func notRemoved(t *cluster.Topology, nodes []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id cluster.NodeID) bool { return t.Node(id).State == cluster.Removed })
}
