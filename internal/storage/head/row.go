package head

import (
	"unsafe"

	"github.com/shardline/shardline/internal/format/packed"
)

// Row is the fragments that a device's series got in one write, by their places. It is plain, or coded against a reference.
type Row struct {
	span
	index                   uint64
	ref                     *reference // nil in a plain row
	start                   *byte      // a slice would make the struct a third larger
	size, places, fragments uint16
	shared                  uint8 // how many times all fragments have, or zero; in a plain row, how many the first has
}

const (
	// MaxPlaces is how many of a device's series can have fragments in its rows.
	MaxPlaces = 1 << placeBits

	rowRecordBytes = 48 // what a row counts as, beside its own bytes
)

// isDense reports whether some fragments are worth a row. With fewer, its directory would outweigh them.
func isDense(fragments, places int) bool { return fragments >= 8 && 4*fragments >= places }

type span struct{ first, last int64 }

func (s span) meets(other span) bool { return s.first <= other.last && other.first <= s.last }

func (s *span) widen(first, last int64) { s.first, s.last = min(s.first, first), max(s.last, last) }

// Span returns the times of the earliest and the latest point.
func (r *Row) Span() (first, last int64) { return r.first, r.last }

// Places returns one more than the highest that may have a fragment.
func (r *Row) Places() int { return int(r.places) }

// Has reports whether a place has a fragment.
func (r *Row) Has(place int) bool {
	if r.ref == nil {
		return r.entry(place) != 0
	}
	return r.locate(place).size > 0 && !r.ref.lacks(place)
}

// Types returns a bit for each place of a coded row, which is set if its points were written as integers.
func (r *Row) Types() []byte { return r.ref.types() }

func (r *Row) bytes() int { return rowRecordBytes + int(r.size) }

// memory returns the bytes from start on.
func (r *Row) memory() []byte {
	if r.ref == nil {
		return unsafe.Slice(r.start, plainHeaderBytes+int(r.size))
	}
	return r.coded()
}

// count returns how many points a place has.
func (r *Row) count(place int) int {
	if r.ref == nil {
		return r.plainCount(place)
	}
	at := r.locate(place)
	return r.countAt(place, at.bit, at.size)
}

func (r *Row) countAt(place, bit, size int) int {
	switch {
	case size == 0 || r.ref.lacks(place):
		return 0
	case r.shared > 0:
		return int(r.shared)
	default:
		return r.fragmentCount(place, bit)
	}
}

// appendCounts appends how many points each place has.
func (r *Row) appendCounts(dst []byte) []byte {
	from := len(dst)
	dst = lengthened(dst, int(r.places))[:from+int(r.places)]
	if r.ref == nil {
		r.readPlainCounts(dst[from:])
		return dst
	}
	if size, _, even := packed.Even(r.memory()); r.shared == 1 && even && size > 0 && r.ref.erased == nil {
		for i := range dst[from:] {
			dst[from+i] = 1
		}
		return dst
	}
	var buffer [128]uint16
	sizes := lengthened(buffer[:0], int(r.places))[:r.places]
	bit := packed.ReadSizes(sizes, r.memory(), r.directory())
	for place, size := range sizes {
		dst[from+place] = byte(r.countAt(place, bit, int(size)))
		bit += int(size)
	}
	return dst
}

// Points counts them.
func (r *Row) Points() (points int) {
	if r.ref != nil && r.shared > 0 {
		return int(r.shared) * int(r.fragments)
	}
	var buffer [128]byte
	for _, n := range r.appendCounts(buffer[:0]) {
		points += int(n)
	}
	return points
}

// Block is room for the points of any fragment.
type Block struct {
	T [packed.BlockLen]int64
	V [packed.BlockLen]float64
}

// Read returns the points of a place, in the memory of a block.
func (r *Row) Read(place int, into *Block) (t []int64, v []float64) {
	reader := placeReader{place: place}
	n := reader.read(r, into.T[:], into.V[:])
	return into.T[:n], into.V[:n]
}
