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
	byName, byLabel := x.narrowest(sel)
	switch {
	case byLabel != nil:
		for _, value := range byLabel.OneOf {
			for _, d := range x.byLabel[series.Label{Name: byLabel.Label, Value: value}] {
				if matchesLabels(sel, d) && !matchDevice(sel, d, byName, found) {
					return
				}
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
			count += len(x.byLabel[series.Label{Name: m.Label, Value: value}])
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
