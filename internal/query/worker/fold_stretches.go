package worker

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// field is a series of a stretch's device: the one that is folded, an operand, or an ender.
type field struct {
	*home.View
	operand int
}

// add divides a series into stretches.
func (h *homeFold) add(shared *home.View) error {
	h.view = *shared
	view := &h.view
	if view.First > h.spec.Last() {
		return nil
	}
	fields := append(h.fields[:0], field{view, -1})
	h.kind.own, h.kind.tests = -1, h.plan.Tests(view.Series)
	for i, o := range h.plan.Operands {
		if o.Field == view.Series.Name {
			h.kind.own = i
		} else if id, ok := h.operandIDs[series.Series{Name: o.Field, Device: view.Series.Device}]; ok && h.views[id] != nil {
			fields = append(fields, field{h.views[id], i})
		}
	}
	if h.kind.hold = h.plan.Holds[view.Series.Name]; h.plan.CutsLines() {
		for _, name := range view.Series.Enders() {
			if ender := h.named[name]; ender != nil {
				fields = append(fields, field{ender, wire.Ender})
			}
		}
	}
	if h.plan.FindsCuts() && len(fields) == 1 && len(h.plan.Where) == 0 {
		return nil
	}
	if len(fields) > 1 || h.plan.Ordered() {
		return h.addInOrder(fields)
	}
	if h.plan.Stored() && h.spec.Aggregation.OnlyEnds() {
		h.ends.keep(view, h.plan.Functions, h.spec.Last())
	}
	// A series' runs and its head share no point, so each is a stretch, however they interleave.
	sent := h.batches.bytes
	h.refs, h.spans = h.refs[:0], h.spans[:0]
	h.kind.lone = h.kind.lone && !h.plan.Single() && !interleaves(view)
	for i := range view.Runs {
		h.addRun(view, &view.Runs[i])
	}
	h.addStored(view)
	switch {
	case !h.plan.Stored():
	case len(h.spans) == 0:
		h.quote.FromSlices++
	case h.batches.bytes == sent:
		h.quote.FromLevels++
	default:
		h.quote.FromBoth++
	}
	return h.addLoose(fields, view.First, h.spec.Last())
}

// interleaves reports whether any of a series' runs and its head overlap in time.
func interleaves(view *home.View) bool {
	for i, run := range view.Runs {
		if i > 0 && run.First <= view.Runs[i-1].Last || len(view.T) > 0 && view.T[0] <= run.Last && run.First <= view.T[len(view.T)-1] {
			return true
		}
	}
	return false
}

// within returns the span of a run in [first, last], and about how many points it has there.
func within(run *home.Run, first, last int64) stitch.Piece {
	p := stitch.Piece{First: max(run.First, first), Last: min(run.Last, last)}
	if p.First <= p.Last {
		share := (float64(uint64(p.Last-p.First)) + 1) / (float64(uint64(run.Last-run.First)) + 1)
		p.Count = min(run.Count, int64(float64(run.Count)*share)+2)
	}
	return p
}

// addRun notes what a level has of a run, and leaves to its holders any cell that the range or expiry cuts.
func (h *homeFold) addRun(view *home.View, run *home.Run) {
	first, last, level := view.First, h.spec.Last(), h.stored.level
	if run.Last < first || run.First > last {
		return
	}
	if view.Hidden.In(run.File.ID) != nil || !h.stored.has(run) {
		h.sendRun(view, run, first, last)
		return
	}
	from, to := run.First, run.Last
	if from < first {
		from = level.Edge(first)
	}
	if to > last {
		to = level.Edge(last+2) - level.Step() - 1
	}
	if from > to {
		h.sendRun(view, run, first, last)
		return
	}
	if run.First < first {
		h.sendRun(view, run, first, from-1)
	}
	if run.Last > last {
		h.sendRun(view, run, to+1, last)
	}
	h.refs, h.spans = append(h.refs, run.File), append(h.spans, within(run, from, to))
}

func (h *homeFold) sendRun(view *home.View, run *home.Run, first, last int64) {
	span := within(run, first, last)
	if span.Count == 0 {
		return
	}
	kind, patch := h.kind, h.patchOf(view.ID)
	kind.first, kind.last = first, last
	if holes := view.Hidden.In(run.File.ID); holes != nil {
		patch.Parts = []wire.PatchPart{{ID: view.ID, First: first, Runs: []uint32{0}, Holes: holes}}
	}
	h.batches.add(kind, []*cluster.FileRef{run.File}, &patch, span)
}

