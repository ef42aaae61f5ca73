package guess

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

const (
	// topRows and topBytes are how much of a file shows its layout.
	topRows, topBytes = 2000, 1 << 20
	// sampleRows is how many rows of data show what the columns hold.
	sampleRows = 500
	// tailRows is how many of the top's last records show the delimiter. Titles and settings come before data.
	tailRows = 64
)

// sample is some rows of a file.
type sample []reader.Row

// count returns how many rows have a cell in the column that passes a test.
func (s sample) count(column int, test func(string) bool) (n int) {
	for i := range s {
		if test(s[i].Cell(column)) {
			n++
		}
	}
	return n
}

func (s sample) width() (width int) {
	for _, r := range s {
		width = max(width, len(r.Cells))
	}
	return width
}

func isFilled(cell string) bool { return cell != "" }

func isEmpty(cell string) bool { return cell == "" }

// gather returns a visitor that keeps up to n rows in s, or about topBytes of them.
func (s *sample) gather(n int) func(*reader.Row) error {
	size := 0
	return func(r *reader.Row) error {
		*s = append(*s, r.Clone())
		for _, cell := range r.Cells {
			size += len(cell) + 1
		}
		if len(*s) == n || size > topBytes && len(*s) >= tailRows {
			return reader.ErrEnough
		}
		return nil
	}
}

// top is the first records of a text file: any titles, settings, headings and units, and then data.
type top struct {
	*Options
	times *mapping.Time
	rows  sample

	first int // the index of the first row of data
	key   int // a column in which the rows of data have a time, or its first part

	rivals []Reading // of the rows that nameColumns has joined
}

// Delimiter returns the one that makes the most data of a file's head.
func Delimiter(head []byte, opts *Options) rune {
	best, bestScore := ',', -1
	for _, delimiter := range []rune{'\t', ';', '|', ','} { // a comma, which may be a decimal mark, loses ties
		if !bytes.ContainsRune(head, delimiter) {
			continue
		}
		p := &top{Options: opts, times: new(opts.time())}
		_ = reader.Records(bytes.NewReader(head), delimiter, p.rows.gather(topRows)) // a real failure recurs when the file is read
		if score := p.score(); score > bestScore {
			best, bestScore = delimiter, score
		}
	}
	return best
}

// findLayout finds the headings and the first rows of data.
func (g *guesser) findLayout(m *mapping.Mapping) (err error) {
	p, heading := &top{Options: g.Options, times: g.times}, &reader.Row{Cells: g.file.Headings}
	if err := g.file.Rows("", p.rows.gather(topRows)); err != nil && !errors.Is(err, reader.ErrEnough) {
		return err
	}
	g.takeDeclaredLayout(p.rows)
	if err := parse.CheckLayout(g.TimeLayout); err != nil {
		return err
	}
	switch {
	case g.file.Headings != nil:
		g.headings, g.above, g.sample = heading.Cells, sample{*heading}, p.rows[:min(len(p.rows), sampleRows)]
	case g.file.Export && len(p.rows) == 1:
		heading, g.headings, m.DataLine = &p.rows[0], p.rows[0].Cells, 2
	default:
		if err := p.findData(); err != nil {
			return err
		}
		if heading, g.headings, err = p.findHeadings(); err != nil {
			return err
		}
		if err := p.checkNoDataAbove(heading); err != nil {
			return err
		}
		g.Rivals = p.rivals
		g.above, g.sample, m.DataLine = p.rows[:p.first], p.data(), p.dataLine(heading)
		if g.headingLine = cmp.Or(heading.Line, p.rows[p.first].Line); heading.Line > 0 {
			g.note("the headings are on %s %d", g.file.Unit, heading.Line)
		} else {
			g.note("there are no headings, so the columns are named by their numbers")
		}
	}
	g.headings = slices.Clone(g.headings)
	m.HeadingLine, g.columns = heading.Line, make([]mapping.Column, len(g.headings))
	for c := range g.columns {
		g.columns[c].Heading = strings.ToValidUTF8(heading.Cell(c), "\ufffd")
		g.headings[c] = cmp.Or(g.declared(c).Name, g.headings[c])
	}
	return nil
}

