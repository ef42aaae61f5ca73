package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

// pollRest, times the number of groups, is the least time from one poll to the next.
const pollRest = 2 * time.Millisecond

// census tells a node that has just started which groups count on its disk.
//
// Its disk may be old or empty, so it cannot know. If it asked each group, a thousand nodes that start together
// would make a quarter of a million connections. So it asks the control leader, which has a connection to every
// node already, and which polls the groups once for all who were waiting before the poll began.
type census struct {
	cfg   Config
	begun atomic.Uint64 // counts polls

	turn    sched.Semaphore // guards the rest
	latest  []*Holders      // by group; nil if it did not answer
	restsTo time.Duration
}

// ask sorts some groups by whether they count on this node.
func (c *census) ask(ctx context.Context, groups []cluster.GroupID) (*censusReply, error) {
	t := c.cfg.Control.Topology()
	rest := pollRest * time.Duration(len(t.Groups))
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, 3*auditTimeout+rest) // it may wait out a poll before its own
	defer cancel()
	return route.Call(ctx, c.cfg.Control.Router(), cluster.ControlGroup, censusMethod, &censusRequest{c.cfg.Net.Self(), groups, t.Version})
}

func (c *census) serve(ctx context.Context, req *censusRequest) (*censusReply, error) {
	before := c.begun.Load()
	if status := c.cfg.Host.Status(cluster.ControlGroup); !status.Leading {
		return nil, cluster.NotLeading(cluster.ControlGroup, status.Leader)
	}
	if err := c.turn.Acquire(ctx, c.cfg.Runtime); err != nil {
		return nil, err
	}
	defer c.turn.Release()
	if c.begun.Load() == before {
		if err := sched.Sleep(ctx, c.cfg.Runtime, c.restsTo-c.cfg.Runtime.Now()); err != nil {
			return nil, err
		}
		c.poll()
	}
	t := c.cfg.Control.Topology()
	others, _ := placement.Unspread(t, cluster.ControlGroup, c.cfg.Host.Status(cluster.ControlGroup).Voters)
	reply, controlOwes := new(censusReply), t.Version < req.Version || slices.Contains(others, req.Node)
	for _, group := range req.Groups {
		if int(group) >= len(c.latest) || c.latest[group] == nil {
			continue
		}
		if _, named := slices.BinarySearch(c.latest[group].Nodes, req.Node); named || c.latest[group].Working {
			reply.Involved = append(reply.Involved, group)
		} else {
			reply.Clear = append(reply.Clear, group)
		}
		if h := c.latest[group]; controlOwes || h.Alone || h.Version != 0 && h.Version < req.Version || slices.Contains(h.Owed, req.Node) {
			reply.Owing = append(reply.Owing, group)
		}
	}
	return reply, nil
}

// poll goes on when its caller leaves, since others wait for it.
func (c *census) poll() {
	c.begun.Add(1)
	c.latest = make([]*Holders, len(c.cfg.Control.Topology().Groups))
	c.restsTo = c.cfg.Runtime.Now() + pollRest*time.Duration(len(c.latest))
	ctx, cancel := c.cfg.Runtime.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	_ = sched.Each(c.cfg.Runtime, len(c.latest), len(c.latest), func(g int) error {
		group := cluster.GroupID(g)
		if holders, err := route.Call(ctx, c.cfg.Control.Router(), group, HoldersMethod, &Group{group}); err == nil {
			c.latest[g] = holders
		}
		return nil
	})
}
