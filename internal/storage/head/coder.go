package head

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// A point takes under 256 bits, so a directory holds the sizes of so many.
	surelyListed = packed.MaxTotal / 256
	// About one row in so many brings a new reference, as values drift away from the old one.
	renewEvery = 24
)

// Coder makes coded rows. Its zero value is ready.
type Coder struct {
	span
	order     []uint16 // the places, as they were added
	columns   []column // by place; all beyond its length are zero
	t, x      []int64  // their times and integers
	lastTimes int      // where those of the last fragment begin
	shared    bool     // all have the same times

	expected expected
	values   []uint64 // as the row lists them, like the next
	steps    []uint64
	sizes    []uint16
	starts   [packed.Second + 1]start
	data     []byte
	fresh    reference
}

// start is how a row's fragments begin if their times are in some unit.
type start struct {
	first int64 // the row's
	bits  uint8
}

// column is a fragment in a Coder.
type column struct {
	times, integers int32 // where they begin
	n               uint8
	kind            packed.Kind
	as              series.Type

	// listTimes works these out.
	startBits, stepWidth uint8 // the former is up to the end of the offset
	offset               uint64
}

// Points counts those that have been added.
func (c *Coder) Points() int { return len(c.x) }

// Empty reports whether nothing has been added since Reset.
func (c *Coder) Empty() bool { return len(c.order) == 0 }

// Reset takes out the fragments.
func (c *Coder) Reset() {
	clear(c.columns)
	c.order, c.columns, c.t, c.x = c.order[:0], c.columns[:0], c.t[:0], c.x[:0]
}

// Add adds a fragment of under a block of different times, at a place below MaxPlaces that has none. t may be nil if the
// last one has the same.
func (c *Coder) Add(place int, as series.Type, t []int64, values []byte) {
	switch {
	case t == nil:
	case c.Empty():
		c.span, c.shared, c.t, c.lastTimes = span{t[0], t[len(t)-1]}, true, append(c.t, t...), 0
	case !c.shared || !slices.Equal(t, c.t):
		c.widen(t[0], t[len(t)-1])
		c.shared, c.lastTimes, c.t = false, len(c.t), append(c.t, t...)
	}
	at, n := len(c.x), len(c.t)-c.lastTimes
	c.x, c.order = lengthened(c.x, n)[:at+n], append(c.order, uint16(place))
	c.reach(place)
	col := &c.columns[place]
	col.times, col.integers, col.n, col.as = int32(c.lastTimes), int32(at), uint8(n), as
	if n == 1 {
		col.kind, c.x[at], _ = packed.FirstInteger(values)
	} else {
		col.kind = packed.ReadIntegers(c.x[at:], values)
	}
}

// reach makes room for the column of a place.
func (c *Coder) reach(place int) {
	if place >= len(c.columns) {
		c.columns = lengthened(c.columns, place+1-len(c.columns))[:place+1]
	}
}

// Field is a fragment of one point.
type Field struct {
	Place uint16
	Type  series.Type
	At    uint32 // where its block of values begins
}

// AddFields is Add for fields that have the one time of the last fragment.
func (c *Coder) AddFields(fields []Field, data []byte) {
	highest := uint16(0)
	for _, f := range fields {
		c.order, highest = append(c.order, f.Place), max(highest, f.Place)
	}
	c.reach(int(highest))
	from := len(c.x)
	c.x = lengthened(c.x, len(fields))[:from+len(fields)]
	x, columns, times := c.x[from:], c.columns, int32(c.lastTimes)
	for i, f := range fields {
		kind, integer, ok := packed.ShortInteger(data[f.At:])
		if !ok {
			kind, integer, _ = packed.FirstInteger(data[f.At:])
		}
		col := &columns[f.Place]
		x[i], col.times, col.integers, col.n, col.kind, col.as = integer, times, int32(from+i), 1, kind, f.Type
	}
}

func (c *Coder) timesOf(col *column) []int64    { return c.t[col.times:][:col.n] }
func (c *Coder) integersOf(col *column) []int64 { return c.x[col.integers:][:col.n] }

