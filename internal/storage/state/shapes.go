package state

import (
	"maps"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A series' shape is its name, its series.SourceLabels, and the names of its other labels. A fleet has few shapes, and a
// look-up of its schema needs only one series of each. See journal/sql-server.md.

const (
	// maxShapeBytes bounds a group's shapes. With more, a look-up goes through all series.
	maxShapeBytes = 1 << 20
	// fewDevices are quicker to go through than to search for.
	fewDevices = 8
)

// shapes says where in the index's lists to look for each shape. It only narrows a search, so it may name series that are gone.
// The first look-up makes it, and later ones replace it with one that has the new series too. So writes never pay for it.
type shapes struct {
	upTo   uint32 // it covers the IDs before this
	all    []shape
	places map[string]int // in all, by labels and name
	bytes  int
}

type shape struct {
	labels, name string
	first, last  uint32 // the IDs of its series lie within these
}

func appendLabelShape(dst []byte, d *device) []byte {
	for name, value := range series.Labels(d.key) {
		if dst = append(append(dst, name...), 0xff); slices.Contains(series.SourceLabels, name) {
			dst = append(dst, value...)
		}
		dst = append(dst, 0xff)
	}
	return dst
}

// currentShapes returns nil if there are too many, or if the read cannot go on.
func (c *choice) currentShapes() *shapes {
	x := &c.s.index
	slot, known := x.shapes, x.shapes.Load()
	if known == nil {
		known = &shapes{places: map[string]int{}}
	}
	if known.upTo != x.nextID && known.bytes <= maxShapeBytes {
		added := x.from(known.upTo)
		known = &shapes{x.nextID, slices.Clone(known.all), maps.Clone(known.places), known.bytes}
		if !known.add(added, c.pause) {
			return nil
		}
		slot.Store(known)
	}
	if known.bytes > maxShapeBytes {
		return nil
	}
	return known
}

// add reports whether the read can go on.
func (s *shapes) add(records []*record, pause func() bool) bool {
	const entryBytes = 96
	var key []byte
	labels := 0
	for i, r := range records {
		if i == 0 || r.device != records[i-1].device {
			key = appendLabelShape(key[:0], r.device)
			labels = len(key)
		}
		key = append(key[:labels], r.name...)
		if at, seen := s.places[string(key)]; seen {
			s.all[at].last = r.id
		} else if s.bytes += entryBytes + len(key); s.bytes > maxShapeBytes {
			s.all, s.places = nil, nil
			return true
		} else {
			whole := string(key)
			s.places[whole], s.all = len(s.all), append(s.all, shape{whole[:labels], r.name, r.id, r.id})
		}
		if !pause() {
			return false
		}
	}
	return true
}

// addByShape adds, of each shape, the selectors' matches up to the first that surely has a point. It gives up if that looks like
// more work than adding all matches, and reports whether it is done.
func (c *choice) addByShape() bool {
	known := c.currentShapes()
	if known == nil {
		return c.err != nil
	}
	x := &c.s.index
	search := shapeSearch{choice: c, limit: c.tried + min(len(x.devices), len(x.series)/4) + 2*len(known.all) + seriesPerPause}
	for _, search.selector = range c.sel.Selectors {
		if !search.selector.HasPattern() && x.hasFewDevices(search.selector) {
			x.match(search.selector, c.pause, c.add)
			continue
		}
		for _, s := range known.all {
			if search.find(s); c.err != nil || c.tried > search.limit {
				return c.err != nil
			}
		}
	}
	return true
}

func (x *index) hasFewDevices(sel selector.Selector) bool {
	_, byLabel := x.narrowest(sel)
	if byLabel == nil {
		return false
	}
	count := 0
	for _, value := range byLabel.OneOf {
		count += int(x.labelled(byLabel.Label, value).count)
	}
	return count <= fewDevices
}

type shapeSearch struct {
	*choice
	selector selector.Selector
	limit    int     // of tried
	likely   *device // the last that had a match, which probably has the next shape too
	labels   []byte
}

func (s *shapeSearch) find(wanted shape) {
	x := &s.s.index
	if !s.pause() || !s.takesKind(wanted.name) {
		return
	}
	if s.likely != nil {
		if r := x.find(series.Series{Name: wanted.name, Device: s.likely.key}); r != nil && s.settles(wanted, r) {
			return
		}
	}
	named := x.byName[wanted.name].series
	for _, r := range named[sort.Search(len(named), func(i int) bool { return named[i].id >= wanted.first }):] {
		if r.id > wanted.last || s.tried > s.limit || !s.pause() || s.settles(wanted, r) {
			return
		}
	}
}

// settles adds a series if it matches, and reports whether no other of the shape is needed.
func (s *shapeSearch) settles(wanted shape, r *record) bool {
	if s.labels = appendLabelShape(s.labels[:0], r.device); string(s.labels) != wanted.labels {
		return false
	}
	matches, rejectsShape := true, false
	test := func() error {
		for i := range s.selector {
			m := &s.selector[i]
			if value := r.series().ValueOf(m.Label); !m.Matches(value) {
				matches = false
				rejectsShape = rejectsShape || value == "" || m.Label == series.NameLabel || slices.Contains(series.SourceLabels, m.Label)
			}
		}
		return nil
	}
	if !s.selector.HasPattern() {
		_ = test()
	} else if !s.unlocked(test) {
		return true
	}
	if !matches {
		return rejectsShape
	}
	s.likely = r.device
	return !s.add(r) || !s.elsewhere(r.device) && s.surelyHasPoints(r)
}
