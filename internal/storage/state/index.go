package state

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// record is all that the group knows of one series. It takes two cache lines, of which a write changes only the
// second, so the cores that look series up can all keep the first.
type record struct {
	name       string
	keepFrom   int64 // earlier points have expired
	id         uint32
	rule       uint16      // the place of its retention rule
	late       uint8       // of its head's points, up to freeLatePoints
	kind       series.Type // see setKind
	device     *device
	tombstones []Tombstone // sorted by First
	head       head.Head
}

func (r *record) series() series.Series { return series.Series{Name: r.name, Device: r.device.key} }

type device struct {
	key        series.Device
	series     []*record
	roster     *roster                // nil while it has few series
	files      []*file                // that have any of its series and are not shelved, by their first times
	sealedLast int64                  // no file has had a later point of it
	unsealed   int64                  // about how many points its heads have: see denseHeads
	shelved    span                   // has all its points in shelved files
	next       atomic.Pointer[device] // the one that followed it in its last write; writers repeat their order of devices
}

// index finds series by ID, by name and device, and by label. No ID is used twice.
//
// Its lists are appended to or replaced, never changed in place, so a scan may go on with one after a pause.
type index struct {
	series  []*record // by ID
	nextID  uint32
	devices map[series.Device]*device
	byName  map[string]namesakes
	bytes   int64    // of memory
	marks   []string // those that its names have, or have had: series.TextMark and series.StaleMark

	// Most labels of a large fleet belong to one device, so the lists are chained through one array, and
	// found by the label's hash. Labels whose hashes collide share a list.
	byLabel  map[uint32]postingList
	postings []posting

	shapes *atomic.Pointer[shapes] // which reads store, under the read lock
}

// namesakes are the series of one name. No two names ever get the same number, and none gets zero.
type namesakes struct {
	series []*record
	number uint32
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
		byName:  map[string]namesakes{},
		shapes:  new(atomic.Pointer[shapes]),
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

// listed returns an index that has only the series by ID, as they are now. It needs no lock.
func (x *index) listed() *index { return &index{series: x.series, nextID: x.nextID} }

// byID returns nil for a series that has been removed.
func (x *index) byID(id uint32) *record {
	if rest := x.from(id); len(rest) > 0 && rest[0].id == id {
		return rest[0]
	}
	return nil
}

func (x *index) find(s series.Series) *record {
	if d := x.devices[s.Device]; d != nil {
		if i := x.place(d, s.Name); i >= 0 {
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
	named := x.byName[s.Name]
	if len(named.series) > 0 {
		s.Name = named.series[0].name // share the bytes
	} else {
		named.number = x.nextID + 1
		x.bytes += nameCost(len(s.Name))
	}
	x.bytes += seriesBytes
	if mark := s.Name[len(series.Field(s.Name)):]; mark != "" && !slices.Contains(x.marks, mark) {
		x.marks = append(x.marks, mark)
	}
	r := &record{name: s.Name, device: d, id: x.nextID, keepFrom: math.MinInt64}
	x.nextID++
	x.series = append(x.series, r)
	x.byName[r.name] = namesakes{append(named.series, r), named.number}
	d.series = append(d.series, r)
	x.enrol(d, len(d.series)-1)
	return r
}

func compareRecords(a, b *record) int { return cmp.Compare(a.id, b.id) }
