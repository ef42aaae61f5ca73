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
	awaited    parcel // by the steps that were put off since the last Wait
	arrived    parcel // by that Wait
}

// parcel is reads that stay in the cache until their steps have been tried again.
type parcel struct {
	reads []*read
	held  int    // so many of the first reads are held; the others had ended
	bytes [2]int // from the disk, and from stores
}

// Begin prepares the Batch of a task, which must End it.
func (b *Batch) Begin(ctx context.Context, task Batcher) { b.task, b.ctx = task, ctx }

// Try runs a step, and reports whether it was put off. Whatever it has made is then of no use.
func (b *Batch) Try(step func() error) (putOff bool, err error) {
	err = step()
	poll()
	putOff, b.putOff, b.asked, b.askedBytes = b.putOff, false, b.asked[:0], [2]int{}
	if putOff {
		return true, nil
	}
	return false, err
}

// Full reports whether it is time to Wait.
func (b *Batch) Full() bool { return len(b.awaited.reads) > 0 && !b.fits(b.awaited.bytes) }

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

// Wait parks the task until the steps that were put off have their bytes. It returns the first error of a read of theirs.
func (b *Batch) Wait() error {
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
	b.arrived.drop(b.pager)
	b.awaited.drop(b.pager)
}
