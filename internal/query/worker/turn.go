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
}

func (w *Worker) turnOf(t wire.Ticket) *turn {
	return &turn{rt: w.rt, cores: w.cores, flow: admission.Flow{Client: t.Client, Class: admission.Class(t.Class)}, born: w.rt.Now() - t.Age}
}

// run calls f once a core is free, unless ctx ends first.
func (t *turn) run(ctx context.Context, f func() error) error {
	asked := t.rt.Now()
	if err := t.cores.Acquire(ctx, t.flow, t.born, 1); err != nil {
		return err
	}
	defer t.cores.Release(t.flow, 1) // also when a mapped page cannot be read, which panics
	began := t.rt.Now()
	t.waited.Add(int64(began - asked))
	defer func() { t.used.Add(int64(t.rt.Now() - began)) }()
	return f()
}

// reply is for a request that ran in width goroutines.
func (t *turn) reply(results []wire.Result, width int) *wire.Reply {
	return &wire.Reply{Results: results, Used: time.Duration(t.used.Load()), Waited: time.Duration(t.waited.Load() / int64(max(1, width)))}
}
