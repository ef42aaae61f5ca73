package guess

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// rival holds another column of times against the row's own, in every row. If they differ, some values may go with that one.
type rival struct {
	counted  bool // it holds times as numbers, or under the time's own heading
	leads    bool // it stands amid values, and is headed as the time of the next
	seen     bool
	likeness detail
	clocked  bool       // some cell has a time of day
	peak     *peakTimes // if it is headed as the time of the last column's extreme
	differs  int        // the first line
}

// observeRival sees a row whose time is when, after the column has.
func (g *guesser) observeRival(c *column, r *reader.Row, when string) {
	if (c.last != parse.Text || c.times == 0) && !c.counted || c.differs > 0 && c.peak == nil {
		return
	}
	cell := r.Cell(c.index)
	own, ok := g.times.Glance(cell)
	if clock, alone := parse.Clock(cell); alone && c.leads {
		if whole, _ := g.times.Glance(when); whole.Clock > 0 && (clock.Clock-whole.Clock).Abs()%(15*time.Minute) >= time.Minute {
			c.differs = r.Line
		}
	}
	if !ok {
		return
	}
	best := g.time.Columns()[0]
	if !c.seen {
		c.seen, c.likeness = true, g.detail(c.index)
		if c.likeness >= g.detail(best) || g.sample.count(c.index, isFilled) == 0 && own.HasClock {
			c.likeness = withZone
		}
	}
	c.clocked = c.clocked || own.HasClock || own.Clock > 0
	if c.peak != nil {
		whole, _ := g.times.Glance(when)
		c.peak.observe(whole, own)
	}
	if c.differs == 0 && !g.agree(cell, r.Cell(best), c.likeness) {
		c.differs = r.Line
	}
}

// checkRivals fails if another column has other times, unless the user or the file has chosen, or no values can go with it.
func (g *guesser) checkRivals(columns []*column) error {
	best := g.time.Columns()[0]
	for _, c := range columns {
		if c.differs > 0 && !g.isIndex(best) && (c.counted || c.holdsTimes() && len(g.TimeColumns) == 0) && (!c.clocked || !g.isAside(c, best)) {
			return fmt.Errorf("%s %d: %w", g.file.Unit, c.differs, g.differentTimes(best, c.index))
		}
	}
	return nil
}

func (g *guesser) differentTimes(best, other int) error {
	return ask.For("--time-column", g.name(best), fmt.Errorf("the columns %q and %q hold different times: pass --time-column with the one that says when a row was measured, "+
		"by its heading or like %s%d, and --skip-column for any values that go with another", g.name(best), g.name(other), mapping.Unnamed, other+1))
}

// isAside reports whether a column beside a logger's own time, which comes first, says when something else happened. It does if
// it is the time of an extreme, or if it stands outside the values and is named for none of them.
func (g *guesser) isAside(of *column, best int) bool {
	column, heading := of.index, g.headings[of.index]
	if best != 0 || !rowTimeHeading.MatchString(g.headings[best]) || isRowTime(heading) {
		return false
	}
	values := g.where(func(c int) bool {
		return c != column && g.columns[c].Role == mapping.Value
	})
	return campbellTime.MatchString(heading) || of.peak != nil && of.peak.holds() || len(values) == 0 ||
		(column < values[0] || column > values[len(values)-1]) && !slices.ContainsFunc(values, func(c int) bool { return g.isNamedFor(column, c) })
}

// peakTimes tells the times of an extreme, which keep to their rows' intervals, from those of a clock of its own, which takes even steps.
type peakTimes struct {
	row, own            parse.Stamp // the latest
	rowStep, ownStep    time.Duration
	moves, strays, even int
}

var peakWord = regexp.MustCompile(`^(t?(max|min)(imum)?|peak|gust|high(est)?|low(est)?)$`)

// newPeakTimes returns nil unless a column is headed as the time of an extreme in the column before it.
func (g *guesser) newPeakTimes(column int) *peakTimes {
	words := wordsOf(g.headings[column])
	names := func(other int) bool {
		return other >= 0 && other < len(g.headings) && g.isNamedFor(column, other) &&
			!slices.ContainsFunc(wordsOf(g.headings[other]), func(word string) bool { return !slices.Contains(words, word) })
	}
	if !slices.ContainsFunc(words, peakWord.MatchString) || !names(column-1) || names(column+1) {
		return nil
	}
	return new(peakTimes)
}

func (p *peakTimes) observe(row, own parse.Stamp) {
	apart := func(a, b parse.Stamp) time.Duration { // in either order of day and month
		return min(a.Instant().Sub(b.Instant()).Abs(), a.Swapped().Instant().Sub(b.Swapped().Instant()).Abs())
	}
	p.rowStep = cmp.Or(apart(row, p.row), p.rowStep)
	if step := apart(own, p.own); step > 0 && p.own.Year != 0 { // the extreme of a day so far stays until it is beaten
		p.moves, p.strays, p.even = p.moves+1, p.strays+oneIf(apart(row, own) > p.rowStep+p.rowStep/2), p.even+oneIf(step == p.ownStep)
		p.ownStep = step
	}
	p.row, p.own = row, own
}

func (p *peakTimes) holds() bool { return 5*p.strays <= p.moves && 2*p.even <= p.moves }

// campbellTime matches the heading that a Campbell logger gives to the time of a maximum or a minimum.
var campbellTime = regexp.MustCompile(`_TM[xn](\(\d+\))?$`)

// isRowTime reports whether a heading is that of a row's time, less any number that tells it from its twins.
func isRowTime(heading string) bool {
	return rowTimeHeading.MatchString(strings.TrimRight(heading, "0123456789._ "))
}

// isNamedFor reports whether a column's heading has the first word of another's.
func (g *guesser) isNamedFor(column, other int) bool {
	name := wordsOf(g.headings[other])
	return len(name) > 0 && slices.Contains(wordsOf(g.headings[column]), name[0])
}

// headsTimeOf reports whether a column is headed as the time of a column of values.
func (g *guesser) headsTimeOf(column, other int) bool {
	heading := g.headings[column]
	return other >= 0 && other < len(g.headings) && timeHeading.MatchString(heading) && (isRowTime(heading) || g.isNamedFor(column, other))
}

// countsOwnTimes reports whether a column has Unix times that run on near the rows' own, and may be those of a neighbour.
func (g *guesser) countsOwnTimes(column int) bool {
	const near = 366 * 24 * time.Hour
	if !g.mostly(column, parse.IsLikelyEpoch) || !g.standsAmidValues(column) && (isRowTime(g.headings[column]) || !g.headsTimeOf(column, column-1)) {
		return false
	}
	moves, last := 0, ""
	for i := range g.sample {
		cell := g.sample[i].Cell(column)
		own, isTime := g.times.Glance(cell)
		rows, _ := g.times.Glance(g.time.Text(&g.sample[i]))
		moves, last = moves+oneIf(isTime && cell != last && own.Instant().Sub(rows.Instant()).Abs() < near), cell
	}
	return 2*moves > g.sample.count(column, isFilled)
}

func (g *guesser) standsAmidValues(column int) bool {
	values := g.free(func(c int) bool { return g.mostly(c, parse.IsNumeric) })
	return len(values) > 1 && column > values[0] && column < values[len(values)-1]
}
