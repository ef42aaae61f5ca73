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
	cancel context.CancelFunc // nil until the first trip that can be dropped
	next   *trip              // leaves when it is full, or the task waits
	far    []*trip            // likewise
}

// add returns the read that will bring some pages, and how many more bytes that takes.
func (o *orders) add(f *File, pages span, kind slice.Kind) (r *read, bytes int) {
	far := f.far(pages)
	if r = o.neighbour(f, pages, kind, far); r != nil {
		return r, o.extend(r, pages)
	}
	r = &read{span: pages, file: f, kind: kind, by: o}
	f.Retain()
	r.holders.Store(1)
	if far {
		r.trip = &trip{reads: []*read{r}, far: true, done: make(chan struct{})}
		o.far = append(o.far, r.trip)
		if len(o.far) == storeRequests/4 || pages.len() > f.longest()/2 {
			o.flush()
		}
	} else {
		o.board(r)
	}
	return r, pages.len()
}

// neighbour returns a read that has not left, and for which some more pages cost less than a read of their own.
func (o *orders) neighbour(f *File, pages span, kind slice.Kind, far bool) *read {
	suits := func(r *read) bool {
		both := r.with(pages).len()
		return r.file == f && r.kind == kind && both-r.len()-pages.len() <= f.price()/2 &&
			(far && both <= f.longest()/2 || !far && r.cost+diskCost(both)-diskCost(r.len()) <= longestRead)
	}
	for k := len(o.far) - 1; far && k >= 0; k-- {
		if r := o.far[k].reads[0]; suits(r) {
			return r
		}
	}
	if !far && o.next != nil && f.remote == nil { // the disk may lack what lies between those of a remote file
		if k := slices.IndexFunc(o.next.reads, suits); k >= 0 {
			return o.next.reads[k]
		}
	}
	return nil
}

func (o *orders) extend(r *read, pages span) (bytes int) {
	before := r.len()
	r.span = r.with(pages)
	if cost := diskCost(r.len()) - diskCost(before); !r.far && cost > 0 {
		r.cost, r.busy = r.cost+cost, r.busy+o.pager.enqueue(cost)
	}
	return r.len() - before
}

// board adds a read to the next trip to the disk.
func (o *orders) board(r *read) {
	cost := diskCost(r.len())
	if o.next != nil && o.next.cost+cost > longestRead {
		o.flush()
	}
	if o.next == nil {
		o.next = &trip{reads: make([]*read, 0, longestRead/cost), done: make(chan struct{})}
	}
	t := o.next
	r.trip, t.reads, t.cost, t.busy = t, append(t.reads, r), t.cost+cost, t.busy+o.pager.enqueue(cost)
	if t.cost+leastCost > longestRead || t.busy >= longestTrip {
		o.flush()
	}
}

func diskCost(bytes int) int64 { return int64(max(leastCost, bytes)) }

func (o *orders) flush() {
	if t := o.next; t != nil {
		o.next = nil
		o.send(t)
	}
	for _, t := range o.far {
		t.cost, t.busy = o.pager.store.cost(t.reads[0].span, o.pager.cache.limit.Load())
		o.send(t)
	}
	o.far = o.far[:0]
}

// end drops the reads that have not begun.
func (o *orders) end() {
	if t := o.next; t != nil {
		o.next = nil
		o.pager.finish(t, context.Canceled)
	}
	for _, t := range o.far {
		o.pager.finish(t, context.Canceled)
	}
	o.far = nil
	if o.cancel != nil {
		o.cancel()
	}
}

func (o *orders) send(t *trip) {
	p := o.pager
	var born time.Duration
	t.flow, born = o.task.Place()
	o.task.Bill(t.busy)
	atOnce := p.needsNoThread(t) && p.gate.TryAcquire(t.flow, t.cost)
	if o.cancel == nil && (!atOnce || slices.ContainsFunc(t.reads, func(r *read) bool { return r.file.remote != nil })) {
		o.ctx, o.cancel = p.rt.WithTimeout(o.ctx, 1000*time.Hour)
	}
	if t.ctx = o.ctx; atOnce {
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
