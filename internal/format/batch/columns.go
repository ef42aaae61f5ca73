package batch

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/series"
)

// columns is the strips of one device, sorted by name. A counting sort takes linear time, and unlike a list for each name
// has no branch that depends on how the names take turns.
type columns struct {
	names  []NameID // in the order of a Part
	ends   []uint32 // of each column in strips
	strips []uint32 // by column, and then as they were added
	lone   bool     // each has one point

	counts []uint32 // by name; zero between devices
	byName nameOrder

	order []timedIndex
	t     []int64
	v     []float64
}

type timedIndex struct {
	t     int64
	index uint32
}

// stripsOf returns those of the i-th column.
func (c *columns) stripsOf(i int) []uint32 {
	if i == 0 {
		return c.strips[:c.ends[0]]
	}
	return c.strips[c.ends[i-1]:c.ends[i]]
}

// columnsOf returns those of a device, until the next call.
func (b *Builder) columnsOf(device uint32) *columns {
	s, c := &b.splitter, &b.splitter.columns
	total := b.countStrips(device)
	if slices.ContainsFunc(c.names, func(name NameID) bool { return c.counts[name.twin()] > 0 }) {
		b.mixTypes(device)
		b.countStrips(device)
	}
	c.byName.sort(c.names, &b.names)
	next, end := c.counts, uint32(0)
	c.ends, c.strips = resized(c.ends, len(c.names)), resized(c.strips, total)
	for i, name := range c.names {
		next[name], end = end, end+next[name]
		c.ends[i] = end
	}
	sorted := c.strips
	for v := s.firstVisit[device]; v != none; v = s.nextVisit[v] {
		from, strips := b.stripsIn(v)
		for i := range strips {
			at := &next[strips[i].name]
			sorted[*at] = from + uint32(i)
			*at++
		}
	}
	c.forgetCounts()
	return c
}

func resized[T any](s []T, n int) []T { return buffers.Grow(s[:0], n)[:n] }

// countStrips lists a device's names as they first came, and returns how many strips it has.
func (b *Builder) countStrips(device uint32) (total int) {
	s, c := &b.splitter, &b.splitter.columns
	counts, names, n := c.counts, c.names[:cap(c.names)], 0
	c.lone = true
	for v := s.firstVisit[device]; v != none; v = s.nextVisit[v] {
		_, strips := b.stripsIn(v)
		for i := range strips {
			name := strips[i].name
			count := counts[name]
			names[n], counts[name] = name, count+1
			n += int((uint64(count) - 1) >> 63) // if it was zero
		}
		if total += len(strips); len(strips) > 0 && int(strips[len(strips)-1].end-strips[0].start) > len(strips) {
			c.lone = false
		}
	}
	c.names = names[:n]
	return total
}

func (c *columns) forgetCounts() {
	for _, name := range c.names {
		c.counts[name] = 0
	}
}

// MixedTypes reports whether Split has made floats of integers.
func (b *Builder) MixedTypes() bool { return b.mixed }

// mixTypes makes floats of a device's integers whose names also have floats. It follows countStrips, and undoes it.
func (b *Builder) mixTypes(device uint32) {
	s := &b.splitter
	for v := s.firstVisit[device]; v != none; v = s.nextVisit[v] {
		_, strips := b.stripsIn(v)
		for i := range strips {
			if name := strips[i].name; name.kind() == series.Integer && s.columns.counts[name.twin()] > 0 {
				strips[i].name = name.twin()
			}
		}
	}
	b.mixed = true
	s.columns.forgetCounts()
}

// sortColumn returns the points of some strips by time, and then in request order.
func (b *Builder) sortColumn(strips []uint32) []timedIndex {
	c := &b.splitter.columns
	c.order = c.order[:0]
	for _, p := range strips {
		for i := b.strips[p].start; i < b.strips[p].end; i++ {
			c.order = append(c.order, timedIndex{b.t[i], i})
		}
	}
	slices.SortFunc(c.order, func(x, y timedIndex) int {
		if x.t != y.t {
			return cmp.Compare(x.t, y.t)
		}
		return cmp.Compare(x.index, y.index)
	})
	return c.order
}

// gatherLone returns the points of all columns, if they are few, each strip has one, and each column's came in order. They last until the
// next device or column.
func (b *Builder) gatherLone(c *columns) (t []int64, v []float64, ok bool) {
	const most = 16 << 10 // which stay in a core's cache
	if !c.lone || len(c.strips) > most {
		return nil, nil, false
	}
	c.t, c.v = resized(c.t, len(c.strips)), resized(c.v, len(c.strips))
	t, v = c.t, c.v
	falls, previous := 0, int64(0)
	for i, p := range c.strips {
		at := b.strips[p].start
		t[i], v[i] = b.t[at], b.v[at]
		falls, previous = falls+oneIf(t[i] < previous), t[i]
	}
	first := uint32(0)
	previous = 0
	for _, end := range c.ends { // only a column's first time may be before the last
		falls, first, previous = falls-oneIf(t[first] < previous), end, t[end-1]
	}
	return t, v, falls == 0
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

// column returns the times and values of some strips, in the order of sortColumn. If they are in scratch space, the next
// call overwrites them.
func (b *Builder) column(strips []uint32) (t []int64, v []float64, scratch bool) {
	c := &b.splitter.columns
	first, last := strips[0], strips[len(strips)-1]
	if scratch = int(last-first) >= len(strips); scratch {
		t, v = c.t[:0], c.v[:0]
		for _, p := range strips {
			if at := b.strips[p]; at.end-at.start == 1 {
				t, v = append(t, b.t[at.start]), append(v, b.v[at.start])
			} else {
				t, v = append(t, b.t[at.start:at.end]...), append(v, b.v[at.start:at.end]...)
			}
		}
		c.t, c.v = t, v
	} else {
		start, end := b.strips[first].start, b.strips[last].end
		t, v = b.t[start:end], b.v[start:end]
	}
	if ascending(t) {
		return t, v, scratch
	}
	c.t, c.v = c.t[:0], c.v[:0]
	for _, point := range b.sortColumn(strips) {
		c.t, c.v = append(c.t, point.t), append(c.v, b.v[point.index])
	}
	return c.t, c.v, true
}

func ascending(t []int64) bool {
	for i := 1; i < len(t); i++ {
		if t[i] < t[i-1] {
			return false
		}
	}
	return true
}
