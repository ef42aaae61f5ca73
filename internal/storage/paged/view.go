package paged

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

	errNoPopulate = errors.New("the system cannot load mapped pages")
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

// Session is one task's reads. It is for one goroutine.
type Session struct {
	pager  *Pager
	task   Task
	ctx    context.Context
	cancel context.CancelFunc // nil until the first read
}

// Begin starts a session, which the caller must End.
func (p *Pager) Begin(ctx context.Context, task Task) *Session {
	p.refresh()
	return &Session{pager: p, task: task, ctx: ctx}
}

// End drops the reads that have not begun.
func (s *Session) End() {
	if s.cancel != nil {
		s.cancel()
	}
}

// Await parks the task until another has closed done.
func (s *Session) Await(ctx context.Context, done <-chan struct{}) error {
	return s.task.Park(func() error { return s.pager.rt.Wait(ctx, done, sched.Forever) })
}

// View returns a view of a file, which the caller must retain while it uses the view.
func (s *Session) View(f *File) View { return View{session: s, file: f} }

// View is a slice.Source.
type View struct {
	session *Session
	file    *File
	pending []*read
	missed  []span // the latest reads that were waited for
}

type read struct {
	span
	began atomic.Int64 // one more than when the disk was given it
	done  chan struct{}
	err   error
}

// Read implements slice.Source.
func (v *View) Read(from, to, limit int, _ slice.Kind) ([]byte, error) {
	if err := v.Need(from, to, limit); err != nil {
		return nil, err
	}
	return v.file.Data[from:min(max(to, (from>>pageBits+1)<<pageBits), len(v.file.Data))], nil
}

// Peek implements slice.Source.
func (v *View) Peek(from int) []byte {
	for _, size := range [...]int{32 << 10, 1} {
		if s := v.file.spanOf(from, from+size); v.file.has(s) {
			return v.file.Data[from:min(s.to<<pageBits, len(v.file.Data))]
		}
	}
	return nil
}

// Ahead starts reading those of the bytes [from, to) that are not in memory.
func (v *View) Ahead(from, to int, _ slice.Kind) {
	if s := v.file.spanOf(from, to); !v.file.has(s) {
		v.start(s)
	}
}

// Need waits for the bytes [from, to). Where misses follow each other closely, each reads twice as much
// as the last, up to limit.
func (v *View) Need(from, to, limit int) error {
	want := v.file.spanOf(from, to)
	if v.file.has(want) {
		return nil
	}
	v.session.pager.refresh()
	if err := v.await(want); err != nil || v.cached(want) {
		return err
	}
	v.start(v.widen(want, v.file.spanOf(from, max(to, limit)).to))
	return v.await(want)
}

// eachRead yields a span in parts that one read can take.
func (s span) eachRead(yield func(span) bool) {
	for step := longestRead >> pageBits; s.from < s.to && yield(span{s.from, min(s.from+step, s.to)}); {
		s.from += step
	}
}

func (v *View) cached(s span) bool {
	for part := range s.eachRead {
		if v.file.absent(part).len() > 0 {
			return false
		}
	}
	return true
}

func (v *View) widen(s span, limit int) span {
	const streams = 4 // such as a run's table, its leaves and two levels above them
	near := leastCost / 2 >> pageBits
	i := slices.IndexFunc(v.missed, func(last span) bool { return last.to < s.to && s.from <= last.to+near })
	if i >= 0 {
		s.to = max(s.to, min(s.from+2*v.missed[i].len(), s.from+longestRead>>pageBits, limit))
	}
	if i >= 0 || len(v.missed) == streams {
		v.missed = slices.Delete(v.missed, max(i, 0), max(i, 0)+1)
	}
	v.missed = append(v.missed, s)
	return s
}

// start queues reads for the pages that are neither in memory nor on their way.
func (v *View) start(s span) {
	for part := range s.eachRead {
		for _, r := range v.pending {
			if r.from <= part.from && part.from < r.to {
				part.from = min(r.to, part.to)
			}
		}
		if part.len() == 0 {
			continue
		}
		part = v.file.absent(part)
		if part.len() > 0 {
			v.pending = append(v.pending, v.session.queue(v.file, part))
		}
	}
}

func (s *Session) queue(f *File, pages span) *read {
	p, r := s.pager, &read{span: pages, done: make(chan struct{})}
	if s.cancel == nil {
		s.ctx, s.cancel = p.rt.WithTimeout(s.ctx, 1000*time.Hour)
	}
	ctx, cost := s.ctx, int64(max(leastCost, pages.len()<<pageBits))
	flow, born := s.task.Place()
	s.task.Bill(p.enqueue(cost))
	f.Retain()
	p.rt.Go(func() {
		defer close(r.done)
		defer f.Release()
		defer p.enqueue(-cost)
		r.err = p.gate.Acquire(ctx, flow, born, cost)
		if r.err != nil {
			return
		}
		defer p.gate.Release(flow, cost)
		rest := f.absent(pages) // another task may have read them meanwhile
		if rest.len() == 0 {
			return
		}
		r.began.Store(int64(p.rt.Now()) + 1)
		p.reads.Inc()
		p.bytes.Add(float64(rest.len() << pageBits))
		if err := p.timed(cost, func() error { return f.load(rest) }); err != nil {
			r.err = fmt.Errorf("%w of %s at offset %d: %w", ErrUnreadable, f.path, rest.from<<pageBits, err)
		}
	})
	return r
}

// await ends the pending reads that overlap a span.
func (v *View) await(s span) error {
	for {
		i := slices.IndexFunc(v.pending, func(r *read) bool { return r.overlaps(s) })
		if i < 0 {
			return nil
		}
		r := v.pending[i]
		v.pending = slices.Delete(v.pending, i, i+1)
		select {
		case <-r.done:
		default:
			if err := v.session.task.Park(func() error { return v.session.wait(r) }); err != nil {
				return err
			}
		}
		if r.err != nil {
			return r.err
		}
	}
}

func (s *Session) wait(r *read) error {
	rt := s.pager.rt
	for {
		began := time.Duration(r.began.Load())
		if s.pager.stalled() || began > 0 && rt.Now()-began >= s.pager.patience() {
			return ErrStalled
		}
		if err := rt.Wait(s.ctx, r.done, stallLimit/4); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
	}
}
