package fold

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	binPoints = 256 // that wait in a bin, so that they are added as a column
	mostBins  = 256 // that are open at once
)

// Binner folds points by the bins of other values, for a plan that has Bins. A bin's number stands for a window's start.
// Its zero value is ready.
type Binner struct {
	byNumber map[int64]*bin
	recent   [mostBins]*bin // by the low bits of the number
	bins     []*bin         // those past its length are for reuse
	edges    *edges
}

type bin struct {
	cell
	waiting int
	t       [binPoints]int64
	v       [binPoints]float64
}

// Add takes points, and for each the value that it goes by. It may add stretches to the Folder, which must not have begun one.
func (b *Binner) Add(f *Folder, t []int64, v, by []float64) error {
	if width := f.plan.Bins.Width; b.edges == nil || b.edges.width != width {
		b.edges = newEdges(width)
	}
	t, v = t[:len(by)], v[:len(by)]
	for i, x := range by {
		number, ok := b.edges.binOf(x)
		if !ok {
			return cluster.Errorf(cluster.BadRequest, "bins.width: %q has the value %g, whose bin would be beyond 64 bits", f.plan.Bins.Of, x)
		}
		to := b.recent[number&(mostBins-1)]
		if to == nil || to.T != number {
			to = b.find(f, number)
		}
		to.t[to.waiting], to.v[to.waiting] = t[i], v[i]
		if to.waiting++; to.waiting == binPoints {
			to.settle(f)
		}
	}
	return nil
}

func (b *Binner) find(f *Folder, number int64) *bin {
	found := b.byNumber[number]
	if found == nil {
		if len(b.bins) == mostBins {
			b.Flush(f)
		}
		b.bins = slices.Grow(b.bins, 1)[:len(b.bins)+1]
		if found = b.bins[len(b.bins)-1]; found == nil {
			found = new(bin)
		}
		if found.reset(number); b.byNumber == nil {
			b.byNumber = map[int64]*bin{}
		}
		b.bins[len(b.bins)-1], b.byNumber[number] = found, found
	}
	b.recent[number&(mostBins-1)] = found
	return found
}

func (b *bin) settle(f *Folder) {
	if b.waiting > 0 {
		f.addTo(&b.cell, b.t[:b.waiting], b.v[:b.waiting])
	}
	b.waiting = 0
}

// Flush adds the open bins to the Folder as a stretch.
func (b *Binner) Flush(f *Folder) {
	f.Begin(false)
	slices.SortFunc(b.bins, func(x, y *bin) int { return cmp.Compare(x.T, y.T) })
	for _, one := range b.bins {
		one.settle(f)
		f.out.cell(f.plan, &one.cell)
	}
	f.End()
	clear(b.byNumber)
	b.recent, b.bins = [mostBins]*bin{}, b.bins[:0]
}

// TooManyBins reports whether the rows of a plan that has Bins would pass what its Price has set aside for them.
func (c *Collector) TooManyBins() bool {
	m, rows := new(merger), 0
	for _, sheets := range c.byGroup {
		_ = m.each(c.plan, sheets, func(*cell) { rows++ }) // Rows reports it
	}
	return rows*len(c.plan.Reducers) > OpenBytes/itemBytes
}
