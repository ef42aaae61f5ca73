package worker

import (
	"context"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/sides"
)

// drawing is a call that a replica makes to itself while it plans a chart on the grid. Each task draws the line of a
// series, which then goes to the gateway in place of the series' plan.
type drawing struct {
	workCall
	of     *describer // has the group's plan
	result *wire.Result
	views  []home.View
	lines  []line        // of each task
	copies []*cache.Copy // for each of Runs; nil if it is read from its file
	loans  []loan        // for the copies that have yet to come
}

type line struct {
	cache.Line
	plan *wire.SeriesPlan
}

// rest returns the part of the plan that has to be drawn.
func (l *line) rest(segments []stitch.Segment) (wire.SeriesPlan, stitch.Drawing) {
	p := wire.SeriesPlan{Segments: l.plan.Segments[l.Covered:], Runs: l.plan.Runs}
	for i := range l.Covered {
		p.Runs = p.Runs[l.plan.Segments[i].Runs:]
	}
	return p, stitch.Drawing{From: l.Kept, Segments: p.AppendSegments(segments[:0]), Keep: l.More}
}

// newDrawing makes the tasks for a group's plan, as far as their lines should fit in what the request allows. A drawing is
// never reused, since the goroutines of its crew may still be ending when it has run.
func (w *Worker) newDrawing(t *turn, of *describer, group cluster.GroupID, views []home.View, result *wire.Result) *drawing {
	d, spec, plan, room := &drawing{of: of, result: result, views: views}, of.spec, &of.plan, of.req.Draw
	d.workCall = workCall{WorkRequest: wire.WorkRequest{Files: plan.Files}, worker: w, turn: t, spec: spec, drawing: d}
	var segments []stitch.Segment
	bytes := min(spec.Points, chart.BudgetBytes) * stitch.PointBytes / 2
	if spec.Method == chart.M4 {
		bytes *= 3
	}
	most := min(len(plan.Series), 2*room/bytes)
	d.Tasks, d.lines = make([]wire.WorkTask, 0, most), make([]line, 0, most)
	for i := 0; i < len(plan.Series) && len(d.Tasks) < most; i++ {
		p := &plan.Series[i]
		l := line{w.cfg.Caches.Lines.Find(spec, group, p, plan.Files), p}
		rest, todo := l.rest(segments)
		segments = todo.Segments
		before, work := len(d.Runs), spec.DrawWork(&todo)
		if work > 0 && d.addRuns(p.ID, &rest, &room) {
			d.lines = append(d.lines, l)
			d.Tasks = append(d.Tasks, wire.WorkTask{ID: p.ID, Runs: len(d.Runs) - before, AtHome: true, Holes: p.Holes, Work: work, Bytes: bytes})
		}
	}
	return d
}

// addRuns adds those of a series' runs that have no level, unless one is neither here nor to be borrowed within room.
func (d *drawing) addRuns(series uint32, p *wire.SeriesPlan, room *int) bool {
	cfg, runs, loans, bytes := &d.worker.cfg, len(d.Runs), len(d.loans), 0
	for s, run := range p.RunsOf(false) {
		file := &d.Files[run]
		kept := cfg.Caches.Runs.Find(file, series)
		d.Runs, d.copies = append(d.Runs, run), append(d.copies, kept)
		if kept != nil || cfg.Store.Has(file.ID) {
			continue
		}
		l := loan{file: file, series: series, bytes: int(cache.RunBytes(s)), drawing: d, run: len(d.Runs) - 1}
		if d.loans, bytes = append(d.loans, l), bytes+l.bytes; bytes > *room || !d.worker.mayBorrow(&l) {
			d.Runs, d.copies, d.loans = d.Runs[:runs], d.copies[:runs], d.loans[:loans]
			return false
		}
	}
	*room -= bytes
	return true
}

// dropUnlent takes out the tasks that lack a run.
func (d *drawing) dropUnlent() {
	tasks, runs, from := 0, 0, 0
	for i, t := range d.Tasks {
		to, whole := from+t.Runs, true
		for ; len(d.loans) > 0 && d.loans[0].run < to; d.loans = d.loans[1:] {
			whole = whole && d.copies[d.loans[0].run] != nil
		}
		if whole {
			copy(d.Runs[runs:], d.Runs[from:to])
			copy(d.copies[runs:], d.copies[from:to])
			d.Tasks[tasks], d.lines[tasks], tasks, runs = t, d.lines[i], tasks+1, runs+t.Runs
		}
		from = to
	}
	d.Tasks = d.Tasks[:tasks]
}

// run draws the lines, and encodes the plan with them.
func (d *drawing) run(ctx context.Context) {
	plan, room := &d.of.plan, d.of.req.Draw
	if len(d.Tasks) > 0 {
		defer wire.Recycle(d.workCall.run(ctx))
	}
	left := len(plan.Series)
	for i := range d.Tasks {
		if r := &d.results[i]; r.Err == nil && len(r.Data) > 0 && len(r.Data) <= room {
			d.lines[i].plan.Replace(r.Data)
			room, left = room-len(r.Data), left-1
		}
	}
	if left == 0 {
		plan.Files = plan.Files[:0]
	}
	d.result.Data = wire.Borrow(plan)
}

// answer draws the line of a task. Its runs are those that have no level, and load reads a span of them and of the head.
func (d *drawing) answer(dst []byte, sh *shift, s *scratch, load func() error) ([]byte, error) {
	t, l := &d.Tasks[sh.task], &d.lines[sh.task]
	rest, todo := l.rest(s.segments)
	s.segments = todo.Segments
	defer func() { clear(s.refs) }()
	s.refs = s.refs[:0]
	for segment, run := range rest.RunsOf(true) {
		s.refs = append(s.refs, sides.Joined(&d.Files[run], segment.Joined))
	}
	dst, longer, err := s.Draw(dst, d.spec, &todo, d.pagesOf(sh, s), func(first, last int64) error {
		t.First, t.Last = first, last
		return load()
	})
	if longer != nil {
		d.worker.cfg.Caches.Lines.Extend(&l.Line, longer)
	}
	if l.Kept != nil {
		d.worker.resumed.Inc()
	}
	return dst, err
}

// mostWaitingBytes bounds the plans and unsealed points that one call holds while it borrows runs.
const mostWaitingBytes = 4 << 20

// drawings are those of one call. The ones that must borrow runs wait for each other, so that a holder is asked once.
type drawings struct {
	waiting []*drawing
	bytes   int // that those hold

	encoded [][]byte // the results, from package buffers
	widest  int
}

// add runs a drawing, now or later. It returns the describer for the next group.
func (all *drawings) add(ctx context.Context, d *drawing) *describer {
	if len(d.loans) == 0 {
		all.run(ctx, d)
		return d.of
	}
	next := d.of.handOver()
	if all.waiting, all.bytes = append(all.waiting, d), all.bytes+d.of.heldBytes(); all.bytes > mostWaitingBytes {
		all.finish(ctx)
	}
	return next
}

// finish runs the drawings that wait.
func (all *drawings) finish(ctx context.Context) {
	var loans []loan
	for _, d := range all.waiting {
		loans = append(loans, d.loans...)
	}
	borrow(ctx, loans)
	for _, d := range all.waiting {
		d.dropUnlent()
		all.run(ctx, d)
		d.of.release()
	}
	all.waiting, all.bytes = nil, 0
}

func (all *drawings) run(ctx context.Context, d *drawing) {
	d.run(ctx)
	all.encoded, all.widest = append(all.encoded, d.result.Data), max(all.widest, d.crew.widest)
}
