package plan

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Whether a name is a tag, a number or text follows from what is stored, at the session's snapshot and within the caller's scope.
// A language chooses only the series and the range to look at.

// Stored says which kinds of points a field has.
type Stored struct{ Numbers, Text bool }

// Fields returns those that a selection has points of.
func (s *Session) Fields(ctx context.Context, sel Selection) (map[string]Stored, error) {
	found, err := s.List(ctx, sel, chart.Reduction{Others: chart.DropOthers})
	return fieldsOf(found), err
}

func fieldsOf(all []series.Series) map[string]Stored {
	fields := map[string]Stored{}
	for _, one := range all {
		name := series.Field(one.Name)
		stored := fields[name]
		if series.IsText(one.Name) {
			stored.Text = true
		} else {
			stored.Numbers = true
		}
		fields[name] = stored
	}
	return fields
}

// Schema is the names that some sources have.
type Schema struct {
	Tags    map[string]struct{}
	Fields  map[string]Stored
	Unfixed []string // the series.SourceLabels in which series of one measurement differ, if those were asked for
}

// Schema returns the tags that a selection's sources have at any time, and the fields that they have in its range.
func (s *Session) Schema(ctx context.Context, sel Selection, unfixed bool) (Schema, error) {
	reduce := chart.Reduction{Others: chart.BlankOthers}
	if unfixed {
		reduce.Keep = series.SourceLabels
	}
	found, err := s.List(ctx, allTime(sel.Sources), reduce)
	if err != nil {
		return Schema{}, err
	}
	schema := Schema{Tags: map[string]struct{}{}, Fields: fieldsOf(found)}
	if unfixed {
		schema.Unfixed = unfixedLabels(found)
	}
	for _, one := range found {
		for key := range Tags(one.Device) {
			schema.Tags[key] = struct{}{}
		}
	}
	if sel.Start > math.MinInt64 || sel.End < math.MaxInt64 {
		sel.Labels = sel.Sources
		schema.Fields, err = s.Fields(ctx, sel)
	}
	return schema, err
}

// TagKeys returns the labels that each measurement has in some series, at any time.
func (s *Session) TagKeys(ctx context.Context, labels Filter) (map[string]map[string]bool, error) {
	reduce := chart.Reduction{DropName: true, Keep: []string{series.MeasurementLabel}, Others: chart.BlankOthers}
	found, err := s.List(ctx, allTime(labels), reduce)
	keys := map[string]map[string]bool{}
	for _, one := range found {
		measurement := NameOf(one, series.MeasurementLabel)
		if keys[measurement] == nil {
			keys[measurement] = map[string]bool{}
		}
		for key := range series.Labels(one.Device) {
			keys[measurement][key] = true
		}
	}
	return keys, err
}

// TextFields returns the measurements in which each of some names means a field's text: those that have such text at any time,
// and no such tag.
func (s *Session) TextFields(ctx context.Context, sources Filter, names []string) (map[string][]string, error) {
	reduce := chart.Reduction{Keep: []string{series.MeasurementLabel}, Others: chart.DropOthers}
	found, err := s.List(ctx, allTime(sources.And(OneOf(names))), reduce)
	found = slices.DeleteFunc(slices.Clone(found), func(one series.Series) bool { return !series.IsText(one.Name) })
	if err != nil || len(found) == 0 {
		return nil, err
	}
	tags, err := s.TagKeys(ctx, sources)
	if err != nil {
		return nil, err
	}
	measurements := map[string][]string{}
	for _, one := range found {
		name, measurement := series.Field(one.Name), NameOf(one, series.MeasurementLabel)
		if !tags[measurement][name] {
			measurements[name] = append(measurements[name], measurement)
		}
	}
	return measurements, nil
}

// FieldTypes has the type of each field. One series of floats makes a field of floats.
type FieldTypes map[string]series.Type

// Add takes a name from a listing with types.
func (types FieldTypes) Add(marked string) {
	name, as := series.CutMark(marked)
	if _, seen := types[name]; !seen || as == series.Float {
		types[name] = as
	}
}

// IntegersAmong reports which of some fields are integers in all series of a selection's sources, in its range.
func (s *Session) IntegersAmong(ctx context.Context, sel Selection, names []string) (map[string]bool, error) {
	if len(names) == 0 {
		return nil, nil
	}
	sel.Labels = sel.Sources.And(OneOf(names))
	found, err := s.List(ctx, sel, chart.Reduction{Others: chart.DropOthers, Types: true})
	types, integers := FieldTypes{}, map[string]bool{}
	for _, one := range found {
		types.Add(one.Name)
	}
	for name, as := range types {
		integers[name] = as == series.Integer
	}
	return integers, err
}

// FieldsAmong returns those of some names that are fields of the sources in the range.
func (s *Session) FieldsAmong(ctx context.Context, sel Selection, names []string) (fields []string, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	if sel.Over != nil {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !sel.Over.Numbers()[name] }), nil
	}
	sel.Labels = sel.Sources.And(OneOf(names))
	found, err := s.List(ctx, sel, chart.Reduction{Others: chart.DropOthers})
	for _, one := range found {
		if slices.Contains(names, one.Name) {
			fields = append(fields, one.Name)
		}
	}
	return fields, err
}

func allTime(labels Filter) Selection {
	return Selection{Labels: labels, Start: math.MinInt64, End: math.MaxInt64}
}
