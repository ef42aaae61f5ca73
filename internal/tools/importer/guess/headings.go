package guess

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// The names of a table's columns follow from the rows above its data and from the flags. Nothing here looks at what a column
// holds, so every file with the same top gets the same names, whichever sensors are out.

var (
	// unitOfTime and formatOfTime match what a row of units has over the time.
	unitOfTime   = regexp.MustCompile(`(?i)^[(\[]?(ts|utc|unix|epoch)\b`)
	formatOfTime = regexp.MustCompile(`(?i)^[(\[]?(yy|dd|mm|hh|tt|jj|aa)[ymdhstja]*\b`)
)

// isSetting reports whether a row gives a setting's value, or describes a Campbell logger or InfluxDB's columns.
func isSetting(r *reader.Row) bool {
	first := r.Cell(0)
	isKey := strings.HasSuffix(first, ":") && (!timeHeading.MatchString(first) || zoneHeading.MatchString(first))
	return isKey || first == "TOA5" || r.IsAnnotation()
}

// settingStart matches the name of a setting, and the first character of its value.
var settingStart = regexp.MustCompile(`^\pL[^=:(\[]*(?:=|: ) *(\S)`)

// isListSetting reports whether a row is one setting, whose value is a list that the file's delimiter has split.
func (p *top) isListSetting(r *reader.Row) bool {
	match := settingStart.FindStringSubmatch(r.Cell(0))
	return match != nil && (parse.StartsWithDigit(match[1]) && parse.StartsWithDigit(r.Cell(1)) ||
		!p.namesTime(r.Cell(p.key)) && reach(r) < len(p.rows[p.first].Cells)-1)
}

// findHeadings returns the row above the data that heads its columns, and their names. The row is empty if there is none.
func (p *top) findHeadings() (*reader.Row, []string, error) {
	switch {
	case p.JoinedLine > 0:
		own, other := p.rowAt(p.JoinedLine), p.rowAt(p.HeadingLine)
		if p.namesTime(other.Cell(p.key)) {
			own, other = other, own
		}
		return own, p.join(own, other).names, nil
	case p.HeadingLine > 0:
		return p.rowAt(p.HeadingLine), p.rowAt(p.HeadingLine).Cells, nil
	case p.NoHeadings:
		return &reader.Row{}, make([]string, p.data().width()), nil
	}
	rows := p.possibleHeadings()
	if len(rows) == 0 {
		return &reader.Row{}, make([]string, p.data().width()), p.checkNoHeadings()
	}
	own, err := p.chooseHeadings(rows)
	if err != nil {
		return nil, nil, err
	}
	names, err := p.nameColumns(own, rows)
	return own, names, err
}

func (p *top) rowAt(line int) *reader.Row {
	return &p.rows[slices.IndexFunc(p.rows, func(r reader.Row) bool { return r.Line == line })]
}

// possibleHeadings returns the rows above the data that are no titles, settings or data, without repeats.
func (p *top) possibleHeadings() (rows []*reader.Row) {
	width := p.data().width()
	for i := range p.rows[:p.first] {
		r := &p.rows[i]
		when, filled := r.Cell(p.key), len(p.headed(r))
		isTimed := parse.IsPlain(when) || parse.StartsWithDigit(when) && parse.DateOrClock.MatchString(when) ||
			slices.ContainsFunc(r.Cells, p.times.IsDate) || slices.ContainsFunc(r.Cells, parse.IsClock)
		isTitle := filled == 0 || len(r.Filled()) == 1 && r.Cell(0) != "" && width > 2 ||
			when != "" && !p.namesTime(when) && 2*len(r.Cells) <= width
		isZoneSetting := p.key == 0 && zoneHeading.MatchString(when) && len(r.Filled()) == 2 && !rowTimeHeading.MatchString(when)
		isRepeat := slices.ContainsFunc(rows, func(earlier *reader.Row) bool { return slices.Equal(earlier.Cells, r.Cells) })
		if len(r.Cells) > 1 && !isTimed && !isTitle && !isSetting(r) && !p.isListSetting(r) && !isZoneSetting && !isRepeat {
			rows = append(rows, r)
		}
	}
	return rows
}

