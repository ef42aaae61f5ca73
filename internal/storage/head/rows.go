package head

import (
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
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
	renewed  uint64 // the index that last brought a reference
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

// Empty reports whether there is no row.
func (rs *Rows) Empty() bool { return len(rs.list) == 0 }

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

// Admits reports whether an entry may add a row of new points.
func (rs *Rows) Admits(r *Row, index uint64) bool {
	if r.bringsReference() && rs.renewed == index { // two would have one name
		return false
	}
	return len(rs.list) < maxRows && rs.sharing(r.span, maxSharing+1) <= maxSharing
}

func (r *Row) bringsReference() bool { return r.ref != nil && r.ref.index == 0 }

// Add adds a copy of a row, and returns the bytes that it takes.
func (rs *Rows) Add(r Row, index uint64) (bytes int) {
	if r.bringsReference() {
		kept := *r.ref
		kept.index, kept.data = index, slices.Clone(kept.data)
		r.ref, rs.renewed, bytes = &kept, index, kept.bytes()
	}
	const slabBytes = 2 << 10
	at, size := len(rs.slab), len(r.memory())
	if at+size > cap(rs.slab) { // a chart reads neighbouring rows sooner, but room for more of them lies idle
		at, rs.slab = 0, slices.Grow([]byte(nil), size*min(1+len(rs.list)/8, max(8, slabBytes/size))+size/8)
	}
	rs.slab = append(rs.slab, r.memory()...)
	r.start, r.index = &rs.slab[at], index
	rs.insert(r)
	return bytes + r.bytes()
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

// warmTogether is how many rows' cache misses overlap.
const warmTogether = 32

// warm starts to load what some rows have for a place. It guesses that each has that about where the middle one does.
func warm(rows []Row, place int) {
	if len(rows) == 0 {
		return
	}
	middle := &rows[len(rows)/2]
	if middle.ref == nil {
		warmPlain(rows, place)
		return
	}
	const spread = 32 // half a cache line
	var buffer [4 * warmTogether]uintptr
	guess := uintptr(middle.locate(place).bit / 8)
	for some := range slices.Chunk(rows, warmTogether) {
		n, last := uint(0), (*reference)(nil)
		for i := range some {
			r := &some[i]
			start := uintptr(unsafe.Pointer(r.start))
			buffer[n], buffer[n+1], buffer[n+2] = start, start+guess+spread, start+guess-spread
			if n += 3; r.ref != last {
				buffer[n], n, last = uintptr(unsafe.Pointer(r.ref)), n+1, r.ref
			}
		}
		vector.Touch(buffer[:n])
	}
	warmReferences(rows, place)
}

// warmReferences follows warm, and goes one pointer further.
func warmReferences(rows []Row, place int) {
	var last *reference
	for i := range rows {
		if ref := rows[i].ref; ref != last && ref != nil {
			data, share := uintptr(unsafe.Pointer(unsafe.SliceData(ref.data))), uintptr(place*int(ref.steps-uint32(ref.integers)))/uintptr(ref.places)
			integers := data + uintptr(ref.integers)
			vector.Touch([]uintptr{data + uintptr(place), integers, integers + share, data + uintptr(ref.steps)})
			last = ref
		}
	}
}

// Bytes returns the memory that the rows and their references count as.
func (rs *Rows) Bytes() (bytes int) {
	for i := range rs.list {
		bytes += rs.list[i].bytes()
	}
	for _, ref := range rs.references() {
		bytes += ref.bytes()
	}
	return bytes
}

// Points counts those of all rows.
func (rs *Rows) Points() (points int) {
	for i := range rs.list {
		points += rs.list[i].Points()
	}
	return points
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
