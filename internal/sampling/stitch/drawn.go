package stitch

import (
	"sort"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A home replica has a series' levels and its head, and most often that is all that a chart on the grid needs. It then
// draws the line at once, as a Leveled would, and no Job has to ask anything.

// drawnAllowance is how many raw points a replica reads for each point of a line that it draws.
const drawnAllowance = 4 * rawAllowance

// MayDraw reports whether a replica may be able to draw the request's lines.
func (s *Spec) MayDraw() bool {
	_, leveled := s.Level()
	return leveled && s.Aggregation == nil && chart.Past(s.Start, s.Step) == 0 && chart.Past(s.End, s.Step) == 0 && (s.GapNanos == 0 || s.gapsInLevels())
}

// Drawing is a series of a request that MayDraw.
type Drawing struct {
	From     *Kept     // may be nil
	Segments []Segment // those after it
	// Keep is how many of those are to join the kept line. They must end with a point, and the range must not cut the last.
	Keep int
}

// DrawWork returns the Work of a drawing. It is zero if that is not worth trying.
func (s *Spec) DrawWork(d *Drawing) int {
	segments, from, work, raw := d.Segments, s.Start, 0, int64(0)
	if d.From != nil {
		from, work = d.From.last, 100
	}
	for i := range segments {
		switch g := &segments[i]; {
		case g.Expired:
			return 0
		case g.Stored:
			work += 16
		default:
			raw += g.Count - g.Excess
		}
	}
	if work == 0 || raw/drawnAllowance > int64(s.Points) {
		return 0
	}
	return work + int(min(uint64(s.End-from)/s.Step, 1<<30))/2 + rawWork(raw)
}

// Draw appends the line of a drawing that has DrawWork, or nothing if its levels fall short. It also returns a longer line
// to keep, or nil. The source's runs are the Stored segments, and load must Reset w.Part to a span of the others.
func (w *Worker) Draw(dst []byte, spec *Spec, d *Drawing, source PageSource, load func(first, last int64) error) (_ []byte, longer *Kept, _ error) {
	if found, err := w.readSpans(spec, d, source, load); !found {
		return dst, nil, err
	}
	s := spareLeveled.Get().(*leveledScratch)
	defer spareLeveled.Put(s)
	c := &w.leveled
	all, from, spans := c.spans, d.From, c.spans
	if n := sort.Search(len(all), func(i int) bool { return all[i].In > 0 }); n > 0 {
		c.resume(from, all[:n])
		if longer = c.keep(s); longer != nil {
			from, spans = longer, all[n:]
		}
	}
	c.resume(from, spans)
	line, raw, done := c.draw(dst, s)
	if c.spans, c.kept = all, nil; !done {
		return dst, longer, nil // a Leveled will meet any error again, and report it
	}
	dst = appendInts(line, raw, int64(len(c.gaps)))
	for _, gap := range c.gaps {
		dst = appendPoints(dst, sample.Point{T: gap.BeforeT, V: gap.BeforeV}, sample.Point{T: gap.AfterT, V: gap.AfterV})
	}
	return dst, longer, nil
}

// readSpans gives w.leveled a drawing's spans, with their pages or points. Those to keep lie in piece 0, and the others in 1.
func (w *Worker) readSpans(spec *Spec, d *Drawing, source PageSource, load func(first, last int64) error) (found bool, _ error) {
	c, stored := &w.leveled, &w.stored
	*c = Leveled{Chart: Chart{spec: spec}, spans: c.spans[:0], gaps: c.gaps, detours: detours{picks: c.picks}}
	c.level, _ = spec.Level()
	stored.runs = stored.runs[:0]
	for i, s := range d.Segments {
		s.In = min(1, max(0, i+1-d.Keep))
		if s.Stored {
			c.addStored(s)
			stored.add(s.First, s.Last)
		} else {
			c.addPlain(s)
		}
	}
	if len(stored.runs) > 0 {
		stored.collectChart(c.firstChoice(), c.level, source)
	}
	w.times, w.values = w.times[:0], w.values[:0]
	for i, runs := 0, stored.runs; i < len(c.spans); i++ {
		s, from := &c.spans[i], len(w.times)
		switch {
		case !s.Stored:
			if err := load(s.First, s.Last); err != nil {
				return false, err
			}
			w.times, w.values = w.Part.AppendPoints(w.times, w.values, 0, w.Part.Len())
			if err := w.Part.Err(); err != nil {
				return false, err
			}
		case runs[0].found():
			s.answer, runs = runs[0].pages[0], runs[1:]
			continue
		case runs[0].isRaw() && w.addRaw(&runs[0]):
			s.Stored, runs = false, runs[1:]
		default:
			return false, nil
		}
		s.Count, s.counted, s.known, s.points = int64(len(w.times)-from), true, true, spec.enough(w.times[from:], w.values[from:])
	}
	return true, nil
}

// enough reduces raw points, in place, to those that a chart on the grid needs.
func (s *Spec) enough(t []int64, v []float64) columns {
	if s.Method == chart.M4 {
		t, v = levels.Columns(t, v, s.Step)
	}
	return columns{t, v}
}

// draw appends the chart's points, if that takes no detour.
func (c *Leveled) draw(dst []byte, s *leveledScratch) (line []byte, raw int64, done bool) {
	if c.spec.Method == chart.M4 {
		line, raw = c.appendColumns(dst, s)
		return line, raw, c.err == nil
	}
	raw, _ = c.readLine(s)
	if few := raw <= int64(c.spec.Points); c.err != nil || few && !c.takeAll(s) || !few && !c.walkOn(s) {
		return dst, raw, false
	}
	out := c.beginLine(dst)
	out.Add(s.points.t, s.points.v)
	return out.End(), raw, true
}

// Drawn is a line that Worker.Draw has made, as a Job that is done.
type Drawn struct {
	Chart
	piece [1]piece
	gaps  []chart.Gap
}

// NewDrawn checks a line, and keeps it.
func NewDrawn(spec *Spec, line []byte) (*Drawn, error) {
	d, r := new(Drawn), read(line)
	d.Chart, d.piece[0].final = Chart{spec: spec, phase: gathering, pieces: d.piece[:]}, r.packed()
	d.piece[0].Count = r.int64()
	for n := r.int(); n > 0 && !r.Bad; n-- {
		before, after := r.point(), r.point()
		d.gaps = append(d.gaps, chart.Gap{BeforeT: before.T, AfterT: after.T, BeforeV: before.V, AfterV: after.V})
	}
	return d, r.end()
}

// Gaps implements GapFinder.
func (d *Drawn) Gaps() ([]chart.Gap, bool) { return d.gaps, len(d.gaps) <= d.spec.MaxGaps }