// chooseHeadings returns the one row that names the time, or else the one that gives each column a name of its own.
func (p *top) chooseHeadings(rows []*reader.Row) (*reader.Row, error) {
	width := 0
	for _, r := range rows {
		width = max(width, reach(r))
	}
	width = min(width, p.data().width())
	isComplete := func(r *reader.Row) bool { return p.namesAll(r, width) }
	if len(rows) > 1 {
		rows = slices.Concat(rows[:1], keep(rows[1:], func(r *reader.Row) bool { return !p.isOnlyUnits(r) }))
	}
	// A row is a title if a wider one below it has something over the time.
	wide := keep(rows, func(r *reader.Row) bool {
		return reach(r) >= width || !slices.ContainsFunc(rows, func(lower *reader.Row) bool {
			return lower.Line > r.Line && reach(lower) > reach(r) && len(lower.Cells) > len(r.Cells) && p.headsTime(lower)
		})
	})
	timed := keep(wide, func(r *reader.Row) bool { return p.namesTime(r.Cell(p.key)) })
	if named := keep(timed, func(r *reader.Row) bool { return !p.mayBeUnits(r) }); len(named) > 0 {
		timed = named
	}
	if len(timed) == 2 && timed[0].Cell(p.key) == timed[1].Cell(p.key) && p.areNeighbours(timed[0], timed[1]) { // as a merged cell gives
		whole := keep(timed, isComplete)
		if len(whole) < 2 {
			return append(whole, timed[0])[0], nil
		}
	}
	switch complete := keep(wide, isComplete); {
	case len(timed) > 1:
		return nil, p.askForHeadings(timed, timed[len(timed)-1])
	case len(timed) == 1:
		return timed[0], p.checkUnrivalled(timed[0], complete)
	case len(wide) == 1 && p.headsTime(wide[0]) && 2*len(wide[0].Filled()) <= p.data().width():
		return nil, ask.For("--no-headings", "", fmt.Errorf("line %d names few of the columns: pass --no-headings if it is a title, "+
			"or else --heading-line %[1]d", wide[0].Line))
	case len(wide) == 1:
		return wide[0], nil
	case len(complete) == 1 && !slices.ContainsFunc(wide, func(r *reader.Row) bool { return r.Line > complete[0].Line && p.headsTime(r) }):
		return complete[0], nil
	case len(complete) == 0 && len(wide) == 2 && !p.mayBeTitleOf(wide[1], wide[0]):
		return wide[1], nil // under captions
	case len(complete) == 0 && len(wide) == 2 && !p.headsTime(wide[1]):
		return wide[0], nil // the captions themselves
	}
	likely := slices.Concat(wide[:1], keep(wide, func(r *reader.Row) bool { return !p.mayBeUnits(r) }))
	return nil, p.askForHeadings(wide, likely[len(likely)-1])
}

// checkUnrivalled fails if the row that names the time may be the units of the row above it, or a title of one below.
func (p *top) checkUnrivalled(own *reader.Row, complete []*reader.Row) error {
	for _, other := range complete {
		isAbove := other.Line == own.Line-1 && p.mayBeUnits(own)
		isBelow := other.Line > own.Line && p.headsTime(other) && !p.mayBeUnits(other) && p.timeName() == "" &&
			len(wordsOf(own.Cell(p.key))) > 1 && hasUnknownWord(bracketed.ReplaceAllString(own.Cell(p.key), ""))
		if isAbove || isBelow {
			return p.askForHeadings([]*reader.Row{own, other}, other)
		}
	}
	return nil
}

func (p *top) askForHeadings(rows []*reader.Row, likeliest *reader.Row) error {
	var shown []string
	for _, r := range rows[max(len(rows)-4, 0):] {
		shown = append(shown, fmt.Sprintf("%d (%.60q)", r.Line, strings.Join(r.Cells, ", ")))
	}
	draft := strconv.Itoa(likeliest.Line)
	for _, other := range rows {
		j := p.join(likeliest, other)
		if other.Line == likeliest.Line-1 && j.apart && j.hasEqualBlocks() && p.needsJoining(likeliest, other) {
			draft = fmt.Sprintf("%d,%d", other.Line, likeliest.Line)
		}
	}
	return ask.For("--heading-line", draft, fmt.Errorf("any of the lines %s may hold the headings: pass --heading-line with one, "+
		"or with two such as 1,2 to join them, or --no-headings if none does", strings.Join(shown, ", ")))
}