// Each gives back the fragments, in the order in which they were added.
func (c *Coder) Each(f func(place int, as series.Type, t []int64, v []float64), buffer *Block) {
	for _, place := range c.order {
		col := &c.columns[place]
		v := buffer.V[:col.n]
		for i, integer := range c.integersOf(col) {
			v[i] = col.kind.Value(integer)
		}
		f(int(place), col.as, c.timesOf(col), v)
	}
}

// Row codes the fragments for a device's rows, which it only reads. It fails if they are better kept by their heads. The row
// lasts until the next call. Devices with different salts renew their references at different times.
func (c *Coder) Row(rs *Rows, salt uint32) (_ Row, ok bool) {
	if !isDense(len(c.order), len(c.columns)) || uint64(c.last-c.first) >= maxSpan {
		return Row{}, false
	}
	ref, e := rs.referenceAt(c.first), &c.expected
	if e.read(ref, len(c.columns)); !c.shared {
		e.readSteps(ref)
		for unit := range packed.Second + 1 {
			c.starts[unit] = start{unit.Count(c.first), uint8(1 + c.offsetBits(unit))}
		}
	}
	if due := isDue(c.first, salt); ref == nil || due || len(c.columns) > int(ref.places) || !c.list() {
		e.readSteps(ref)
		if ref = c.renew(due); !c.list() {
			return Row{}, false
		}
	}
	if len(c.x) > surelyListed && c.totalSize() > packed.MaxTotal {
		return Row{}, false
	}
	r := Row{span: c.span, ref: ref, places: ref.places, fragments: uint16(len(c.order))}
	if c.shared {
		r.shared, c.data = uint8(len(c.t)), c.appendShared(c.data[:0])
	} else {
		c.data = c.appendFragments(c.data[:0])
	}
	c.data = append(c.data, make([]byte, max(0, packed.FieldRoom-len(c.data)))...)
	r.start, r.size = &c.data[0], uint16(len(c.data))
	return r, len(c.data) <= math.MaxUint16
}

func (c *Coder) totalSize() (bits int) {
	for _, size := range c.sizes {
		bits += int(size)
	}
	return bits
}

// isDue goes by chance, and not by a count of rows, since all writes under way would see the same count.
func isDue(t int64, salt uint32) bool {
	x := (uint64(t) + uint64(salt)) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x < math.MaxUint64/renewEvery
}

// list works out the row's values, steps and sizes. It reports whether all fragments have the expected traits and types.
func (c *Coder) list() bool {
	e := &c.expected
	c.sizes, c.values, c.steps = lengthened(c.sizes[:0], len(e.traits))[:len(e.traits)], lengthened(c.values[:0], len(c.x)), c.steps[:0]
	clear(c.sizes)
	columns, x, values, at := c.columns, c.x, c.values, 0
	sizes, all, integers := c.sizes[:len(columns)], e.traits[:len(columns)], e.integers[:len(columns)]
	for place := range columns {
		col := &columns[place]
		if col.n == 0 {
			continue
		}
		kind, previous, changes := traits(all[place]).kind(), integers[place], uint64(0)
		for i, end := int(col.integers), int(col.integers)+int(col.n); i < end; i++ {
			integer, fits := kind.Scale(x[i], col.kind)
			if !fits {
				if integer, fits = kind.Convert(x[i], col.kind); !fits {
					return false
				}
			}
			change := vector.Zigzag(integer - previous)
			values[at], at, changes, previous = change, at+1, changes|change, integer
		}
		if col.as != series.Type(e.types[place>>3]>>(place&7)&1) {
			return false
		}
		if c.shared {
			sizes[place] = uint16(packed.SignedSize(changes | 1))
		} else if !c.listTimes(place, col, int(col.n)*packed.SignedSize(changes)) {
			return false
		}
	}
	return true
}

// listTimes is the rest of list for a fragment with times of its own, whose values take so many bits.
func (c *Coder) listTimes(place int, col *column, valueBits int) bool {
	unit, t := traits(c.expected.traits[place]).unit(), c.timesOf(col)
	previous, whole := unit.Divide(t[0])
	col.offset, col.startBits = uint64(previous-c.starts[unit].first), c.starts[unit].bits
	if len(t) == 1 {
		c.sizes[place] = uint16(int(col.startBits) + valueBits)
		return whole
	}
	step, all := c.expected.steps[place], uint64(0)
	for _, at := range t[1:] {
		count, divides := unit.Divide(at)
		change := vector.Zigzag(count - previous - step)
		c.steps, all, previous, whole = append(c.steps, change), all|change, count, whole && divides
	}
	col.stepWidth = uint8(packed.SignedSize(all))
	c.sizes[place] = uint16(col.timeBits() + valueBits)
	return whole
}

