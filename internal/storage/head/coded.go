package head

import (
	"math/bits"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
)

// A coded row has a directory of its places, whose size is zero if they have no points, and then fields of bits.
//
//	shared row   | block of times, unless there is one | directory of widths | values of each place |
//	other row    | directory of sizes | fragment of each place |
//	fragment     | 0 | offset | value |   or   | 1 | offset | count | width, 6 bits | step × (n-1) | values |
//	count        | n-2, 3 bits | if that is 7: n, 7 bits |
//
// A value is its integer less the one before it, or for the first less the reference's. The values of a fragment share
// the rest of its size evenly. The offset is the first time less the row's, and a step is less the reference's. Those are
// in the place's unit. Values and steps are in zigzag form.

const (
	countBits, longCount, longCountBits = 3, 7, 7
	stepWidthBits                       = 6
	// maxSpan keeps offsets and steps within a short field.
	maxSpan = 1 << 53
)

// offsetBits returns the size of an offset.
func (s span) offsetBits(unit packed.Unit) int {
	return bits.Len64(uint64(unit.Count(s.last-s.first) + 1))
}

// directory returns where that begins.
func (r *Row) directory() int {
	if r.shared <= 1 {
		return 0
	}
	return r.timesSize()
}

func (r *Row) timesSize() int { return new(packed.Times).Open(r.memory(), r.first) }

// fragmentCount returns how many points the fragment has that begins at a bit.
func (r *Row) fragmentCount(place, bit int) int {
	data := r.memory()
	if packed.Short(data, bit, 1) == 0 {
		return 1
	}
	n, _ := readCount(data, bit+1+r.offsetBits(r.ref.traitsOf(place).unit()))
	return n
}

func readCount(data []byte, bit int) (n, end int) {
	x := int(packed.Short(data, bit, countBits+longCountBits))
	if x&longCount < longCount {
		return 2 + x&longCount, bit + countBits
	}
	return max(1, x>>countBits), bit + countBits + longCountBits
}

// soundCoded reports whether the row can be read.
func (r *Row) soundCoded() bool {
	var times packed.Times
	if r.shared > 1 && (times.Open(r.memory(), r.first) == 0 || times.N != int(r.shared)) {
		return false
	}
	fragments := 0
	for place := range int(r.places) {
		if r.Has(place) {
			fragments++
		}
	}
	return fragments > 0 && fragments == int(r.fragments)
}

// placeReader reads one place of a device's rows. It remembers what the last reference has for that.
type placeReader struct {
	place int

	ref             *reference
	traits          traits
	absent, stepped bool
	integer, step   int64
}

func (p *placeReader) refer(ref *reference) {
	p.ref, p.stepped, p.absent = ref, false, p.place >= int(ref.places) || ref.lacks(p.place)
	if !p.absent {
		p.traits, p.integer = ref.traitsOf(p.place), packed.Number(ref.data, int(ref.integers), int(ref.places), p.place)
	}
}

// read fills t and v, which have room for a block, and returns how many points the place has.
func (p *placeReader) read(r *Row, t []int64, v []float64) (n int) {
	if r.ref == nil {
		return r.readPlain(p.place, t, v)
	}
	if r.ref != p.ref {
		p.refer(r.ref)
	}
	if p.absent {
		return 0
	}
	data, at := unsafe.Slice(r.start, r.size), 0
	if t[0], n = r.first, int(r.shared); n > 1 {
		var times packed.Times
		at = times.Open(data, r.first)
		times.Append(t[:0])
	}
	switch before, size, bit := packed.Find(data, at, int(r.places), p.place); {
	case size == 0:
		return 0
	case n == 0:
		return p.readFragment(r, t, v, bit+before, size)
	default:
		readValues(v[:n], data, bit+n*before, size, p.traits.kind(), p.integer)
		return n
	}
}

// location is the first bit and the size that a coded row's directory has for a place.
type location struct{ bit, size int }

// locate leaves it to the caller to ask whether the place is erased.
func (r *Row) locate(place int) location {
	if place >= int(r.places) {
		return location{}
	}
	before, size, end := packed.Find(unsafe.Slice(r.start, r.size), r.directory(), int(r.places), place)
	return location{end + before, size}
}

// readLines reads the first of some rows, for as long as each has one time and the last reference, and returns how many.
// Those are the usual rows of line protocol.
func (p *placeReader) readLines(rows []Row, upTo uint64, t []int64, v []float64) (read, n int) {
	if p.absent || p.ref == nil {
		return 0, 0
	}
	kind, integer, place, ref := p.traits.kind(), p.integer, p.place, p.ref
	for i := range rows {
		r := &rows[i]
		if r.ref != ref || r.shared != 1 || r.index > upTo {
			return i, n
		}
		data := unsafe.Slice(r.start, r.size)
		size, bit, even := packed.Even(data)
		if even {
			bit += place * size
		} else {
			var before int
			before, size, bit = packed.Find(data, 0, int(r.places), place)
			bit += before
		}
		if size > packed.ShortField {
			return i, n
		}
		if size > 0 {
			t[n], v[n] = r.first, kind.Value(integer+vector.Unzigzag(packed.Short(data, bit, size)))
			n++
		}
	}
	return len(rows), n
}

func (p *placeReader) readFragment(r *Row, t []int64, v []float64, bit, size int) (n int) {
	data, end, unit := unsafe.Slice(r.start, r.size), bit+size, p.traits.unit()
	offsetBits := r.offsetBits(unit)
	start := packed.Short(data, bit, min(size, packed.ShortField))
	at, nanos := unit.Count(r.first)+int64(start>>1&(1<<(offsetBits&63)-1)), unit.Nanos()
	t[0], bit = at*nanos, bit+1+offsetBits
	if start&1 == 0 {
		change := vector.Unzigzag(start >> ((1 + offsetBits) & 63))
		if size > packed.ShortField {
			change = packed.Signed(data, bit, end-bit)
		}
		v[0] = p.traits.kind().Value(p.integer + change)
		return 1
	}
	if !p.stepped {
		p.stepped, p.step = true, packed.Number(r.ref.data, int(r.ref.steps), int(r.places), p.place)
	}
	n, bit = readCount(data, bit)
	width := int(packed.Short(data, bit, stepWidthBits))
	bit += stepWidthBits
	for i := 1; i < n; i, bit = i+1, bit+width {
		at += p.step + vector.Unzigzag(packed.Short(data, bit, width))
		t[i] = at * nanos
	}
	readValues(v[:n], data, bit, int(uint32(max(0, end-bit))/uint32(n)), p.traits.kind(), p.integer)
	return n
}

func readValues(v []float64, data []byte, bit, width int, kind packed.Kind, integer int64) {
	for i := range v {
		if width <= packed.ShortField {
			integer += vector.Unzigzag(packed.Short(data, bit+i*width, width))
		} else {
			integer += packed.Signed(data, bit+i*width, width)
		}
		v[i] = kind.Value(integer)
	}
}
