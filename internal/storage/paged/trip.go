package paged

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
)

// longestTrip bounds a trip on a slow disk, as longestRead does on a quick one.
const longestTrip = 10 * time.Millisecond

// trip is reads that share a turn, a system call and a wake-up. Those cost several times what a read itself does.
type trip struct {
	reads []*read
	ctx   context.Context
	flow  admission.Flow
	far   bool // its one read goes to a store
	cost  int64
	busy  time.Duration
	began atomic.Int64 // one more than when the disk was given it
	done  chan struct{}
}

// orders gathers a task's reads into trips. It is for one goroutine.
type orders struct {
	pager  *Pager
	task   Task
	ctx    context.Context
	cancel context.CancelFunc // nil until the first trip
	next   *trip              // leaves when it is full, or the task waits
}

func (o *orders) add(f *File, pages span, kind slice.Kind) *read {
	p, r := o.pager, &read{span: pages, file: f, kind: kind, by: o}
	f.Retain()
	r.holders.Store(1)
	if f.far(pages) {
		r.trip = &trip{reads: []*read{r}, far: true, done: make(chan struct{})}
		r.cost, r.busy = p.store.cost(pages, p.cache.limit.Load())
		o.send(r.trip)
		return r
	}
	cost := diskCost(pages.len())
	if o.next != nil && o.next.cost+cost > longestRead {
		o.flush()
	}
	if o.next == nil {
		o.next = &trip{reads: make([]*read, 0, longestRead/cost), done: make(chan struct{})}
	}
	t := o.next
	r.trip, t.reads, t.cost, t.busy = t, append(t.reads, r), t.cost+cost, t.busy+p.enqueue(cost)
	if t.cost+leastCost > longestRead || t.busy >= longestTrip {
		o.flush()
	}
	return r
}

func diskCost(bytes int) int64 { return int64(max(leastCost, bytes)) }

func (o *orders) flush() {
	if t := o.next; t != nil {
		o.next = nil
		o.send(t)
	}
}

// end drops the reads that have not begun.
func (o *orders) end() {
	if t := o.next; t != nil {
		o.next = nil
		o.pager.finish(t, context.Canceled)
	}
	if o.cancel != nil {
		o.cancel()
	}
}

func (o *orders) send(t *trip) {
	p := o.pager
	if o.cancel == nil {
		o.ctx, o.cancel = p.rt.WithTimeout(o.ctx, 1000*time.Hour)
	}
	var born time.Duration
	t.flow, born = o.task.Place()
	t.ctx = o.ctx
	o.task.Bill(t.busy)
	if p.needsNoThread(t) && p.gate.TryAcquire(t.flow, t.cost) {
		p.load(t)
		return
	}
	p.rt.Go(func() {
		if err := p.lineOf(t).Acquire(t.ctx, t.flow, born, t.cost); err != nil {
			p.finish(t, err)
			return
		}
		p.load(t)
	})
}

func (p *Pager) lineOf(t *trip) *gate.Gate {
	if t.far {
		return p.store.gate
	}
	return p.gate
}

// needsNoThread reports whether load would return at once, since all the files are open.
func (p *Pager) needsNoThread(t *trip) bool {
	return !slices.ContainsFunc(t.reads, func(r *read) bool {
		return !p.disk.isOpen(handleKey{r.file, true}) || !p.bypasses() && !p.disk.isOpen(handleKey{r.file, false})
	})
}

// leave ends a trip that has had its turn.
func (p *Pager) leave(t *trip) {
	p.lineOf(t).Release(t.flow, t.cost)
	p.finish(t, nil)
}

// finish wakes the tasks that wait for a trip. dropped is why it had no turn, if so.
func (p *Pager) finish(t *trip, dropped error) {
	if !t.far {
		p.enqueue(-t.cost)
	}
	for _, r := range t.reads {
		if dropped != nil {
			r.err = dropped
		}
		r.publish()
	}
	close(t.done)
	for _, r := range t.reads {
		r.letGo()
		r.file.Release()
	}
}

func (t *trip) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// wait returns once a trip has ended, which may be another task's.
func (o *orders) wait(t *trip) error {
	o.flush()
	rt := o.pager.rt
	for !t.ended() {
		began := time.Duration(t.began.Load())
		if !t.far && o.pager.Stalled() || began > 0 && rt.Now()-began >= o.pager.patience() {
			return ErrStalled
		}
		if err := rt.Wait(o.ctx, t.done, stallLimit/4); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
	}
	return nil
}
