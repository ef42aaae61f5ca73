// Package sim runs protocol code deterministically: one seed decides the order of goroutines, the
// time, and what the network and the disks do. docs/internals/simulation.md says how to use it.
package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

// maxInstantSteps is how many steps may run without the clock moving before that counts as a busy loop.
const maxInstantSteps = 2_000_000

// World is a set of processes on one virtual clock. Exactly one of their goroutines runs at a time.
type World struct {
	Rand *rand.Rand

	now       time.Duration
	timers    timerHeap
	serial    uint64
	runnable  []step
	current   *task
	spare     []*task
	processes []*Process
	main      *Process
	trace     uint64
	steps     int64
	failure   error
}

// step is a goroutine to resume, or a function that does not block.
type step struct {
	process *Process
	task    *task
	call    func()
}

// NewWorld returns a World that the seed determines.
func NewWorld(seed uint64) *World {
	w := &World{Rand: rand.New(rand.NewPCG(seed, 0x5ead11e))}
	w.main = w.NewProcess()
	return w
}

// Now is the virtual time.
func (w *World) Now() time.Duration { return w.now }

// Main is the process of Run's function. It alone may wait on channels of other processes.
func (w *World) Main() *Process { return w.main }

// Between returns a random duration in [low, high].
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Rand.Int64N(int64(high-low)+1))
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Failf ends the run with an error, once the present step is over. The first failure counts.
func (w *World) Failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

// Note mixes a value into Result.Trace.
func (w *World) Note(value uint64) { w.trace = (w.trace ^ value) * 0x100000001b3 }

// Steps counts the times that a goroutine has been resumed or a message delivered.
func (w *World) Steps() int64 { return w.steps }

// Run runs the world until main returns or anything fails or panics, and then ends every process.
func (w *World) Run(main func()) error {
	finished := false
	w.main.Go(func() {
		main()
		finished = true
	})
	for instant := 0; !finished && w.failure == nil; {
		if len(w.runnable) == 0 {
			if !w.fireTimer(&instant) {
				w.Failf("deadlock: nothing can run")
			}
			continue
		}
		instant++
		if instant > maxInstantSteps {
			w.Failf("busy loop: time does not advance")
		}
		w.runStep()
	}
	for len(w.processes) > 0 {
		w.processes[0].Kill()
	}
	for _, t := range w.spare {
		t.stop()
	}
	return w.failure
}

func (w *World) fireTimer(instant *int) bool {
	if len(w.timers) == 0 {
		return false
	}
	t := heap.Pop(&w.timers).(*timer)
	if t.at > w.now {
		w.now, *instant = t.at, 0
	}
	t.fire()
	return true
}

func (w *World) runStep() {
	i, last := 0, len(w.runnable)-1
	if last > 0 {
		i = w.Rand.IntN(last + 1)
	}
	s := w.runnable[i]
	w.runnable[i], w.runnable[last] = w.runnable[last], step{}
	w.runnable = w.runnable[:last]
	switch p := s.process; {
	case p.dead:
	case p.paused:
		p.held = append(p.held, s)
	default:
		w.steps++
		w.Note(uint64(w.now) + p.id)
		if s.task != nil {
			w.resume(s.task)
		} else {
			w.guard(s.call)
		}
		p.poll()
		if p != w.main {
			w.main.poll()
		}
	}
}

// after calls fire, outside any process, once d has passed.
func (w *World) after(d time.Duration, fire func()) *timer {
	w.serial++
	t := &timer{at: w.now + max(d, 0), serial: w.serial, fire: fire}
	heap.Push(&w.timers, t)
	return t
}

func (w *World) cancel(t *timer) {
	if t != nil && t.index >= 0 {
		heap.Remove(&w.timers, t.index)
	}
}

type timer struct {
	at     time.Duration
	serial uint64
	fire   func()
	index  int // in the heap, or -1
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(x any) {
	t := x.(*timer)
	t.index, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], -1
	return t
}