// addStored folds the spans from their levels. One whose level turns out to be lacking goes to its holders.
func (h *homeFold) addStored(view *home.View) {
	const readWork, cellsPerWork = 100, 4
	for _, span := range h.spans {
		size, _ := h.plan.Stretch(span.First, span.Last, span.Count)
		h.here.Add(h.plan.Lone(size, h.kind.lone))
		h.quote.Work += readWork + (span.Last-span.First)/h.stored.level.Step()/cellsPerWork + 4*h.plan.Touched(span.First, span.Last, span.Count)
	}
	defer clear(h.refs)
	if h.dry || len(h.spans) == 0 {
		return
	}
	pages := func(level levels.Level, first, last int64, visit func(int, int64, []byte)) {
		h.stored.sides.Read(h.ctx, h.foldTask, &h.sides, h.refs, view.ID, level, first, last, visit)
	}
	h.folder.Begin(h.kind.lone)
	h.EachStored(h.spec.Aggregation, h.stored.level, h.spans, pages, h.folder.Window, func(i int, whole bool) {
		if span := h.spans[i]; whole {
			h.folder.End()
		} else {
			h.sendRun(view, &home.Run{File: h.refs[i], First: span.First, Last: span.Last, Count: span.Count}, span.First, span.Last)
		}
		h.folder.Begin(h.kind.lone)
	})
}

// loose returns a field's unsealed points in [first, last], as a part with no runs.
func (f field) loose(first, last int64) wire.PatchPart {
	from := slice.Search(f.T, max(first, f.First))
	to, found := slices.BinarySearch(f.T, last)
	if found {
		to++
	}
	to = max(from, to)
	return wire.PatchPart{Operand: f.operand, ID: f.ID, First: f.First, T: f.T[from:to], V: f.V[from:to]}
}

// addLoose folds the unsealed points in [first, last].
func (h *homeFold) addLoose(fields []field, first, last int64) error {
	own := fields[0].loose(first, last)
	t := own.T
	for i := 1; i < len(fields) && len(t) == 0; i++ {
		if fields[i].operand == wire.Ender { // it cuts the line between two other stretches
			t = fields[i].loose(first, last).T
		}
	}
	if len(t) == 0 {
		return nil
	}
	size, work := h.plan.Stretch(t[0], t[len(t)-1], int64(len(t)))
	h.here.Add(h.plan.Lone(size, h.kind.lone))
	h.quote.Work += work
	if h.dry {
		return nil
	}
	if h.plan.Stored() && h.plan.Single() { // as for a fleet's last values, which cannot afford a patch each
		h.folder.Begin(false)
		h.folder.Points(t, own.V, 0, nil)
		h.folder.End()
		return nil
	}
	patch := h.patchOf(fields[0].ID)
	for _, f := range fields {
		patch.Parts = append(patch.Parts, f.loose(first, last))
	}
	return h.foldPatch(&wire.Batch{First: first, Last: last, Own: h.kind.own, Tests: h.kind.tests, Lone: h.kind.lone, Hold: h.kind.hold}, nil, &patch)
}

// fieldRun is a run of one of a stretch's fields.
type fieldRun struct {
	*home.Run
	field int
}

// addInOrder makes stretches that do not overlap: the runs of any of the fields that do, with the unsealed points among them,
// and the unsealed points between two such.
func (h *homeFold) addInOrder(fields []field) error {
	next, last := fields[0].First, h.spec.Last()
	var runs []fieldRun
	for k, f := range fields {
		for i := range f.Runs {
			if run := &f.Runs[i]; run.Last >= next && run.First <= last {
				runs = append(runs, fieldRun{run, k})
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b fieldRun) int { return cmp.Compare(a.First, b.First) })
	for len(runs) > 0 {
		n, from, to := 1, max(runs[0].First, next), runs[0].Last
		for ; n < len(runs) && runs[n].First <= to; n++ {
			to = max(to, runs[n].Last)
		}
		if from > next {
			if err := h.addLoose(fields, next, from-1); err != nil {
				return err
			}
		}
		h.sendRuns(fields, runs[:n], from, min(to, last))
		if to >= last {
			return nil
		}
		runs, next = runs[n:], to+1
	}
	return h.addLoose(fields, next, last)
}

func (h *homeFold) sendRuns(fields []field, runs []fieldRun, first, last int64) {
	patch := h.patchOf(fields[0].ID)
	for _, f := range fields {
		patch.Parts = append(patch.Parts, f.loose(first, last))
	}
	span := stitch.Piece{First: first, Last: last, Count: int64(len(patch.Parts[0].T))}
	if len(runs) == 1 && runs[0].field == 0 && !slices.ContainsFunc(patch.Parts, func(p wire.PatchPart) bool { return len(p.T) > 0 }) {
		h.sendRun(fields[0].View, runs[0].Run, fields[0].First, h.spec.Last())
		return
	}
	var files []*cluster.FileRef
	for _, run := range runs {
		at := slices.IndexFunc(files, func(f *cluster.FileRef) bool { return f.ID == run.File.ID })
		if at < 0 {
			at, files = len(files), append(files, run.File)
		}
		part := &patch.Parts[run.field]
		part.Runs, part.Holes = append(part.Runs, uint32(at)), append(part.Holes, fields[run.field].Hidden.In(run.File.ID)...)
		if run.field == 0 || part.Operand == wire.Ender {
			span.Count += within(run.Run, first, last).Count
		}
	}
	for _, part := range patch.Parts {
		if part.Operand == wire.Ender {
			span.Count += int64(len(part.T))
		}
	}
	if span.Count > 0 {
		kind := h.kind
		kind.first, kind.last = h.spec.Start, h.spec.Last()
		h.batches.add(kind, files, &patch, span)
	}
}
