package paged

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
)

// read is a request to the disk or a store. It takes memory only once it has its turn, and then serves every task that needs its pages.
type read struct {
	span
	*trip
	file  *File
	kind  slice.Kind
	by    *orders
	early uint32 // see extent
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
	r := &read{span: pages, file: f, kind: kind, trip: &trip{done: make(chan struct{})}}
	r.holders.Store(1)
	defer r.letGo()
	defer close(r.done)
	defer r.publish()
	if q, some := r.claim(); some && readIfCached(file, q.buffers, q.from) < q.size {
		r.err = ErrUnreadable
	}
	return r.err == nil
}

// request is what is left of a read once it has its turn: size bytes from an offset, and the memory for them.
type request struct {
	read       *read
	buffers    [][]byte
	from, size int
	direct     bool // past the page cache
	done       bool
}

// claim takes memory for the pages that no other task has read meanwhile, and reports whether there are any.
func (r *read) claim() (q request, some bool) {
	r.pieces = r.file.claim(r)
	if len(r.pieces) == 0 {
		return q, false
	}
	s := r.claimed()
	q = request{read: r, buffers: make([][]byte, len(r.pieces)), from: s.from, size: min(s.to, r.file.size) - s.from}
	for k, e := range r.pieces {
		q.buffers[k] = e.data
	}
	return q, true
}

func (r *read) claimed() span { return span{r.pieces[0].from, r.pieces[len(r.pieces)-1].span().to} }

// publish lets tasks see the bytes, unless the read has failed.
func (r *read) publish() {
	if len(r.pieces) == 0 {
		return
	}
	if r.err != nil {
		r.file.forget(r.claimed())
	}
	r.file.publish(r.pieces)
}

// load does the reads of a trip that has its turn, and ends it. It may return before that.
func (p *Pager) load(t *trip) {
	requests, bytes := make([]request, 0, len(t.reads)), 0
	for _, r := range t.reads {
		if q, some := r.claim(); some {
			requests, bytes = append(requests, q), bytes+r.claimed().len()
		}
	}
	if len(requests) == 0 {
		p.leave(t)
		return
	}
	if q := &requests[0]; t.far {
		q.read.err = p.store.timed(p.rt, q.size, func() error { return q.fetch(t.ctx) })
		p.leave(t)
		return
	}
	t.began.Store(int64(p.rt.Now()) + 1)
	p.reads.Add(float64(len(requests)))
	p.bytes.Add(float64(bytes))
	p.began(len(requests))
	for k := range requests {
		requests[k].direct = p.goesDirect(&requests[k])
	}
	p.disk.readTogether(requests, func() { p.loadRest(t, requests) })
}

// loadRest does the requests that could not go together, and ends the trip. It does not wait for that.
func (p *Pager) loadRest(t *trip, requests []request) {
	left, cost := requests[:0], int64(0)
	for _, q := range requests {
		if q.done {
			cost += diskCost(q.size)
		} else {
			left = append(left, q)
		}
	}
	if cost > 0 {
		p.ended(t, len(requests)-len(left), cost)
	}
	if len(left) == 0 {
		p.leave(t)
		return
	}
	p.rt.Go(func() {
		p.loadApart(t, left)
		p.leave(t)
	})
}

func (p *Pager) goesDirect(q *request) bool {
	f, direct := q.read.file, true
	if !p.bypasses() && f.remote == nil {
		_ = p.disk.use(handleKey{f, false}, func(file vfs.File) error { // the read meets an error again
			direct = !p.throughPageCache(file, q.read.claimed(), f.size)
			return nil
		})
	}
	return direct
}

// loadApart gives each request a goroutine to wait in.
func (p *Pager) loadApart(t *trip, requests []request) {
	_ = sched.Each(p.rt, len(requests), len(requests), func(k int) error { // each has its own error
		q, r := &requests[k], requests[k].read
		if r.file.remote != nil {
			r.err = q.fetch(t.ctx)
		} else if err := p.disk.read(r.file, q.buffers, q.from, q.size, q.direct); err != nil {
			r.err = r.file.unreadable(q.from, err)
		}
		p.ended(t, 1, diskCost(q.size))
		return nil
	})
}

func (f *File) unreadable(offset int, err error) error {
	return fmt.Errorf("%w of %s at offset %d: %w", ErrUnreadable, f.path, offset, err)
}
