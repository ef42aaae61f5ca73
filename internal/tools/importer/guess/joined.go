package guess

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// completeNames returns the headings in a row, joined with those beside it if they repeat among the columns of numbers.
// A sensor that is out leaves its column empty or fills it with words, so it fails if numbers there would change a name.
func (p *top) completeNames(at int, numeric []int) ([]string, error) {
	own, below, data := &p.rows[at], p.title(at+1), p.data()
	headed := p.headedColumns(at, numeric)
	worded := filter(headed, func(c int) bool { return !slices.Contains(numeric, c) && data.count(c, isText) > 0 })
	empty := filter(headed, func(c int) bool {
		return !slices.Contains(numeric, c) && !slices.Contains(worded, c) && !noteHeading.MatchString(own.Cell(c))
	})
	// Words may stand for numbers if a twin has some. With any twin or a caption, they may still mark where a device begins.
	twinIn := func(among []int) func(int) bool {
		byOwn, byBelow := sharesHeading(own, among), sharesHeading(below, among)
		return func(c int) bool { return byOwn(c) || byBelow(c) }
	}
	hasTwin, hasWordedTwin, hasNumericTwin, hasEmptyTwin := twinIn(headed), twinIn(worded), twinIn(numeric), twinIn(empty)
	worded = filter(worded, func(c int) bool { return !isCodeOrItsWord(own, c) || hasWordedTwin(c) })
	// A state is words in a sound file too. It counts only if the next column continues its caption.
	ownState, stateBelow := headsState(own, numeric), headsState(below, numeric)
	worded = filter(worded, func(c int) bool {
		return !ownState(c) && !stateBelow(c) || slices.Contains(headed, c+1) && (isMerged(p.title(at-1), c) || isMerged(own, c))
	})
	out := filter(worded, func(c int) bool {
		return hasNumericTwin(c) || hasEmptyTwin(c) && !codeHeading.MatchString(own.Cell(c))
	})
	marking := filter(worded, func(c int) bool {
		return hasTwin(c) || c > numeric[0] && p.title(at-1).Cell(c)+below.Cell(c) != ""
	})
	unnamed := filter(numeric, func(c int) bool { return own.Cell(c) == "" || hasTwin(c) })

	now := p.join(at, numeric)
	for _, other := range []struct{ numeric, kept []int }{
		{union(numeric, empty, out), union(numeric, out)},
		{union(numeric, empty, marking), unnamed},
	} {
		later := p.join(at, other.numeric)
		for _, c := range other.kept {
			if now.Cell(c) != later.Cell(c) {
				return now.Cells, fmt.Errorf("headings repeat, and column %d is named %.80q or %.80q, depending on which columns hold numbers: "+
					"pass --mapping with what --print-mapping gives for a file in which no sensor is out, or --heading-line %d to name the columns by that row alone",
					c+1, now.Cell(c), later.Cell(c), own.Line)
			}
		}
	}
	for _, columns := range [][]int{union(numeric, empty), headed} {
		if later := p.join(at, columns); !slices.ContainsFunc(numeric, func(c int) bool { return now.Cell(c) != later.Cell(c) }) &&
			!slices.Equal(later.Cells, own.Cells) {
			p.joined = later
		}
	}
	return now.Cells, nil
}

// title returns a row above the data, or an empty one.
func (p *top) title(at int) *reader.Row {
	if at < 0 || at >= p.first {
		return &reader.Row{}
	}
	return &p.rows[at]
}

// headedColumns returns those of numbers, and those without times that have a heading in a row or the next.
func (p *top) headedColumns(at int, numeric []int) (columns []int) {
	data := p.data()
	for c := range data.width() {
		if slices.Contains(numeric, c) || c != p.key && p.rows[at].Cell(c)+p.title(at+1).Cell(c) != "" &&
			data.count(c, p.times.IsDate)+data.count(c, parse.IsClock) == 0 {
			columns = append(columns, c)
		}
	}
	return columns
}

// join returns the headings in a row. If those of the numbers repeat, or have gaps over names that repeat, it joins them with those below
// or above, such as a device over its sensors, in which a blank continues the cell to its left as merged cells do.
func (p *top) join(at int, numeric []int) reader.Row {
	own := p.rows[at]
	gaps := slices.ContainsFunc(numeric, func(c int) bool { return own.Cell(c) == "" })
	for _, beside := range []int{at + 1, at - 1} {
		other := p.title(beside)
		if p.rank(other, numeric) == (headingRank{}) || distinct(own.Cells, numeric) && (!gaps || beside < at || distinct(other.Cells, numeric)) {
			continue
		}
		upper, lower, caption := &p.rows[min(at, beside)], &p.rows[max(at, beside)], ""
		joined := make([]string, max(len(upper.Cells), len(lower.Cells)))
		for c := range joined {
			joined[c] = cmp.Or(own.Cell(c), other.Cell(c))
		}
		for _, c := range numeric {
			caption = cmp.Or(upper.Cell(c), caption)
			if c < len(joined) && caption != lower.Cell(c) {
				joined[c] = strings.TrimSpace(caption + " " + lower.Cell(c))
			}
		}
		if distinct(joined, numeric) {
			return reader.Row{Cells: joined}
		}
	}
	return own
}

// sharesHeading returns a test of whether a column has the heading of another among some.
func sharesHeading(headings *reader.Row, among []int) func(column int) bool {
	under := map[string][]int{}
	for _, c := range among {
		under[headings.Cell(c)] = append(under[headings.Cell(c)], c)
	}
	delete(under, "")
	return func(column int) bool {
		return slices.ContainsFunc(under[headings.Cell(column)], func(c int) bool { return c != column })
	}
}

// headsState returns a test of whether a column has a heading such as Status, which no column of numbers shares.
func headsState(headings *reader.Row, numeric []int) func(column int) bool {
	shared := sharesHeading(headings, numeric)
	return func(column int) bool { return codeHeading.MatchString(headings.Cell(column)) && !shared(column) }
}

// isMerged reports whether a blank follows the caption of a column.
func isMerged(captions *reader.Row, column int) bool {
	return captions.Cell(column) != "" && captions.Cell(column+1) == ""
}

// isCodeOrItsWord reports whether a column is one of the only two that share a heading, and that is one such as Status.
// Numbers in one and words in the other are then one field.
func isCodeOrItsWord(headings *reader.Row, column int) bool {
	name := headings.Cell(column)
	if !codeHeading.MatchString(name) || !slices.Contains(headings.Cells[slices.Index(headings.Cells, name)+1:], name) {
		return false
	}
	all := slices.Sorted(slices.Values(headings.Filled()))
	return len(slices.Compact(all)) == len(all)-1
}

func isText(cell string) bool {
	form, _ := parse.Classify(cell)
	return form == parse.Text
}

func filter(columns []int, keep func(column int) bool) []int {
	return slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return !keep(c) })
}

func union(columns ...[]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(columns...))))
}
