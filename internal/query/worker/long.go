package worker

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/query/wire"
)

// longTask is a part of a fold or of a scan, which runs by itself and may take long. It is a paged.Task.
type longTask struct {
	worker *Worker
	ctx    context.Context
	core   core
}

// newLongTask takes its place among the tasks of its call.
func (w *Worker) newLongTask(ctx context.Context, t *turn, place int) longTask {
	return longTask{w, ctx, core{turn: t, late: time.Duration(place)}}
}

// widthFor returns how many of a call's long tasks should run at once.
func (w *Worker) widthFor(tasks int) int {
	if w.cfg.Store.Cold() { // most will be waiting for the disk
		return min(tasks, w.cfg.Tasks/2)
	}
	return min(tasks, w.cfg.Cores)
}

func (t *longTask) Place() (admission.Flow, time.Duration) {
	return t.core.turn.flow, t.core.turn.born + t.core.late
}

func (t *longTask) Bill(disk time.Duration)      { t.core.turn.disk.Add(int64(disk)) }
func (t *longTask) Park(wait func() error) error { return t.core.without(t.ctx, wait) }

// onCore calls f on a core, as one of the node's open tasks.
func (t *longTask) onCore(f func() error) error {
	w, turn := t.worker, t.core.turn
	if err := w.open.Acquire(t.ctx, turn.flow, turn.born, 1); err != nil {
		return err
	}
	defer w.open.Release(turn.flow, 1)
	return t.core.run(t.ctx, func() (err error) {
		defer w.contain(&err)
		return f()
	})
}

// giveWay lets other queries have the core, once the task has had a turn.
func (t *longTask) giveWay() error {
	if t.worker.rt.Now()-t.core.on.Began < wire.WorkTime(wire.ChunkWork) {
		return nil
	}
	return t.core.without(t.ctx, t.ctx.Err)
}
