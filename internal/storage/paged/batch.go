package paged

import (
	"context"
	"errors"
	"slices"
)

// ErrPutOff is the error of a read whose step is to be tried again. See Batch.
var ErrPutOff = errors.New("the bytes are on their way")

const (
	// batchReads is the size of a full Batch, in prices of a read.
	batchReads = 32
	// mostWaits ends the putting off, since a step's earlier bytes may be evicted while it waits for later ones.
	mostWaits = 8
)

// Batcher is a Task of many steps, each of which can begin again.
type Batcher interface {
	Task
	// Batch returns the one that all its sessions use.
	Batch() *Batch
	// Young reports whether the step at hand has done so little that repeating it is cheaper than parking it, for
	// a read of some price.
	Young(price int) bool
}

// Batch lets steps plan their reads by trying. A young step that lacks some bytes is put off: it fails with ErrPutOff,
// and its reads join those of the next steps. The task then waits for all at once, and tries those steps again.
//
// So any kind of step reads ahead with no code of its own, one that finds its bytes cached pays nothing, and one
// that waits holds no goroutine and no scratch memory. A Batch is for one goroutine.
type Batch struct {
	orders
	putOff     bool // the step at hand
	waits      int
	asked      []*read // by that step
	askedBytes [2]int
	awaited    parcel // by the steps that were put off since the last wait
	arrived    parcel // by that wait

	reservation reservation
}

// parcel is reads that stay in the cache until their steps have been tried again.
type parcel struct {
	reads []*read
	held  int    // so many of the first reads are held; the others had ended
	bytes [2]int // from the disk, and from stores
}

// Begin prepares the Batch of a task, which must End it.
func (b *Batch) Begin(ctx context.Context, task Batcher) { b.task, b.ctx = task, ctx }

// Run tries the steps that next gives, until it has no more or the Batch is full. It then waits for those that were put
// off, and tries them again until all have ended. It calls pause before each wait.
func (b *Batch) Run(next func() (step int, ok bool), try func(step int) error, pause func()) (err error) {
	defer b.reservation.releaseAll()
	var later []int
	attempt := func(step int) {
		err = try(step)
		if b.putOff {
			later, err = append(later, step), nil
		}
		b.putOff, b.asked, b.askedBytes = false, b.asked[:0], [2]int{}
		poll()
	}
	b.waits, b.asked, b.askedBytes = 0, b.asked[:0], [2]int{}
	for err == nil && (len(later) == 0 || b.fits(b.awaited.bytes)) {
		step, ok := next()
		if !ok {
			break
		}
		attempt(step)
	}
	for len(later) > 0 && err == nil {
		pause()
		again := later
		later, err = later[:0], b.await()
		for k := 0; k < len(again) && err == nil; k++ {
			attempt(again[k])
		}
	}
	return err
}

// PutOff reports whether the step at hand has been. Whatever it has made is then of no use.
func (b *Batch) PutOff() bool { return b.putOff }

// fits reports whether so many more bytes may be awaited. What all batches pin leaves most of the cache to the clock, and
// those that wait for a store take nothing from the others.
func (b *Batch) fits(more [2]int) bool {
	limit := b.pager.cache.limit.Load()
	for medium, price := range prices {
		if more[medium] > 0 && (b.awaited.bytes[medium]+more[medium] > 2*batchReads*price ||
			b.pager.parcelled[medium].Load()+int64(more[medium]) > limit/int64(4-2*medium)) {
			return false
		}
	}
	return true
}

// offer puts off the step at hand, which needs a read, if that and the step's others fit.
func (b *Batch) offer(needed *read) bool {
	b.putOff = b.waits < mostWaits && b.fits(b.askedBytes)
	if b.putOff {
		b.asked = append(slices.DeleteFunc(b.asked, func(r *read) bool { return r == needed || r.ended() }), needed)
		b.awaited.add(b.pager, b.asked, b.askedBytes)
	}
	return b.putOff
}

func (c *parcel) add(p *Pager, reads []*read, bytes [2]int) {
	for _, r := range reads {
		c.reads = append(c.reads, r)
		if r.hold() {
			c.reads[len(c.reads)-1], c.reads[c.held] = c.reads[c.held], r
			c.held++
		}
	}
	for medium, n := range bytes {
		c.bytes[medium] += n
		p.parcelled[medium].Add(int64(n))
	}
}

func (c *parcel) drop(p *Pager) {
	if len(c.reads) == 0 {
		return
	}
	for _, r := range c.reads[:c.held] {
		r.letGo()
	}
	for medium, n := range c.bytes {
		p.parcelled[medium].Add(-int64(n))
	}
	*c = parcel{reads: c.reads[:0]}
}

// await parks the task until the steps that were put off have their bytes. It returns the first error of a read of theirs.
func (b *Batch) await() error {
	b.arrived.drop(b.pager)
	b.arrived, b.awaited, b.waits = b.awaited, b.arrived, b.waits+1
	b.flush()
	return b.task.Park(func() error {
		for _, r := range b.arrived.reads {
			if err := b.wait(r.trip); err != nil {
				return err
			}
			if r.err != nil && r.by == &b.orders { // another task's may just have been dropped
				return r.err
			}
		}
		return nil
	})
}

// End drops the reads that have not begun.
func (b *Batch) End() {
	b.end()
	b.reservation.releaseAll()
	b.arrived.drop(b.pager)
	b.awaited.drop(b.pager)
}
