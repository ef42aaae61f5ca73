package state

import (
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// roster belongs to a device with too many series to scan. It repeats what a write needs of their records in a few
// cache lines, by their places in device.series.
type roster struct {
	ids   []uint32
	kinds typeBits
	names []uint32 // by their numbers
	// slots finds places by name. It is a table with open addressing, at most half full, of places plus one.
	slots []uint32
	rows  head.Rows
	late  int // points in the rows, up to freeLatePoints for each series
}

const scanLimit = 8

// typeBits has a bit for each place, from the lowest of its first byte on. It is set for series.Integer.
type typeBits []byte

func (b typeBits) at(place int) series.Type { return series.Type(b[place>>3] >> (place & 7) & 1) }
func (b typeBits) upTo(places int) typeBits { return b[:(places+7)/8] }

func (b typeBits) set(place int, to series.Type) {
	b[place>>3] ^= byte(b.at(place)^to&series.Integer) << (place & 7)
}

// with adds the next place.
func (b typeBits) with(place int, kind series.Type) typeBits {
	if place%8 == 0 {
		b = append(b, 0)
	}
	b.set(place, kind)
	return b
}

// enrol adds a device's series from a place on to its roster.
func (x *index) enrol(d *device, from int) {
	if len(d.series) <= scanLimit {
		return
	}
	if d.roster == nil {
		d.roster, from = new(roster), 0
	}
	ro := d.roster
	for _, r := range d.series[from:] {
		r.head.Join(&ro.rows, len(ro.ids))
		ro.ids, ro.kinds, ro.names = append(ro.ids, r.id), ro.kinds.with(len(ro.ids), r.kind), append(ro.names, x.byName[r.name].number)
	}
	if 2*len(d.series) > len(ro.slots) {
		ro.slots, from = make([]uint32, 2<<bits.Len(uint(len(d.series)-1))), 0
	}
	for i := from; i < len(d.series); i++ {
		*ro.slot(ro.names[i]) = uint32(i + 1)
	}
}

// slot returns a name's slot, or the empty one where it belongs. A device's names mostly have neighbouring numbers,
// which then never collide.
func (ro *roster) slot(name uint32) *uint32 {
	for i := name; ; i += name*0x9e3779b1>>8 | 1 {
		slot := &ro.slots[i&uint32(len(ro.slots)-1)]
		if *slot == 0 || ro.names[*slot-1] == name {
			return slot
		}
	}
}

// placeOf returns -1 for another device's series.
func (ro *roster) placeOf(id uint32) int {
	if guess := id - ro.ids[0]; guess < uint32(len(ro.ids)) && ro.ids[guess] == id {
		return int(guess)
	}
	if i, found := slices.BinarySearch(ro.ids, id); found {
		return i
	}
	return -1
}

// place returns where the named series is in d.series, or -1.
func (x *index) place(d *device, name string) int {
	if d.roster == nil {
		return slices.IndexFunc(d.series, func(r *record) bool { return r.name == name })
	}
	return int(*d.roster.slot(x.byName[name].number)) - 1
}

func (r *record) setKind(to series.Type) {
	if r.kind = to; r.device.roster != nil {
		r.device.roster.kinds.set(r.device.roster.placeOf(r.id), to)
	}
}
