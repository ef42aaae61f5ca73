package state

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A device's points do not show where it has had others, nor does a group know a device that is gone. But the results do, and they
// lie in another group. So that group has their source's compare all their span when a rule begins, and when others write them.

func (w *watch) mayWriteTo(d *device) bool {
	return w.spec.IsCurrent() && series.Series{Device: d.key}.ValueOf(series.MeasurementLabel) == w.spec.Writes.Into
}

// checksResultsOn leaves out a rule that has yet to begin, and will then compare all.
func (w *watch) checksResultsOn(d *device) bool { return w.round != 0 && w.mayWriteTo(d) }

// checkResults sets aside a device's results in some spans, or else all, for the group of their source.
func (s *State) checkResults(w *watch, d *device, spans []rule.Span) {
	if !w.mayWriteTo(d) {
		return
	}
	source, _ := w.spec.Writes.SourceOf(d.key)
	given, all := rule.Given{Device: source, Spans: spans, Stored: true}, rule.Span{}
	for _, r := range d.series {
		fields := slices.DeleteFunc(w.spec.Writes.FieldsOf(r.name), func(field string) bool { return !w.readsName(field, source) })
		isEpisodes := w.spec.Every == 0 && r.name == w.spec.Name && anyPicks(w.devices, series.Series{Device: source})
		if len(fields) == 0 && !isEpisodes {
			continue
		}
		if extent := s.extent(r); !extent.Empty() {
			all, given.Names = all.Join(extent), append(given.Names, fields...)
		}
	}
	if all.Empty() {
		return
	}
	if slices.Sort(given.Names); spans == nil {
		given.Spans = []rule.Span{all}
	}
	given.Names = slices.Clone(slices.Compact(given.Names))
	w.given = append(w.given, given)
}

func (s *State) checkRestored(w *watch) {
	for _, key := range slices.Sorted(maps.Keys(w.restored)) {
		if d := s.index.devices[key]; d != nil {
			s.checkResults(w, d, w.restored[key])
		}
	}
	clear(w.restored)
}
