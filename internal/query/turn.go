package query

import (
	"context"
	"sync/atomic"
	"time"
)

// turn is one request's claim on this node's cores.
type turn struct {
	*Engine
	flow   flowKey
	born   time.Duration // when its query began
	waited atomic.Int64  // for a core, summed over its goroutines
}

func (e *Engine) turnOf(t ticket) *turn {
	return &turn{Engine: e, flow: flowKey{t.Client, class(t.Class)}, born: e.rt.Now() - t.Age}
}

// run calls f once a core is free, unless ctx ends first.
func (t *turn) run(ctx context.Context, f func() error) error {
	asked := t.rt.Now()
	if err := t.cores.acquire(ctx, t.flow, t.born, 1, nil); err != nil {
		return err
	}
	defer t.cores.release(t.flow, 1) // also when a mapped page cannot be read, which panics
	t.waited.Add(int64(t.rt.Now() - asked))
	return f()
}

// reply is for a request that ran in width goroutines.
func (t *turn) reply(results []result, width int) *reply {
	return &reply{results: results, waited: time.Duration(t.waited.Load() / int64(max(1, width)))}
}
