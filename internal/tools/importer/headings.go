package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// unitOfTime matches what a row of units has over the time.
var unitOfTime = regexp.MustCompile(`(?i)^[(\[]?(ts|utc|unix|epoch)\b`)

// notHeadings start the rows that describe a Campbell logger, and the columns of InfluxDB's query CSV.
var notHeadings = []string{"TOA5", "#group", "#datatype", "#default"}

// findHeadings returns the row above the data that names its columns, and the names. The row is empty if there is none.
func (p *top) findHeadings() (*row, []string, error) {
	above, numeric := p.rows[:p.first], p.valueColumns()
	if p.HeadingLine > 0 {
		r := &above[slices.IndexFunc(above, func(r row) bool { return r.line == p.HeadingLine })]
		return r, r.cells, nil
	}
	var best []int
	var bestRank headingRank
	for i := range above {
		switch rank := p.rank(&above[i], numeric); slices.Compare(rank[:], bestRank[:]) {
		case 1:
			best, bestRank = []int{i}, rank
		case 0:
			best = append(best, i)
		}
	}
	if bestRank == (headingRank{}) {
		return &row{}, make([]string, p.data().width()), p.checkNoHeadings()
	}
	chosen := &above[best[0]]
	lines := []string{fmt.Sprint(chosen.line)}
	for _, i := range best[1:] {
		if r := &above[i]; !unitOfTime.MatchString(r.cell(p.key)) && !slices.Equal(r.cells, chosen.cells) {
			lines = append(lines, fmt.Sprint(r.line))
		}
	}
	if len(lines) > 1 {
		return nil, nil, fmt.Errorf("any of the lines %.200s may hold the headings: pass --heading-line", strings.Join(lines, ", "))
	}
	return chosen, p.completeNames(best[0], numeric), nil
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
		if slices.ContainsFunc(data, func(r row) bool { return isNumeric(r.cell(c)) }) {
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

func (p *top) rank(r *row, numeric []int) headingRank {
	filled, bracketed := 0, 0
	for _, c := range numeric {
		if cell := r.cell(c); cell != "" {
			filled++
			if strings.ContainsAny(cell[:1], "[(") {
				bracketed++
			}
		}
	}
	setting := strings.HasSuffix(r.cell(0), ":") && !timeHeading.MatchString(r.cell(0)) || slices.Contains(notHeadings, r.cell(0))
	if len(r.cells) < 2 || filled == 0 || 2*filled < len(numeric) || setting || isPlainNumber(r.cell(p.key)) ||
		slices.ContainsFunc(r.cells, p.times.isDate) || slices.ContainsFunc(r.cells, isClock) {
		return headingRank{}
	}
	return headingRank{oneIf(bracketed < filled), oneIf(p.namesTime(r.cell(p.key))), oneIf(distinct(r.cells, numeric)), filled}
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
		name := (&row{cells: names}).cell(c)
		if seen[name] {
			return false
		}
		seen[name] = name != ""
	}
	return true
}

// completeNames returns the headings in a row. If they repeat, or have gaps over names that repeat, it joins them with those below or
// above, such as a device over its sensors, in which a blank continues the cell to its left as merged cells do.
func (p *top) completeNames(at int, numeric []int) []string {
	names := p.rows[at].cells
	gaps := slices.ContainsFunc(numeric, func(c int) bool { return p.rows[at].cell(c) == "" })
	for _, other := range []int{at + 1, at - 1} {
		if other < 0 || other >= p.first || p.rank(&p.rows[other], numeric) == (headingRank{}) ||
			distinct(names, numeric) && (!gaps || other < at || distinct(p.rows[other].cells, numeric)) {
			continue
		}
		upper, lower, group := &p.rows[min(at, other)], &p.rows[max(at, other)], ""
		joined := make([]string, max(len(upper.cells), len(lower.cells)))
		for c := range joined {
			joined[c] = cmp.Or(p.rows[at].cell(c), p.rows[other].cell(c))
		}
		for _, c := range numeric {
			group = cmp.Or(upper.cell(c), group)
			if c < len(joined) && group != lower.cell(c) {
				joined[c] = strings.TrimSpace(group + " " + lower.cell(c))
			}
		}
		if distinct(joined, numeric) {
			return joined
		}
	}
	return names
}

// checkNoHeadings makes sure that a file has none, and not headings that do not fit its data.
func (p *top) checkNoHeadings() error {
	for _, r := range p.rows[max(p.first-1, 0):] {
		if when := r.cell(p.key); p.namesTime(when) && !strings.Contains(when, ":") && !p.times.isDate(when) && r.numbersBeside(-1) == 0 {
			return fmt.Errorf("line %d looks like the headings, but does not fit the data on line %d: see --heading-line and --delimiter",
				r.line, p.rows[p.first].line)
		}
	}
	return nil
}
