package stitch

import (
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// An m4 chart is its spans' columns, one after the other. A stored page that is a whole part of the encoded line goes into it
// as it is. The others are decoded, and joined to their neighbours.

// appendColumns appends the points of an m4 chart, and returns the number of raw points.
func (c *Leveled) appendColumns(dst []byte, s *leveledScratch) (_ []byte, raw int64) {
	out := c.beginLine(dst)
	t, v, raw := c.addColumns(&out, s, false)
	out.Add(t, v)
	return out.End(), raw
}

// addColumns adds the spans' columns up to the last page that passes, and returns the others. goesOn says that more may follow.
func (c *Leveled) addColumns(out *compact.Parts, s *leveledScratch, goesOn bool) (t []int64, v []float64, raw int64) {
	cuts, g := compact.CutsOf(c.spec.Method, c.spec.Step), timeGrid(c.spec)
	t, v = append(s.points.t[:0], c.picks.t...), append(s.points.v[:0], c.picks.v...)
	if c.kept != nil {
		raw = c.kept.raw
	}
	written := 0 // of t and v
	join := func(seam int) {
		if seam > written && seam < len(t) {
			t, v = mergeColumn(g, t, v, seam)
		}
	}
	for i := 0; i < len(c.spans) && c.err == nil; i++ {
		span, n := &c.spans[i], int64(0)
		if span.Stored {
			n, c.err = levels.EachExtremes(c.level, span.answer, span.First, span.Last, func(page levels.ExtremesPage) {
				seam := len(t)
				if !c.isPart(i, &page, cuts) || goesOn && i == len(c.spans)-1 && page.Last >= span.Last {
					t, v = page.AppendTo(t, v, span.First, span.Last)
					join(seam)
					return
				}
				out.Add(t[written:], v[written:])
				out.Pass(page.Encoded(), page.Origin)
				if c.spec.GapsInPicks() {
					t, v = page.AppendTo(t, v, span.First, span.Last)
				}
				written = len(t)
			})
		} else {
			seam := len(t)
			t, v = c.appendPoints(t, v, span)
			join(seam)
		}
		if span.counted {
			n = span.Count
		}
		raw += n
	}
	if uint64(c.level.Step()) < c.spec.Step {
		t, v = levels.Columns(t, v, c.spec.Step)
	}
	if c.spec.GapsInPicks() {
		c.gaps = append(c.gaps, c.spec.GapsBetween(t, v)...)
	}
	s.points = columns{t, v}
	return t[written:], v[written:], raw
}

// isPart reports whether a page of span i has just the points that the chart has between two cuts.
func (c *Leveled) isPart(i int, page *levels.ExtremesPage, cuts compact.Cuts) bool {
	span, from := &c.spans[i], c.spec.Start
	if span.Expired {
		from = span.First
	}
	first, last := max(span.First, page.Origin), min(span.Last, page.Last)
	return cuts != 0 && uint64(c.level.Step()) == c.spec.Step && page.Within(from, c.spec.Last()) && cuts.Together(first, last) &&
		(c.kept == nil || !cuts.Together(c.kept.last, first)) &&
		(i == 0 || !cuts.Together(c.spans[i-1].Last, first)) && (i == len(c.spans)-1 || !cuts.Together(last, c.spans[i+1].First))
}
