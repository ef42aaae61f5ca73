package stitch

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// Level returns the level that can serve the request, if there is one.
func (s *Spec) Level() (levels.Level, bool) {
	if s.Aggregation != nil {
		return levels.ForAggregation(s.Aggregation)
	}
	return levels.ForChart(s.Method, s.Step, s.Points)
}

// Segment is a span of a series that shares no time with the rest.
type Segment struct {
	Piece
	In      int  // the piece that it lies in
	Stored  bool // it is one run, which has the Spec's level, and nothing else
	Expired bool // that run has lost its start
	Joined  bool // it is a joined run, and may have its points in place of the level
}

// span is a Segment at work.
type span struct {
	Segment
	counted bool // Count is exact
	known   bool // its answer has come
	passed  bool // lttb-time leaves it to a detour
	asked   byte // what it is being asked
	answer  []byte
	points  columns // in place of an answer, if they were at hand
}

// Leveled is the Job of a chart or an aggregate of a series that has stored levels. One step asks a home replica for all
// of those, while the others ask the pieces for what lies around them. Whatever a level turns out to lack is asked of
// the pieces too, so levels change only the cost.
type Leveled struct {
	Chart // has the result, or works on all of the series if it has too few points to be sampled

	level  levels.Level
	all    []Piece
	spans  []span
	began  bool
	done   bool
	lacked bool  // a level was not found
	spare  int64 // raw points that may still travel
	aside  []stretch
	gapJob *Gaps
	gaps   []chart.Gap
	err    error
	detours
	kept *Kept // what a drawing goes on from, before its spans; picks then has the open points

	prepared bool
	ahead    Round // the steps that Prepare has found
}

// rawAllowance is how many raw points of a series may travel for each of its chart's. Runs that are too short for levels
// and the head have about a third of that.
const rawAllowance = 5

// NewLeveled returns the Job for a request that has a Level. The pieces are made of the segments.
func NewLeveled(spec *Spec, pieces []Piece, segments []Segment) *Leveled {
	c := &Leveled{Chart: Chart{spec: spec}, all: slices.Clone(pieces), spans: make([]span, 0, len(segments)+1), spare: rawAllowance * int64(min(spec.Points, 1<<20))}
	c.level, _ = spec.Level()
	for _, s := range segments {
		if s.Stored {
			c.addStored(s)
		} else {
			c.addPlain(s)
		}
	}
	return c
}

// addPlain joins neighbours that one step can read.
func (c *Leveled) addPlain(s Segment) {
	s.Stored = false
	if n := len(c.spans); n > 0 && !c.spans[n-1].Stored && c.spans[n-1].In == s.In {
		into := &c.spans[n-1]
		into.Last, into.Count, into.Excess = s.Last, into.Count+s.Count, into.Excess+s.Excess
		into.Exact = into.Exact && s.Exact
		into.counted = into.Exact
		return
	}
	c.spans = append(c.spans, span{Segment: s, counted: s.Exact})
}

// addStored leaves to the pieces any cell of a run that the range or expiry cuts.
func (c *Leveled) addStored(s Segment) {
	first, last := s.First, s.Last
	if s.Expired || first == c.spec.Start {
		first = c.level.Edge(first)
	}
	if last == c.spec.Last() {
		last = c.level.Edge(last+2) - c.level.Step() - 1
	}
	part := func(first, last int64) Segment {
		part := s
		part.Piece = s.clip(first, last)
		return part
	}
	switch {
	case first > last:
		c.addPlain(s)
	case c.level.Kind() == levels.Picks: // a Line passes over that cell itself
		c.spans = append(c.spans, span{Segment: s, counted: s.Exact})
	default:
		if first > s.First {
			c.addPlain(part(s.First, first-1))
		}
		c.spans = append(c.spans, span{Segment: part(first, last), counted: s.Exact && first == s.First && last == s.Last})
		if last < s.Last {
			c.addPlain(part(last+1, s.Last))
		}
	}
}

// StoredSpans yields the first time of each segment that the Stored step is about.
func (c *Leveled) StoredSpans(yield func(first int64) bool) {
	for i := range c.spans {
		if c.spans[i].Stored && !yield(c.spans[i].First) {
			return
		}
	}
}

// Prepare does the work of the next Ask, which after the first round is most of a chart's. Several Jobs may do so at once.
func (c *Leveled) Prepare() {
	c.Ask(&c.ahead)
	c.prepared = true
}

// Ask implements Job.
func (c *Leveled) Ask(r *Round) {
	if c.prepared {
		r.Steps, c.ahead.Steps, c.prepared = append(r.Steps, c.ahead.Steps...), nil, false
		return
	}
	for asked := len(r.Steps); len(r.Steps) == asked; {
		if !c.done {
			c.askSpans(r)
		}
		c.aside = slices.DeleteFunc(c.aside, func(s stretch) bool { return !s.ask(r) })
		if len(r.Steps) > asked || c.done {
			return
		}
		c.advance()
	}
}

// storedStep is the Number of the Stored step.
const storedStep = -1

func (c *Leveled) askSpans(r *Round) {
	if !c.began {
		c.began = true
		c.askStored(r)
		c.guessDetour()
	}
	for i := len(c.spans) - 1; i >= 0; i-- { // raw points are worth most at the live end
		s := &c.spans[i]
		likely := s.Count - s.Excess
		switch {
		case s.Stored || s.passed:
			if s.counted || s.Stored && !s.Expired {
				continue
			}
			s.asked = opCount
			r.add(s.In, 0, 0, r.begin(opCount))
		case s.known:
			continue
		case c.spec.Method == chart.M4:
			columns := min(float64(uint64(s.Last-s.First))/float64(c.spec.Step)+1, float64(s.Count))
			s.asked = opChart
			r.add(s.In, int(WalkWork(columns, float64(likely))), int(4*columns), append(r.begin(opChart), byte(whole)))
		case likely <= c.spare:
			most := min(s.Count, c.spare)
			s.asked, c.spare = opRaw, c.spare-most
			r.add(s.In, rawWork(likely), int(likely/2), appendInts(r.begin(opRaw), 0, most))
		default:
			s.passed, i = true, i+1
			continue
		}
		step := &r.Steps[len(r.Steps)-1]
		step.For, step.Number, step.Span = c, i, &s.Piece
	}
}

