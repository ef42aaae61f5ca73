package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	copyTimeout = time.Second
	// blindCopyBytes are asked for before a holder has told how long the runs are.
	blindCopyBytes = 64 << 10
	// copyWidth is how many files a chunk's short runs are copied from at once.
	copyWidth = 8
)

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
	c := &copying{worker: w, req: wire.CopyRequest{File: *ref}, copies: map[uint32]*cache.Copy{}}
	for _, id := range ids {
		c.copies[id] = w.cfg.Caches.Runs.Find(ref, id)
	}
	if !rpc.Limited(ctx) || mostBytes <= blindCopyBytes {
		c.fetch(ctx, ids, mostBytes)
	} else if c.fetch(ctx, ids, blindCopyBytes); 0 < c.needed && c.needed <= mostBytes {
		c.fetch(ctx, ids, c.needed-c.got)
	}
	if slices.ContainsFunc(ids, func(id uint32) bool { return c.copies[id] == nil }) {
		return nil
	}
	return c.copies
}

// copyShortRuns returns copies of a chunk's runs that lie elsewhere, by file and series, as far as one call for each file
// brings them. Late points leave many short runs, and a move parts their slices. A call for each run would take seconds.
func (call *workCall) copyShortRuns(ctx context.Context, c *chunk) map[uint32]map[uint32]*cache.Copy {
	if call.drawing != nil {
		return nil
	}
	w := call.worker
	var wanted map[uint32][]uint32 // series, by file
	for i := c.from; i < c.to; i++ {
		t := &call.Tasks[i]
		for _, file := range call.Runs[call.runsAt[i]:call.runsAt[i+1]] {
			ref := &call.Files[file]
			if t.Stored || ref.Offloaded() || slices.Contains(ref.Holders, w.cfg.Net.Self()) || w.cfg.Caches.Runs.Find(ref, t.ID) != nil {
				continue
			}
			if wanted == nil {
				wanted = map[uint32][]uint32{}
			}
			wanted[file] = append(wanted[file], t.ID)
		}
	}
	if wanted == nil {
		return nil
	}
	files, copies := slices.Sorted(maps.Keys(wanted)), map[uint32]map[uint32]*cache.Copy{}
	for _, file := range files {
		copies[file] = map[uint32]*cache.Copy{}
	}
	_ = sched.Each(w.rt, len(files), copyWidth, func(k int) error {
		ref, ids := &call.Files[files[k]], slices.Compact(slices.Sorted(slices.Values(wanted[files[k]])))
		one := &copying{worker: w, req: wire.CopyRequest{File: *ref}, copies: copies[files[k]]}
		one.fetch(ctx, ids, int(min(blindCopyBytes, ref.Size+int64(len(ids))*copyFraming)))
		return nil
	})
	return copies
}

// copying is the scatter.Exchange of copiesOf.
type copying struct {
	worker *Worker
	req    wire.CopyRequest
	task   [1]scatter.Task
	copies map[uint32]*cache.Copy
	// The bytes that the latest fetch brought, and that all its runs have.
	got, needed int
}

// fetch asks for up to so many bytes of the runs that have no copy yet, if the query may move those.
func (c *copying) fetch(ctx context.Context, ids []uint32, bytes int) {
	w, ref := c.worker, &c.req.File
	c.req.Series = slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return c.copies[id] != nil })
	c.req.MaxBytes, c.got, c.needed = bytes, 0, 0
	nodes := w.lenders.NewSession(nil)
	if rpc.Limited(ctx) && bytes > blindCopyBytes {
		nodes.Patience = func() time.Duration { return copyTimeout / 2 }
	}
	if nodes.Far = ref.Offloaded(); len(c.req.Series) == 0 || nodes.BestHealth(ref.Holders) > liveness.Shunned || rpc.Take(ctx, int64(bytes)) != nil {
		return
	}
	ctx, cancel := w.rt.WithTimeout(ctx, copyTimeout)
	defer cancel()
	c.task[0] = scatter.Task{Sites: scatter.AnyOf(ref.Holders), Work: wire.WorkTime(wire.ChunkWork)}
	_ = nodes.Run(ctx, c, c.task[:]) // the store will meet any error again
	rpc.GiveBack(ctx, int64(bytes-c.got))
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
				c.got += len(reply.Runs[i])
			}
			c.needed = reply.Needed
			return nil
		}}, nil
	}
}
