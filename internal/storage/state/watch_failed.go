package state

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A mark holds all series of its device. So where statistics have failed for only some, the mark gives way to a failure, which
// holds just those. A device that moves or a rule that changes leaves its failures behind, as all its history is marked anew.

type failures struct {
	spans        rule.Marks
	series       map[series.Device][]rule.FailedSeries // by name; replace them rather than change them
	lapsedBefore int64
}

func newFailures(stored []rule.Failure, lapsedBefore int64) failures {
	f := failures{rule.Marks{}, map[series.Device][]rule.FailedSeries{}, lapsedBefore}
	for _, one := range stored {
		f.spans[one.Device], f.series[one.Device] = slices.Clone(one.Spans), one.Series
	}
	return f
}

func (f *failures) list() (all []rule.Failure) {
	for _, device := range slices.Sorted(maps.Keys(f.spans)) {
		all = append(all, rule.Failure{Device: device, Spans: slices.Clone(f.spans[device]), Series: f.series[device]})
	}
	return all
}

func findFailed(all []rule.FailedSeries, name string) (int, bool) {
	return slices.BinarySearchFunc(all, name, func(s rule.FailedSeries, name string) int { return strings.Compare(s.Name, name) })
}

// report keeps the time since which a series has failed, for as long as it goes on to.
func (f *failures) report(r *rule.Report, now int64) {
	f.lapsedBefore = r.LapsedBefore
	former := map[series.Device][]rule.FailedSeries{}
	for _, m := range r.Mended {
		if f.spans.Remove(m.Device, m.Span); f.spans[m.Device] == nil && f.series[m.Device] != nil {
			former[m.Device] = f.series[m.Device]
			delete(f.series, m.Device)
		}
	}
	for _, one := range r.Failed {
		for _, span := range one.Spans {
			f.spans.Add(one.Device, span)
		}
		all := slices.Clone(f.series[one.Device])
		for _, s := range one.Series {
			if at, has := findFailed(former[one.Device], s.Name); has {
				s = former[one.Device][at]
			} else {
				s.Since = now
			}
			if at, has := findFailed(all, s.Name); !has {
				all = slices.Insert(all, at, s)
			}
		}
		f.series[one.Device] = all
	}
}

func (f *failures) keepOnly(isOwn func(device string) bool) {
	maps.DeleteFunc(f.spans, func(device string, _ []rule.Span) bool { return !isOwn(device) })
	maps.DeleteFunc(f.series, func(device string, _ []rule.FailedSeries) bool { return !isOwn(device) })
}

func (f *failures) holds(s rule.FailedSeries) bool { return s.Since >= f.lapsedBefore }

// from returns the time from which a series' points wait for a failure to end.
func (f *failures) from(r *record) int64 {
	all := f.series[r.device.key]
	if at, has := findFailed(all, r.name); has && f.holds(all[at]) {
		return f.spans[r.device.key][0].From
	}
	return math.MaxInt64
}

// eachHeld yields the spans of the devices on which any series waits.
func (f *failures) eachHeld(yield func(series.Device, []rule.Span) bool) {
	for device, spans := range f.spans {
		if slices.ContainsFunc(f.series[device], f.holds) && !yield(device, spans) {
			return
		}
	}
}
