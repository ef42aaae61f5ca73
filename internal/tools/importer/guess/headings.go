package guess

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	// unitOfTime matches what a row of units has over the time, and formatOfTime what it may have there as well as a row of headings.
	unitOfTime   = regexp.MustCompile(`(?i)^[(\[]?(ts|utc|unix|epoch)\b`)
	formatOfTime = regexp.MustCompile(`(?i)^[(\[]?(yy|dd|mm|hh|tt|jj|aa)[ymdhstja]*\b`)
)

// isSetting reports whether a row gives a setting's value, or describes a Campbell logger or InfluxDB's columns.
func isSetting(r *reader.Row) bool {
	first := r.Cell(0)
	return strings.HasSuffix(first, ":") && (!timeHeading.MatchString(first) || zoneHeading.MatchString(first)) || first == "TOA5" || r.IsAnnotation()
}

// findHeadings returns the row above the data that names its columns, and the names. The row is empty if there is none.
func (p *top) findHeadings() (*reader.Row, []string, error) {
	above, numeric := p.rows[:p.first], p.valueColumns()
	if p.HeadingLine > 0 {
		r := &above[slices.IndexFunc(above, func(r reader.Row) bool { return r.Line == p.HeadingLine })]
		return r, r.Cells, nil
	}
	if p.NoHeadings {
		return &reader.Row{}, make([]string, p.data().width()), nil
	}
	best := p.likeliestHeadings(numeric)
	if best == nil {
		return &reader.Row{}, make([]string, p.data().width()), p.checkNoHeadings()
	}
	chosen := &above[best[0]]
	lines := []string{fmt.Sprint(chosen.Line)}
	for _, i := range best[1:] {
		if r := &above[i]; !unitOfTime.MatchString(r.Cell(p.key)) && !slices.Equal(r.Cells, chosen.Cells) {
			lines = append(lines, fmt.Sprint(r.Line))
		}
	}
	names := p.nameColumns(best[0], numeric)
	if at := best[0] - 1; at >= 0 && p.mayBeUnits(&reader.Row{Cells: names}, numeric) && p.rank(&above[at], numeric)[3] == len(numeric) {
		lines = slices.Insert(lines, 0, fmt.Sprint(above[at].Line))
	}
	if len(lines) > 1 {
		return nil, nil, fmt.Errorf("any of the lines %.200s may hold the headings: pass --heading-line, or --no-headings if none does",
			strings.Join(lines, ", "))
	}
	return chosen, names, nil
}

// likeliestHeadings returns the rows above the data that best name some columns, or nil if none can.
func (p *top) likeliestHeadings(columns []int) (best []int) {
	var bestRank headingRank
	for i := range p.rows[:p.first] {
		switch rank := p.rank(&p.rows[i], columns); {
		case slices.Compare(rank[:], bestRank[:]) > 0:
			best, bestRank = []int{i}, rank
		case rank == bestRank && best != nil:
			best = append(best, i)
		}
	}
	return best
}

// mayBeUnits reports whether a row has the format of the time, or a unit in each column of values.
func (p *top) mayBeUnits(r *reader.Row, numeric []int) bool {
	if when := r.Cell(p.key); formatOfTime.MatchString(when) || unitOfTime.MatchString(when) {
		return true
	}
	return (len(numeric) > 1 || !rowTimeHeading.MatchString(r.Cell(p.key))) &&
		!slices.ContainsFunc(numeric, func(c int) bool { return !parse.Unit.MatchString(r.Cell(c)) })
}

// valueColumns returns the columns beside the key that hold numbers, or all if none does yet.
func (p *top) valueColumns() []int {
	var all, numeric []int
	data := p.data()
	for c := range data.width() {
		if c == p.key {
			continue
		}
		all = append(all, c)
		if slices.ContainsFunc(data, func(r reader.Row) bool { return parse.IsNumeric(r.Cell(c)) }) {
			numeric = append(numeric, c)
		}
	}
	if numeric == nil {
		return all
	}
	return numeric
}

// headingRank says how much a row looks like the headings, weightiest first. It is zero if the row cannot be them.
type headingRank [4]int

func (p *top) rank(r *reader.Row, numeric []int) headingRank {
	filled, bracketed := 0, 0
	for _, c := range numeric {
		if cell := r.Cell(c); cell != "" {
			filled++
			if strings.ContainsAny(cell[:1], "[(") {
				bracketed++
			}
		}
	}
	if len(r.Cells) < 2 || filled == 0 || 2*filled < len(numeric) || isSetting(r) || parse.IsPlain(r.Cell(p.key)) ||
		parse.StartsWithDigit(r.Cell(p.key)) && parse.DateOrClock.MatchString(r.Cell(p.key)) ||
		slices.ContainsFunc(r.Cells, p.times.IsDate) || slices.ContainsFunc(r.Cells, parse.IsClock) {
		return headingRank{}
	}
	return headingRank{oneIf(bracketed < filled), oneIf(p.namesTime(r.Cell(p.key))), oneIf(distinct(r.Cells, numeric)), filled}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// distinct reports whether no two of the columns have one name.
func distinct(names []string, columns []int) bool {
	seen := map[string]bool{}
	for _, c := range columns {
		name := (&reader.Row{Cells: names}).Cell(c)
		if seen[name] {
			return false
		}
		seen[name] = name != ""
	}
	return true
}

// checkNoHeadings makes sure that a file has none, and not headings that do not fit its data.
func (p *top) checkNoHeadings() error {
	for _, r := range p.rows[:p.first] {
		split := reader.Row{Cells: parse.SplitAnyhow(strings.Join(r.Cells, "\t"))}
		if when := split.Cell(p.key); len(split.Cells) > len(r.Cells) && parse.StartsWithDigit(when) && split.NumbersBeside(p.key) > 0 {
			return fmt.Errorf("lines %d and %d look like data with two delimiters: give the file one, or pass --delimiter, "+
				"or --no-headings if the first is a title", r.Line, p.rows[p.first].Line)
		}
	}
	for _, r := range p.rows[max(p.first-1, 0):] {
		if when := r.Cell(p.key); p.namesTime(when) && !strings.Contains(when, ":") && !p.times.IsDate(when) && r.NumbersBeside(-1) == 0 {
			return fmt.Errorf("line %d looks like the headings, but does not fit the data on line %d: see --heading-line, --no-headings and --delimiter",
				r.Line, p.rows[p.first].Line)
		}
	}
	return nil
}
