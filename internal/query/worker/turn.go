package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/query/wire"
)

// turn is one request's claim on this node's cores.
type turn struct {
	rt     sched.Runtime
	cores  *admission.Gate
	flow   admission.Flow
	born   time.Duration // when its query began
	waited atomic.Int64  // for a core, summed over its goroutines
	used   atomic.Int64  // on a core, likewise
	reads  atomic.Int64  // see paged.Task.Bill
}

func (w *Worker) turnOf(t wire.Ticket) *turn {
	return &turn{rt: w.rt, cores: w.cores, flow: admission.Flow{Client: t.Client, Class: admission.Class(t.Class)}, born: w.rt.Now() - t.Age}
}

func (t *turn) acquire(ctx context.Context, gate *admission.Gate) error {
	asked := t.rt.Now()
	err := gate.Acquire(ctx, t.flow, t.born, 1)
	t.waited.Add(int64(t.rt.Now() - asked))
	return err
}

func (t *turn) takeCore(ctx context.Context) error {
	err := t.acquire(ctx, t.cores)
	if err == nil {
		t.used.Add(-int64(t.rt.Now()))
	}
	return err
}

func (t *turn) leaveCore() {
	t.used.Add(int64(t.rt.Now()))
	t.cores.Release(t.flow, 1)
}

// run calls f once a core is free, unless ctx ends first.
func (t *turn) run(ctx context.Context, f func() error) error {
	if err := t.takeCore(ctx); err != nil {
		return err
	}
	defer t.leaveCore() // also when a mapped page cannot be read, which panics
	return f()
}

// pause gives up the core that run holds, for as long as wait takes.
func (t *turn) pause(wait func() error) error {
	t.leaveCore()
	err := wait()
	_ = t.takeCore(context.Background()) // that context never ends
	return err
}

// reply is for a request that ran in width goroutines.
func (t *turn) reply(results []wire.Result, width int) *wire.Reply {
	return &wire.Reply{
		Results: results, Used: time.Duration(t.used.Load()), Reads: t.reads.Load(),
		Waited: time.Duration(t.waited.Load() / int64(max(1, width))),
	}
}
