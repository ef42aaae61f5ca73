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
	nodes := w.lenders.NewSession(nil)
	if nodes.Far = ref.Offloaded(); nodes.BestHealth(ref.Holders) > liveness.Shunned {
		return nil
	}
	ctx, cancel := w.rt.WithTimeout(ctx, copyTimeout)
	defer cancel()
	c := &copying{worker: w, req: wire.CopyRequest{File: *ref, Series: []uint32{id}, MaxBytes: mostBytes}}
	c.task[0] = scatter.Task{Sites: scatter.AnyOf(ref.Holders), Work: wire.WorkTime(wire.ChunkWork)}
	_ = nodes.Run(ctx, c, c.task[:]) // the store will meet any error again
	return c.copy
}

// copying is the scatter.Exchange of copyOf.
type copying struct {
	worker *Worker
	req    wire.CopyRequest
	task   [1]scatter.Task
	copy   *cache.Copy
}

func (c *copying) Withdraw(int32) bool { return !c.task[0].Running() }

func (c *copying) Request(node cluster.NodeID, _ []int32) func(context.Context) (*scatter.Reply, error) {
	call := wire.CopyMethod.Prepare(c.worker.cfg.Net, node, &c.req)
	return func(ctx context.Context) (*scatter.Reply, error) {
		reply, err := call(ctx)
		if err != nil {
			return nil, err
		}
		if len(reply.Runs) != 1 {
			return nil, fmt.Errorf("got %d runs, want 1", len(reply.Runs))
		}
		return &scatter.Reply{Accept: func(int) error {
			c.copy = c.worker.cfg.Caches.Runs.Keep(&c.req.File, c.req.Series[0], reply.Runs[0])
			return nil
		}}, nil
	}
}
