package paged

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/buffers"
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
	own     orders
	batcher Batcher // if the task is one, its orders stand in for those
	slots   [pinnedExtents]slot
	turn    int
	early   uint32 // its number, once it reads for later
}

// slot is a pinned extent, without what it has past its file's end, or else borrowed bytes.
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
	} else if s.data != nil {
		buffers.Put(s.data)
	}
	*s = slot{}
}

// Begin starts a session, which the caller must End.
func (p *Pager) Begin(ctx context.Context, task Task) *Session {
	return &Session{own: orders{pager: p, task: task, ctx: ctx}, batcher: p.adopt(task)}
}

func (p *Pager) adopt(task Task) Batcher {
	b, ok := task.(Batcher)
	if ok {
		b.Batch().pager = p
	}
	return b
}

func (s *Session) orders() *orders {
	if s.batcher != nil {
		return &s.batcher.Batch().orders
	}
	return &s.own
}

func (s *Session) queue(f *File, pages span, kind slice.Kind) *read {
	r, bytes := s.orders().add(f, pages, kind)
	if pages.len() > f.price()/2 { // smaller ones are for the session itself
		r.early = s.early
	}
	if s.batcher != nil {
		b := s.batcher.Batch()
		b.asked = append(b.asked, r)
		b.askedBytes[f.medium()] += bytes
		b.reservation.add(r, bytes)
	}
	return r
}

// putOff reports whether the step at hand has been. It then goes on with wrong bytes, so it must start no read.
func (s *Session) putOff() bool { return s.batcher != nil && s.batcher.Batch().putOff }

// End drops the reads that have not begun.
func (s *Session) End() {
	s.unpin()
	s.own.end()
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

// keep takes over a slot in place of the oldest, and returns its place.
func (s *Session) keep(taken slot) int {
	s.turn = (s.turn + 1) % pinnedExtents
	s.slots[s.turn].unpin()
	s.slots[s.turn] = taken
	return s.turn
}

func (s *Session) unpin() {
	for k := range s.slots {
		s.slots[k].unpin()
	}
}
