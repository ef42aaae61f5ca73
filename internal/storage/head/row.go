package head

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/format/packed"
)

// Row is the fragments that a device's series got in one write. It begins with a directory, by their places:
//
//	row     | entry u16 × places | (block of times | block of values) × n |
//	entry   | zero, or one more than the fragment's offset, doubled, plus one if it leaves out its times |
//
// All times count from base. A fragment that leaves them out has those of the row's first.
type Row struct {
	span
	base                    int64
	index                   uint64
	start                   *byte // a slice would make the struct a third larger
	size, places, fragments uint16
	shared                  uint8 // how many times the first fragment has, once the row is in a list
}

const (
	// MaxPlaces is how many of a device's series can have fragments in its rows.
	MaxPlaces = 1 << placeBits

	entryBytes     = 2
	maxOffset      = 1<<15 - 2
	rowRecordBytes = 48 // what a row counts as, beside its own bytes
	rowHeaderBytes = 30 // in a log or a checkpoint
)

type span struct{ first, last int64 }

func (s span) meets(other span) bool { return s.first <= other.last && other.first <= s.last }

func (s *span) widen(first, last int64) { s.first, s.last = min(s.first, first), max(s.last, last) }

// Span returns the times of the earliest and the latest point.
func (r *Row) Span() (first, last int64) { return r.first, r.last }

// Places returns one more than the highest that may have a fragment.
func (r *Row) Places() int { return int(r.places) }

// Has reports whether a place has a fragment.
func (r *Row) Has(place int) bool { return r.entry(place) != 0 }

// Bytes returns the memory that it counts as.
func (r *Row) Bytes() int { return rowRecordBytes + int(r.size) }

func (r *Row) data() []byte { return unsafe.Slice(r.start, r.size) }

func (r *Row) entry(place int) int {
	if place >= int(r.places) {
		return 0
	}
	return int(binary.LittleEndian.Uint16(r.data()[entryBytes*place:]))
}

// blocks returns the row from where the times of an entry's fragment begin, and from its values if they do not follow.
func (r *Row) blocks(entry int) (times, values []byte) {
	body := r.data()[entryBytes*int(r.places):]
	own := body[entry>>1-1:]
	if entry&1 == 0 {
		return own, nil
	}
	return body, own
}

// count returns how many points an entry's fragment has.
func (r *Row) count(entry int) int {
	if entry&1 != 0 {
		return int(r.shared)
	}
	times, _ := r.blocks(entry)
	return packed.Len(times)
}

// open reads the times of an entry's fragment, and returns the row from its values on.
func (r *Row) open(entry int, into *packed.Times) []byte {
	times, values := r.blocks(entry)
	if size := into.Open(times, r.base); values == nil {
		return times[size:]
	}
	return values
}

// Fragment is one of a row's.
type Fragment struct {
	Place int
	packed.Times
	Block, Values []byte // the former is of the times

	entry int
}

// Fragments returns them in the order in which they were added, in the memory of buffer.
func (r *Row) Fragments(buffer []Fragment) []Fragment {
	all := buffer[:0]
	for place := range int(r.places) {
		if entry := r.entry(place); entry != 0 {
			all = append(all, Fragment{Place: place, entry: entry})
		}
	}
	slices.SortFunc(all, func(a, b Fragment) int { return cmp.Compare(a.entry, b.entry) })
	for i := range all {
		f := &all[i]
		times, values := r.blocks(f.entry)
		if f.Block = times[:f.Open(times, r.base)]; values == nil {
			values = times[len(f.Block):]
		}
		f.Values = values[:packed.ValuesSize(values, f.N)]
	}
	return all
}

// Append appends the row as ReadRow takes it.
func (r *Row) Append(dst []byte) []byte {
	for _, t := range [...]int64{r.base, r.first, r.last} {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(t))
	}
	for _, n := range [...]uint16{r.size, r.places, r.fragments} {
		dst = binary.LittleEndian.AppendUint16(dst, n)
	}
	return append(dst, r.data()...)
}

// ReadRow returns the row that data begins with, which lies in data. It does not look at the fragments.
func ReadRow(data []byte) (r Row, rest []byte, ok bool) {
	if len(data) <= rowHeaderBytes {
		return r, nil, false
	}
	le := binary.LittleEndian
	r.base, r.first, r.last = int64(le.Uint64(data)), int64(le.Uint64(data[8:])), int64(le.Uint64(data[16:]))
	r.size, r.places, r.fragments = le.Uint16(data[24:]), le.Uint16(data[26:]), le.Uint16(data[28:])
	r.start, data = &data[rowHeaderBytes], data[rowHeaderBytes:]
	if int(r.size) > len(data) || r.places > min(MaxPlaces, r.size/entryBytes) || r.first > r.last {
		return Row{}, nil, false
	}
	return r, data[r.size:], true
}

// sound reports whether the fragments can be read.
func (r *Row) sound() bool {
	var (
		t     packed.Times
		count uint16
	)
	for place := range int(r.places) {
		entry := r.entry(place)
		if entry == 0 {
			continue
		}
		if entry < 2 || entryBytes*int(r.places)+entry>>1 > int(r.size) {
			return false
		}
		if times, _ := r.blocks(entry); t.Open(times, r.base) == 0 || t.N == 0 || packed.ValuesSize(r.open(entry, &t), t.N) == 0 {
			return false
		}
		count++
	}
	return count > 0 && count == r.fragments
}

// Points counts them.
func (r *Row) Points() (points int) {
	var buffer [128]byte
	for _, n := range r.appendCounts(buffer[:0]) {
		points += int(n)
	}
	return points
}

// appendCounts appends how many points each place has.
func (r *Row) appendCounts(dst []byte) []byte {
	from := len(dst)
	dst = slices.Grow(dst, int(r.places))[:from+int(r.places)]
	directory, body := r.data(), r.data()[entryBytes*int(r.places):]
	for place := range dst[from:] { // whether one has a fragment is hard to predict, so nothing branches on it
		entry := int(binary.LittleEndian.Uint16(directory[entryBytes*place:]))
		present := -entry >> 16
		dst[from+place] = byte(packed.Len(body[(entry>>1-1)&present&(entry&1-1):]) & present)
	}
	return dst
}
