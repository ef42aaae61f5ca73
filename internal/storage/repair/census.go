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

// pollRest is the least time from one poll to the next. All who wait for a poll may ask again after it.
func pollRest(t *cluster.Topology) time.Duration {
	if t.IsLarge() {
		return 5 * time.Millisecond * time.Duration(len(t.Groups)+len(t.Nodes))
	}
	return 2 * time.Millisecond * time.Duration(len(t.Groups))
}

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
	version uint64           // of the topology at the end of that poll
	owed    []cluster.NodeID // a place in the control group, by then
}

// ask sorts some groups by whether they count on this node.
func (c *census) ask(ctx context.Context, groups []cluster.GroupID) (*censusReply, error) {
	t := c.cfg.Control.Topology()
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, 3*auditTimeout+2*pollRest(t)) // it may wait out a poll before its own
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
	reply, controlOwes := new(censusReply), c.version < req.Version || slices.Contains(c.owed, req.Node)
	for _, group := range req.Groups {
		if int(group) >= len(c.latest) || c.latest[group] == nil {
			continue
		}
		if _, named := slices.BinarySearch(c.latest[group].Nodes, req.Node); named || c.latest[group].Working {
			reply.Involved = append(reply.Involved, group)
			if h := c.latest[group]; !named && h.OldestJob != 0 && t.IsLarge() {
				reply.Working = append(reply.Working, workingGroup{group, h.Applied, h.OldestJob})
			}
		} else {
			reply.Clear = append(reply.Clear, group)
		}
		if h := c.latest[group]; controlOwes || h.Alone || h.Version != 0 && h.Version < req.Version || slices.Contains(h.Owed, req.Node) {
			reply.Owing = append(reply.Owing, group)
		}
	}
	return reply, nil
}

// poll goes on when its caller leaves, since others wait for it. In a large cluster it spreads out its calls, as cuts would
// wait behind them.
func (c *census) poll() {
	rt, t := c.cfg.Runtime, c.cfg.Control.Topology()
	c.begun.Add(1)
	c.latest, c.restsTo = make([]*Holders, len(t.Groups)), rt.Now()+pollRest(t)
	_ = sched.Each(rt, len(c.latest), len(c.latest), func(g int) error {
		if t.IsLarge() {
			_ = sched.Sleep(context.Background(), rt, pollRest(t)/2*time.Duration(g)/time.Duration(len(c.latest)))
		}
		ctx, cancel := rt.WithTimeout(context.Background(), auditTimeout)
		defer cancel()
		group := cluster.GroupID(g)
		if holders, err := route.Call(ctx, c.cfg.Control.Router(), group, HoldersMethod, &Group{group}); err == nil {
			c.latest[g] = holders
		}
		return nil
	})
	t = c.cfg.Control.Topology()
	c.version = t.Version
	c.owed, _ = placement.Unspread(t, cluster.ControlGroup, c.cfg.Host.Status(cluster.ControlGroup).Voters)
}
