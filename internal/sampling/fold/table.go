package fold

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Table is Rows for a plan that has the ReducersOf the answer's Functions. It appends the rows in no order.
func (c *Collector) Table(out *chart.Aggregates) error {
	p, from, start := c.plan, len(out.T), out.Start
	if out.Binned {
		start = math.MinInt64
	}
	m := new(merger)
	if p.Stored() && p.Functions == out.Functions {
		m.take = func(r *sheetReader, before int64) { r.copyRounded(out, before) }
	}
	var held []exact.Int128 // for the coverage of the group at hand
	return c.drain(m, func(whole *cell) {
		whole.tidy(p)
		out.T = append(out.T, max(whole.T, start))
		for i, f := range p.functions {
			if f == chart.Count {
				out.Count = append(out.Count, whole.Count)
				continue
			}
			if f == chart.Coverage {
				held = append(held, whole.span)
				continue
			}
			one := whole.result(p, i)
			if out.Values[f] = append(out.Values[f], one.V); f.Selects() {
				out.Times[f] = append(out.Times[f], one.T)
			}
		}
	}, func(name series.Series) {
		if len(held) > 0 {
			c.appendCoverage(out, name, held)
			held = held[:0]
		}
		out.Rows, from = append(out.Rows, chart.Row{Series: name, From: int32(from), To: int32(len(out.T))}), len(out.T)
	})
}

// copyRounded is a merger's take. Most cells of a long series are rounded already, and need only be put in columns.
func (r *sheetReader) copyRounded(out *chart.Aggregates, before int64) {
	data, at, functions := r.Rest, 0, out.Functions
	for len(data)-at > longestRounded && r.start < before && data[at]&1 == 1 { // a negative count
		var x int64
		x, at = varintAt(data, at)
		if out.T = append(out.T, max(r.start, out.Start)); functions.Has(chart.Count) {
			out.Count = append(out.Count, -x)
		}
		t := r.start
		for rest := uint(functions &^ chart.SetOf(chart.Count)); rest != 0; rest &= rest - 1 {
			f := chart.Function(bits.TrailingZeros(rest))
			if f.Selects() {
				x, at = varintAt(data, at)
				t += x
				out.Times[f] = append(out.Times[f], t)
			}
			out.Values[f] = append(out.Values[f], math.Float64frombits(binary.LittleEndian.Uint64(data[at:])))
			at += 8
		}
		x, at = varintAt(data, at)
		r.step += x
		r.start += r.step
	}
	r.Rest = data[at:]
}

// varintAt is binary.Varint where the bytes are sure to be there. It is small enough to be inlined.
func varintAt(data []byte, at int) (_ int64, end int) {
	var x uint64
	for shift := 0; ; shift += 7 {
		b := data[at]
		x, at = x|uint64(b&0x7f)<<(shift&63), at+1
		if b < 0x80 || shift == 63 {
			return int64(x>>1 ^ -(x & 1)), at
		}
	}
}

// AcrossBytes is what Across takes for each window of a series.
const AcrossBytes = 2 * keyBytes

// Across replaces an answer of one function with some functions of its values, over the series that share a name and
// some labels. Values that are null are left out.
func Across(a *chart.Aggregates, functions chart.Functions, by []string) error {
	p, err := NewPlan(&Spec{Windows: chart.Windows{Every: 1}, Reducers: ReducersOf(functions), By: by, Untimed: true})
	if err != nil {
		return err
	}
	var values []float64
	for f := range a.Functions.All() {
		values = a.Values[f]
	}
	for _, n := range a.Count {
		values = append(values, float64(n))
	}
	type member struct {
		group    Group
		from, to int32
	}
	c, groupOf, f, members := NewCollector(p), p.Grouper(), new(Folder), make([]member, len(a.Rows))
	for i, row := range a.Rows {
		m := member{c.Group(groupOf(row.Series)), row.From, row.From}
		for k := row.From; k < row.To; k++ {
			if !math.IsInf(values[k], 0) {
				a.T[m.to], values[m.to], m.to = a.T[k], values[k], m.to+1
			}
		}
		members[i] = m
	}
	slices.SortFunc(members, func(x, y member) int { return cmp.Compare(x.group, y.group) })
	f.Reset(p)
	for i, m := range members {
		f.Begin(false)
		f.Points(a.T[m.from:m.to], values[m.from:m.to], 0, nil)
		if f.End(); i+1 == len(members) || members[i+1].group != m.group || f.Bytes() > 1<<20 {
			c.Add(m.group, f.Sheet())
		}
	}
	a.Functions, a.Rows, a.Table = functions, nil, chart.Table{}
	return c.Table(a)
}
