package flat

import (
	"maps"
	"math"
	"slices"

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

// Widen returns a table with a row for each device and each integer of the first column, which must ascend within a series.
// It has the other columns once for each of some sorted fields: power_mean and power_max, or just power if there is one.
func (t *Table) Widen(fields []string) *Table {
	wide, each := &Table{Layout: Layout{Wide: true, Snapshot: t.Snapshot, Columns: t.Columns[:1:1]}}, t.Columns[1:]
	taken := map[string]bool{t.Columns[0].Name: true}
	for _, field := range fields {
		for _, c := range each {
			if c.Name = field + "_" + c.Name; len(each) == 1 {
				c.Name = field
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
			if one.Rows < b.Rows { // filling in the gaps could take far more memory than the answer
				cells.place = func(row int) (int, bool) { return slices.BinarySearch(one.Cells[0].Integers, keys[row]) }
			}
			b.Cells[1+field*(len(one.Cells)-1)+c] = cells
		}
	}
}
