package guess

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// naming is what one or two rows of headings call the columns.
type naming struct {
	headings reader.Row
	joined   reader.Row // if it has cells, the name of each column that turns out to hold values, and no tag or remark
}

func (n *naming) of(column int, holdsValues bool) string {
	if holdsValues {
		return cmp.Or(n.joined.Cell(column), n.headings.Cell(column))
	}
	return n.headings.Cell(column)
}

// completeNames returns the headings in a row, joined with those beside it if they repeat.
// It fails if they would be others once the empty columns have numbers.
func (p *top) completeNames(at int, numeric []int) ([]string, error) {
	untimed, data := p.untimedColumns(numeric), p.data()
	headed := slices.DeleteFunc(slices.Clone(untimed), func(c int) bool {
		return p.rows[at].Cell(c) == "" && (at+1 == p.first || p.rows[at+1].Cell(c) == "")
	})
	empty := slices.DeleteFunc(slices.Clone(headed), func(c int) bool { return slices.Contains(numeric, c) || data.count(c, isText) > 0 })
	possible := union(numeric, empty)
	now, later := p.name(at, untimed, numeric), p.name(at, untimed, possible)
	p.joined = now.joined
	for _, c := range headed {
		holdsValues := slices.Contains(possible, c)
		if a, b := now.of(c, holdsValues), later.of(c, holdsValues); a != b {
			return now.headings.Cells, fmt.Errorf("headings repeat, and column %d is named %.80q or %.80q, depending on what the empty columns hold in other files: "+
				"pass --mapping with what --print-mapping gives for a file that fills them, or --heading-line %d to name the columns by that row alone",
				c+1, a, b, p.rows[at].Line)
		}
	}
	return now.headings.Cells, nil
}

func isText(cell string) bool {
	form, _ := parse.Classify(cell)
	return form == parse.Text
}

func union(columns ...[]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(columns...))))
}

// untimedColumns returns those that may hold values, though a sensor that is out leaves no number in the first rows.
func (p *top) untimedColumns(numeric []int) (columns []int) {
	data := p.data()
	for c := range data.width() {
		if slices.Contains(numeric, c) || c != p.key && data.count(c, p.times.IsDate)+data.count(c, parse.IsClock) == 0 {
			columns = append(columns, c)
		}
	}
	return columns
}

// namesakes returns those of some columns that share their name with another of them.
func namesakes(names *reader.Row, columns []int) []int {
	counts := map[string]int{}
	for _, c := range columns {
		counts[names.Cell(c)]++
	}
	return slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return names.Cell(c) == "" || counts[names.Cell(c)] == 1 })
}

// name joins headings that repeat, or have gaps over names that repeat, with those below or above, such as a device over its sensors.
// Twins, which only that tells apart, are joined whatever they hold. The other columns of values are joined too if the twins
// form a grid of devices and sensors, or two of them hold numbers.
func (p *top) name(at int, untimed, numeric []int) naming {
	own := &p.rows[at]
	for _, beside := range []int{at + 1, at - 1} {
		if beside < 0 || beside >= p.first {
			continue
		}
		other, upper, lower := &p.rows[beside], &p.rows[min(at, beside)], &p.rows[max(at, beside)]
		values := union(numeric, namesakes(own, untimed), namesakes(lower, untimed))
		gaps := slices.ContainsFunc(values, func(c int) bool { return own.Cell(c) == "" })
		heads := func(columns []int) bool { return p.rank(other, columns) != headingRank{} }
		if distinct(own.Cells, untimed) && (!gaps || distinct(lower.Cells, untimed)) ||
			!slices.ContainsFunc([][]int{numeric, values, untimed, blockStarts(upper, lower, untimed)}, heads) {
			continue
		}
		captions, joined := p.join(upper, lower, values)
		twins, alike := union(namesakes(own, untimed), namesakes(lower, namesakes(&captions, untimed))), namesakes(&joined, untimed)
		twins = slices.DeleteFunc(twins, func(c int) bool { return slices.Contains(alike, c) })
		grid := !distinct(captions.Cells, twins) && !distinct(lower.Cells, twins)
		all := grid || !distinct(own.Cells, numeric) || gaps && !distinct(lower.Cells, numeric)
		if !grid && !distinct(joined.Cells, numeric) || !all && len(twins) == 0 {
			continue
		}
		n := naming{headings: reader.Row{Cells: slices.Clone(joined.Cells)}}
		for c := range joined.Cells {
			if !slices.Contains(twins, c) && (!all || !slices.Contains(numeric, c)) {
				n.headings.Cells[c] = cmp.Or(own.Cell(c), other.Cell(c))
			}
		}
		if all {
			n.joined = joined
		}
		return n
	}
	return naming{headings: *own}
}

// blockStarts returns the columns that have a caption, if each is merged over several and all begin with the same heading.
func blockStarts(upper, lower *reader.Row, columns []int) []int {
	starts := slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return upper.Cell(c) == "" })
	if len(starts) < 2 || slices.ContainsFunc(starts, func(c int) bool { return upper.Cell(c+1) != "" || lower.Cell(c) != lower.Cell(starts[0]) }) {
		return nil
	}
	return starts
}

// join puts each caption before the headings under it. A blank continues the caption to its left, as merged cells do.
func (p *top) join(upper, lower *reader.Row, values []int) (captions, joined reader.Row) {
	caption := ""
	for c := range max(len(upper.Cells), len(lower.Cells)) {
		name := upper.Cell(c)
		if c != p.key && (lower.Cell(c) != "" || slices.Contains(values, c)) {
			name = cmp.Or(name, caption)
			caption = name
		}
		if captions.Cells = append(captions.Cells, name); name != lower.Cell(c) {
			name = strings.TrimSpace(name + " " + lower.Cell(c))
		}
		joined.Cells = append(joined.Cells, name)
	}
	return captions, joined
}
