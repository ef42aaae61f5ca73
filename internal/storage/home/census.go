package home

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file census.go -o census_gen.go -io=false -tests=false -unexported
//msgp:tuple censusRequest censusReply groupHolders
//msgp:ignore census
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// pollRest, times the number of groups, is the least time from one poll to the next.
const pollRest = 2 * time.Millisecond

var (
	censusMethod  = rpc.NewMethod[censusRequest, censusReply]("home.Census")
	holdersMethod = rpc.NewMethod[position, groupHolders]("home.Holders")
)

type censusRequest struct {
	Node   cluster.NodeID
	Groups []cluster.GroupID
}

// censusReply leaves out the groups that did not answer.
type censusReply struct{ Involved, Clear []cluster.GroupID }

type groupHolders struct {
	Nodes   []cluster.NodeID // that the manifest names, sorted
	Working bool             // a job is making files, and may count on any node
}

// census tells a node that has just started which groups count on its disk.
//
// Its disk may be old or empty, so it cannot know. If it asked each group, a thousand nodes that start together
// would make a quarter of a million connections. So it asks the control leader, which has a connection to every
// node already, and which polls the groups once for all who were waiting before the poll began.
type census struct {
	s     *Service
	begun atomic.Uint64 // counts polls

	turn    sched.Semaphore // guards the rest
	latest  []*groupHolders // by group; nil if it did not answer
	restsTo time.Duration
}

func (c *census) init(s *Service) {
	c.s, c.turn = s, sched.NewSemaphore(1)
	censusMethod.Handle(s.Net, c.serve)
	holdersMethod.Handle(s.Net, s.serveHolders)
}

// ask sorts some groups by whether they count on this node.
func (c *census) ask(ctx context.Context, groups []cluster.GroupID) (*censusReply, error) {
	rest := pollRest * time.Duration(len(c.s.Control.Topology().Groups))
	ctx, cancel := c.s.Runtime.WithTimeout(ctx, 3*auditTimeout+rest) // it may wait out a poll before its own
	defer cancel()
	return callLeader(ctx, c.s, cluster.ControlGroup, censusMethod, &censusRequest{c.s.Net.Self(), groups})
}

func (c *census) serve(ctx context.Context, req *censusRequest) (*censusReply, error) {
	s, before := c.s, c.begun.Load()
	if status := s.Host.Status(cluster.ControlGroup); !status.Leading {
		return nil, s.notLeader(cluster.ControlGroup, status.Leader)
	}
	if err := c.turn.Acquire(ctx, s.Runtime); err != nil {
		return nil, err
	}
	defer c.turn.Release()
	if c.begun.Load() == before {
		if err := sched.Sleep(ctx, s.Runtime, c.restsTo-s.Runtime.Now()); err != nil {
			return nil, err
		}
		c.poll()
	}
	reply := new(censusReply)
	for _, group := range req.Groups {
		if int(group) >= len(c.latest) || c.latest[group] == nil {
			continue
		}
		if _, named := slices.BinarySearch(c.latest[group].Nodes, req.Node); named || c.latest[group].Working {
			reply.Involved = append(reply.Involved, group)
		} else {
			reply.Clear = append(reply.Clear, group)
		}
	}
	return reply, nil
}

// poll goes on when its caller leaves, since others wait for it.
func (c *census) poll() {
	s := c.s
	c.begun.Add(1)
	c.latest = make([]*groupHolders, len(s.Control.Topology().Groups))
	c.restsTo = s.Runtime.Now() + pollRest*time.Duration(len(c.latest))
	ctx, cancel := s.Runtime.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	_ = sched.Each(s.Runtime, len(c.latest), len(c.latest), func(g int) error {
		group := cluster.GroupID(g)
		if holders, err := callLeader(ctx, s, group, holdersMethod, &position{Group: group}); err == nil {
			c.latest[g] = holders
		}
		return nil
	})
}

func (s *Service) serveHolders(ctx context.Context, req *position) (*groupHolders, error) {
	r, err := s.leader(req.Group)
	if err == nil { // a node becomes ready by the answer, so that must not come from a deposed leader
		err = s.Host.ReadBarrier(ctx, req.Group)
	}
	if err != nil {
		return nil, err
	}
	// In this order, a job that ends meanwhile is seen in one or the other.
	r.jobsMu.Lock()
	holders := &groupHolders{Working: len(r.running) > 0}
	r.jobsMu.Unlock()
	for _, f := range r.state.Files() {
		holders.Nodes = append(holders.Nodes, f.Ref.Holders...)
	}
	slices.Sort(holders.Nodes)
	holders.Nodes = slices.Compact(holders.Nodes)
	return holders, nil
}
