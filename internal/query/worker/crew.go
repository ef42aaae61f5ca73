package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/query/wire"
)

// readersPerCore bounds a crew. That keeps a disk busy, and each further task would only take a stack and scratch memory.
const readersPerCore = 4

// crew is the goroutines that run a call's chunks. It starts with no more than the cores can use. A chunk
// that has to wait for the disk gives its later tasks back, and adds a goroutine. So a call in memory pays for no
// concurrency, and one on disk soon has many reads in flight.
type crew struct {
	call   *workCall
	done   chan struct{}
	shifts atomic.Int64 // that have begun

	mu      locks.Mutex[crew]
	chunks  []*chunk // in the order in which they are taken
	taken   int
	running int
	widest  int
}

// run returns when all chunks have run.
func (c *crew) run(ctx context.Context, width int) {
	rt := c.call.worker.rt
	c.done, c.running, c.widest = make(chan struct{}), width, width
	for range width - 1 {
		rt.Go(func() { c.join(ctx) })
	}
	c.work(ctx)
	_ = rt.Wait(context.Background(), c.done, sched.Forever) // that context never ends
}

// join is work for a new goroutine.
func (c *crew) join(ctx context.Context) {
	wire.GrowStack()
	c.work(ctx)
}

func (c *crew) work(ctx context.Context) {
	for next := c.take(); next != nil; next = c.take() {
		c.call.runChunk(ctx, next)
		c.call.worker.cfg.Endpoint.Backlog.Add(-next.work)
	}
}

// take returns nil if the goroutine is to end.
func (c *crew) take() *chunk {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.taken < len(c.chunks) {
		c.taken++
		return c.chunks[c.taken-1]
	}
	c.running--
	if c.running == 0 {
		close(c.done)
	}
	return nil
}

// relieve takes a chunk's tasks from one on as chunks of their own, and adds a goroutine if there is work for it.
func (c *crew) relieve(ctx context.Context, slow *chunk, from int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := from; i < slow.to; i++ {
		one := &chunk{from: i, to: i + 1, work: int64(c.call.Tasks[i].Work)}
		c.chunks, slow.work = append(c.chunks, one), slow.work-one.work
	}
	slow.to = from
	if w := c.call.worker; c.taken < len(c.chunks) && c.running < min(w.cfg.Tasks, readersPerCore*max(w.cfg.Cores, 4)) {
		c.running++
		c.widest = max(c.widest, c.running)
		w.rt.Go(func() { c.join(ctx) })
	}
}

// shift is the paged.Task of a chunk.
type shift struct {
	call   *workCall
	ctx    context.Context
	chunk  *chunk
	task   int // the one at work
	core   core
	parked bool // ever
}

// Place puts a task that has begun before those of its call that began later. Taking turns, each would wait for the disk
// until the others' reads had pushed its own out of the cache.
func (s *shift) Place() (admission.Flow, time.Duration) {
	return s.call.turn.flow, s.call.turn.born + s.core.late
}

func (s *shift) Bill(disk time.Duration) { s.call.turn.disk.Add(int64(disk)) }

func (s *shift) Park(wait func() error) error {
	if !s.parked {
		s.parked = true
		s.call.crew.relieve(s.ctx, s.chunk, s.task+1)
	}
	return s.core.without(s.ctx, wait)
}

// run calls f on a core. It may be parked only in f, so a place among the node's open tasks comes first.
// A chunk that reads no file is never parked, and does not wait for those that are.
func (s *shift) run(readsFiles bool, f func() error) error {
	if !readsFiles {
		return s.core.run(s.ctx, f)
	}
	t, w := s.call.turn, s.call.worker
	asked := t.rt.Now()
	if err := w.open.Acquire(s.ctx, t.flow, t.born, 1); err != nil {
		return err
	}
	defer w.open.Release(t.flow, 1)
	if waited := t.rt.Now() - asked; waited > tuning.LongTurn && !w.diskBound() {
		t.waited.Add(int64(waited))
	}
	return s.core.run(s.ctx, f)
}
