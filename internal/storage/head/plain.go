package head

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
)

// Releases up to 0.6.1 logged plain rows. They are only read, and stored again as they came:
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
func (r *Row) data() []byte { return r.memory()[plainHeaderBytes:] }

func (r *Row) base() int64 { return int64(binary.LittleEndian.Uint64(r.memory())) }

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
	for place := range counts {
		counts[place] = byte(r.plainCount(place))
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

// appendPlain appends the row as ReadPlain takes it.
func (r *Row) appendPlain(dst []byte) []byte {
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
