package worker

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// drawing is a call that a replica makes to itself while it plans a chart on the grid. Each task draws the line of a
// series that needs nothing from another node. The line then goes to the gateway in place of the series' plan.
type drawing struct {
	workCall
	views  []home.View
	series []*wire.SeriesPlan // of each task
}

// newDrawing makes the tasks for a group's plan, as far as their lines should fit in so many bytes. A drawing is never
// reused, since the goroutines of its crew may still be ending when it has run.
func (w *Worker) newDrawing(t *turn, spec *stitch.Spec, plan *wire.GroupPlan, views []home.View, room int) *drawing {
	d := &drawing{views: views}
	d.workCall = workCall{WorkRequest: wire.WorkRequest{Files: plan.Files}, worker: w, turn: t, spec: spec, drawing: d}
	var segments []stitch.Segment
	var here []bool
	bytes := min(spec.Points, chart.BudgetBytes) * stitch.PointBytes / 2
	if spec.Method == chart.M4 {
		bytes *= 3
	}
	d.Tasks = make([]wire.WorkTask, 0, min(len(plan.Series), 2*room/bytes))
	for i := 0; i < len(plan.Series) && len(d.Tasks) < cap(d.Tasks); i++ {
		p := &plan.Series[i]
		segments = p.AppendSegments(segments[:0])
		work, raw := spec.DrawWork(segments)
		if work == 0 {
			continue
		}
		before := len(d.Runs)
		d.Runs = slices.AppendSeq(d.Runs, p.RunsOf(false))
		if len(d.Runs) > before {
			// Short runs have no levels. A replica that is often asked for them keeps copies.
			here = w.cfg.Caches.Runs.Visit(here[:0], p, plan.Files, raw)
			if slices.Contains(here, false) || !d.hasCopies(p.ID, d.Runs[before:]) {
				d.Runs = d.Runs[:before]
				continue
			}
		}
		d.series = append(d.series, p)
		d.Tasks = append(d.Tasks, wire.WorkTask{ID: p.ID, Runs: len(d.Runs) - before, AtHome: true, Holes: p.Holes, Work: work, Bytes: bytes})
	}
	w.cfg.Caches.Runs.Fetch(w.cfg.Peers.Idlest)
	return d
}

// hasCopies reports whether no file would have to be fetched, as for a holder that has lost its own.
func (d *drawing) hasCopies(series uint32, runs []uint32) bool {
	cfg := &d.worker.cfg
	return !slices.ContainsFunc(runs, func(run uint32) bool {
		return cfg.Caches.Runs.Find(&d.Files[run], series) == nil && !cfg.Store.Has(d.Files[run].ID)
	})
}

// run draws the lines, and puts them in the plan. It returns the buffers that they lie in.
func (d *drawing) run(ctx context.Context, plan *wire.GroupPlan, room int) [][]byte {
	if len(d.Tasks) == 0 {
		return nil
	}
	buffers, left := d.workCall.run(ctx), len(plan.Series)
	for i, p := range d.series {
		if r := &d.results[i]; r.Err == nil && len(r.Data) > 0 && len(r.Data) <= room {
			p.Replace(r.Data)
			room, left = room-len(r.Data), left-1
		}
	}
	if left == 0 {
		plan.Files = plan.Files[:0]
	}
	return buffers
}

// answer draws the line of a task. Its runs are those that have no level, and load reads a span of them and of the head.
func (d *drawing) answer(dst []byte, sh *shift, s *scratch, load func() error) ([]byte, error) {
	t, p := &d.Tasks[sh.task], d.series[sh.task]
	s.segments = p.AppendSegments(s.segments[:0])
	defer func() { clear(s.refs) }()
	return s.Draw(dst, d.spec, s.segments, d.pagesOf(sh, s, p.RunsOf(true)), func(first, last int64) error {
		t.First, t.Last = first, last
		return load()
	})
}
