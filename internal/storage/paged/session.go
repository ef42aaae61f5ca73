package paged

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
)

var (
	// ErrUnreadable is wrapped by the error of a read that failed or came short.
	ErrUnreadable = errors.New("the disk cannot supply a page")
	// ErrStalled is the error of a read that takes too long to wait for.
	ErrStalled = errors.New("the disk has stalled")

	errPastTheEnd = errors.New("the file is not that long")
)

// Task is the work that reads.
type Task interface {
	// Place returns the task's place in the disk's queue: its flow, and when its query began.
	Place() (flow admission.Flow, born time.Duration)
	// Park calls wait while holding no core, and returns its error. A task that must not wait returns its own.
	Park(wait func() error) error
	// Bill is told about how long each read that it starts will keep the disk busy.
	Bill(disk time.Duration)
}

// pinnedExtents is how many a session keeps at hand, and reads with no lock.
const pinnedExtents = 8

// Session is one task's reads. It is for one goroutine.
type Session struct {
	pager  *Pager
	task   Task
	ctx    context.Context
	cancel context.CancelFunc // nil until the first read
	slots  [pinnedExtents]slot
	turn   int
}

// slot is a pinned extent, without what it has past its file's end.
type slot struct {
	file   *File
	from   int
	data   []byte
	extent *extent
}

func (s *slot) has(f *File, offset int) bool {
	return s.file == f && uint(offset-s.from) < uint(len(s.data))
}

func (s *slot) unpin() {
	if s.extent != nil {
		s.extent.pins.Add(-1)
		*s = slot{}
	}
}

// Begin starts a session, which the caller must End.
func (p *Pager) Begin(ctx context.Context, task Task) *Session {
	return &Session{pager: p, task: task, ctx: ctx}
}

// End drops the reads that have not begun.
func (s *Session) End() {
	s.unpin()
	if s.cancel != nil {
		s.cancel()
	}
}

// View returns a view of a file, which the caller must retain while it uses the view.
func (s *Session) View(f *File) View { return View{session: s, file: f} }

// ReadSummary fills dst from an offset of a file that the caller has retained. The bytes are cached as a summary.
func (s *Session) ReadSummary(f *File, dst []byte, offset int64) error {
	view := s.View(f)
	for from, n := int(offset), 0; n < len(dst); {
		b, err := view.Read(from+n, from+len(dst), 0, slice.Summary)
		if err != nil {
			return err
		}
		n += copy(dst[n:], b)
	}
	return nil
}

// keep takes over a pin in place of the oldest, and returns its slot.
func (s *Session) keep(f *File, e *extent) int {
	s.turn = (s.turn + 1) % pinnedExtents
	s.slots[s.turn].unpin()
	s.slots[s.turn] = slot{f, e.from, e.data[:min(len(e.data), f.size-e.from)], e}
	return s.turn
}

func (s *Session) unpin() {
	for k := range s.slots {
		s.slots[k].unpin()
	}
}

// read is a request to the disk. It takes memory only once it has its turn, and then serves every task that needs its pages.
type read struct {
	span
	kind  slice.Kind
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
	p, r := s.pager, &read{span: pages, kind: kind, done: make(chan struct{})}
	if s.cancel == nil {
		s.ctx, s.cancel = p.rt.WithTimeout(s.ctx, 1000*time.Hour)
	}
	ctx, cost := s.ctx, int64(max(leastCost, pages.len()))
	flow, born := s.task.Place()
	s.task.Bill(p.enqueue(cost))
	f.Retain()
	r.holders.Store(1)
	p.rt.Go(func() {
		defer f.Release()
		r.err = p.gate.Acquire(ctx, flow, born, cost)
		if r.err == nil {
			defer p.gate.Release(flow, cost)
			r.err = f.load(r)
		}
		p.enqueue(-cost)
		close(r.done)
		r.letGo()
	})
	return r
}

// load reads the pages that no other task has read meanwhile.
func (f *File) load(r *read) error {
	p, pieces := f.pager, f.claim(r)
	if len(pieces) == 0 {
		return nil
	}
	r.pieces = pieces
	defer f.publish(pieces)
	s := span{pieces[0].from, pieces[len(pieces)-1].span().to}
	r.began.Store(int64(p.rt.Now()) + 1)
	p.reads.Inc()
	p.bytes.Add(float64(s.len()))
	err := p.timed(int64(max(leastCost, s.len())), func() error { return p.disk.read(f, pieces, !p.overflows()) })
	if err != nil {
		f.forget(s)
		return f.unreadable(s.from, err)
	}
	return nil
}

func (f *File) unreadable(offset int, err error) error {
	return fmt.Errorf("%w of %s at offset %d: %w", ErrUnreadable, f.path, offset, err)
}

func (s *Session) wait(r *read) error {
	rt := s.pager.rt
	for !r.ended() {
		began := time.Duration(r.began.Load())
		if s.pager.stalled() || began > 0 && rt.Now()-began >= s.pager.patience() {
			return ErrStalled
		}
		if err := rt.Wait(s.ctx, r.done, stallLimit/4); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
	}
	return nil
}
