package stitch

import (
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// A refresh samples only the two ends of a series, and keeps what the client holds between them:
//
//	held     |x  x  x  M  x  x  x  x  x  x  x  x  A  x  x  x|
//	new         |o  o  M  .  .  .  .  .  .  .  .  A  o  o  o  o|
//	             front    kept                       tail
//
// The front is walked from the new first point until it meets a mark M. The tail is resumed from a mark A, whose
// pick no change can have reached. Whatever cannot be shown to hold is left to a Chart. docs/internals/refresh.md has the proof.

const (
	// sureCells is how many cells are hardly ever all empty.
	sureCells = 8
	// usualCells is how far nearly all fronts go.
	usualCells = 64
	// mostCells is how far any front goes in one step.
	mostCells = 4096
	endWork   = 60 // of either end, as Step.Work
)

// Follows reports whether the cells of a held answer are those of this one, and its range no later.
func (s *Spec) Follows(held *chart.Basis) bool {
	if held.Method != s.Method || held.Points != s.Points || held.GapNanos != s.GapNanos || held.Start > s.Start || held.End > s.End {
		return false
	}
	if s.Step != 0 || held.Step != 0 {
		return s.Step == held.Step
	}
	span := uint64(s.End - s.Start)
	switch s.Method {
	case chart.LTTBTime:
		return timeGrid(s).length == timeGrid(&Spec{Start: held.Start, End: held.End, Points: held.Points}).length
	case chart.M4:
		hi, lo := bits.Mul64(uint64(s.Start-held.Start), uint64(s.Points))
		return uint64(held.End-held.Start) == span && bits.Rem64(hi, lo, span) == 0
	}
	return false
}

// Change is a held line, and how much of it still holds.
type Change struct {
	*chart.HeldLine
	// The front will probably read only before FrontTo. The tail reads from TailFrom on.
	FrontTo, TailFrom int64

	anchor int64 // the mark from which the tail is sampled
	doubt  int64 // the first time that the held line says nothing sure about
}

// ChangeOf takes a time before which the series has the points that it had for the held line, less some of its
// first. It reports false if there is nothing to keep. The held line's answer must be one that s Follows.
func (s *Spec) ChangeOf(held *chart.HeldLine, unchangedBefore int64) (Change, bool) {
	marks := held.Marks
	if len(marks) == 0 {
		return Change{}, false
	}
	g, walks := timeGrid(s), s.walks(held)
	c := Change{HeldLine: held, FrontTo: s.cellStart(g, usualCells), doubt: min(unchangedBefore, marks[len(marks)-1])}
	for i := len(marks) - 1; i >= 0 && marks[i] >= s.Start; i-- {
		c.anchor = marks[i]
		if c.anchor >= unchangedBefore {
			continue
		}
		c.TailFrom = c.anchor
		if s.Method == chart.M4 {
			c.TailFrom = s.cellStart(g, g.cell(c.anchor))
		}
		if !walks {
			return c, true
		}
		// The anchor looked ahead to the next bucket, which must end before the doubt. tailHolds makes sure.
		if doubt := g.cell(c.doubt); i > 0 && i < len(marks)-1 && (g.cell(marks[i+1]) < doubt || g.cell(c.anchor)+sureCells < doubt) {
			return c, true
		}
	}
	return c, false
}

// walks reports whether each of a held line's picks depends on the one before.
func (s *Spec) walks(held *chart.HeldLine) bool { return s.Method != chart.M4 && !held.RawPoints }

// cellStart returns where a cell begins, within the range.
func (s *Spec) cellStart(g grid, cell int64) int64 {
	if cell == 0 {
		return s.Start
	}
	if cell < 0 || cell > g.cell(s.End-1) {
		return s.End
	}
	var one [1]int64
	return g.appendStarts(one[:0], cell-1, cell)[0]
}

// Refresh is the Job of finding how one series' chart differs from a held line.
type Refresh struct {
	spec   *Spec
	pieces []Piece
	change Change

	front   front
	tail    Chart
	gaps    *Gaps
	further *Chart // of the front, where that leaves the first piece
	tries   int
	running []stretch

	// The usual refresh needs no more memory than this.
	inline struct {
		running [3]stretch
		pieces  [4]Piece
		tail    [1]piece
	}

	asked, failed bool
}

// Start begins the Job, or begins it again.
func (f *Refresh) Start(spec *Spec, pieces []Piece, c Change) {
	*f = Refresh{spec: spec, change: c}
	f.pieces, f.tail.pieces = append(f.inline.pieces[:0], pieces...), f.inline.tail[:0]
	f.front = front{Refresh: f}
	f.running = append(f.inline.running[:0], stretch{job: &f.front, pieces: f.pieces})
	tail := clip(f.pieces[len(pieces):], f.pieces, c.TailFrom, spec.Last())
	f.failed = len(tail.pieces) == 0
	if f.failed {
		return
	}
	if spec.GapNanos > 0 {
		f.gaps = NewGaps(spec, tail.pieces)
		f.running = append(f.running, stretch{f.gaps, tail.first, tail.pieces})
	}
	shape := allRaw
	if spec.Method == chart.M4 {
		shape = sampled
	} else if !c.RawPoints {
		shape, tail.pieces = resumed, spec.skipAnchorCell(tail.pieces, c.anchor)
	}
	f.tail.init(spec, tail.pieces, strategyFor(tail), shape)
	tail.job = &f.tail
	f.running = append(f.running, tail)
}

// Ask implements Job.
func (f *Refresh) Ask(r *Round) {
	for asked := len(r.Steps); len(f.running) > 0 && !f.failed; {
		still := f.running[:0]
		for _, s := range f.running {
			if s.ask(r) {
				still = append(still, s)
			}
		}
		f.running = still
		if len(r.Steps) > asked {
			return
		}
		f.goFurther()
	}
}

// Accept implements Job. All its steps are for other Jobs.
func (*Refresh) Accept(int, []byte) error { return errMalformed }

// goFurther samples a longer start of the series, across pieces, if the front has not ended in the last.
func (f *Refresh) goFurther() {
	s, g := f.spec, timeGrid(f.spec)
	if f.further != nil {
		f.front.t, f.front.v = f.further.Result(nil, nil)
		f.front.trim()
	} else if f.front.packed.Len() > 0 {
		return
	}
	f.failed = len(f.front.t) == 0
	if f.failed || f.front.ended {
		return
	}
	limit := s.cellStart(g, g.cell(f.front.t[0])+1)
	if s.Method != chart.M4 {
		// Each try takes several rounds, so it passes two marks.
		marks := f.frontMarks()
		next, _ := slices.BinarySearch(marks, f.front.t[len(f.front.t)-1]+1)
		f.failed = next == len(marks) || f.tries == len(marks)
		if f.failed {
			return
		}
		limit = s.cellStart(g, g.cell(marks[min(next+1, len(marks)-1)])+sureCells)
	}
	more := clip(nil, f.pieces, s.Start, limit-1)
	f.further, f.tries = new(Chart), f.tries+1
	f.further.init(s, more.pieces, strategyFor(more), sampled)
	more.job = f.further
	f.running = append(f.running, more)
}

// frontMarks returns the marks that the front may meet: those after the held first point, up to the middle of the
// range. Beyond it, sampling the whole series costs less than going on.
func (f *Refresh) frontMarks() []int64 {
	middle := f.spec.Start + int64(uint64(f.spec.End-f.spec.Start)/2)
	n, _ := slices.BinarySearch(f.change.Marks, min(f.change.anchor, middle)+1)
	return f.change.Marks[min(1, n):n]
}

// Len returns at least the number of points in the Result.
func (f *Refresh) Len() int {
	if f.failed {
		return 0
	}
	return f.front.packed.Len() + f.front.len() + f.tail.Len()
}

// Result returns the patched line once the Job is done, less its series and the held line's index. Its points are
// appended to t and v, which must be empty. If it returns false, the series must be sampled whole.
func (f *Refresh) Result(line *chart.Line, patch *chart.Patch, t []int64, v []float64) bool {
	if f.failed {
		return false
	}
	s, raw := f.spec, int64(0)
	for i := range f.pieces {
		raw += f.pieces[i].Count
	}
	front := columns{append(t, f.front.t...), append(v, f.front.v...)}
	if f.front.packed != nil {
		front.t, front.v = f.front.packed.AppendTo(t, v, s.origin())
	}
	t, v = f.tail.Result(front.t[front.len():], front.v[front.len():])
	if !f.tailHolds(t) || t[0] < front.t[front.len()-1] || s.Method != chart.M4 && f.change.RawPoints != (raw <= int64(s.Points)) {
		return false
	}
	var gaps []chart.Gap
	if f.gaps != nil {
		var ok bool
		gaps, ok = f.gaps.Gaps()
		if !ok {
			return false
		}
	}
	line.RawPoints, line.T, line.V, line.Gaps, line.Patch = raw, front.t, front.v, gaps, patch
	patch.Until, patch.T, patch.V = t[0], t[1:], v[1:]
	return true
}

// tailHolds reports whether the tail begins at a held point that a fresh chart has too.
func (f *Refresh) tailHolds(t []int64) bool {
	switch {
	case len(t) == 0:
		return false
	case f.spec.Method == chart.M4:
		return t[0] <= f.change.anchor
	case f.change.RawPoints:
		return t[0] == f.change.anchor && int64(len(t)) == f.tail.RawPoints()
	}
	g := timeGrid(f.spec)
	return t[0] == f.change.anchor && len(t) > 2 && g.cell(t[1]) < g.cell(min(f.change.doubt, t[len(t)-1]))
}

// front is the Job of sampling the start of the first piece, and of counting the pieces whose count is not known.
type front struct {
	*Refresh
	columns
	ended bool // its points are those of a fresh chart, and the held ones follow
	// packed stands for the columns if the first piece has ended the front.
	packed compact.Points
}

// Ask implements Job.
func (f *front) Ask(r *Round) {
	if f.asked {
		return
	}
	f.asked = true
	question := appendFlag(r.begin(opFront), f.change.RawPoints)
	if f.spec.walks(f.change.HeldLine) {
		for _, t := range f.change.Marks[:1+len(f.frontMarks())] {
			question = appendTime(question, t)
		}
	}
	r.add(0, endWork, 8, question)
	for i := 1; i < len(f.pieces); i++ {
		if !f.pieces[i].Exact {
			r.add(i, 0, 0, r.begin(opCount))
		}
	}
}

// Accept implements Job.
func (f *front) Accept(piece int, answer []byte) error {
	r := read(answer)
	f.pieces[piece].Count, f.pieces[piece].Excess = r.int64(), 0
	if piece == 0 {
		var picks compact.Points
		picks, f.ended = r.packed(), r.flag()
		if f.ended {
			f.packed = picks
		} else {
			f.columns = f.spec.decode(picks, new(pickArena))
		}
	}
	return r.end()
}

// trim keeps, of the chart of a start of the series, the picks that the rest cannot change, up to a mark if they meet one.
func (f *front) trim() {
	f.ended = f.spec.Method == chart.M4 || len(f.t) == 0
	if f.ended {
		return
	}
	marks, n := f.frontMarks(), 1
	for sure := f.spec.surePicks(f.t); !f.ended && n < sure; n++ {
		_, f.ended = slices.BinarySearch(marks, f.t[n])
	}
	f.columns = f.slice(0, n)
}
