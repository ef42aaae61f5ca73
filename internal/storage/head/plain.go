package head

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
)

// A plain row has the blocks that came in the write, after a directory:
//
//	row     | base, first, last i64 | size, places, n u16 | entry u16 × places | (block of times | block of values) × n |
//	entry   | zero, or one more than the fragment's offset, doubled, plus one if it leaves out its times |
//
// All times count from base. A fragment that leaves them out has those of the row's first.

const (
	entryBytes       = 2
	plainHeaderBytes = 30
)

// data returns a plain row from its entries on.
func (r *Row) data() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r.start), plainHeaderBytes)), r.size)
}

func (r *Row) base() int64 { return int64(binary.LittleEndian.Uint64(unsafe.Slice(r.start, 8))) }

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

func (r *Row) plainCount(place int) int {
	switch entry := r.entry(place); {
	case entry == 0:
		return 0
	case entry&1 != 0:
		return int(r.shared)
	default:
		times, _ := r.blocks(entry)
		return packed.Len(times)
	}
}

func (r *Row) readPlainCounts(counts []byte) {
	directory, body := r.data(), r.data()[entryBytes*int(r.places):]
	for place := range counts { // whether one has a fragment is hard to predict, so nothing branches on it
		entry := int(binary.LittleEndian.Uint16(directory[entryBytes*place:]))
		present := -entry >> 16
		counts[place] = byte(packed.Len(body[(entry>>1-1)&present&(entry&1-1):]) & present)
	}
}

func (r *Row) readPlain(place int, t []int64, v []float64) (n int) {
	entry := r.entry(place)
	if entry == 0 {
		return 0
	}
	times, values := r.blocks(entry)
	return packed.ReadPoints(t, v, times, values, r.base())
}

// readPlainRows is readFragments for plain rows.
func readPlainRows(rows []Row, place int, upTo uint64, t []int64, v []float64, n int, ends []int32) (read int, _ []int32) {
	room := min(len(t), len(v)) - packed.BlockLen
	for i := range rows {
		r := &rows[i]
		if r.ref != nil || r.index > upTo || n > room {
			return i, ends
		}
		entry := r.entry(place)
		if entry == 0 {
			continue
		}
		if times, values := r.blocks(entry); entry&1 != 0 && r.shared == 1 { // a field of the row's first line
			t[n], v[n], n = r.base(), packed.LoneValue(values), n+1
		} else {
			n += packed.ReadPoints(t[n:], v[n:], times, values, r.base())
		}
		ends = append(ends, int32(n))
	}
	return len(rows), ends
}

// warmPlain is warm for rows that are mostly plain. A fragment takes two cache misses in turn, but those of different rows overlap.
func warmPlain(rows []Row, place int) {
	const usualFragment = 15
	var buffer [2 * warmTogether]uintptr
	for some := range slices.Chunk(rows, warmTogether) {
		for i := range some {
			start := uintptr(unsafe.Pointer(some[i].start))
			buffer[2*i], buffer[2*i+1] = start, start+uintptr(plainHeaderBytes+entryBytes*place)
		}
		vector.Touch(buffer[:2*len(some)])
		for i := range some {
			if r := &some[i]; r.ref == nil {
				at := uintptr(unsafe.Pointer(r.start)) + uintptr(plainHeaderBytes+entryBytes*int(r.places)+r.entry(place)>>1-1)
				buffer[2*i], buffer[2*i+1] = at, at+usualFragment
			}
		}
		vector.Touch(buffer[:2*len(some)])
	}
}

// open reads the times of an entry's fragment, and returns the row from its values on.
func (r *Row) open(entry int, into *packed.Times) []byte {
	times, values := r.blocks(entry)
	if size := into.Open(times, r.base()); values == nil {
		return times[size:]
	}
	return values
}

// Fragment is one of a plain row's.
type Fragment struct {
	Place int
	packed.Times
	Block, Values []byte // the former is of the times

	entry int
}

// Fragments returns those of a plain row in the order in which they were added, in the memory of buffer.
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
		if f.Block = times[:f.Open(times, r.base())]; values == nil {
			values = times[len(f.Block):]
		}
		f.Values = values[:packed.ValuesSize(values, f.N)]
	}
	return all
}

// AppendPlain appends the row as ReadPlain takes it.
func (r *Row) AppendPlain(dst []byte) []byte {
	const countAt = plainHeaderBytes - 2
	dst = binary.LittleEndian.AppendUint16(append(dst, r.memory()[:countAt]...), r.fragments)
	return append(dst, r.data()...)
}

// ReadPlain returns the row that data begins with, which lies in data. It does not look at the fragments.
func ReadPlain(data []byte) (r Row, rest []byte, ok bool) {
	if len(data) <= plainHeaderBytes {
		return r, nil, false
	}
	le := binary.LittleEndian
	r.first, r.last = int64(le.Uint64(data[8:])), int64(le.Uint64(data[16:]))
	r.size, r.places, r.fragments = le.Uint16(data[24:]), le.Uint16(data[26:]), le.Uint16(data[28:])
	r.start, data = &data[0], data[plainHeaderBytes:]
	const leastBody = 2
	if int(r.size) > len(data) || r.places > MaxPlaces || entryBytes*int(r.places)+leastBody > int(r.size) || r.first > r.last {
		return Row{}, nil, false
	}
	r.shared = uint8(packed.Len(data[entryBytes*int(r.places):]))
	return r, data[r.size:], true
}

// soundPlain reports whether the fragments can be read.
func (r *Row) soundPlain() bool {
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
		if times, _ := r.blocks(entry); t.Open(times, r.base()) == 0 || t.N == 0 || packed.ValuesSize(r.open(entry, &t), t.N) == 0 {
			return false
		}
		count++
	}
	return count > 0 && count == r.fragments
}
