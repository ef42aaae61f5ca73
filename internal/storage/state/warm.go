package state

import (
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/base/vector"
)

// warmer loads into the processor's cache what a part's next columns are likely to need. Each of those is a miss,
// and misses that are asked for together or ahead of time overlap.
type warmer struct {
	warmed *device
	lastID uint32
}

// use says what is done with the records.
type use struct{ byName, writing bool }

// warm is told of each record in turn.
func (w *warmer) warm(x *index, r *record, u use) {
	inOrder := r.id == w.lastID+1
	w.lastID = r.id
	switch {
	case r.device == w.warmed:
	case inOrder:
		if r.id%stride == 0 {
			warmAhead(x.from(r.id), u)
		}
	case len(r.device.series) > 1 && len(r.device.series) <= mostSeries:
		w.warmed = r.device
		byID := x.from(r.device.series[0].id)
		warmList(byID[:min(len(byID), len(r.device.series))])
		warmAll(r.device.series, u.writing)
	}
}

func warmList[T any](list []T) {
	vector.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(list[0]))))
}

// mostSeries is how many a device may have for a part to be likely to have them all.
const mostSeries = 256

func warmRoster(d *device, byName bool) {
	ro := d.roster
	if len(ro.ids) > mostSeries {
		return
	}
	warmList(ro.ids)
	warmList(d.series)
	if byName {
		warmList(ro.slots)
		warmList(ro.names)
	}
}

// warmRows loads what the first rows of the write at hand are added to. Each loop goes one pointer further.
func (s *State) warmRows() {
	const most, line = 32, 64
	var (
		lists  [most][]*record
		places [6 * most]uintptr
		n      int
	)
	for i := range s.stretches {
		if st := &s.stretches[i]; st.part == nil {
			lists[n], n = s.index.from(st.first), n+1
		}
		if n == most {
			break
		}
	}
	touch := func(address func(*record) uintptr) {
		for i, list := range lists[:n] {
			places[i] = address(list[0])
			places[n+i], places[2*n+i] = places[i]+line, places[i]+2*line
		}
		vector.Touch(places[:3*n])
	}
	touch(addressOf[record])
	touch(func(r *record) uintptr { return addressOf(r.device) })
	touch(func(r *record) uintptr { return addressOf(r.device.roster) })
	for i, list := range lists[:n] {
		ro := list[0].device.roster
		rows, slab := ro.rows.Ends()
		*(*[6]uintptr)(places[6*i:]) = [6]uintptr{addressOf(&ro.kinds[0]), rows - line, rows, rows + line, slab, slab + line}
	}
	vector.Claim(places[:6*n])
}

// warmPart loads a small part, or the start of a large one, which another core has received.
func warmPart(part []byte) { vector.Prefetch(part[:min(len(part), 8<<10)]) }

// stride is how many records that come in the order of their IDs are warmed at once.
const stride = 16

// warmAhead takes each of the next four strides one pointer further, so that it never waits for one.
func warmAhead(records []*record, u use) {
	ahead := func(strides int) []*record {
		return records[min(strides*stride, len(records)):min((strides+1)*stride, len(records))]
	}
	var buffer [2 * stride]uintptr
	warmList(ahead(4))
	warmRecords(buffer[:], ahead(3), u.writing)
	if u.writing {
		claimEnds(buffer[:], ahead(2), lonePointBytes)
	}
	if u.byName {
		warmDevices(buffer[:], ahead(2), ahead(1))
	}
}

// warmWhole loads both lines of a stride of records.
func warmWhole(records []*record) {
	var buffer [2 * stride]uintptr
	records = records[:min(stride, len(records))]
	for i, r := range records {
		buffer[2*i], buffer[2*i+1] = addressOf(r), addressOf(r)+unsafe.Offsetof(r.head)
	}
	vector.Touch(buffer[:2*len(records)])
}

// warmDevices loads the devices of the far records, and the keys and lists of those of the near ones.
func warmDevices(buffer []uintptr, far, near []*record) {
	places := buffer[:0]
	for i, r := range far {
		if i == 0 || r.device != far[i-1].device {
			places = append(places, addressOf(r.device), addressOf(r.device)+unsafe.Offsetof(r.device.next))
		}
	}
	vector.Touch(places)
	places = buffer[:0]
	for i, r := range near {
		if d := r.device; i > 0 && d != near[i-1].device || len(d.series) == 1 {
			places = append(places, addressOf(unsafe.StringData(d.key)), addressOf(unsafe.SliceData(d.series)))
			if len(d.series) > scanLimit {
				warmList(d.series[:min(len(d.series), 4*stride)])
			}
		}
	}
	vector.Touch(places)
}

func warmAll(records []*record, heads bool) {
	const most = 64
	var buffer [2 * most]uintptr
	for some := range slices.Chunk(records, most) {
		warmRecords(buffer[:], some, heads)
		if heads {
			claimEnds(buffer[:], some, fewPointsBytes)
		}
	}
}

// warmRecords, like warmDevices and claimEnds, needs room for two addresses of each record.
func warmRecords(buffer []uintptr, records []*record, heads bool) {
	n := len(records)
	for i, r := range records {
		buffer[i], buffer[n+i] = addressOf(r), addressOf(r)+unsafe.Offsetof(r.head)
	}
	vector.Touch(buffer[:n])
	if heads {
		vector.Claim(buffer[n : 2*n])
	}
}

// These are about the sizes of fragments from a collector, whose series come in order, and from a device.
const lonePointBytes, fewPointsBytes = 10, 24

// claimEnds claims the places of the heads' next fragments.
func claimEnds(buffer []uintptr, records []*record, fragmentBytes uintptr) {
	for i, r := range records {
		end := addressOf(unsafe.SliceData(r.head.Own())) + uintptr(len(r.head.Own()))
		buffer[2*i], buffer[2*i+1] = end, end+fragmentBytes
	}
	vector.Claim(buffer[:2*len(records)])
}

func addressOf[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