// timeBits returns the size of a fragment of several points, up to its values.
func (col *column) timeBits() int {
	size := int(col.startBits) + countBits + stepWidthBits + int(col.n-1)*int(col.stepWidth)
	if col.n >= 2+longCount {
		size += longCountBits
	}
	return size
}

// renew makes what is expected that of the fragments at hand. A place keeps its traits while they fit, since 50.10 comes
// as 50.1. If narrow is set, it does not keep a kind that is wasteful. No integer is kept, as its point may have been deleted.
func (c *Coder) renew(narrow bool) *reference {
	e := &c.expected
	clear(e.integers)
	for _, place := range c.order {
		col, was := &c.columns[place], traits(e.traits[place])
		kind, unit, t := was.kind(), was.unit(), c.timesOf(col)
		misfit := func(integer int64) bool { _, fits := kind.Convert(integer, col.kind); return !fits }
		if narrow && kind.Outweighs(col.kind) || kind != col.kind && slices.ContainsFunc(c.integersOf(col), misfit) {
			kind = col.kind
		}
		if e.integers[place] = c.x[col.integers]; kind != col.kind {
			e.integers[place], _ = kind.Convert(c.x[col.integers], col.kind)
		}
		for i := 0; i < len(t) && !c.shared; i++ {
			unit = unit.Fit(t[i])
		}
		if len(t) > 1 && !c.shared {
			e.steps[place] = unit.Count(t[len(t)-1]-t[0]) / int64(len(t)-1)
		} else if unit != was.unit() {
			e.steps[place] = 0
		}
		e.traits[place] = byte(traitsOf(kind, unit))
		e.types[place>>3] = e.types[place>>3]&^(1<<(place&7)) | byte(col.as)<<(place&7)
	}
	c.fresh.open(e.append(c.fresh.data[:0]))
	return &c.fresh
}

func (c *Coder) appendShared(dst []byte) []byte {
	if len(c.t) > 1 {
		dst = packed.AppendTimes(dst, c.t, c.first)
	}
	dst, out := packed.WriteFields(packed.AppendDirectory(dst, c.sizes), 128*len(c.x))
	values, n := c.values, len(c.t)
	for _, width := range c.sizes {
		switch {
		case width == 0:
		case n == 1 && width <= packed.ShortField:
			out, values = out.Short(dst, values[0], int(width)), values[1:]
		default:
			out, values = out.All(dst, values[:n], int(width)), values[n:]
		}
	}
	return out.End(dst)
}

func (c *Coder) appendFragments(dst []byte) []byte {
	dst, out := packed.WriteFields(packed.AppendDirectory(dst, c.sizes), 256*len(c.x))
	values, steps := c.values, c.steps
	for place := range c.columns {
		col := &c.columns[place]
		if col.n == 0 {
			continue
		}
		n, size, startBits := int(col.n), int(c.sizes[place]), int(col.startBits)
		switch {
		case n == 1 && size <= packed.ShortField:
			out = out.Short(dst, values[0]<<(startBits&63)|col.offset<<1, size)
		case n == 1:
			out = out.Short(dst, col.offset<<1, startBits).Long(dst, values[0], size-startBits)
		default:
			count, countSize := uint64(n-2), countBits
			if n-2 >= longCount {
				count, countSize = uint64(n)<<countBits|longCount, countBits+longCountBits
			}
			out = out.Short(dst, col.offset<<1|1, startBits).Short(dst, uint64(col.stepWidth)<<countSize|count, countSize+stepWidthBits)
			rest := uint32(size - col.timeBits())
			out = out.All(dst, steps[:n-1], int(col.stepWidth)).All(dst, values[:n], int(rest/uint32(n))).Long(dst, 0, int(rest%uint32(n)))
		}
		values, steps = values[n:], steps[n-1:]
	}
	return out.End(dst)
}
