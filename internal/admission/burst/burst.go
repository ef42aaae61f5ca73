// Package burst lets work use half of whatever limits it, be that a disk, a link or the cores, without knowing their speeds.
//
// Work runs flat out for a moment, in as many streams as the hardware takes without building a queue, and then all of it
// rests for as long. Streams that rested one by one would fill each other's gaps.
package burst

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// MostStreams bounds the steps that run at once.
	MostStreams = 16
	// length is how long a burst goes on starting steps.
	length = 100 * time.Millisecond
	// mostQueue is how much longer a step may take than it does alone. Requests wait in the same queues.
	mostQueue = 50 * time.Millisecond
	// longestRest keeps an outage from being paid for as work.
	longestRest = 5 * time.Second
)

// Gate is safe for concurrent use.
type Gate struct {
	rt   sched.Runtime
	rest func(time.Duration)

	mu      locks.Mutex[Gate]
	waiting []*Stream // the next is first
	tickets uint64
	width   int
	running int
	resting bool
	limited bool          // it has met a queue, and so grows by single streams
	alone   time.Duration // a step's mean time when the width was last 1

	// Of this burst.
	worked, counted time.Duration // for how long any step ran, as of when
	steps, inSteps  time.Duration // how many have ended, and their time
}

// New returns a Gate that calls rest after each burst. That must wait for at least as long as it is told.
func New(rt sched.Runtime, rest func(time.Duration)) *Gate {
	return &Gate{rt: rt, rest: rest, width: 1}
}

// Stream is a piece of work in short steps.
type Stream struct {
	gate    *Gate
	rank    int
	ticket  uint64
	granted sched.Signal
	inStep  bool
	began   time.Duration
}

// Begin waits until a stream may take its first step. The lowest rank, from zero, goes first. If it succeeds, End must follow.
func (g *Gate) Begin(ctx context.Context, rank int) (*Stream, error) {
	g.mu.Lock()
	g.tickets++
	s := &Stream{gate: g, rank: rank, ticket: g.tickets, granted: sched.NewSignal()}
	g.mu.Unlock()
	return s, s.Next(ctx)
}

// Next ends a step, and waits until the next may begin. That is before any new stream, so that few are unfinished.
func (s *Stream) Next(ctx context.Context) error {
	g := s.gate
	g.mu.Lock()
	if s.inStep {
		s.leave()
		s.rank = -1
	}
	at, _ := slices.BinarySearchFunc(g.waiting, s, compare)
	g.waiting = slices.Insert(g.waiting, at, s)
	g.advance()
	g.mu.Unlock()
	err := g.rt.Wait(ctx, s.granted, sched.Forever)
	if err != nil {
		s.End()
	}
	return err
}

func compare(a, b *Stream) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.ticket, b.ticket))
}

// End may be called more than once.
func (s *Stream) End() {
	g := s.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if s.inStep {
		s.leave()
	} else if at, found := slices.BinarySearchFunc(g.waiting, s, compare); found {
		g.waiting = slices.Delete(g.waiting, at, at+1)
	}
	s.granted = sched.NewSignal() // a grant may have come too late
	g.advance()
}

// leave, count, advance and adapt need g.mu.
func (s *Stream) leave() {
	g := s.gate
	g.count()
	g.running, g.steps, g.inSteps, s.inStep = g.running-1, g.steps+1, g.inSteps+g.counted-s.began, false
}

func (g *Gate) count() {
	now := g.rt.Now()
	if g.running > 0 && !g.resting {
		g.worked += now - g.counted
	}
	g.counted = now
}

// advance starts the steps that may start, or the rest. That waits for most steps, but not for a slow peer's.
func (g *Gate) advance() {
	g.count()
	switch {
	case g.resting:
	case g.worked < length:
		for ; g.running < g.width && len(g.waiting) > 0; g.waiting = g.waiting[1:] {
			s := g.waiting[0]
			s.inStep, s.began = true, g.counted
			g.running++
			s.granted.Notify()
		}
	case g.running <= g.width/8:
		g.adapt()
		worked := g.worked
		g.resting, g.worked, g.steps, g.inSteps = true, 0, 0, 0
		g.rt.Go(func() {
			g.rest(min(worked, longestRest))
			g.mu.Lock()
			defer g.mu.Unlock()
			g.count()
			g.resting = false
			g.advance()
		})
	}
}

func (g *Gate) adapt() {
	if g.steps == 0 {
		return
	}
	mean := g.inSteps / g.steps
	if g.width == 1 {
		g.alone = mean
	}
	if mean > g.alone+mostQueue {
		g.width, g.limited = g.width/2, true
	} else if len(g.waiting) > 0 && g.limited {
		g.width = min(g.width+1, MostStreams)
	} else if len(g.waiting) > 0 {
		g.width = min(2*g.width, MostStreams)
	}
}
