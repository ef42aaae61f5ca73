package head

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
)

// Rows has the fragments that a device's series got together, a row for each write.
//
// Adding a fragment to each of 60 heads touches some 200 cache lines all over the memory, and a row about ten in one
// place. A row also has a span of time, so that one look shows a whole write to have no duplicate. The zero value has none.
type Rows struct {
	list     []Row  // by first
	widest   uint64 // no row spans more
	overlaps bool   // some rows may share times
	loose    loose
	slab     []byte // has the latest rows
}

// Join makes the head that of a place in its device's rows. It must have no fragment in any others.
func (h *Head) Join(rs *Rows, place int) {
	if place >= MaxPlaces {
		return
	}
	h.rows, h.tag = rs, h.tag&^placeMask|uint64(place)
	for w := h.walk(math.MinInt64, math.MaxInt64); w.next(); {
		rs.loose.add(w.times.First, w.lastTime, w.index)
	}
}

// Joined reports whether the head has a place in rows.
func (h *Head) Joined() bool { return h.rows != nil }

// LeadsRows reports whether that is the first place.
func (h *Head) LeadsRows() bool { return h.rows != nil && h.place() == 0 }

// inRows reports whether the head's device has any.
func (h *Head) inRows() bool { return h.rows != nil && len(h.rows.list) > 0 }

// after returns how many rows begin at t or earlier.
func (rs *Rows) after(t int64) int {
	if n := len(rs.list); n == 0 || rs.list[n-1].first <= t {
		return n
	}
	return sort.Search(len(rs.list), func(i int) bool { return rs.list[i].first > t })
}

// near returns the rows that reach into [first, last], and perhaps some that end before it. rs may be nil.
func (rs *Rows) near(first, last int64) []Row {
	if rs == nil {
		return nil
	}
	list := rs.list[:rs.after(last)]
	reaches := func(i int) bool { return list[i].first >= first || uint64(first-list[i].first) <= rs.widest }
	if len(list) == 0 || reaches(0) {
		return list
	}
	return list[sort.Search(len(list), reaches):]
}

// Vacant is a quick test that no series of the device has a point in [first, last].
func (rs *Rows) Vacant(first, last int64) bool {
	return !rs.loose.mayHave(span{first, last}) && rs.sharing(span{first, last}, 1) == 0
}

// These decide what a logged write does, so they never change.
const (
	// A search visits every row that spans its time, so a row may share times with only so many others.
	maxSharing = 8
	// maxRows keeps the list short enough to insert into. Marks serve a longer head better.
	maxRows = 2048
)

// Admits reports whether a row of new points may be added.
func (rs *Rows) Admits(r *Row) bool {
	return len(rs.list) < maxRows && rs.sharing(r.span, maxSharing+1) <= maxSharing
}

// Add adds a copy of a row.
func (rs *Rows) Add(r Row, index uint64) {
	at, size := len(rs.slab), int(r.size)
	if at+size > cap(rs.slab) { // a chart reads neighbouring rows sooner, but room for more of them lies idle
		at, rs.slab = 0, slices.Grow([]byte(nil), size*min(1+len(rs.list)/8, 8)+size/8)
	}
	rs.slab = append(rs.slab, r.data()...)
	r.start, r.index = &rs.slab[at], index
	rs.insert(r)
}

// sharing counts the rows that have times of a span, up to a limit.
func (rs *Rows) sharing(s span, limit int) (n int) {
	for at := rs.after(s.last) - 1; at >= 0 && n < limit; at-- {
		if r := &rs.list[at]; r.last >= s.first {
			n++
		} else if !rs.overlaps || uint64(s.first-r.first) > rs.widest {
			break
		}
	}
	return n
}

func (rs *Rows) insert(r Row) {
	r.shared = uint8(packed.Len(r.data()[entryBytes*int(r.places):]))
	if n := len(rs.list); n == cap(rs.list) {
		rs.list = append(slices.Grow([]Row(nil), n+n/2+2), rs.list...)
	}
	rs.overlaps, rs.widest = rs.overlaps || rs.sharing(r.span, 1) > 0, max(rs.widest, uint64(r.last-r.first))
	rs.list = slices.Insert(rs.list, rs.after(r.first), r)
}

// Ends returns the addresses that the next Add will probably write to.
func (rs *Rows) Ends() (list, slab uintptr) {
	list = uintptr(unsafe.Pointer(unsafe.SliceData(rs.list))) + uintptr(len(rs.list))*unsafe.Sizeof(Row{})
	return list, uintptr(unsafe.Pointer(unsafe.SliceData(rs.slab))) + uintptr(len(rs.slab))
}

// warm loads a place's fragments. Each takes two cache misses in turn, but those of different rows overlap.
func warm(rows []Row, place int) {
	const most, usualFragment = 32, 15
	var buffer [2 * most]uintptr
	for some := range slices.Chunk(rows, most) {
		for i := range some {
			buffer[i] = uintptr(unsafe.Pointer(some[i].start)) + uintptr(entryBytes*place)
		}
		vector.Touch(buffer[:len(some)])
		for i := range some {
			r := &some[i]
			at := uintptr(unsafe.Pointer(r.start)) + uintptr(entryBytes*int(r.places)+r.entry(place)>>1-1)
			buffer[2*i], buffer[2*i+1] = at, at+usualFragment
		}
		vector.Touch(buffer[:2*len(some)])
	}
}

// Bytes returns the memory that the rows count as.
func (rs *Rows) Bytes() (bytes int) {
	for i := range rs.list {
		bytes += rs.list[i].Bytes()
	}
	return bytes
}

// DropThrough takes out the rows that were written by an index, and returns the others.
// Writer.DropBefore must follow for each head that is not bare.
func (rs *Rows) DropThrough(index uint64) []Row {
	old := rs.list
	*rs = Rows{}
	for _, r := range old {
		if r.index > index {
			rs.Add(r, r.index)
		}
	}
	return rs.list
}

// Append appends each row after its index, as Restore takes them.
func (rs *Rows) Append(dst []byte) []byte {
	for i := range rs.list {
		dst = rs.list[i].Append(binary.AppendUvarint(dst, rs.list[i].index))
	}
	return dst
}

// Restore adds the rows of a device that has so many series. It keeps data.
func (rs *Rows) Restore(data []byte, series int) error {
	for len(data) > 0 {
		index, n := binary.Uvarint(data)
		r, rest, ok := ReadRow(data[max(n, 0):])
		if n <= 0 || !ok || r.Places() > series || !r.sound() {
			return errors.New("the device's rows are damaged")
		}
		r.index, data = index, rest
		rs.insert(r)
	}
	return nil
}

// tour is a walk that goes on through the head's fragments in rows. It passes over those written after an index.
type tour struct {
	walk
	upTo  uint64
	rows  []Row
	place int
}

func (h *Head) tour(first, last int64, upTo uint64) tour {
	w := tour{h.walk(first, last), upTo, h.rows.near(first, last), h.place()}
	if h.last < first {
		w.data, w.marks = nil, nil
	}
	return w
}

func (w *tour) next() bool {
	if w.data != nil && w.walk.next() && w.index <= w.upTo {
		return true
	}
	for w.data = nil; len(w.rows) > 0; {
		r := &w.rows[0]
		if w.rows = w.rows[1:]; r.index > w.upTo || r.last < w.first {
			continue
		}
		if entry := r.entry(w.place); entry != 0 {
			w.values = r.open(entry, &w.times)
			if w.index, w.lastTime = r.index, w.times.Last(); w.lastTime >= w.first && w.times.First <= w.last {
				return true
			}
		}
	}
	return false
}
