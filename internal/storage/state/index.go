package state

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// record is all that the group knows of one series.
type record struct {
	name     string
	keepFrom int64 // earlier points have expired
	head     head
	id       uint32
	device   *device
	runs     []*run   // sorted by First
	cutoffs  []Cutoff // what keepFrom was at indexes that may still be read, oldest first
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

// index finds series by ID, by name and device, and by label. Series are never removed.
type index struct {
	series  []*record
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
	series   uint32 // the first of a device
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
			x.postings = append(x.postings, posting{uint32(len(x.series)), list.last})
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
	r := &record{name: s.Name, device: d, id: uint32(len(x.series)), keepFrom: math.MinInt64}
	x.series = append(x.series, r)
	x.byName[r.name] = append(namesakes, r)
	d.series = append(d.series, r)
	if len(d.series) > scanLimit && d.byName == nil {
		d.byName = map[string]int{}
	}
	for i := len(d.byName); d.byName != nil && i < len(d.series); i++ {
		d.byName[d.series[i].name] = i
	}
	return r
}

// cursor finds the series of a part's columns, in turn.
type cursor struct {
	device *device
	next   int
}

// find returns nil for an unknown series.
func (c *cursor) find(x *index, col *batch.Column) *record {
	if col.Numbered {
		return x.series[col.Series]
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

// match calls found for each series that the selector picks, perhaps twice, until found returns false.
func (x *index) match(sel series.Selector, found func(*record) bool) {
	byName, byLabel := x.narrowest(sel)
	switch {
	case byLabel != nil:
		for _, value := range byLabel.OneOf {
			for list := x.labelled(byLabel.Label, value); list.count > 0; list.count-- {
				p := x.postings[list.last]
				if d := x.series[p.series].device; matchesLabels(sel, d) && !matchDevice(sel, d, byName, found) {
					return
				}
				list.last = p.previous
			}
		}
	case byName != nil:
		for _, name := range byName.OneOf {
			if !matchEach(sel, x.byName[name], found) {
				return
			}
		}
	default:
		matchEach(sel, x.series, found)
	}
}

// narrowest returns the matchers whose lists in the index are shortest: one for names, and one for a label
// unless going by names alone is less work. Either may be nil.
func (x *index) narrowest(sel series.Selector) (byName, byLabel *series.Matcher) {
	nameCount, deviceCount := len(x.series), len(x.devices)
	for i := range sel {
		m, count := &sel[i], 0
		if m.OneOf == nil || slices.Contains(m.OneOf, "") {
			continue
		}
		if m.Label == series.NameLabel {
			for _, name := range m.OneOf {
				count += len(x.byName[name])
			}
			if count <= nameCount {
				byName, nameCount = m, count
			}
			continue
		}
		for _, value := range m.OneOf {
			count += int(x.labelled(m.Label, value).count)
		}
		if count <= deviceCount {
			byLabel, deviceCount = m, count
		}
	}
	if byName != nil && deviceCount*len(byName.OneOf) > nameCount {
		return byName, nil
	}
	return byName, byLabel
}

// matchDevice tries the series of a device whose labels match: those that byName lists, or all.
func matchDevice(sel series.Selector, d *device, byName *series.Matcher, found func(*record) bool) (more bool) {
	stops := func(r *record) bool { return matchesName(sel, r) && !found(r) }
	if byName == nil {
		return !slices.ContainsFunc(d.series, stops)
	}
	return !slices.ContainsFunc(byName.OneOf, func(name string) bool {
		i := place(d, name, 0)
		return i >= 0 && stops(d.series[i])
	})
}

func matchEach(sel series.Selector, records []*record, found func(*record) bool) (more bool) {
	var (
		last    *device
		matches bool
	)
	for _, r := range records {
		if r.device != last {
			last, matches = r.device, matchesLabels(sel, r.device)
		}
		if matches && matchesName(sel, r) && !found(r) {
			return false
		}
	}
	return true
}

func matchesLabels(sel series.Selector, d *device) bool {
	for i := range sel {
		if m := &sel[i]; m.Label != series.NameLabel && !m.Matches(series.Value(d.key, m.Label)) {
			return false
		}
	}
	return true
}

func matchesName(sel series.Selector, r *record) bool {
	for i := range sel {
		if m := &sel[i]; m.Label == series.NameLabel && !m.Matches(r.name) {
			return false
		}
	}
	return true
}

func compareRecords(a, b *record) int { return cmp.Compare(a.id, b.id) }
