package rule

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// IsCurrent reports whether the rule was logged at cluster.Version8 or later. If not, its entries apply as in release 0.7.0.
func (s *Spec) IsCurrent() bool { return s.Writes != nil }

// SourceOf returns the device whose results another may have.
func (o *Output) SourceOf(results series.Device) (_ series.Device, ok bool) {
	if (series.Series{Device: results}).ValueOf(series.MeasurementLabel) != o.Into {
		return "", false
	}
	labels, measurement := maps.Collect(series.Labels(results)), o.Measurement
	if o.Into == EpisodeMeasurement {
		measurement = labels[SourceLabel]
		delete(labels, SourceLabel)
	}
	if labels[series.MeasurementLabel] = measurement; measurement == "" {
		delete(labels, series.MeasurementLabel)
	}
	return series.NewDevice(labels), true
}

// IsResult reports whether a series is among the statistics that some rules write.
func IsResult(claims []Spec, name string, device series.Device) bool {
	if len(claims) == 0 {
		return false
	}
	measurement := series.Value(device, series.MeasurementLabel)
	return slices.ContainsFunc(claims, func(c Spec) bool { return c.Writes.Into == measurement && len(c.Writes.FieldsOf(name)) > 0 })
}

// FieldsOf returns the fields of which a name may be a statistic. There can be several, as with a_mean_angle.
func (o *Output) FieldsOf(name string) (fields []string) {
	for _, f := range o.Functions {
		if field, isOf := strings.CutSuffix(name, "_"+f); isOf && field != "" {
			fields = append(fields, field)
		}
	}
	return fields
}
