package importer

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// sampleRows is how many records show a file's layout.
const sampleRows = 500

// timeHeading matches the usual names of a time column.
var timeHeading = regexp.MustCompile(`(?i)time|date|stamp|epoch|dttm|datum|zeit|fecha|^t$|^t ?[(\[]|(^|[^a-z\d])(ts|dt|utc|unix)([^a-z\d]|$)`)

// sample is the top of a table, split by one delimiter.
type sample struct {
	delimiter rune
	rows      []row
	times     *timeline

	time      []int
	firstLine int // of data
}

var errEnoughRows = errors.New("enough rows")

// bestSample splits the head by the delimiter that gives the most rows with a time and a number.
func (j *job) bestSample(head []byte, times *timeline) *sample {
	delimiters := []rune{'\t', ';', '|', ','} // a comma, which may be a decimal mark, loses ties
	if j.Delimiter != 0 {
		delimiters = []rune{j.Delimiter}
	}
	var best *sample
	bestScore := -1
	for _, delimiter := range delimiters {
		s := &sample{delimiter: delimiter, times: times}
		// A wrong delimiter may fail; the right one's failure recurs when the file is read.
		_ = readRecords(bytes.NewReader(head), delimiter, func(r *row) error {
			if s.rows = append(s.rows, row{line: r.line, cells: slices.Clone(r.cells)}); len(s.rows) == sampleRows {
				return errEnoughRows
			}
			return nil
		})
		if score := s.score(); score > bestScore {
			best, bestScore = s, score
		}
	}
	return best
}

// score counts the rows that hold data: a number, and a date or another number. Dates count for more,
// and a row that is split at all counts a little.
func (s *sample) score() (score int) {
	for _, r := range s.rows {
		dates, numbers := 0, 0
		for _, cell := range r.cells {
			if f, _ := classify(cell); f.numeric() {
				numbers++
			} else if s.times.isDate(cell) {
				dates++
			}
		}
		switch {
		case len(r.cells) < 2:
		case dates > 0:
			score += 4
		case numbers > 0:
			score += 2
		default:
			score++
		}
	}
	return score
}

// count returns how many rows have a cell in the column that passes a test.
func (s *sample) count(column int, test func(string) bool) (n int) {
	for i := range s.rows {
		if test(s.rows[i].cell(column)) {
			n++
		}
	}
	return n
}

func (s *sample) width() (width int) {
	for _, r := range s.rows {
		width = max(width, len(r.cells))
	}
	return width
}

func isNumeric(cell string) bool {
	f, _ := classify(cell)
	return f.numeric()
}

// findLayout finds the time and the first row of data, and returns the row of headings.
func (s *sample) findLayout(opts *Options) (*row, error) {
	if s.width() < 2 {
		return nil, errors.New("no line has two cells separated by a comma, tab, semicolon or bar: pass --delimiter")
	}
	if err := s.findTime(opts.TimeColumns); err != nil {
		return nil, err
	}
	t := table{time: s.time}
	first := slices.IndexFunc(s.rows, func(r row) bool { return r.line > opts.HeadingLine && s.isData(&t, &r) })
	if first < 0 { // the numbers may start below the sample
		first = slices.IndexFunc(s.rows, func(r row) bool { return r.line > opts.HeadingLine && s.hasTime(&t, &r) })
	}
	if first < 0 {
		last := &s.rows[len(s.rows)-1]
		return nil, fmt.Errorf("no row near the top has a time that import can read (line %d has %.60q): "+
			"see --time-column, --time-format and --delimiter", last.line, t.timeText(last))
	}
	s.firstLine = s.rows[first].line
	if opts.HeadingLine == 0 {
		return s.findHeadings(s.rows[:first], s.rows[first:])
	}
	at := slices.IndexFunc(s.rows, func(r row) bool { return r.line == opts.HeadingLine })
	if at < 0 {
		return nil, fmt.Errorf("--heading-line %d is blank or past the first %d rows", opts.HeadingLine, sampleRows)
	}
	return &s.rows[at], nil
}

func (s *sample) hasTime(t *table, r *row) bool {
	when := t.timeText(r)
	return s.times.isDate(when) || isPlainNumber(when) && s.count(s.time[0], isPlainNumber) > s.count(s.time[0], s.times.isDate)
}

// isData reports whether a row has a time, and a number beside it.
func (s *sample) isData(t *table, r *row) bool {
	if !s.hasTime(t, r) {
		return false
	}
	for c, cell := range r.cells {
		if !slices.Contains(s.time, c) && isNumeric(cell) {
			return true
		}
	}
	return false
}

