package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/paged"
)

const (
	// readersPerCore bounds a crew that reads from the disk. That keeps it busy, and each further one would only take memory.
	readersPerCore = 4
	// On busy cores a read's end is noticed late, and so few would not keep one core at work. So a crew whose members nearly
	// all wait may have up to mostReadersPerCore, while the disk's backlog is under quickDisk.
	mostReadersPerCore, quickDisk = 16, 10 * time.Millisecond
	// youngFor is about what it costs to park a task for the disk, and to read for it alone.
	youngFor = 60 * time.Microsecond
)

// crew is the goroutines that run a call's chunks. It starts with no more than the cores can use. A chunk
// that has to wait for the disk gives its later tasks back, and adds a goroutine. So a call in memory pays for no
// concurrency, and one on disk soon has many reads in flight.
type crew struct {
	call   *workCall
	done   chan struct{}
	shifts atomic.Int64 // that have begun
	parked atomic.Int64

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

// relieve takes a chunk's tasks from one on as a chunk of their own, and adds a goroutine if there is work for it.
func (c *crew) relieve(ctx context.Context, slow *chunk, from, most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slow.from < from && from < slow.to {
		rest := &chunk{from: from, to: slow.to}
		for i := from; i < slow.to; i++ {
			rest.work += int64(c.call.Tasks[i].Work)
		}
		c.chunks, slow.to, slow.work = append(c.chunks, rest), from, slow.work-rest.work
	}
	if w := c.call.worker; c.taken < len(c.chunks) && c.running < most {
		c.running++
		c.widest = max(c.widest, c.running)
		w.rt.Go(func() { c.join(ctx) })
	}
}

// shift is the paged.Batcher of a chunk, whose steps are its tasks.
type shift struct {
	call  *workCall
	ctx   context.Context
	chunk *chunk
	far   bool          // it reads offloaded slices
	task  int           // the one at work
	next  int           // the first that has not been tried
	began time.Duration // this try
	core  core
	batch paged.Batch
}

// Place puts a task that has begun before those of its call that began later. Taking turns, each would wait for the disk
// until the others' reads had pushed its own out of the cache.
func (s *shift) Place() (admission.Flow, time.Duration) {
	return s.call.turn.flow, s.call.turn.born + s.core.late
}

func (s *shift) Bill(disk time.Duration) { s.call.turn.disk.Add(int64(disk)) }

func (s *shift) Park(wait func() error) error {
	cfg, c := &s.call.worker.cfg, &s.call.crew
	most, parked := cfg.Tasks, int(c.parked.Add(1))
	if !s.far {
		readers := readersPerCore * max(cfg.Cores, 4)
		if parked+cfg.Cores > readers && cfg.Store.Backlog() < quickDisk {
			readers = max(readers, min(parked+cfg.Cores, mostReadersPerCore*cfg.Cores))
		}
		most = min(most, readers)
	}
	c.relieve(s.ctx, s.chunk, s.next, most)
	return s.core.park(s.ctx, func() error {
		defer c.parked.Add(-1)
		return wait()
	})
}

func (s *shift) Batch() *paged.Batch { return &s.batch }

func (s *shift) Young(price int) bool {
	return s.next > s.chunk.from && s.call.worker.rt.Now()-s.began < youngFor*time.Duration(price/slice.DiskPrice)
}

// each calls try with each of the chunk's tasks at work, as paged.Batch.Run does. The chunk shrinks if it is parked.
func (s *shift) each(try func() error, pause func()) error {
	return s.batch.Run(func() (int, bool) {
		if s.next == s.chunk.to {
			return 0, false
		}
		s.next++
		return s.next - 1, true
	}, func(task int) error {
		s.task, s.began = task, s.call.worker.rt.Now()
		err := try()
		if !s.batch.PutOff() {
			sched.Spend(s.call.worker.rt, wire.WorkTime(int64(s.call.Tasks[task].Work)))
		}
		return err
	}, pause)
}

// placesFor returns the gate of the open tasks that wait for a store, or of the others.
func (w *Worker) placesFor(far bool) *gate.Gate {
	if far {
		return w.far
	}
	return w.open
}

// run calls f on a core. It may be parked only in f, so a place among the node's open tasks comes first.
// A chunk that reads no file is never parked, and does not wait for those that are.
func (s *shift) run(readsFiles bool, f func() error) error {
	if !readsFiles {
		return s.core.run(s.ctx, f)
	}
	t, w := s.call.turn, s.call.worker
	asked, places := t.rt.Now(), w.placesFor(s.far)
	if err := places.Acquire(s.ctx, t.flow, t.born, 1); err != nil {
		return err
	}
	defer places.Release(t.flow, 1)
	if waited := t.rt.Now() - asked; waited > tuning.LongTurn && (s.far || !w.diskBound()) {
		t.waited.Add(int64(waited))
	} else {
		t.parked.Add(int64(waited))
	}
	return s.core.run(s.ctx, f)
}
