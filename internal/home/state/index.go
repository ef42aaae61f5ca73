package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/series"
)

// record is all that the group knows of one series.
type record struct {
	name     string
	keepFrom int64 // earlier points have expired
	head     head
	id       uint32
	device   *device
	runs     []run    // sorted by first
	cutoffs  []Cutoff // what keepFrom was at indexes that may still be read, oldest first
}

func (r *record) series() series.Series { return series.Series{Name: r.name, Device: r.device.key} }

type device struct {
	key    series.Device
	series []*record
	byName map[string]int // places in series, once there are too many to scan
	next   *device        // the one that followed it in its last write; writers repeat their order of devices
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
	byLabel map[series.Label][]*device
	byName  map[string][]*record
}

func newIndex() index {
	return index{
		devices: map[series.Device]*device{},
		byLabel: map[series.Label][]*device{},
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
			label := series.Label{Name: name, Value: value}
			x.byLabel[label] = append(x.byLabel[label], d)
		}
	}
	namesakes := x.byName[s.Name]
	if len(namesakes) > 0 {
		s.Name = namesakes[0].name // share the bytes
	}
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
	learn  bool // may change the index's hints
}

// find returns nil for an unknown series.
func (c *cursor) find(x *index, key, name []byte) *record {
	if c.device == nil || c.device.key != string(key) {
		if c.move(x, key); c.device == nil {
			return nil
		}
	}
	i := place(c.device, name, c.next)
	if i < 0 {
		return nil
	}
	c.next = i + 1
	return c.device.series[i]
}

func (c *cursor) move(x *index, key []byte) {
	from := c.device
	if c.next = 0; from != nil && from.next != nil && from.next.key == string(key) {
		c.device = from.next
		return
	}
	if c.device = x.devices[string(key)]; c.learn && from != nil {
		from.next = c.device
	}
}

// match calls found for each series that the selector picks, until found returns false.
func (x *index) match(sel series.Selector, found func(*record) bool) {
	var onName, onLabels series.Selector
	for _, m := range sel {
		if m.Label == series.NameLabel {
			onName = append(onName, m)
		} else {
			onLabels = append(onLabels, m)
		}
	}
	var (
		last    *device
		matches bool
	)
	for r := range x.candidates(sel) {
		if r.device != last {
			last, matches = r.device, onLabels.Matches(r.series())
		}
		if matches && onName.Matches(r.series()) && !found(r) {
			return
		}
	}
}

// candidates yields a superset of the selector's matches, from the shortest lists that the index has.
func (x *index) candidates(sel series.Selector) func(yield func(*record) bool) {
	var names []string
	var devices [][]*device
	nameCount, deviceCount := len(x.series), len(x.devices)
	for _, m := range sel {
		if m.OneOf == nil || slices.Contains(m.OneOf, "") {
			continue
		}
		count := 0
		var lists [][]*device
		for _, value := range m.OneOf {
			if m.Label == series.NameLabel {
				count += len(x.byName[value])
			} else {
				lists = append(lists, x.byLabel[series.Label{Name: m.Label, Value: value}])
				count += len(lists[len(lists)-1])
			}
		}
		if m.Label == series.NameLabel && count <= nameCount {
			names, nameCount = m.OneOf, count
		} else if m.Label != series.NameLabel && count <= deviceCount {
			devices, deviceCount = lists, count
		}
	}
	return func(yield func(*record) bool) {
		all := func(records []*record) bool {
			return !slices.ContainsFunc(records, func(r *record) bool { return !yield(r) })
		}
		switch {
		case devices != nil && (names == nil || deviceCount*len(names) <= nameCount):
			for _, d := range slices.Concat(devices...) {
				if names == nil && !all(d.series) {
					return
				}
				for _, name := range names {
					if i := place(d, name, 0); i >= 0 && !yield(d.series[i]) {
						return
					}
				}
			}
		case names != nil:
			for _, name := range names {
				if !all(x.byName[name]) {
					return
				}
			}
		default:
			all(x.series)
		}
	}
}

func compareRecords(a, b *record) int { return cmp.Compare(a.id, b.id) }
