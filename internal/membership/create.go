package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
)

const (
	// planFile holds a plan, in the format of the topology file.
	planFile      = "plan"
	gatherLimit   = 30 * time.Second
	creationWidth = 64
	minSlice      = time.Millisecond
)

// ErrExists is wrapped by the error of a creation that has met a cluster.
var ErrExists = errors.New("a cluster exists already")

// Creation describes a new cluster. Zero is the default of Slice and Groups.
type Creation struct {
	Nodes  int // wait for this many
	Slice  time.Duration
	Groups int

	PlaceBy string // a label, or empty
}

// Create makes a cluster of the waiting nodes, in two steps so that a failure leaves all or nothing.
// First each node saves the plan. Then this node opens the cluster. A node that meets the cluster of its
// plan creates its groups, however much later that is; one with no plan can only join as an empty disk.
func (p *Process) Create(ctx context.Context, c Creation) (Creation, error) {
	switch {
	case c.Nodes < 1:
		return c, cluster.Errorf(cluster.BadRequest, "nodes must be at least 1")
	case c.Groups < 0 || c.Groups > placement.MaxGroups:
		return c, cluster.Errorf(cluster.BadRequest, "groups is %d, want 1 to %d", c.Groups, placement.MaxGroups)
	case c.Slice != 0 && c.Slice < minSlice:
		return c, cluster.Errorf(cluster.BadRequest, "slice is %s, want at least %s", c.Slice, minSlice)
	}
	if err := placement.CheckLabel(c.PlaceBy); err != nil {
		return c, err
	}
	if err := p.creating.Acquire(ctx, p.rt); err != nil {
		return c, err
	}
	defer p.creating.Release()
	nodes, err := p.gather(ctx, c.Nodes)
	if err != nil {
		return c, err
	}
	if !slices.ContainsFunc(nodes, cluster.Node.Stores) {
		return c, cluster.Errorf(cluster.BadRequest, "every node has --voter-only, so none would hold points")
	}
	c.Nodes = len(nodes)
	chosen := c.Groups != 0
	c.Groups, c.Slice = cmp.Or(c.Groups, placement.DefaultGroups(c.Nodes)), cmp.Or(c.Slice, placement.DefaultSlice)
	t := placement.NewPlacedTopology(p.rt.Rand()|1, nodes, c.Groups, c.Slice, c.PlaceBy)
	t.FixedGroups = chosen
	err = sched.Each(p.rt, len(nodes), creationWidth, func(i int) (err error) {
		if first := (&plan{p.cfg.Self.Name, t.Encode()}); nodes[i] == p.cfg.Self {
			_, err = p.prepare(ctx, first)
		} else {
			_, err = methodPrepare.Call(ctx, p.cfg.Lobby.At(nodes[i].Addr), 0, first)
		}
		if err != nil {
			return fmt.Errorf("prepare %s: %w", nodes[i].Name, err)
		}
		return nil
	})
	if err == nil {
		err = p.join(ctx, "", t)
	}
	if err != nil {
		return c, err
	}
	p.wake.Notify()
	for p.node.Load() == nil {
		if sched.Sleep(ctx, p.rt, 5*time.Millisecond) != nil {
			return c, errors.New("this node could not open the new cluster; see its log")
		}
	}
	// The others would find the cluster within a second anyway.
	_ = sched.Each(p.rt, len(nodes), creationWidth, func(i int) error { return p.say(ctx, nodes[i].Addr, p.ownHello()).err })
	return c, nil
}

// gather waits until every seed answers and at least want nodes are waiting, and returns them all.
// A seed that does not answer might have a cluster.
func (p *Process) gather(ctx context.Context, want int) ([]cluster.Node, error) {
	roll := &hello{Node: p.cfg.Self, Roll: true}
	for until := p.rt.Now() + gatherLimit; ; {
		own, _ := p.hello(ctx, roll)
		if own.ClusterID != 0 {
			return nil, fmt.Errorf("%w, and %s is a member", ErrExists, p.cfg.Self.Name)
		}
		found := map[string]cluster.Node{}
		var failure error
		for _, g := range append(slices.Collect(p.sayToAll(ctx, p.otherSeeds(), roll)), greeting{welcome: own}) {
			if g.err != nil {
				failure = fmt.Errorf("a seed does not answer: %w", g.err)
			} else if g.ClusterID != 0 {
				return nil, fmt.Errorf("%w, and the seed %s is a member", ErrExists, g.addr)
			} else {
				for _, n := range g.Waiting {
					found[n.Name] = n
				}
			}
		}
		if failure == nil && len(found) >= want {
			return slices.SortedFunc(maps.Values(found), func(a, b cluster.Node) int {
				return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name)) // node-9 before node-10
			}), nil
		}
		if p.rt.Now() > until || sched.Sleep(ctx, p.rt, 20*time.Millisecond) != nil {
			return nil, cmp.Or(failure, fmt.Errorf("only %d of %d nodes are waiting at the seeds; do they all have the same --seed?", len(found), want))
		}
	}
}

// prepare saves a plan, unless the directory has data or another creation is under way.
func (p *Process) prepare(ctx context.Context, first *plan) (*rpc.Empty, error) {
	if err := p.planning.Acquire(ctx, p.rt); err != nil {
		return nil, err
	}
	defer p.planning.Release()
	if p.member.Load() != nil {
		return nil, ErrExists
	}
	if _, err := p.cfg.FS.Stat(p.cfg.path(planFile)); errors.Is(err, fs.ErrNotExist) {
		if old, _ := p.cfg.FS.List(p.cfg.path(p.cfg.LogDir)); len(old) > 0 {
			return nil, fmt.Errorf("%s has data of another cluster", p.cfg.Dir)
		}
		old, _ := p.cfg.FS.List(p.cfg.path(p.cfg.SliceDir)) // a new cluster would delete them
		if slices.ContainsFunc(old, func(name string) bool { return filepath.Ext(name) == ".slice" }) {
			return nil, fmt.Errorf("%s has slices of another cluster", p.cfg.path(p.cfg.SliceDir))
		}
	}
	if p.recent(p.planned) && p.planned.node.Name != first.Creator {
		return nil, fmt.Errorf("%s is creating a cluster too", p.planned.node.Name)
	}
	t, err := cluster.DecodeTopology(first.Topology)
	if err != nil {
		return nil, err
	}
	self, ok := t.Named(p.cfg.Self.Name)
	if !ok {
		return nil, fmt.Errorf("the node at its address is now %s", p.cfg.Self.Name)
	}
	p.planned = p.visitOf(cluster.Node{Name: first.Creator})
	return &rpc.Empty{}, control.SaveTopology(p.cfg.FS, p.cfg.path(planFile), self.ID, t)
}

// forgetPlan tidies up once the node is open. The plan has no effect beside a topology file.
func (p *Process) forgetPlan() {
	if err := p.cfg.FS.Remove(p.cfg.path(planFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.cfg.Log.Warn("cannot delete the plan", "error", err)
	}
}
