package reference

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// SeparateDevices reports whether two series both have one of some labels, with different values.
func SeparateDevices(labels []string, a, b series.Series) bool {
	return slices.ContainsFunc(labels, func(label string) bool {
		x, y := a.ValueOf(label), b.ValueOf(label)
		return x != "" && y != "" && x != y
	})
}

// Twins reports whether two series of one table are of one field, on two devices with the same values for some labels, of which they have at least one.
func Twins(labels []string, a, b series.Series) bool {
	differs := func(label string) bool { return a.ValueOf(label) != b.ValueOf(label) }
	return a.Device != b.Device && series.Field(a.Name) == series.Field(b.Name) && !slices.ContainsFunc(labels, differs) &&
		!slices.ContainsFunc([]string{series.DatabaseLabel, series.PolicyLabel, series.MeasurementLabel}, differs) &&
		slices.ContainsFunc(labels, func(label string) bool { return a.ValueOf(label) != "" })
}
