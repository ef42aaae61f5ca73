package worker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
)

const copyTimeout = time.Second

// copyOf returns a run that this node does not hold, where the store would fetch its whole file. The next round will want it
// again, so it is cached. It returns nil if the store is to read the run after all: it is here, too long, or out of reach.
func (w *Worker) copyOf(ctx context.Context, ref *cluster.FileRef, id uint32, mostBytes int) *cache.Copy {
	if slices.Contains(ref.Holders, w.cfg.Net.Self()) {
		return nil
	}
	if kept := w.cfg.Caches.Runs.Find(ref, id); kept != nil {
		return kept
	}
	return w.copiesOf(ctx, ref, []uint32{id}, mostBytes)[id]
}

// copiesOf is copyOf for several runs of a file that lies elsewhere, in one call. It returns all of them or none.
func (w *Worker) copiesOf(ctx context.Context, ref *cluster.FileRef, ids []uint32, mostBytes int) map[uint32]*cache.Copy {
	c := &copying{worker: w, req: wire.CopyRequest{File: *ref, MaxBytes: mostBytes}, copies: map[uint32]*cache.Copy{}}
	for _, id := range ids {
		if c.copies[id] = w.cfg.Caches.Runs.Find(ref, id); c.copies[id] == nil {
			c.req.Series = append(c.req.Series, id)
		}
	}
	nodes := w.lenders.NewSession(nil)
	if nodes.Far = ref.Offloaded(); len(c.req.Series) > 0 && nodes.BestHealth(ref.Holders) <= liveness.Shunned {
		ctx, cancel := w.rt.WithTimeout(ctx, copyTimeout)
		defer cancel()
		c.task[0] = scatter.Task{Sites: scatter.AnyOf(ref.Holders), Work: wire.WorkTime(wire.ChunkWork)}
		_ = nodes.Run(ctx, c, c.task[:]) // the store will meet any error again
	}
	if slices.ContainsFunc(ids, func(id uint32) bool { return c.copies[id] == nil }) {
		return nil
	}
	return c.copies
}

// copying is the scatter.Exchange of copiesOf.
type copying struct {
	worker *Worker
	req    wire.CopyRequest
	task   [1]scatter.Task
	copies map[uint32]*cache.Copy
}

func (c *copying) Withdraw(int32) bool { return !c.task[0].Running() }

func (c *copying) Request(node cluster.NodeID, _ []int32) func(context.Context) (*scatter.Reply, error) {
	call := wire.CopyMethod.Prepare(c.worker.cfg.Net, node, &c.req)
	return func(ctx context.Context) (*scatter.Reply, error) {
		reply, err := call(ctx)
		if err != nil {
			return nil, err
		}
		if len(reply.Runs) != len(c.req.Series) {
			return nil, fmt.Errorf("got %d runs, want %d", len(reply.Runs), len(c.req.Series))
		}
		return &scatter.Reply{Accept: func(int) error {
			for i, id := range c.req.Series {
				c.copies[id] = c.worker.cfg.Caches.Runs.Keep(&c.req.File, id, reply.Runs[i])
			}
			return nil
		}}, nil
	}
}
