package paged

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
)

// read is a request to the disk or a store. It takes memory only once it has its turn, and then serves every task that needs its pages.
type read struct {
	span
	kind  slice.Kind
	far   bool         // it goes to a store
	began atomic.Int64 // one more than when the disk was given it
	done  chan struct{}
	err   error

	// The pieces stay pinned until the tasks that wait for them have woken, however small the cache is.
	pieces  []*extent
	holders atomic.Int32
}

// hold reports whether the read has yet to let go of its pieces. If so, the caller must letGo.
func (r *read) hold() bool {
	for n := r.holders.Load(); n > 0; n = r.holders.Load() {
		if r.holders.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (r *read) letGo() {
	if r.holders.Add(-1) == 0 {
		for _, e := range r.pieces {
			e.pins.Add(-1)
		}
	}
}

func (r *read) ended() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (s *Session) queue(f *File, pages span, kind slice.Kind) *read {
	p, r := s.pager, &read{span: pages, kind: kind, far: f.far(pages), done: make(chan struct{})}
	if s.cancel == nil {
		s.ctx, s.cancel = p.rt.WithTimeout(s.ctx, 1000*time.Hour)
	}
	ctx, line, cost := s.ctx, p.gate, int64(max(leastCost, pages.len()))
	var busy time.Duration
	if r.far {
		line = p.store.gate
		cost, busy = p.store.cost(pages, p.cache.limit.Load())
	} else {
		busy = p.enqueue(cost)
	}
	flow, born := s.task.Place()
	s.task.Bill(busy)
	f.Retain()
	r.holders.Store(1)
	p.rt.Go(func() {
		defer f.Release()
		r.err = line.Acquire(ctx, flow, born, cost)
		if r.err == nil {
			defer line.Release(flow, cost)
			r.err = f.load(ctx, r)
		}
		if !r.far {
			p.enqueue(-cost)
		}
		close(r.done)
		r.letGo()
	})
	return r
}

// atOnce calls read if the page cache probably has some bytes, which then need no turn. It reports whether that had them.
func (f *File) atOnce(s span, read func(vfs.File) bool) bool {
	if f.pager.bypasses() || f.remote != nil {
		return false
	}
	h := f.pager.disk.find(handleKey{f, false})
	if h == nil {
		return false
	}
	defer h.release()
	return f.pager.throughPageCache(h.file, s, f.size) && read(h.file)
}

// loadAtOnce is load from the page cache. It reports whether that had the pages.
func (f *File) loadAtOnce(pages span, kind slice.Kind) bool {
	return f.atOnce(pages, func(file vfs.File) bool { return f.copyIn(file, pages, kind) })
}

func (f *File) copyIn(file vfs.File, pages span, kind slice.Kind) (ok bool) {
	r := &read{span: pages, kind: kind, done: make(chan struct{})}
	r.holders.Store(1)
	defer r.letGo()
	defer close(r.done)
	r.pieces = f.claim(r)
	if len(r.pieces) == 0 {
		return true
	}
	defer f.publish(r.pieces)
	s, rooms, size := f.roomsOf(r.pieces)
	if readIfCached(file, rooms, s.from) < size {
		f.forget(s)
		return false
	}
	return true
}

// roomsOf returns the pages of some claimed extents, their memory, and how many bytes the file has for that.
func (f *File) roomsOf(pieces []*extent) (s span, rooms [][]byte, size int) {
	s, rooms = span{pieces[0].from, pieces[len(pieces)-1].span().to}, make([][]byte, len(pieces))
	for k, e := range pieces {
		rooms[k] = e.data
	}
	return s, rooms, min(s.to, f.size) - s.from
}

// load reads the pages that no other task has read meanwhile.
func (f *File) load(ctx context.Context, r *read) error {
	p, pieces := f.pager, f.claim(r)
	if len(pieces) == 0 {
		return nil
	}
	r.pieces = pieces
	defer f.publish(pieces)
	s, rooms, size := f.roomsOf(pieces)
	if r.far {
		err := p.store.timed(p.rt, size, func() error { return f.fetch(ctx, rooms, s.from, size) })
		if err != nil {
			f.forget(s)
		}
		return err
	}
	r.began.Store(int64(p.rt.Now()) + 1)
	p.reads.Inc()
	p.bytes.Add(float64(s.len()))
	err := p.timed(int64(max(leastCost, s.len())), func() error {
		if f.remote != nil {
			return f.fetch(ctx, rooms, s.from, size)
		}
		direct := true
		if !p.bypasses() {
			_ = p.disk.use(handleKey{f, false}, func(file vfs.File) error { // the read meets an error again
				direct = !p.throughPageCache(file, s, f.size)
				return nil
			})
		}
		return p.disk.read(f, rooms, s.from, size, direct)
	})
	if err != nil {
		f.forget(s)
	}
	if err != nil && f.remote == nil {
		return f.unreadable(s.from, err)
	}
	return err
}

func (f *File) unreadable(offset int, err error) error {
	return fmt.Errorf("%w of %s at offset %d: %w", ErrUnreadable, f.path, offset, err)
}

func (s *Session) wait(r *read) error {
	rt := s.pager.rt
	for !r.ended() {
		began := time.Duration(r.began.Load())
		if !r.far && s.pager.Stalled() || began > 0 && rt.Now()-began >= s.pager.patience() {
			return ErrStalled
		}
		if err := rt.Wait(s.ctx, r.done, stallLimit/4); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
	}
	return nil
}
