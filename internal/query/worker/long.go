package worker

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/query/wire"
)

// longTask is a part of a fold or of a scan, which runs by itself and may take long. It is a paged.Task.
type longTask struct {
	worker *Worker
	ctx    context.Context
	core   core
	far    bool       // it reads offloaded slices
	place  *gate.Gate // that it has passed, if any
}

// newLongTask takes its place among the tasks of its call.
func (w *Worker) newLongTask(ctx context.Context, t *turn, place int) longTask {
	return longTask{worker: w, ctx: ctx, core: core{turn: t, late: time.Duration(place)}}
}

// widthFor returns how many of a call's long tasks should run at once.
func (w *Worker) widthFor(tasks int, far bool) int {
	if w.cfg.Store.Cold() || far { // most will be waiting for their reads
		return min(tasks, w.cfg.Tasks/2)
	}
	return min(tasks, w.cfg.Cores)
}

func (t *longTask) Place() (admission.Flow, time.Duration) {
	return t.core.turn.flow, t.core.turn.born + t.core.late
}

func (t *longTask) Bill(disk time.Duration)      { t.core.turn.disk.Add(int64(disk)) }
func (t *longTask) Park(wait func() error) error { return t.core.park(t.ctx, wait) }

// onCore calls f on a core, as one of the node's open tasks.
func (t *longTask) onCore(f func() error) error {
	if err := t.takePlace(); err != nil {
		return err
	}
	defer t.leavePlace()
	return t.core.run(t.ctx, func() (err error) {
		defer t.worker.contain(&err)
		return f()
	})
}

func (t *longTask) takePlace() error {
	places, turn := t.worker.placesFor(t.far), t.core.turn
	err := places.Acquire(t.ctx, turn.flow, turn.born, 1)
	if err == nil {
		t.place = places
	}
	return err
}

func (t *longTask) leavePlace() {
	if t.place != nil {
		t.place.Release(t.core.turn.flow, 1)
		t.place = nil
	}
}

// giveWay lets other queries have the core, once the task has had a turn.
func (t *longTask) giveWay() error {
	if t.worker.rt.Now()-t.core.on.Began < wire.WorkTime(wire.ChunkWork) {
		return nil
	}
	return t.core.without(t.ctx, t.ctx.Err)
}
