package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
)

const (
	// planFile holds a plan, in the format of the topology file.
	planFile        = "plan"
	creationTimeout = time.Minute
	creationWidth   = 64
	minSlice        = time.Millisecond
)

var errExists = errors.New("a cluster exists already")

// create makes a cluster of the waiting nodes, in two steps so that a failure leaves all or nothing.
// First each node saves the plan. Then this node opens the cluster. A node that meets the cluster of its
// plan creates its groups, however much later that is; one with no plan can only join as an empty disk.
func (l *lobby) create(ctx context.Context, c admin.Creation) (admin.Creation, error) {
	switch {
	case c.Nodes < 1:
		return c, cluster.Errorf(cluster.BadRequest, "nodes must be at least 1")
	case c.Groups < 0 || c.Groups > placement.MaxGroups:
		return c, cluster.Errorf(cluster.BadRequest, "groups is %d, want 1 to %d", c.Groups, placement.MaxGroups)
	case c.Slice != 0 && c.Slice < minSlice:
		return c, cluster.Errorf(cluster.BadRequest, "slice is %s, want at least %s", c.Slice, minSlice)
	}
	l.creating.Lock()
	defer l.creating.Unlock()
	nodes, err := l.gather(ctx, c.Nodes)
	if err != nil {
		return c, err
	}
	c.Nodes = len(nodes)
	chosen := c.Groups != 0
	c.Groups, c.Slice = cmp.Or(c.Groups, placement.DefaultGroups(c.Nodes)), cmp.Or(c.Slice, placement.DefaultSlice)
	t := placement.NewTopology(rand.Uint64()|1, nodes, c.Groups, c.Slice)
	t.FixedGroups = chosen
	err = sched.Each(sched.Real, len(nodes), creationWidth, func(i int) (err error) {
		if p := (&plan{l.self.Name, t.Encode()}); nodes[i] == l.self {
			_, err = l.prepare(ctx, p)
		} else {
			_, err = methodPrepare.Call(ctx, l.transport.At(nodes[i].Addr), 0, p)
		}
		if err != nil {
			return fmt.Errorf("prepare %s: %w", nodes[i].Name, err)
		}
		return nil
	})
	if err == nil {
		err = l.join(ctx, "", t)
	}
	if err != nil {
		return c, err
	}
	l.wake.Notify()
	for l.node.Load() == nil {
		if sched.Sleep(ctx, sched.Real, 5*time.Millisecond) != nil {
			return c, errors.New("this node could not open the new cluster; see its log")
		}
	}
	// The others would find the cluster within a second anyway.
	_ = sched.Each(sched.Real, len(nodes), creationWidth, func(i int) error { return l.greet(ctx, nodes[i].Addr, false).err })
	return c, nil
}

// gather waits until every seed answers and at least want nodes are waiting, and returns them all.
// A seed that does not answer might have a cluster.
func (l *lobby) gather(ctx context.Context, want int) ([]cluster.Node, error) {
	for {
		own, _ := l.hello(ctx, &hello{Node: l.self, Roll: true})
		if own.ClusterID != 0 {
			return nil, fmt.Errorf("%w, and %s is a member", errExists, l.self.Name)
		}
		found := map[string]cluster.Node{}
		var failure error
		for _, g := range append(slices.Collect(l.greetAll(ctx, true)), greeting{welcome: own}) {
			if g.err != nil {
				failure = fmt.Errorf("a seed does not answer: %w", g.err)
			} else if g.ClusterID != 0 {
				return nil, fmt.Errorf("%w, and the seed %s is a member", errExists, g.addr)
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
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < creationTimeout/2 || sched.Sleep(ctx, sched.Real, 20*time.Millisecond) != nil {
			return nil, cmp.Or(failure, fmt.Errorf("only %d of %d nodes are waiting at the seeds; do they all have the same --seed?", len(found), want))
		}
	}
}

// prepare saves a plan, unless the directory has data or another creation is under way.
func (l *lobby) prepare(_ context.Context, p *plan) (*rpc.Empty, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	if l.member.Load() != nil {
		return nil, errExists
	}
	if _, err := os.Stat(l.path(planFile)); errors.Is(err, fs.ErrNotExist) {
		if old, _ := os.ReadDir(l.path(node.LogDir)); len(old) > 0 {
			return nil, fmt.Errorf("%s has data of another cluster", l.cfg.Dir)
		}
		old, _ := os.ReadDir(l.path(node.SliceDir)) // a new cluster would delete them
		if slices.ContainsFunc(old, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) == ".slice" }) {
			return nil, fmt.Errorf("%s has slices of another cluster", l.path(node.SliceDir))
		}
	}
	if l.planned.recent() && l.planned.node.Name != p.Creator {
		return nil, fmt.Errorf("%s is creating a cluster too", l.planned.node.Name)
	}
	t, err := cluster.DecodeTopology(p.Topology)
	if err != nil {
		return nil, err
	}
	self, ok := t.Named(l.self.Name)
	if !ok {
		return nil, fmt.Errorf("the node at its address is now %s", l.self.Name)
	}
	l.planned = visit{cluster.Node{Name: p.Creator}, time.Now()}
	return &rpc.Empty{}, control.SaveTopology(vfs.Default, l.path(planFile), self.ID, t)
}

// forgetPlan tidies up once the node is open. The plan has no effect beside a topology file.
func (l *lobby) forgetPlan() {
	if err := os.Remove(l.path(planFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.cfg.Log.Warn("cannot delete the plan", "error", err)
	}
}
