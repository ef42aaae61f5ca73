package scan

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Limit settles how long the item's values hold. An input for which the request names no hold takes its field's. With enders,
// the points of series.Series.Enders end a value too. It must be called once, before Lines. with has the series of With.
func (it *Item) Limit(with map[string]series.Series, fields *cluster.Metadata, enders bool) {
	it.metadata = fields
	for i := range it.origins {
		o := &it.origins[i]
		if o.test != nil || o.sameTime {
			continue
		}
		if name := cmp.Or(o.field, with[o.with].Name); name != "" {
			it.Inputs[i].Hold = it.holdOf(name, it.Inputs[i].Hold)
		}
		o.ends = enders && !o.endless && it.endsMatter(i)
	}
	if it.derived != nil {
		it.Hold = limit(it.Hold)
	}
}

// endsMatter reports whether an answer depends on where an input's values end. A string that is tested may end at its own time.
func (it *Item) endsMatter(input int) bool {
	return it.NeedsCarry(input) || it.Cuts && it.Expr.Names(input) || it.origins[input].text != nil
}

// holdOf returns the longest that the values of a stored series hold, or zero for no limit.
func (it *Item) holdOf(name string, stated int64) int64 {
	return limit(cmp.Or(stated, it.metadata.Field(series.Field(name)).Hold))
}

// limit turns a hold into that of a derive.Program.
func limit(hold int64) int64 {
	if hold == cluster.HoldForever {
		return 0
	}
	return hold
}

// forLine returns the item with the hold of one of its stored series. Lines of equal holds share that.
func (it *Item) forLine(name series.Series) *Item {
	if it.derived != nil {
		return it
	}
	hold := it.holdOf(name.Name, it.Hold)
	if hold != 0 && name.ValueOf(series.MeasurementLabel) == selector.EpisodeMeasurement { // its alert may bear a field's name
		hold = limit(it.Hold)
	}
	if it.byHold == nil {
		it.byHold = map[int64]*Item{}
	}
	if it.byHold[hold] == nil {
		variant := *it
		variant.Hold = hold
		it.byHold[hold] = &variant
	}
	return it.byHold[hold]
}

// NeedEnders reports whether the plans of some items must have the enders of their inputs.
func NeedEnders(items []*Item) bool {
	return slices.ContainsFunc(items, func(it *Item) bool {
		return slices.ContainsFunc(it.origins, func(o origin) bool { return o.ends })
	})
}

// NeedCarries reports whether an answer of some items depends on a value from before its time.
func NeedCarries(items []*Item) bool {
	for _, it := range items {
		for i := range it.Inputs {
			if it.NeedsCarry(i) {
				return true
			}
		}
	}
	return false
}

// ender is a series whose points end the values of a line's input.
type ender struct {
	input      int
	name       series.Series
	atSameTime bool
}

// enders returns those of a line that have a source or a spared value.
func (all Sources) enders(l *Line) (found []ender) {
	for i, input := range l.Inputs {
		if !l.Item.origins[i].ends {
			continue
		}
		for _, name := range input.Enders() {
			if _, known := all[name]; known {
				found = append(found, ender{i, name, series.EndsAtSameTime(input, name)})
			}
		}
		if len(all[input].ends) > 0 {
			found = append(found, ender{input: i, name: endsOf(input)})
		}
	}
	return found
}
