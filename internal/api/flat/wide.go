package flat

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// NamesOf returns the sorted fields of some series.
func NamesOf(all []series.Series) []string {
	seen := map[string]bool{}
	for _, s := range all {
		seen[series.Field(s.Name)] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

// KindsCollide reports whether a wide table needs KindsApart: some text has a count or a coverage, which would pass for that of
// numbers, or lies beside its field's numbers.
func (t *Table) KindsCollide() bool {
	text := map[series.Series]bool{}
	for _, s := range t.Series {
		if series.IsText(s.Name) {
			text[s.Numbers()] = true
		}
	}
	return len(text) > 0 && slices.ContainsFunc(t.Columns[1:], measures) || slices.ContainsFunc(t.Series, func(s series.Series) bool { return text[s] })
}

// measures reports whether a column has a number for text too.
func measures(c Column) bool { return c.Kind == Integer || c.Name == chart.Coverage.String() }

// KindsApart returns a table in which the counts, coverage and times of text have columns of their own, such as count_text. So both
// kinds fit in a wide row. Text keeps its plain times, for the windows that have no numbers. No cell depends on another window.
func (t *Table) KindsApart() *Table {
	apart := *t
	apart.Columns = slices.Clone(t.Columns)
	var shared []int
	for i, c := range t.Columns {
		if i > 0 && (measures(c) || c.Kind == Time) {
			c.Name += "_text"
			apart.Columns, shared = append(apart.Columns, c), append(shared, i)
		}
	}
	apart.Block = func(i int) *Block {
		b := t.Block(i)
		for _, c := range shared {
			if b.Cells = append(b.Cells, Cells{}); !series.IsText(b.Series.Name) {
				continue
			}
			if b.Cells[len(b.Cells)-1] = b.Cells[c]; measures(t.Columns[c]) {
				b.Cells[c] = Cells{}
			}
		}
		return b
	}
	return &apart
}

// Widen returns a table with a row for each device and each integer of the first column, which must ascend within a series.
// It has the other columns once for each of some sorted fields: power_mean and power_max, or just power if there is one.
func (t *Table) Widen(fields []string) *Table {
	wide, each := &Table{Layout: Layout{Wide: true, Snapshot: t.Snapshot, Columns: t.Columns[:1:1]}}, t.Columns[1:]
	lone := len(each) == 1 || len(each) == 2 && each[1].Name == each[0].Name+"_text"
	taken := map[string]bool{t.Columns[0].Name: true}
	for _, field := range fields {
		for _, c := range each {
			if rest, _ := strings.CutPrefix(c.Name, each[0].Name); lone {
				c.Name = field + rest
			} else {
				c.Name = field + "_" + c.Name
			}
			for taken[c.Name] {
				c.Name += "_"
			}
			wide.Columns, taken[c.Name] = append(wide.Columns, c), true
		}
	}
	members := map[series.Series][]int{}
	for i, s := range t.Series {
		device := series.Series{Device: s.Device}
		members[device] = append(members[device], i)
	}
	wide.Series = slices.SortedFunc(maps.Keys(members), series.Compare)
	wide.Block = func(i int) *Block {
		var blocks []*Block
		for _, member := range members[wide.Series[i]] {
			blocks = append(blocks, t.Block(member))
		}
		joined := &Block{Series: wide.Series[i], Cells: make([]Cells, len(wide.Columns))}
		joined.join(blocks, fields, t.Columns[0].Kind)
		return joined
	}
	return wide
}

func (b *Block) join(blocks []*Block, fields []string, keyKind Kind) {
	var keys []int64
	for _, one := range blocks {
		if own := one.Cells[0].Integers; !slices.Equal(own, keys) {
			keys = append(keys, own...)
			slices.Sort(keys)
			keys = slices.Compact(keys)
		}
	}
	b.Rows, b.Cells[0] = len(keys), Cells{Integers: keys, Absent: func(row int) bool { return keyKind == Time && keys[row] == math.MinInt64 }}
	for _, one := range blocks {
		field, _ := slices.BinarySearch(fields, series.Field(one.Series.Name))
		for c, cells := range one.Cells[1:] {
			if len(cells.Integers)+len(cells.Floats)+len(cells.Texts) == 0 { // the column is for the field's other kind
				continue
			}
			if one.Rows < b.Rows { // filling in the gaps could take far more memory than the answer
				cells.place = func(row int) (int, bool) { return slices.BinarySearch(one.Cells[0].Integers, keys[row]) }
			}
			into := &b.Cells[1+field*(len(one.Cells)-1)+c]
			if into.Integers != nil { // the times of the field's numbers, which come first
				cells = orElse(*into, cells, b.Rows)
			}
			*into = cells
		}
	}
}

// orElse returns so many integers of one column, with those of another in its empty cells.
func orElse(first, second Cells, rows int) Cells {
	integers, has := make([]int64, rows), make([]bool, rows)
	for row := range rows {
		for _, c := range []*Cells{&second, &first} {
			if at, found := c.find(row); found {
				integers[row], has[row] = c.Integers[at], true
			}
		}
	}
	return Cells{Integers: integers, Absent: func(row int) bool { return !has[row] }}
}
