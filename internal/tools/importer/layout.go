package importer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	// topRows is how many records of a text file show its layout.
	topRows = 2000
	// sampleRows is how many rows of data show what the columns hold.
	sampleRows = 500
	// tailRows is how many of the top's last records show the delimiter. Titles and settings come before data.
	tailRows = 64
)

// sample is some rows of a file.
type sample []row

// count returns how many rows have a cell in the column that passes a test.
func (s sample) count(column int, test func(string) bool) (n int) {
	for i := range s {
		if test(s[i].cell(column)) {
			n++
		}
	}
	return n
}

func (s sample) width() (width int) {
	for _, r := range s {
		width = max(width, len(r.cells))
	}
	return width
}

func isNumeric(cell string) bool {
	f, _ := classify(cell)
	return f.numeric()
}

func isFilled(cell string) bool { return cell != "" }

// numbersBeside counts a row's numbers outside one column.
func (r *row) numbersBeside(column int) (n int) {
	for c, cell := range r.cells {
		if c != column && isNumeric(cell) {
			n++
		}
	}
	return n
}

var errEnoughRows = errors.New("enough rows")

// keepFirst returns a visitor that gathers up to n rows in s.
func (s *sample) keepFirst(n int) func(*row) error {
	return func(r *row) error {
		*s = append(*s, row{line: r.line, cells: slices.Clone(r.cells)})
		if len(*s) == n {
			return errEnoughRows
		}
		return nil
	}
}

// top is the first records of a text file: any titles, settings, headings and units, and then data.
type top struct {
	*Options
	times     *timeline
	delimiter rune
	rows      sample

	first int // the index of the first row of data
	key   int // a column in which the rows of data have a time, or its first part
}

// splitTop splits the head of a file by the delimiter that makes the most data of it.
func splitTop(head []byte, opts *Options, times *timeline) *top {
	delimiters := []rune{'\t', ';', '|', ','} // a comma, which may be a decimal mark, loses ties
	if opts.Delimiter != 0 {
		delimiters = []rune{opts.Delimiter}
	}
	best, bestScore := &top{}, -1
	for _, delimiter := range delimiters {
		if !bytes.ContainsRune(head, delimiter) {
			continue
		}
		p := &top{Options: opts, times: times, delimiter: delimiter}
		_ = readRecords(bytes.NewReader(head), delimiter, p.rows.keepFirst(topRows)) // a real failure recurs when the file is read
		if score := p.score(); score > bestScore {
			best, bestScore = p, score
		}
	}
	return best
}

// score counts a date with a number beside it for more than any number of settings, and a row that is split at all a little.
func (p *top) score() (score int) {
	for _, r := range p.rows[max(len(p.rows)-tailRows, 0):] {
		switch dated, numeric := slices.ContainsFunc(r.cells, p.times.isDate), r.numbersBeside(-1) > 0; {
		case len(r.cells) < 2:
		case dated && numeric:
			score += 2 * tailRows
		case dated, numeric:
			score += 2
		default:
			score++
		}
	}
	return score
}

// findData finds the first row of data: the first that has a time in the key column, and a number beside it.
func (p *top) findData() error {
	if p.rows.width() < 2 {
		return errors.New("no line has two cells separated by a comma, tab, semicolon or bar: pass --delimiter")
	}
	from := 0
	if p.HeadingLine > 0 {
		from = 1 + slices.IndexFunc(p.rows, func(r row) bool { return r.line == p.HeadingLine })
		if from == 0 {
			return fmt.Errorf("--heading-line %d is blank or past the first %d rows", p.HeadingLine, topRows)
		}
	}
	if p.findDates(from) || p.findNumbers(from) {
		return nil
	}
	last := &p.rows[len(p.rows)-1]
	return fmt.Errorf("no row near the top has a time that import can read and a number (line %d starts with %.60q): "+
		"see --time-column, --time-format and --delimiter", last.line, last.cell(0))
}

// findDates takes as the key the column with the most dates, unless rows of other numbers outnumber them.
func (p *top) findDates(from int) bool {
	best := 0
	for c := range p.rows.width() {
		first, dates, measured, others := -1, 0, 0, 0
		if p.rows[from:].count(c, isPlainNumber) == len(p.rows)-from {
			continue
		}
		for i := from; i < len(p.rows); i++ {
			switch r := &p.rows[i]; {
			case !p.times.isDate(r.cell(c)):
				if dates > 0 && r.numbersBeside(-1) > 1 {
					others++
				}
			case r.numbersBeside(c) > 0:
				dates, measured = dates+1, measured+1
				if measured == 1 {
					first, others = i, 0
				}
			default: // the numbers may start below the top
				dates++
				if first < 0 {
					first = i
				}
			}
		}
		if score := topRows*measured + dates; score > best && others <= measured {
			p.key, p.first, best = c, first, score
		}
	}
	return best > 0
}

// findNumbers takes as the key a column of numbers, or of dates that cannot be read, under the name of a time.
// Without one it takes the first.
func (p *top) findNumbers(from int) bool {
	isData := func(r *row, key int) bool { return startsWithDigit(r.cell(key)) && r.numbersBeside(key) > 0 }
	tail := p.rows[max(len(p.rows)-tailRows, from):]
	widest := 0
	for i := max(from-1, 0); i < len(p.rows) && (from == 0 || i < from); i++ {
		for c, cell := range p.rows[i].cells {
			if len(p.rows[i].cells) > widest && p.namesTime(cell) && slices.ContainsFunc(tail, func(r row) bool { return isData(&r, c) }) {
				p.key, p.first, widest = c, i+1, len(p.rows[i].cells)
			}
		}
	}
	if number, ok := strings.CutPrefix(p.timeName(), unnamed); ok && widest == 0 {
		n, _ := strconv.ParseUint(number, 10, 16) // a wrong name is reported with the headings
		p.key = max(int(n)-1, 0)
	}
	from = max(from, p.first)
	at := slices.IndexFunc(p.rows[from:], func(r row) bool { return isData(&r, p.key) })
	p.first = from + at
	return at >= 0
}

func startsWithDigit(cell string) bool { return cell != "" && isDigit(cell[0]) }

func (p *top) timeName() string {
	if len(p.TimeColumns) == 0 {
		return ""
	}
	return p.TimeColumns[0]
}

// namesTime reports whether a cell can be the heading of the time.
func (p *top) namesTime(cell string) bool {
	if name := p.timeName(); name != "" {
		return cell == name
	}
	return !startsWithDigit(cell) && !strings.HasSuffix(cell, ":") && (timeHeading.MatchString(cell) || yearHeading.MatchString(cell))
}

// data returns the sample of the rows of data.
func (p *top) data() sample {
	return slices.DeleteFunc(slices.Clone(p.rows[p.first:min(p.first+sampleRows, len(p.rows))]), func(r row) bool {
		return !startsWithDigit(r.cell(p.key)) && !p.times.isDate(r.cell(p.key))
	})
}
