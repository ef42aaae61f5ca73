package state

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// record is all that the group knows of one series.
type record struct {
	name       string
	keepFrom   int64 // earlier points have expired
	head       head
	id         uint32
	rule       uint16 // the place of its retention rule
	device     *device
	runs       []*run      // sorted by First
	tombstones []Tombstone // sorted by First
}

func (r *record) series() series.Series { return series.Series{Name: r.name, Device: r.device.key} }

type device struct {
	key    series.Device
	series []*record
	byName map[string]int         // places in series, once there are too many to scan
	next   atomic.Pointer[device] // the one that followed it in its last write; writers repeat their order of devices
}

const scanLimit = 8

// place returns where the named series is in d.series, or -1. Writers repeat their order of fields, so
// guess is nearly always right.
func place[S string | []byte](d *device, name S, guess int) int {
	if guess < len(d.series) && d.series[guess].name == string(name) {
		return guess
	}
	if d.byName == nil {
		return slices.IndexFunc(d.series, func(r *record) bool { return r.name == string(name) })
	}
	if i, ok := d.byName[string(name)]; ok {
		return i
	}
	return -1
}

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
		if i := place(d, s.Name, 0); i >= 0 {
			return d.series[i]
		}
	}
	return nil
}

func (x *index) add(s series.Series) *record {
	d := x.devices[s.Device]
	if d == nil {
		d = &device{key: s.Device}
		x.devices[d.key] = d
		for name, value := range series.Labels(d.key) {
			hash := series.Label{Name: name, Value: value}.Hash()
			list := x.byLabel[hash]
			x.byLabel[hash] = postingList{uint32(len(x.postings)), list.count + 1}
			x.postings = append(x.postings, posting{d, list.last})
			if x.bytes += postingBytes; list.count == 0 {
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
	d.listNames()
	return r
}

// listNames adds the series that byName lacks.
func (d *device) listNames() {
	if len(d.series) > scanLimit && d.byName == nil {
		d.byName = map[string]int{}
	}
	for i := len(d.byName); d.byName != nil && i < len(d.series); i++ {
		d.byName[d.series[i].name] = i
	}
}

// cursor finds the series of a part's columns, in turn.
type cursor struct {
	device *device
	next   int
}

// find returns nil for an unknown series.
func (c *cursor) find(x *index, col *batch.Column) *record {
	if col.Numbered {
		return x.byID(col.Series)
	}
	if c.device == nil || c.device.key != string(col.Device) {
		if c.move(x, col.Device); c.device == nil {
			return nil
		}
	}
	i := place(c.device, col.Name, c.next)
	if i < 0 {
		return nil
	}
	c.next = i + 1
	return c.device.series[i]
}

func (c *cursor) move(x *index, key []byte) {
	from := c.device
	if c.next = 0; from != nil {
		if c.device = from.next.Load(); c.device != nil && c.device.key == string(key) {
			return
		}
	}
	if c.device = x.devices[string(key)]; from != nil {
		from.next.Store(c.device)
	}
}

func compareRecords(a, b *record) int { return cmp.Compare(a.id, b.id) }
