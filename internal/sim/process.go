package sim

import (
	"context"
	"errors"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

// Epoch is the wall time at which every World begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// errKilled is the panic that unwinds the goroutines of a killed process.
var errKilled = errors.New("the simulated process was killed")

// Process is one run of one program, and its sched.Runtime.
type Process struct {
	// Skew is added to the wall clock.
	Skew time.Duration
	// Cores, if set, makes computing take time.
	Cores *Cores

	world        *World
	id           uint64
	born         time.Duration
	paused, dead bool
	tasks        []*task // all that have not returned
	waiting      []*task
	held         []step // what became runnable during a pause
}

// task is a coroutine. It runs one function after another, which saves growing a new stack for each.
type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
	run   func() // nil when it is spare

	process *Process
	ch      <-chan struct{}
	ctx     context.Context
	done    <-chan struct{}
	timer   *timer
	result  error
	ran     time.Duration // on Cores
}

// NewProcess returns a process with no goroutines.
func (w *World) NewProcess() *Process {
	w.serial++
	p := &Process{world: w, id: w.serial, born: w.now}
	w.processes = append(w.processes, p)
	return p
}

// Now implements sched.Runtime.
func (p *Process) Now() time.Duration { return p.world.now - p.born }

// Wall implements sched.Runtime.
func (p *Process) Wall() time.Time { return Epoch.Add(p.world.now + p.Skew) }

// Rand implements sched.Runtime.
func (p *Process) Rand() uint64 { return p.world.Rand.Uint64() }

// Go implements sched.Runtime.
func (p *Process) Go(f func()) {
	if p.dead {
		return
	}
	w := p.world
	var t *task
	if last := len(w.spare) - 1; last >= 0 {
		t, w.spare = w.spare[last], w.spare[:last]
	} else {
		t = new(task)
		t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			for t.yield = yield; ; {
				w.guard(t.run)
				t.run = nil
				if !yield(struct{}{}) {
					return
				}
			}
		})
	}
	t.run, t.process = f, p
	p.tasks = append(p.tasks, t)
	w.runnable = append(w.runnable, step{process: p, task: t})
}

// guard turns a panic into the run's failure.
func (w *World) guard(f func()) {
	defer func() {
		if p := recover(); p != nil && p != any(errKilled) {
			w.Failf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	f()
}

func (w *World) resume(t *task) {
	w.current = t
	t.next()
	w.current = nil
	if p := t.process; t.run == nil {
		i := slices.Index(p.tasks, t)
		p.tasks = slices.Delete(p.tasks, i, i+1)
		w.spare = append(w.spare, t)
	}
}

// call runs f, which must not block, as a step of this process.
func (p *Process) call(f func()) {
	p.world.runnable = append(p.world.runnable, step{process: p, call: f})
}

// Wait implements sched.Runtime. It always lets other goroutines run.
func (p *Process) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	w, t := p.world, p.world.current
	if p.dead {
		panic(errKilled)
	}
	if t == nil || t.process != p {
		panic("sim: Wait was called outside a goroutine of its process")
	}
	locks.CheckNoneHeld()
	t.ch, t.ctx, t.done, t.timer = ch, ctx, ctx.Done(), nil
	if limit != sched.Forever {
		t.timer = w.after(limit, func() {
			i := slices.Index(p.waiting, t)
			p.waiting = slices.Delete(p.waiting, i, i+1)
			p.wake(t, sched.ErrTimeout)
		})
	}
	p.waiting = append(p.waiting, t)
	if !t.yield(struct{}{}) {
		panic(errKilled)
	}
	return t.result
}

// poll wakes the goroutines whose wait is over. Only a step of the process can have ended one.
func (p *Process) poll() {
	kept := p.waiting[:0]
	for _, t := range p.waiting {
		if received(t.ch) {
			p.wake(t, nil)
		} else if received(t.done) {
			p.wake(t, t.ctx.Err())
		} else {
			kept = append(kept, t)
		}
	}
	p.waiting = kept
}

func received(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}

func (p *Process) wake(t *task, result error) {
	p.world.cancel(t.timer)
	t.result, t.ctx = result, nil
	p.world.runnable = append(p.world.runnable, step{process: p, task: t})
}

// Sleep waits for d.
func (p *Process) Sleep(d time.Duration) { _ = p.Wait(context.Background(), nil, max(d, 0)) }

// WithTimeout implements sched.Runtime.
func (p *Process) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(ctx)
	t := p.world.after(limit, func() { p.call(func() { cancel(context.DeadlineExceeded) }) })
	return deadlineContext{inner}, func() {
		p.world.cancel(t)
		cancel(nil)
	}
}

type deadlineContext struct{ context.Context }

func (c deadlineContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// Pause freezes the process, as SIGSTOP does. Its clock runs on.
func (p *Process) Pause() { p.paused = true }

// Resume ends a Pause.
func (p *Process) Resume() {
	p.world.runnable = append(p.world.runnable, p.held...)
	p.paused, p.held = false, nil
}

// Dead reports whether the process was killed.
func (p *Process) Dead() bool { return p.dead }

// Kill ends the process, from another one. What its deferred calls do reaches no disk and no network.
func (p *Process) Kill() {
	if p.dead {
		return
	}
	w := p.world
	p.dead = true
	w.processes = slices.DeleteFunc(w.processes, func(q *Process) bool { return q == p })
	for _, t := range p.tasks {
		w.cancel(t.timer)
		t.stop()
	}
	p.tasks, p.waiting, p.held = nil, nil, nil
}

// Do runs f in the process and waits for it, from the World's main process. It returns false if the
// process dies or limit passes first; f may then still be running.
func (p *Process) Do(limit time.Duration, f func()) bool {
	done, finished := sched.NewSignal(), false
	p.Go(func() {
		defer done.Notify()
		f()
		finished = true
	})
	return !p.dead && p.world.main.Wait(context.Background(), done, limit) == nil && finished
}