// nameColumns returns the headings of a row. If they repeat or have gaps, and the row below or above mends that, it joins the two.
func (p *top) nameColumns(own *reader.Row, rows []*reader.Row) ([]string, error) {
	at, others := slices.Index(rows, own), keep(rows, func(r *reader.Row) bool { return r != own })
	for _, beside := range []int{at + 1, at - 1} {
		if beside < 0 || beside >= len(rows) || !p.areNeighbours(own, rows[beside]) || !p.needsJoining(own, rows[beside]) {
			continue
		}
		other := rows[beside]
		switch j := p.join(own, other); {
		case !j.apart:
		case p.mayBeTitleOf(own, other):
			return nil, p.askForHeadings([]*reader.Row{other, own}, own)
		case !j.hasEqualBlocks():
			return nil, unequalBlocks(own, other)
		default:
			p.rivals = readingsOf(own, other)
			return j.names, p.checkNoneLeftOut(own, j.names, keep(others, func(r *reader.Row) bool { return r != other }))
		}
	}
	return own.Cells, p.checkNoneLeftOut(own, own.Cells, keep(others, func(r *reader.Row) bool { return p.needsJoining(own, r) }))
}

// areNeighbours reports whether no row stands between two.
func (p *top) areNeighbours(a, b *reader.Row) bool {
	return !slices.ContainsFunc(p.rows[:p.first], func(r reader.Row) bool {
		return r.Line > min(a.Line, b.Line) && r.Line < max(a.Line, b.Line) || r.Line == b.Line && r.IsComment() && !a.IsComment()
	})
}

// needsJoining reports whether a row repeats a heading, or lacks one that the other row has.
func (p *top) needsJoining(own, other *reader.Row) bool {
	lacks := slices.ContainsFunc(p.headed(other), func(c int) bool { return c < len(own.Cells) && own.Cell(c) == "" })
	return !p.areDistinct(own.Cells) || lacks && !p.mayBeTitleOf(own, other) && !p.isOnlyUnits(other)
}

// mayBeTitleOf reports whether another row stands above the headings, with only one cell or with words of its own over the time.
func (p *top) mayBeTitleOf(own, other *reader.Row) bool {
	overTime := other.Cell(p.key) != "" && other.Cell(p.key) != own.Cell(p.key)
	return other.Line < own.Line && (overTime || len(other.Filled()) == 1)
}

// areDistinct reports whether no name comes twice. That of the time may, as where each sensor has its own.
func (p *top) areDistinct(names []string) bool {
	r, seen := &reader.Row{Cells: names}, map[string]bool{}
	for _, c := range p.headed(r) {
		if seen[names[c]] && names[c] != r.Cell(p.key) {
			return false
		}
		seen[names[c]] = true
	}
	return true
}

// namesAll reports whether a row has a name of its own for each of so many columns, but perhaps the time's.
func (p *top) namesAll(r *reader.Row, width int) bool {
	for c := range width {
		if c != p.key && r.Cell(c) == "" {
			return false
		}
	}
	return p.areDistinct(r.Cells)
}

// headed returns the columns beside the time in which a row has something.
func (p *top) headed(r *reader.Row) (columns []int) {
	for c, cell := range r.Cells {
		if c != p.key && cell != "" {
			columns = append(columns, c)
		}
	}
	return columns
}

// reach counts a row's cells up to the last that is filled.
func reach(r *reader.Row) int {
	n := len(r.Cells)
	for n > 0 && r.Cells[n-1] == "" {
		n--
	}
	return n
}

func isFormat(cell string) bool {
	return formatOfTime.MatchString(cell) || unitOfTime.MatchString(cell)
}

// headsTime reports whether a row has something over the time that is not its format.
func (p *top) headsTime(r *reader.Row) bool { return r.Cell(p.key) != "" && !isFormat(r.Cell(p.key)) }

func (p *top) hasUnits(r *reader.Row) bool {
	return !slices.ContainsFunc(p.headed(r), func(c int) bool {
		cell := r.Cells[c]
		return !parse.Unit.MatchString(cell) && !strings.ContainsAny(cell[:1], "[(") && !isFormat(cell)
	})
}

// isOnlyUnits reports whether a row has units, and no heading for the time.
func (p *top) isOnlyUnits(r *reader.Row) bool {
	return p.hasUnits(r) && (!p.headsTime(r) || strings.ContainsAny(r.Cell(p.key)[:1], "[("))
}

// mayBeUnits reports whether a row has the format of the time, or a unit for every other column.
func (p *top) mayBeUnits(r *reader.Row) bool {
	return isFormat(r.Cell(p.key)) || p.hasUnits(r) && (len(p.headed(r)) > 1 || !rowTimeHeading.MatchString(r.Cell(p.key)))
}

func keep[T any](all []T, test func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !test(one) })
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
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
