package head

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/packed"
)

const maxOffset = 1<<15 - 2

// Draft is a plain row in the making. Its zero value is ready.
type Draft struct {
	row       Row
	base      int64
	directory [entryBytes * MaxPlaces]byte
	body      []byte
	shared    bool // the last fragment has the times of the first
	lone      bool // which is only one
	whole     []byte
}

// Takes reports whether Add may be called for a place.
func (d *Draft) Takes(place int) bool {
	return place < MaxPlaces && binary.LittleEndian.Uint16(d.directory[entryBytes*place:]) == 0 && len(d.body) <= maxOffset
}

// Add adds a fragment of points in [first, last]. sameTimes says that the last Add had them too.
func (d *Draft) Add(place int, first, last int64, times, values []byte, sameTimes bool) {
	r, body := &d.row, d.body
	entry := (len(body) + 1) << 1
	switch {
	case r.fragments == 0:
		r.span, d.base, d.shared, d.lone = span{first, last}, first, true, first == last
		body = packed.AppendRebased(body, times, first, first)
	case d.shared && sameTimes, d.lone && first == d.base && last == d.base:
		entry, d.shared = entry|1, true
	default:
		r.widen(first, last)
		body, d.shared = packed.AppendRebased(body, times, first, d.base), false
	}
	d.body = packed.AppendShort(body, values)
	binary.LittleEndian.PutUint16(d.directory[entryBytes*place:], uint16(entry))
	r.fragments, r.places = r.fragments+1, max(r.places, uint16(place+1))
}

// Finish empties a draft that has fragments. The row lasts until the next Finish. Unless it is dense, its fragments
// are better kept by their heads.
func (d *Draft) Finish() (r Row, dense bool) {
	r = d.row
	directory := d.directory[:entryBytes*int(r.places)]
	le, whole := binary.LittleEndian, d.whole[:0]
	for _, t := range [...]int64{d.base, r.first, r.last} {
		whole = le.AppendUint64(whole, uint64(t))
	}
	whole = le.AppendUint16(le.AppendUint16(le.AppendUint16(whole, uint16(len(directory)+len(d.body))), r.places), r.fragments)
	d.whole = append(append(whole, directory...), d.body...)
	r.start, r.size, r.shared = &d.whole[0], uint16(len(directory)+len(d.body)), uint8(packed.Len(d.body))
	clear(directory)
	d.row, d.body = Row{}, d.body[:0]
	return r, isDense(int(r.fragments), int(r.places))
}
