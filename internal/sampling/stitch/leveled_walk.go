package stitch

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/sampling/levels"
)

// An lttb-time chart follows the stored links for as long as they hold. Where they do not, as at late points, deletes
// or an expired start, it takes a detour: the pieces sample a stretch from the latest pick on, as for the tail of a
// Refresh, and the links are taken up again from the last pick that the stretch's end cannot have changed.

const (
	// detourCells is how far the first detour goes past its obstacle. Each further one goes twice as far.
	detourCells = 12
	mostDetours = 4 // the last goes to the end of the range
)

// detours is the part of a Leveled that walks.
type detours struct {
	picks  columns // that are sure
	detour *Chart  // which goes on from them
	final  bool    // and to the end of the range
	taken  int
}

// guessDetour saves a round where a chart is sure to begin with a detour.
func (c *Leveled) guessDetour() {
	if s := &c.spans[0]; c.level.Kind() == levels.Picks && s.Stored && s.Expired {
		c.takeDetour(c.level.Edge(s.First) + detourCells*c.level.Step() - 1)
	}
}

func (c *Leveled) takeDetour(last int64) {
	c.taken++
	if c.taken == mostDetours {
		last = math.MaxInt64
	}
	c.detour, c.final = new(Chart), last >= c.spec.Last()
	s, shape := clip(nil, c.all, c.spec.Start, last), sampled
	if n := c.picks.len(); n > 0 {
		s, shape = clip(s.pieces[:0], c.all, c.picks.t[n-1], last), resumed
		s.pieces = c.spec.skipAnchorCell(s.pieces, c.picks.t[n-1])
	}
	c.detour.init(c.spec, s.pieces, strategyFor(s), shape)
	s.job = c.detour
	c.aside = append(c.aside, s)
}

// endDetour adds the picks of the detour that has ended, and reports whether they end the chart.
func (c *Leveled) endDetour() bool {
	t, v := c.detour.Result(nil, nil)
	from, to := min(c.picks.len(), 1), len(t) // a resumed walk begins with its anchor
	if !c.final {
		to = c.spec.surePicks(t)
	}
	if to > 1 {
		c.picks = columns{append(c.picks.t, t[from:to]...), append(c.picks.v, v[from:to]...)}
	}
	c.detour = nil
	return c.final
}

func (c *Leveled) walk(s *leveledScratch) {
	raw, whole := c.readLine(s)
	if c.err != nil {
		return
	}
	few := raw <= int64(c.spec.Points)
	if few && !c.takeAll(s) {
		c.sampleWhole()
		return
	}
	if few || c.walkOn(s) {
		s.packed = c.spec.appendLine(s.packed[:0], s.points.t, s.points.v)
		c.finish(s, raw, whole && c.spec.gapsInLevels())
		return
	}
	c.picks = columns{append(c.picks.t[:0], s.points.t...), append(c.picks.v[:0], s.points.v...)}
	stuck := c.spans[0].First
	if n := c.picks.len(); n > 0 {
		stuck = c.picks.t[n-1]
	}
	c.takeDetour(s.line.Detour(stuck, detourCells<<c.taken))
	if !whole {
		c.askGaps()
	}
}

func (c *Leveled) hasAllPoints() bool {
	return c.kept == nil && !slices.ContainsFunc(c.spans, func(s span) bool { return s.Stored || !s.known })
}

// takeAll follows readLine for a series that is too short to be sampled. It puts the raw points in s.points, if all are at hand.
func (c *Leveled) takeAll(s *leveledScratch) bool {
	if !c.hasAllPoints() {
		return false
	}
	s.points = columns{s.points.t[:0], s.points.v[:0]}
	for i := range c.spans {
		s.points.t, s.points.v = c.appendPoints(s.points.t, s.points.v, &c.spans[i])
	}
	c.addGaps(&s.line)
	return true
}

// walkOn puts in s.points the picks that are sure, and all that follow from them. It reports whether that is the chart.
func (c *Leveled) walkOn(s *leveledScratch) bool {
	done := c.detour != nil && c.endDetour()
	s.points = columns{append(s.points.t[:0], c.picks.t...), append(s.points.v[:0], c.picks.v...)}
	if !done {
		s.points.t, s.points.v, done = s.line.Walk(s.points.t, s.points.v)
	}
	if done {
		c.addGaps(&s.line)
	}
	return done
}

func (c *Leveled) addGaps(line *levels.Line) {
	for _, gap := range line.Gaps() {
		if c.spec.gapsInLevels() && uint64(gap.AfterT-gap.BeforeT) > uint64(c.spec.GapNanos) {
			c.gaps = append(c.gaps, gap)
		}
	}
}

// readLine fills s.line. It returns the number of raw points, and whether none is left to a detour.
func (c *Leveled) readLine(s *leveledScratch) (raw int64, whole bool) {
	s.line.Reset(c.level)
	whole = true
	final := len(c.spans) - 1
	for final >= 0 && c.spans[final].Count == 0 {
		final--
	}
	if c.kept != nil {
		raw = c.kept.raw
		s.line.Resume(c.kept.rest, final < 0)
	}
	for i := 0; i < len(c.spans) && c.err == nil; i++ {
		span, n := &c.spans[i], int64(0)
		switch {
		case span.Stored:
			n, c.err = s.line.AddPages(span.answer, levels.Span{First: span.First, Last: span.Last, Expired: span.Expired, Final: i == final})
		case span.known:
			s.points.t, s.points.v = c.appendPoints(s.points.t[:0], s.points.v[:0], span)
			s.line.AddPoints(s.points.t, s.points.v)
		case span.Count > 0:
			s.line.AddUnknown(span.First, span.Last)
			whole = false
		}
		if span.counted {
			n = span.Count
		}
		raw += n
	}
	return raw, whole
}

// sampleWhole leaves the chart to the pieces.
func (c *Leveled) sampleWhole() {
	s := stretch{job: &c.Chart, pieces: c.all}
	c.init(c.spec, c.all, strategyFor(s), whole)
	c.aside, c.done, c.taken = append(c.aside, s), true, c.taken+1
	c.askGaps()
}
