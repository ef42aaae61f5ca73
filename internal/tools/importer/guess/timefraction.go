package guess

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	// fractionHeadings match the units of a column that may count the parts of a second.
	fractionHeadings = map[mapping.Kind]*regexp.Regexp{
		mapping.Millis: headingOf(`milliseconds?|millis|millitm|m(illi)?secs?|(?-i:ms)`),
		mapping.Micros: headingOf(`microseconds?|micros|(u|µ|micro)secs?|(?-i:[uµ]s)`),
		mapping.Nanos:  headingOf(`nanoseconds?|nanos|n(ano)?secs?|(?-i:ns)`),
	}
	// milliHeading matches those that raise a doubt whatever their cells, as a logger may count its time in them.
	milliHeading   = headingOf(`millisecond|millis|millitm|msec`)
	secondsHeading = headingOf(`s|secs|seconds`)
)

// unitOf returns a column's heading less the start that it shares with the time's, as tv_usec does with tv_sec.
func (g *guesser) unitOf(column int) string {
	own, time := g.headings[column], g.headings[g.lastPart()]
	if at := strings.LastIndexAny(own, "._ "); at > 0 && strings.HasPrefix(time+own[at:at+1], own[:at+1]) {
		return own[at+1:]
	}
	return own
}

// fractionKind returns the parts of a second that a column's heading says that it may hold, or "".
func (g *guesser) fractionKind(column int) mapping.Kind {
	for kind, heading := range fractionHeadings {
		if heading.MatchString(g.unitOf(column)) {
			return kind
		}
	}
	return ""
}

// fractions returns the columns that hold a fraction of the time's second. It fails if one may also hold values.
func (g *guesser) fractions(named []int) (parts mapping.Parts, err error) {
	for _, c := range g.free(func(c int) bool { return g.fractionKind(c) != "" && g.sample.count(c, isFilled) > 0 }) {
		switch {
		case slices.Contains(named, c):
		case !milliHeading.MatchString(g.headings[c]) && !g.mayBeFraction(c):
			continue
		case !g.isPlainlyFraction(c):
			return nil, g.partOrValue(c, g.time.Columns())
		}
		parts = append(parts, mapping.PartIn(c, g.fractionKind(c)))
	}
	return parts, nil
}

// fitsFraction reports whether a column's numbers are whole, and less than a second.
func (g *guesser) fitsFraction(column int) bool {
	second := math.Pow10(g.fractionKind(column).Subsecond())
	return g.sample.count(column, func(cell string) bool {
		v := parse.Float(cell)
		return v < 0 || v >= second || v != math.Floor(v)
	}) == 0
}

// isTerse reports whether a heading is a bare unit such as ms, as that of a latency is too.
func (g *guesser) isTerse(column int) bool { return len([]rune(g.headings[column])) <= len("ms") }

// mayBeFraction reports whether a column fits the time, and leaves some other to hold values. A terse one must follow the time.
func (g *guesser) mayBeFraction(column int) bool {
	rows, _ := g.dated()
	follows := column == g.lastPart()+1
	others := g.free(func(c int) bool { return c != column && g.sample.count(c, parse.IsNumeric) > 0 })
	return (follows || !g.isTerse(column)) && len(others)+len(g.ValueColumns) > 0 && g.fitsFraction(column) &&
		2*len(g.misfits(rows, mapping.PartIn(column, g.fractionKind(column)))) < len(rows)
}

// isPlainlyFraction reports whether a column continues the time, and is not a duration or how long a logger has run.
func (g *guesser) isPlainlyFraction(column int) bool {
	last := g.lastPart()
	seconds := secondHeading.MatchString(g.unitOf(last)) || secondsHeading.MatchString(g.unitOf(last))
	return g.fitsFraction(column) &&
		(strings.EqualFold(g.headings[column], "millitm") || column == last+1 && seconds && !g.isTerse(column) || g.tellsRowsApart(column, g.time.Columns()))
}

// countsOtherUnit reports whether a row's time is a count of something else than seconds, whose fraction would not be a second's.
func (g *guesser) countsOtherUnit(r reader.Row) bool {
	text := g.time.Text(&r)
	if _, dated := parse.Date(text); dated || !parse.IsPlain(text) || g.TimeLayout != "" {
		return false
	}
	v := parse.Float(text)
	return g.Epoch != "s" && (g.Epoch != "" || v < parse.EarliestLikely || v >= parse.LatestLikely)
}
