package importer

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

var (
	// fractionHeadings match the units of a column that may count the parts of a second, by how many digits those have.
	fractionHeadings = map[int]*regexp.Regexp{
		3: headingOf(`milliseconds?|millis|millitm|m(illi)?secs?|(?-i:ms)`),
		6: headingOf(`microseconds?|micros|(u|µ|micro)secs?|(?-i:[uµ]s)`),
		9: headingOf(`nanoseconds?|nanos|n(ano)?secs?|(?-i:ns)`),
	}
	// milliHeading matches those that raise a doubt whatever their cells, as a logger may count its time in them.
	milliHeading   = headingOf(`millisecond|millis|millitm|msec`)
	secondsHeading = headingOf(`s|secs|seconds`)
)

// unitOf returns a column's heading less the start that it shares with the time's, as tv_usec does with tv_sec.
func (f timeFinder) unitOf(column int) string {
	own, time := f.headings[column], f.headings[f.time[len(f.time)-1].column]
	if at := strings.LastIndexAny(own, "._ "); at > 0 && strings.HasPrefix(time+own[at:at+1], own[:at+1]) {
		return own[at+1:]
	}
	return own
}

// fractionDigits returns how many digits of a second a column's heading says that it may hold, or 0.
func (f timeFinder) fractionDigits(column int) int {
	for digits, heading := range fractionHeadings {
		if heading.MatchString(f.unitOf(column)) {
			return digits
		}
	}
	return 0
}

func (f timeFinder) fractionPart(column int) timePart {
	return guessed(numberPart(column, ".", f.fractionDigits(column)))
}

func (p timePart) isSubsecond() bool { return p.before == "." }

// fractions returns the columns that hold a fraction of the time's second. It fails if one may also hold values.
func (f timeFinder) fractions(named []int) (parts timeParts, err error) {
	for _, c := range f.free(func(c int) bool { return f.fractionDigits(c) > 0 && f.sample.count(c, isFilled) > 0 }) {
		switch {
		case slices.Contains(named, c):
		case !milliHeading.MatchString(f.headings[c]) && !f.mayBeFraction(c):
			continue
		case !f.isPlainlyFraction(c):
			return nil, f.partOrValue(c, f.time.columns())
		}
		parts = append(parts, f.fractionPart(c))
	}
	return parts, nil
}

// fitsFraction reports whether a column's numbers are whole, and less than a second.
func (f timeFinder) fitsFraction(column int) bool {
	second := math.Pow10(f.fractionDigits(column))
	return f.sample.count(column, func(cell string) bool {
		v := plainFloat(cell)
		return v < 0 || v >= second || v != math.Floor(v)
	}) == 0
}

// isTerse reports whether a heading is a bare unit such as ms, as that of a latency is too.
func (f timeFinder) isTerse(column int) bool { return len([]rune(f.headings[column])) <= len("ms") }

// mayBeFraction reports whether a column fits the time, and leaves some other to hold values. A terse one must follow the time.
func (f timeFinder) mayBeFraction(column int) bool {
	rows, _ := f.dated()
	follows := column == f.time[len(f.time)-1].column+1
	others := f.free(func(c int) bool { return c != column && f.sample.count(c, isNumeric) > 0 })
	return (follows || !f.isTerse(column)) && len(others)+len(f.ValueColumns) > 0 && f.fitsFraction(column) &&
		2*len(f.misfits(rows, timeParts{f.fractionPart(column)})) < len(rows)
}

// isPlainlyFraction reports whether a column continues the time, and is not a duration or how long a logger has run.
func (f timeFinder) isPlainlyFraction(column int) bool {
	last := f.time[len(f.time)-1].column
	seconds := secondHeading.MatchString(f.unitOf(last)) || secondsHeading.MatchString(f.unitOf(last))
	return f.fitsFraction(column) &&
		(strings.EqualFold(f.headings[column], "millitm") || column == last+1 && seconds && !f.isTerse(column) || f.tellsRowsApart(column, f.time.columns()))
}

// countsOtherUnit reports whether a row's time is a count of something else than seconds, whose fraction would not be a second's.
func (f timeFinder) countsOtherUnit(r row) bool {
	text := f.time.text(&r)
	if _, dated := parseStamp(text); dated || !isPlainNumber(text) || f.TimeLayout != "" {
		return false
	}
	v := plainFloat(text)
	return f.Epoch != "s" && (f.Epoch != "" || v < earliestLikely || v >= latestLikely)
}
