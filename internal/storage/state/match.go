package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// match calls found for each series that the selector picks, perhaps twice, until found returns false.
// It calls pause before each device and series that it tries, and ends if that returns false. The index may change during
// a pause: series that come or go then may be found or not.
func (x *index) match(sel selector.Selector, pause func() bool, found func(*record) bool) {
	byName, byLabel := x.narrowest(sel)
	switch {
	case byLabel != nil:
		for _, value := range byLabel.OneOf {
			for list, postings := x.labelled(byLabel.Label, value), x.postings; list.count > 0; list.count-- {
				p := postings[list.last]
				if !pause() || matchesLabels(sel, p.device) && !x.matchDevice(sel, p.device, byName, pause, found) {
					return
				}
				list.last = p.previous
			}
		}
	case byName != nil:
		x.anyName(byName.OneOf, func(name string) bool { return !matchEach(sel, x.byName[name].series, pause, found) })
	default:
		matchEach(sel, x.series, pause, found)
	}
}

// narrowest returns the matchers whose lists in the index are shortest: one for names, and one for a label
// unless going by names alone is less work. Either may be nil.
func (x *index) narrowest(sel selector.Selector) (byName, byLabel *selector.Matcher) {
	nameCount, deviceCount := len(x.series), len(x.devices)
	for i := range sel {
		m, count := &sel[i], 0
		if m.OneOf == nil || slices.Contains(m.OneOf, "") {
			continue
		}
		if m.Label == series.NameLabel {
			for _, name := range m.OneOf {
				count += len(x.byName[name].series)
			}
			if count <= nameCount {
				byName, nameCount = m, count
			}
			continue
		}
		if byName != nil && len(m.OneOf) >= nameCount { // looking the values up would take longer than trying each series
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
func (x *index) matchDevice(sel selector.Selector, d *device, byName *selector.Matcher, pause func() bool, found func(*record) bool) (more bool) {
	stops := func(r *record) bool { return !pause() || matchesName(sel, r) && !found(r) }
	if byName == nil {
		return !slices.ContainsFunc(d.series, stops)
	}
	stopsAt := func(name string) bool {
		i := x.place(d, name)
		return i >= 0 && stops(d.series[i])
	}
	return !x.anyName(byName.OneOf, stopsAt)
}

// anyName calls f with each name that a series of some fields may have, until f returns true.
func (x *index) anyName(fields []string, f func(name string) bool) bool {
	for _, field := range fields {
		if f(field) || slices.ContainsFunc(x.marks, func(mark string) bool { return f(field + mark) }) {
			return true
		}
	}
	return false
}

func matchEach(sel selector.Selector, records []*record, pause func() bool, found func(*record) bool) (more bool) {
	var (
		last    *device
		matches bool
	)
	for _, r := range records {
		if !pause() {
			return false
		}
		if r.device != last {
			last, matches = r.device, matchesLabels(sel, r.device)
		}
		if matches && matchesName(sel, r) && !found(r) {
			return false
		}
	}
	return true
}

func matchesLabels(sel selector.Selector, d *device) bool {
	for i := range sel {
		if m := &sel[i]; m.Label != series.NameLabel && !m.Matches(series.Value(d.key, m.Label)) {
			return false
		}
	}
	return true
}

func matchesName(sel selector.Selector, r *record) bool {
	for i := range sel {
		if m := &sel[i]; m.Label == series.NameLabel && !m.Matches(series.Field(r.name)) {
			return false
		}
	}
	return true
}
