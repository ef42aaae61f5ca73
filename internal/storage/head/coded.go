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
	n, _, _ := readCount(data, bit+1+r.offsetBits(r.ref.traitsOf(place).unit()))
	return n
}

// readCount also reads the width of the steps that follows it.
func readCount(data []byte, bit int) (n, width, end int) {
	x, size := int(packed.Short(data, bit, countBits+longCountBits+stepWidthBits)), countBits
	if n = 2 + x&longCount; n == 2+longCount {
		n, size = max(1, x>>countBits&(1<<longCountBits-1)), countBits+longCountBits
	}
	return n, x >> size & (1<<stepWidthBits - 1), bit + size + stepWidthBits
}

// coded is memory for a coded row.
func (r *Row) coded() []byte { return unsafe.Slice(r.start, r.size) }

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
	if r.shared == 0 {
		_, ends := p.readFragments(unsafe.Slice(r, 1), r.index, t, v, 0, make([]int32, 1, 2))
		return int(ends[len(ends)-1])
	}
	data, at := r.coded(), 0
	if t[0], n = r.first, int(r.shared); n > 1 {
		var times packed.Times
		at = times.Open(data, r.first)
		times.Append(t[:0])
	}
	before, size, bit := packed.Find(data, at, int(r.places), p.place)
	if size == 0 {
		return 0
	}
	p.traits.kind().ReadChanges(v[:n], p.integer, data, bit+n*before, size)
	return n
}

// location is the first bit and the size that a coded row's directory has for a place.
type location struct{ bit, size int }

// locate leaves it to the caller to ask whether the place is erased.
func (r *Row) locate(place int) location {
	if place >= int(r.places) {
		return location{}
	}
	before, size, end := packed.Find(r.coded(), r.directory(), int(r.places), place)
	return location{end + before, size}
}

// readLines is readFragments for rows that have one time, as most of line protocol do. t and v have room for all.
func (p *placeReader) readLines(rows []Row, upTo uint64, t []int64, v []float64, n int, ends []int32) (read int, _ []int32) {
	kind, integer, place, ref := p.traits.kind(), p.integer, p.place, p.ref
	for i := range rows {
		r := &rows[i]
		if r.ref != ref || r.shared != 1 || r.index > upTo {
			return i, ends
		}
		data := r.coded()
		size, bit, even := packed.Even(data)
		if bit += place * size; !even {
			at := r.locate(place)
			bit, size = at.bit, at.size
		}
		if size == 0 {
			continue
		}
		change := vector.Unzigzag(packed.Short(data, bit, size))
		if size > packed.ShortField {
			change = packed.Signed(data, bit, size)
		}
		t[n], v[n], n, ends = r.first, kind.Value(integer+change), n+1, append(ends, int32(n+1))
	}
	return len(rows), ends
}

// readFragments reads the first of some rows, for as long as they have the last reference and times for each fragment, and
// t and v have room for a block after n. It appends where each fragment ends in those, and returns how many rows it has come to.
func (p *placeReader) readFragments(rows []Row, upTo uint64, t []int64, v []float64, n int, ends []int32) (read int, _ []int32) {
	kind, unit, finder := p.traits.kind(), p.traits.unit(), packed.NewFinder(int(p.ref.places), p.place)
	nanos, room := unit.Nanos(), min(len(t), len(v))-packed.BlockLen
	for i := range rows {
		r := &rows[i]
		if r.ref != p.ref || r.shared > 0 || r.index > upTo || n > room {
			return i, ends
		}
		var at location
		data := r.coded()
		if head, codes, ok := finder.Codes(data); !ok {
			at = r.locate(p.place)
		} else if at.size = finder.Size(head, codes); at.size > 0 {
			at.bit = finder.Bit(data, head, codes)
		}
		if at.size == 0 {
			continue
		}
		start, offsetBits := packed.Short(data, at.bit, min(at.size, packed.ShortField)), r.offsetBits(unit)&63
		first := unit.Count(r.first) + int64(start>>1&(1<<offsetBits-1))
		t[n] = first * nanos
		switch bit, end := at.bit+1+offsetBits, at.bit+at.size; {
		case start&1 != 0:
			n += p.readSeveral(data, bit, end, first, t[n:], v[n:])
		case at.size <= packed.ShortField:
			v[n], n = kind.Value(p.integer+vector.Unzigzag(start>>1>>offsetBits)), n+1
		default:
			v[n], n = kind.Value(p.integer+packed.Signed(data, bit, end-bit)), n+1
		}
		ends = append(ends, int32(n))
	}
	return len(rows), ends
}

// readSeveral reads a fragment from its count on. at is its first time, in the place's unit.
func (p *placeReader) readSeveral(data []byte, bit, end int, at int64, t []int64, v []float64) (n int) {
	if !p.stepped {
		p.stepped, p.step = true, packed.Number(p.ref.data, int(p.ref.steps), int(p.ref.places), p.place)
	}
	n, width, bit := readCount(data, bit)
	step, nanos := p.step, p.traits.unit().Nanos()
	for i := 1; i < len(t[:n]); i, bit = i+1, bit+width {
		at += step + vector.Unzigzag(packed.Short(data, bit, width))
		t[i] = at * nanos
	}
	p.traits.kind().ReadChanges(v[:n], p.integer, data, bit, int(uint32(max(0, end-bit))/uint32(n)))
	return n
}