// dataLine returns the first line that may be data, although its time or its values cannot be read.
func (p *top) dataLine(heading *reader.Row) int {
	for _, r := range p.rows[:p.first] {
		when := r.Cell(p.key)
		// A row of units may have a "1", and a setting any number.
		numbered := slices.ContainsFunc(r.Cells, func(cell string) bool { return cell != "1" && parse.IsNumeric(cell) }) ||
			r.NumbersBeside(p.key) > 0 && r.NumbersBeside(p.key) >= len(r.Filled())-1
		dated := parse.DateOrClock.MatchString(when) || parse.AnyYear.MatchString(when)
		// A setting's name or value may be a list, with the file's delimiter.
		listed := p.isListSetting(&r) || len(r.Cells) != len(p.rows[p.first].Cells) && strings.ContainsAny(strings.Join(r.Cells, ""), ":=")
		title := heading.Line == 0 && (isSetting(&r) || (p.NoHeadings || listed) && !dated) || r.IsAnnotation()
		worded := dated && heading.Line > 0 && len(r.Filled()) > 1 && !isSetting(&r) && !r.IsComment() &&
			len(strings.Fields(when)) == len(strings.Fields(p.rows[p.first].Cell(p.key))) && !parse.StartsWithDigit(p.rows[p.first].Cell(p.key))
		if r.Line > max(heading.Line, p.JoinedLine) && (parse.StartsWithDigit(when) || p.times.IsDate(when) || numbered && !title || worded) {
			return r.Line
		}
	}
	return p.rows[p.first].Line
}

// score counts a date with a number beside it for more than any number of settings, and a row that is split at all a little.
func (p *top) score() (score int) {
	for _, r := range p.rows[max(len(p.rows)-tailRows, 0):] {
		switch dated, numeric := slices.ContainsFunc(r.Cells, p.times.IsDate), r.NumbersBeside(-1) > 0; {
		case len(r.Cells) < 2:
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
	for _, line := range keep([]int{p.HeadingLine, p.JoinedLine}, func(line int) bool { return line > 0 }) {
		from = 1 + slices.IndexFunc(p.rows, func(r reader.Row) bool { return r.Line == line })
		if from == 0 {
			return fmt.Errorf("--heading-line %d is blank or past the first %d rows", line, topRows)
		}
	}
	if p.findDates(from) || p.findNumbers(from, hasNumbers) || p.findNumbers(from, hasWords) {
		return nil
	}
	last := &p.rows[len(p.rows)-1]
	return fmt.Errorf("no row near the top has a time that import can read and a number (line %d starts with %.60q): "+
		"see --time-column, --time-format and --delimiter", last.Line, last.Cell(0))
}

// findDates takes as the key the column with the most dates, unless rows of other numbers outnumber them.
func (p *top) findDates(from int) bool {
	best := 0
	for c := range p.rows.width() {
		first, dates, measured, others := -1, 0, 0, 0
		if p.rows[from:].count(c, parse.IsPlain) == len(p.rows)-from {
			continue
		}
		for i := from; i < len(p.rows); i++ {
			switch r := &p.rows[i]; {
			case !p.times.IsDate(r.Cell(c)):
				if dates > 0 && r.NumbersBeside(-1) > 1 {
					others++
				}
			case r.NumbersBeside(c) > 0:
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
func (p *top) findNumbers(from int, isData func(r *reader.Row, key int) bool) bool {
	p.key, p.first = 0, 0
	tail := p.rows[max(len(p.rows)-tailRows, from):]
	widest := 0
	for i := max(from-1-oneIf(p.JoinedLine > 0), 0); i < len(p.rows) && (from == 0 || i < from); i++ {
		for c, cell := range p.rows[i].Cells {
			if len(p.rows[i].Cells) > widest && p.namesTime(cell) && slices.ContainsFunc(tail, func(r reader.Row) bool { return isData(&r, c) }) {
				p.key, p.first, widest = c, i+1, len(p.rows[i].Cells)
			}
		}
	}
	if number, ok := strings.CutPrefix(p.timeName(), mapping.Unnamed); ok && widest == 0 {
		n, _ := strconv.ParseUint(number, 10, 16) // a wrong name is reported with the headings
		p.key = max(int(n)-1, 0)
	}
	from = max(from, p.first)
	at := slices.IndexFunc(p.rows[from:], func(r reader.Row) bool { return isData(&r, p.key) })
	p.first = from + at
	return at >= 0
}

func hasNumbers(r *reader.Row, key int) bool {
	return parse.StartsWithDigit(r.Cell(key)) && r.NumbersBeside(key) > 0
}

func hasWords(r *reader.Row, key int) bool {
	return parse.IsLikelyEpoch(r.Cell(key)) && slices.ContainsFunc(r.Cells, isWord)
}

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
	return !parse.StartsWithDigit(cell) && !strings.HasSuffix(cell, ":") && (timeHeading.MatchString(cell) || yearHeading.MatchString(cell))
}

// data returns the sample of the rows of data.
func (p *top) data() sample {
	return slices.DeleteFunc(slices.Clone(p.rows[p.first:min(p.first+sampleRows, len(p.rows))]), func(r reader.Row) bool {
		return !parse.StartsWithDigit(r.Cell(p.key)) && !p.times.IsDate(r.Cell(p.key))
	})
}