// findTime takes the named columns, or else the first column of dates, or else numbers under a heading like "time".
func (s *sample) findTime(names []string) error {
	if len(names) > 0 {
		return s.findNamedTime(names)
	}
	mostNumbers := 0
	for c := range s.width() {
		mostNumbers = max(mostNumbers, s.count(c, isNumeric))
	}
	for c := range s.width() {
		if dates := s.count(c, s.times.isDate); dates > 0 && 2*dates >= mostNumbers {
			s.time = append([]int{c}, s.clockBeside(c, dates)...)
			return nil
		}
	}
	for c := range s.width() {
		named := s.count(c, func(cell string) bool { return timeHeading.MatchString(cell) && !strings.Contains(cell, ":") }) > 0
		if numbers := s.count(c, isPlainNumber); named && numbers > 0 && 2*numbers >= mostNumbers {
			s.time = append([]int{c}, s.clockBeside(c, numbers)...)
			return nil
		}
	}
	last := &s.rows[len(s.rows)-1]
	if v, err := strconv.ParseFloat(last.cell(0), 64); err == nil && (v >= earliestLikely || s.times.epoch != "") {
		s.time = []int{0}
		return nil
	}
	if mostNumbers == 0 {
		return errors.New("the file has no rows of numbers")
	}
	return fmt.Errorf("found no column of times (line %d starts with %.60q): pass --time-column, and --time-format or --epoch if need be",
		last.line, last.cell(0))
}

// clockBeside returns the column with the time of day, if the given one holds only dates.
func (s *sample) clockBeside(date, rows int) []int {
	withClock := s.count(date, func(cell string) bool {
		st, ok := parseStamp(cell)
		return ok && st.hasClock
	})
	for c := range s.width() {
		if 2*withClock < rows && s.times.layout == "" && 2*s.count(c, isClock) > rows {
			return []int{c}
		}
	}
	return nil
}

func (s *sample) findNamedTime(names []string) error {
	if len(names) > 2 {
		return errors.New("--time-column takes one column, or two for the date and the time of day")
	}
	for _, r := range s.rows {
		if columns, err := (&table{headings: r.cells}).find("", names); err == nil {
			s.time = columns[:len(names)]
			return nil
		}
	}
	return fmt.Errorf("--time-column %s is not a heading", quoteAll(names))
}

// findHeadings picks, among the rows above the data, the one that names its columns. The others are titles and units.
func (s *sample) findHeadings(above, data []row) (*row, error) {
	var others, numeric []int
	rows := &sample{rows: data}
	for c := range rows.width() {
		if slices.Contains(s.time, c) {
			continue
		}
		if others = append(others, c); rows.count(c, isNumeric) > 0 {
			numeric = append(numeric, c)
		}
	}
	if numeric == nil {
		numeric = others
	}
	var candidates []*row
	bestRank := 0
	for i := range above {
		switch rank := s.headingRank(&above[i], numeric); {
		case rank > bestRank:
			candidates, bestRank = []*row{&above[i]}, rank
		case rank == bestRank && rank > 0:
			candidates = append(candidates, &above[i])
		}
	}
	switch {
	case len(candidates) == 0:
		return nil, fmt.Errorf("found no row of headings above the data on line %d: add one, or pass --heading-line", data[0].line)
	case len(candidates) > 1 && !s.unitsFollow(candidates):
		return nil, fmt.Errorf("either line %d or line %d may hold the headings: pass --heading-line", candidates[0].line, candidates[1].line)
	}
	return candidates[0], nil
}

var unitOfTime = regexp.MustCompile(`(?i)^[(\[]?(ts|utc|unix|epoch)\b`)

// unitsFollow reports whether all but the first candidate have a unit, not a name, over the time.
func (s *sample) unitsFollow(candidates []*row) bool {
	return !slices.ContainsFunc(candidates[1:], func(r *row) bool {
		return !unitOfTime.MatchString(r.cell(s.time[0])) && !slices.Equal(r.cells, candidates[0].cells)
	})
}

// headingRank is 0 for a row that cannot be the headings, and higher the more it looks like them.
func (s *sample) headingRank(r *row, numeric []int) int {
	when := r.cell(s.time[0])
	// A TOA5 file's first line describes the logger.
	if r.cell(0) == "TOA5" || isPlainNumber(when) || slices.ContainsFunc(r.cells, s.times.isDate) || slices.ContainsFunc(r.cells, isClock) {
		return 0
	}
	filled := 0
	for _, c := range numeric {
		if r.cell(c) != "" {
			filled++
		}
	}
	switch {
	case filled == 0 || 2*filled < len(numeric):
		return 0
	case timeHeading.MatchString(when):
		return 2*len(numeric) + filled
	}
	return filled
}
