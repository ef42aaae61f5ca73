package guess

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// stateHeading and spareHeading match headings that mostly have no numbers under them. A wrong match can get a file refused, but renames nothing.
var (
	stateHeading = regexp.MustCompile(`(?i)(status|state|mode)$`)
	spareHeading = regexp.MustCompile(`(?i)^(spare|reserved?|unused|not used)$|` + noteHeading.String())
)

// naming is what the rows above the data call each column's series. It is the same in every file that has those rows, whichever sensors are out.
type naming struct {
	values, words reader.Row // by what the column turns out to hold
	doubt         error      // the columns that have numbers suggest other names
}

// nameColumns returns the headings in a row as the columns of numbers would have them read, and sets the naming.
// Where the two differ, a column without numbers is either a sensor that is out or none at all, and the file cannot show which.
func (p *top) nameColumns(at int, numeric []int) []string {
	byNumbers, _ := p.join(at, numeric, numeric)
	headed, _ := p.headedColumns(at, numeric)
	row := p.headingsOf(headed, at)
	headed, times := p.headedColumns(row, numeric)
	settled, joined := p.readHeadings(row, headed, times)
	p.naming = &naming{values: settled, words: p.wordNames(at, settled, filter(headed, func(c int) bool { return !slices.Contains(numeric, c) }))}
	differing := filter(numeric, func(c int) bool { return byNumbers.Cell(c) != settled.Cell(c) })
	if len(differing) == 0 {
		return byNumbers.Cells
	}
	c, drafted := differing[0], settled
	if !joined { // the draft offers what no flag can
		drafted = byNumbers
		p.naming = &naming{values: drafted, words: drafted}
	}
	p.naming.doubt = fmt.Errorf("headings repeat, and column %d is named %.80q or %.80q, depending on which columns hold numbers: "+
		"pass --print-mapping, check the names in that, and pass it to --mapping for all such files, or pass --heading-line %d to name the columns by that row alone",
		c+1, byNumbers.Cell(c), settled.Cell(c), p.rows[at].Line)
	return slices.Concat(byNumbers.Cells, make([]string, max(len(drafted.Cells)-len(byNumbers.Cells), 0)))
}

// headingsOf returns the first row that best names some columns, or else the given one.
func (p *top) headingsOf(columns []int, otherwise int) int {
	return append(p.likeliestHeadings(columns), otherwise)[0]
}

// readHeadings names the headed columns by their headings alone, and reports whether that takes two rows.
func (p *top) readHeadings(at int, headed, times []int) (names reader.Row, joined bool) {
	own, below := &p.rows[at], p.title(at+1)
	unless := func(heading *regexp.Regexp) func(int) bool {
		return func(c int) bool { return !heading.MatchString(own.Cell(c)) && !heading.MatchString(below.Cell(c)) }
	}
	used := filter(headed, unless(spareHeading))
	if len(used) == 0 {
		used = headed
	}
	// Captions that are too few for all columns may do for the sensors.
	sensors := filter(filter(used, unless(stateHeading)), func(c int) bool {
		return own.Cell(c) == "" || !slices.ContainsFunc(times, func(twin int) bool { return own.Cell(twin) == own.Cell(c) })
	})
	for _, columns := range [][]int{used, sensors} {
		read, joined := p.join(p.headingsOf(columns, at), columns, headed)
		if joined {
			return read, true
		} else if names.Cells == nil {
			names = read
		}
	}
	return names, false
}

// wordNames returns the names for text. A heading that is one column's alone, such as that of a remark after the last device, takes no caption.
func (p *top) wordNames(at int, settled reader.Row, worded []int) reader.Row {
	own, below := &p.rows[at], p.title(at+1)
	plain := func(c int) string { return cmp.Or(own.Cell(c), below.Cell(c)) }
	names, count := settled.Clone(), map[string]int{}
	for c := range names.Cells {
		count[plain(c)]++
	}
	for _, c := range worded {
		merged := own.Cell(c) != "" && own.Cell(c+1) == "" && below.Cell(c+1) != ""
		if names.Cell(c) != "" && count[plain(c)] == 1 && !merged && strings.Contains(names.Cell(c), plain(c)) {
			names.Cells[c] = plain(c)
		}
	}
	return names
}

// title returns a row above the data, or an empty one.
func (p *top) title(at int) *reader.Row {
	if at < 0 || at >= p.first {
		return &reader.Row{}
	}
	return &p.rows[at]
}

// headedColumns returns those that have numbers, or a heading in a row or the next. Those of times come apart.
func (p *top) headedColumns(at int, numeric []int) (headed, times []int) {
	data := p.data()
	for c := range max(data.width(), len(p.rows[at].Cells), len(p.title(at+1).Cells)) {
		switch {
		case slices.Contains(numeric, c):
			headed = append(headed, c)
		case p.rows[at].Cell(c)+p.title(at+1).Cell(c) == "":
		case c == p.key || data.count(c, p.times.IsDate)+data.count(c, parse.IsClock) > 0:
			times = append(times, c)
		case !slices.Contains(p.TagColumns, p.rows[at].Cell(c)):
			headed = append(headed, c)
		}
	}
	return headed, times
}

// join returns the headings in a row. If those of the sensors repeat, or have gaps over names that repeat, it joins all of the headed
// with those below or above, such as a device over its sensors, in which a blank continues the cell to its left as merged cells do.
func (p *top) join(at int, sensors, headed []int) (names reader.Row, joined bool) {
	own := p.rows[at]
	gaps := slices.ContainsFunc(sensors, func(c int) bool { return own.Cell(c) == "" })
	for _, beside := range []int{at + 1, at - 1} {
		other := p.title(beside)
		if p.rank(other, sensors) == (headingRank{}) || distinct(own.Cells, sensors) && (!gaps || beside < at || distinct(other.Cells, sensors)) {
			continue
		}
		upper, lower, caption := &p.rows[min(at, beside)], &p.rows[max(at, beside)], ""
		cells := make([]string, max(len(upper.Cells), len(lower.Cells)))
		for c := range cells {
			cells[c] = cmp.Or(own.Cell(c), other.Cell(c))
		}
		for _, c := range headed {
			caption = cmp.Or(upper.Cell(c), caption)
			if c < len(cells) && caption != lower.Cell(c) {
				cells[c] = strings.TrimSpace(caption + " " + lower.Cell(c))
			}
		}
		if distinct(cells, sensors) {
			return reader.Row{Cells: cells}, true
		}
	}
	return own, false
}

func filter(columns []int, keep func(column int) bool) []int {
	return slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return !keep(c) })
}
