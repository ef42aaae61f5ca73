package head

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/packed"
)

// A row needs so many fragments, and one for so many of its places, or its directory would outweigh them.
const leastFragments, placesPerFragment = 8, 4

// Draft is a row in the making. Its zero value is ready.
type Draft struct {
	row       Row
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
		r.span, r.base, d.shared, d.lone = span{first, last}, first, true, first == last
		body = packed.AppendRebased(body, times, first, first)
	case d.shared && sameTimes, d.lone && first == r.base && last == r.base:
		entry, d.shared = entry|1, true
	default:
		r.widen(first, last)
		body, d.shared = packed.AppendRebased(body, times, first, r.base), false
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
	d.whole = append(append(d.whole[:0], directory...), d.body...)
	r.start, r.size = &d.whole[0], uint16(len(d.whole))
	clear(directory)
	d.row, d.body = Row{}, d.body[:0]
	return r, r.fragments >= leastFragments && r.fragments*placesPerFragment >= r.places
}
