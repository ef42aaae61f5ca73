package state

import (
	"cmp"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// record is all that the group knows of one series. It takes two cache lines, of which a write changes only the
// second, so the cores that look series up can all keep the first.
type record struct {
	name       string
	keepFrom   int64 // earlier points have expired
	id         uint32
	rule       uint16 // the place of its retention rule
	late       uint8  // of its head's points, up to freeLatePoints
	kind       series.Type
	device     *device
	tombstones []Tombstone // sorted by First
	head       head.Head
}

func (r *record) series() series.Series { return series.Series{Name: r.name, Device: r.device.key} }

type device struct {
	key    series.Device
	series []*record
	// byName finds places in series, once there are too many to scan. It is a table with open addressing, at most
	// half full, of places plus one.
	byName     []uint32
	files      []*file                // that have any of its series and are not shelved, by their first times
	sealedLast int64                  // no file has had a later point of it
	shelved    span                   // has all its points in shelved files
	next       atomic.Pointer[device] // the one that followed it in its last write; writers repeat their order of devices
}

const scanLimit = 8

// place returns where the named series is in d.series, or -1.
func (d *device) place(name string) int {
	if d.byName == nil {
		return slices.IndexFunc(d.series, func(r *record) bool { return r.name == name })
	}
	return int(*d.slot(name)) - 1
}

// slot returns the name's slot in byName, or the empty one where it belongs.
func (d *device) slot(name string) *uint32 {
	for i := maphash.String(nameSeed, name); ; i++ {
		slot := &d.byName[i&uint64(len(d.byName)-1)]
		if *slot == 0 || d.series[*slot-1].name == name {
			return slot
		}
	}
}

var nameSeed = maphash.MakeSeed()

// index finds series by ID, by name and device, and by label. No ID is used twice.
//
// Its lists are appended to or replaced, never changed in place, so a scan may go on with one after a pause.
type index struct {
	series  []*record // by ID
	nextID  uint32
	devices map[series.Device]*device
	byName  map[string][]*record
	bytes   int64 // of memory

	// Most labels of a large fleet belong to one device, so the lists are chained through one array, and
	// found by the label's hash. Labels whose hashes collide share a list.
	byLabel  map[uint32]postingList
	postings []posting
}

type postingList struct{ last, count uint32 }

type posting struct {
	device   *device
	previous uint32
}

func (x *index) labelled(name, value string) postingList {
	return x.byLabel[series.Label{Name: name, Value: value}.Hash()]
}

func newIndex() index {
	return index{
		devices: map[series.Device]*device{},
		byLabel: map[uint32]postingList{},
		byName:  map[string][]*record{},
	}
}

// from returns the series with this ID or a higher one. It searches only as many places as IDs have been removed.
func (x *index) from(id uint32) []*record {
	if id >= x.nextID {
		return nil
	}
	if len(x.series) == int(x.nextID) {
		return x.series[id:]
	}
	low, high := max(0, len(x.series)-int(x.nextID-id)), min(int(id), len(x.series))
	return x.series[low+sort.Search(high-low, func(i int) bool { return x.series[low+i].id >= id }):]
}

// byID returns nil for a series that has been removed.
func (x *index) byID(id uint32) *record {
	if rest := x.from(id); len(rest) > 0 && rest[0].id == id {
		return rest[0]
	}
	return nil
}

func (x *index) find(s series.Series) *record {
	if d := x.devices[s.Device]; d != nil {
		if i := d.place(s.Name); i >= 0 {
			return d.series[i]
		}
	}
	return nil
}

func (x *index) add(s series.Series) *record {
	d := x.devices[s.Device]
	if d == nil {
		d = &device{key: s.Device, sealedLast: math.MinInt64, shelved: noSpan}
		x.devices[d.key] = d
		for name, value := range series.Labels(d.key) {
			hash := series.Label{Name: name, Value: value}.Hash()
			list := x.byLabel[hash]
			x.byLabel[hash] = postingList{uint32(len(x.postings)), list.count + 1}
			x.postings = append(x.postings, posting{d, list.last})
			x.bytes += postingBytes
			if list.count == 0 {
				x.bytes += labelBytes
			}
		}
		x.bytes += deviceCost(len(d.key), 0)
	}
	namesakes := x.byName[s.Name]
	if len(namesakes) > 0 {
		s.Name = namesakes[0].name // share the bytes
	} else {
		x.bytes += nameCost(len(s.Name))
	}
	x.bytes += seriesBytes
	r := &record{name: s.Name, device: d, id: x.nextID, keepFrom: math.MinInt64}
	x.nextID++
	x.series = append(x.series, r)
	x.byName[r.name] = append(namesakes, r)
	d.series = append(d.series, r)
	d.listNames(len(d.series) - 1)
	return r
}

// listNames adds the series from a place on to byName.
func (d *device) listNames(from int) {
	if len(d.series) <= scanLimit {
		return
	}
	if 2*len(d.series) > len(d.byName) {
		d.byName, from = make([]uint32, 2<<bits.Len(uint(len(d.series)-1))), 0
	}
	for i := from; i < len(d.series); i++ {
		*d.slot(d.series[i].name) = uint32(i + 1)
	}
}

// cursor finds the series of a part's columns, in turn.
type cursor struct {
	device    *device
	devices   int // of the part, up to that one
	next      int
	unordered bool

	warmer
}

// guessedMany reports whether the device at hand has had many series, all in the order of the index.
func (c *cursor) guessedMany() bool { return c.next > 2*scanLimit && !c.unordered }

// find returns nil for an unknown series.
func (c *cursor) find(x *index, col *batch.Column) *record {
	if col.Numbered {
		return x.byID(col.Series)
	}
	if c.device == nil || c.devices != col.Devices {
		c.devices = col.Devices
		c.move(x, col.Device)
		if c.device == nil {
			return nil
		}
	}
	// Most writers repeat their order of fields. A wrong guess costs a cache miss, so the first ends the guessing.
	i, name := c.next, unsafe.String(unsafe.SliceData(col.Name), len(col.Name)) // only compared
	if c.unordered || i >= len(c.device.series) || c.device.series[i].name != name {
		i, c.unordered = c.device.place(name), true
	}
	if i < 0 {
		return nil
	}
	c.next = i + 1
	return c.device.series[i]
}

func (c *cursor) move(x *index, key []byte) {
	from := c.device
	c.next, c.unordered = 0, false
	if from != nil {
		c.device = from.next.Load()
		if c.device != nil && c.device.key == string(key) {
			return
		}
	}
	c.device = x.devices[string(key)]
	if from != nil {
		from.next.Store(c.device)
	}
}

func compareRecords(a, b *record) int { return cmp.Compare(a.id, b.id) }