func (c *Leveled) askStored(r *Round) {
	runs, raw := 0, int64(0)
	for i := range c.spans {
		if s := &c.spans[i]; s.Stored {
			runs, raw = runs+1, raw+s.Count
		}
	}
	if runs == 0 {
		return
	}
	// The pages may move what the picks of the pieces would have.
	cells, limit := float64(uint64(c.spec.End-c.spec.Start))/float64(c.level.Step()), c.spec.WholeBytes(raw, runs+1)
	cells = min(cells, float64(raw/16))
	work, points := int(cells/16), int(cells/2)
	if c.spec.Method == chart.M4 {
		points = int(cells)
	}
	question := appendInts(r.buf, int64(c.firstChoice()), limit)
	for i := range c.spans {
		if s := &c.spans[i]; s.Stored {
			question = appendTime(appendTime(question, s.First), s.Last)
		}
	}
	r.add(0, work+8*runs, points+24*runs, question)
	step := &r.Steps[len(r.Steps)-1]
	step.Stored, step.For, step.Number = true, c, storedStep
}

// firstChoice returns the level to look for first. A series that may be too short to be sampled needs all its points.
func (c *Leveled) firstChoice() levels.Level {
	likely, joined := int64(0), false
	for i := range c.spans {
		s := &c.spans[i]
		likely, joined = likely+s.Count-s.Excess, joined || s.Joined
	}
	if joined && likely/2 <= int64(c.spec.Points) {
		return levels.Raw
	}
	return c.level
}

// Accept implements Job.
func (c *Leveled) Accept(number int, answer []byte) error {
	r := read(answer)
	if number == storedStep {
		for i := range c.spans {
			if s := &c.spans[i]; s.Stored {
				c.acceptStored(s, r)
			}
		}
		return r.end()
	}
	switch s := &c.spans[number]; s.asked {
	case opCount:
		s.Count, s.Excess, s.counted = r.int64(), 0, true
	default:
		s.Count, s.Excess, s.counted = r.int64(), 0, true
		points := r.packed()
		s.answer, s.known = points, s.asked == opChart || int64(points.Len()) == s.Count
		s.passed = !s.known
	}
	return r.end()
}

func (c *Leveled) acceptStored(s *span, r *reader) {
	has := r.int()
	s.Stored, s.known, s.answer, c.lacked = has == hasLevel, has != hasNothing, r.Take(r.int()), c.lacked || has == hasNothing
	if has == hasPoints {
		points := read(s.answer)
		s.Count, s.Excess, s.counted = points.int64(), 0, true
		if s.answer = points.packed(); points.end() != nil {
			r.Fail()
		}
	}
}

// leveledScratch is what a Leveled needs only while it works on its answers.
type leveledScratch struct {
	line   levels.Line
	points columns
	packed []byte
}

var spareLeveled = sync.Pool{New: func() any { return new(leveledScratch) }}

// advance is called when every step is answered. It ends the Job, or gives it more to ask.
func (c *Leveled) advance() {
	s := spareLeveled.Get().(*leveledScratch)
	defer spareLeveled.Put(s)
	if c.spec.Method == chart.M4 {
		var raw int64
		s.packed, raw = c.appendColumns(s.packed[:0], s)
		c.finish(s, raw, c.spec.gapsInLevels())
	} else {
		c.walk(s)
	}
	c.done = c.done || c.err != nil
}

// appendPoints appends what is known of a span that is not Stored.
func (c *Leveled) appendPoints(t []int64, v []float64, s *span) ([]int64, []float64) {
	if s.answer == nil {
		return append(t, s.points.t...), append(v, s.points.v...)
	}
	return compact.Points(s.answer).AppendTo(t, v, c.spec.origin())
}

// gapsInLevels reports whether gaps are wanted, and only those that a level tells of.
func (s *Spec) gapsInLevels() bool { return uint64(s.GapNanos) >= s.Step }

// finish takes the chart from s.packed, and asks the pieces for its gaps unless those are known.
func (c *Leveled) finish(s *leveledScratch, raw int64, gapsKnown bool) {
	c.phase, c.pieces, c.done = gathering, []piece{{Piece: Piece{Count: raw}, final: slices.Clone(s.packed)}}, true
	if !gapsKnown {
		c.askGaps()
	}
}

func (c *Leveled) askGaps() {
	if c.spec.GapNanos > 0 && c.gapJob == nil {
		c.gapJob = NewGaps(c.spec, c.all)
		c.aside = append(c.aside, stretch{job: c.gapJob, pieces: c.all})
	}
}

// Err implements Liner.
func (c *Leveled) Err() error { return c.err }

// Gaps implements GapFinder.
func (c *Leveled) Gaps() ([]chart.Gap, bool) {
	if c.gapJob != nil {
		return c.gapJob.Gaps()
	}
	return c.gaps, len(c.gaps) <= c.spec.MaxGaps
}

// Detoured reports whether the pieces had to stand in for a level, or to sample any of an lttb-time chart.
func (c *Leveled) Detoured() bool { return c.taken > 0 || c.lacked }
