package head

import (
	"encoding/binary"
	"math"

	"github.com/shardline/shardline/internal/format/packed"
)

// reference is what some rows of a device are coded against. It came with the first of them, and has for each place its
// traits, that row's first integer, and the usual step between its times.
//
//	reference   | places uvarint | traits u8 × places | types, a bit for each place | size uvarint | integers | steps |
//
// The integers, which have that size, and the steps are as packed.AppendNumbers writes them.
//
// A row names its reference, and not the row before it. So any point is read without a walk, and neither a row that is
// lost nor one that overtakes another changes what a third means. A reference lasts as long as a row uses it.
type reference struct {
	data           []byte
	erased         []byte // a bit for each place that its rows have lost; nil if there is none
	index          uint64 // that wrote it, which is its name; zero until it is stored
	places, traits uint16 // the latter, like the next, is where those begin in data
	integers       uint16
	steps          uint32
}

// traits are the unit of a place's times, above the four bits of its integers' kind.
type traits uint8

func traitsOf(kind packed.Kind, unit packed.Unit) traits { return traits(unit)<<4 | traits(kind) }

func (t traits) kind() packed.Kind { return packed.Kind(t & 15) }
func (t traits) unit() packed.Unit { return packed.Unit(t >> 4 & 3) }

const referenceRecordBytes = 80

func (ref *reference) bytes() int { return referenceRecordBytes + len(ref.data) }

func bitBytes(places int) int { return (places + 7) / 8 }

func (ref *reference) traitsOf(place int) traits { return traits(ref.data[int(ref.traits)+place]) }

func (ref *reference) types() []byte {
	return ref.data[ref.traits+ref.places:][:bitBytes(int(ref.places))]
}

func (ref *reference) lacks(place int) bool {
	return ref.erased != nil && ref.erased[place>>3]>>(place&7)&1 != 0
}

// erase takes a place out of all rows that use the reference. No new row may use it from then on.
func (ref *reference) erase(place int) {
	if ref.erased == nil {
		ref.erased = make([]byte, bitBytes(int(ref.places)))
	}
	ref.erased[place>>3] |= 1 << (place & 7)
}

// open makes data the reference's, and reports whether it can be read.
func (ref *reference) open(data []byte) bool {
	places, at := binary.Uvarint(data)
	if at <= 0 || places == 0 || places > MaxPlaces || len(data) < packed.FieldRoom || len(data) > math.MaxInt32 {
		return false
	}
	integers, steps := cutSized(data[min(at+int(places)+bitBytes(int(places)), len(data)):])
	*ref = reference{data: data, places: uint16(places), traits: uint16(at)}
	ref.integers, ref.steps = uint16(len(data)-len(steps)-len(integers)), uint32(len(data)-len(steps))
	return len(steps) > 0
}

// Bind gives a row the reference that it names. It fails if the device's rows have lost that, or a place of it.
func (rs *Rows) Bind(r *Row, name uint64) bool {
	near := rs.after(r.first) - 1 // the leader took it from here
	for distance := range len(rs.list) + 1 {
		for _, i := range [...]int{near - distance, near + 1 + distance} {
			if i < 0 || i >= len(rs.list) {
				continue
			}
			if ref := rs.list[i].ref; ref != nil && ref.index == name {
				r.ref, r.places = ref, ref.places
				return ref.erased == nil
			}
		}
	}
	return false
}

// referenceAt returns that of the last row that begins by a time, or else of the first, if new rows may use it.
func (rs *Rows) referenceAt(t int64) *reference {
	if len(rs.list) == 0 {
		return nil
	}
	if ref := rs.list[max(rs.after(t)-1, 0)].ref; ref != nil && ref.erased == nil {
		return ref
	}
	return nil
}

// expected is a reference that has been decoded.
type expected struct {
	types, traits   []byte
	integers, steps []int64
}

// read decodes all but the steps, for at least so many places. ref may be nil.
func (e *expected) read(ref *reference, places int) {
	e.types, e.traits, e.integers = e.types[:0], e.traits[:0], e.integers[:0]
	if ref != nil {
		e.types, e.traits = append(e.types, ref.types()...), append(e.traits, ref.data[ref.traits:][:ref.places]...)
		e.integers = lengthened(e.integers, int(ref.places))[:ref.places]
		packed.ReadNumbers(e.integers, ref.data, int(ref.integers))
	}
	for len(e.traits) < places {
		e.traits, e.integers = append(e.traits, byte(traitsOf(packed.Whole, packed.Second))), append(e.integers, 0)
	}
	for len(e.types) < bitBytes(places) {
		e.types = append(e.types, 0)
	}
}

func (e *expected) readSteps(ref *reference) {
	e.steps = append(e.steps[:0], make([]int64, len(e.traits))...)
	if ref != nil {
		packed.ReadNumbers(e.steps[:ref.places], ref.data, int(ref.steps))
	}
}

// append appends it as a reference.
func (e *expected) append(dst []byte) []byte {
	dst = append(append(binary.AppendUvarint(dst, uint64(len(e.traits))), e.traits...), e.types...)
	var buffer [512]byte
	return packed.AppendNumbers(appendSized(dst, packed.AppendNumbers(buffer[:0], e.integers)), e.steps)
}
