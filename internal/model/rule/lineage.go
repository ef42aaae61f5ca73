package rule

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/series"
)

// Lineage tells from which series some rules, under any of their definitions, may have worked out a result.
type Lineage struct {
	stores []Store
	alerts []string // their names
}

// Add enters the rules among the items of their table.
func (l *Lineage) Add(items []registry.Item) {
	for _, it := range items {
		var r Rule
		if json.Unmarshal(it.Value, &r) != nil || r.Name == "" { // it is no rule
			continue
		}
		for _, claim := range r.Wrote {
			l.stores = append(l.stores, claim.Store)
		}
		if r.Store != nil {
			l.stores = append(l.stores, *r.Store)
		}
		if r.Store == nil || r.Episodes != nil {
			l.alerts = append(l.alerts, r.Name)
		}
	}
}

// Empty reports whether there is no rule.
func (l *Lineage) Empty() bool { return len(l.stores)+len(l.alerts) == 0 }

// Sources returns the fields that a series may be a result of, each as its series of numbers. One with no name stands for all
// the fields of its device.
func (l *Lineage) Sources(result series.Series) (sources []series.Series) {
	measurement, name := result.ValueOf(series.MeasurementLabel), series.Field(result.Name)
	if measurement == EpisodeMeasurement && slices.Contains(l.alerts, name) {
		return []series.Series{{Device: within(result.ValueOf(SourceLabel), result.Device, SourceLabel)}}
	}
	for _, s := range l.stores {
		for i := 0; i < len(s.Functions) && s.Into == measurement; i++ {
			if field, has := strings.CutSuffix(name, "_"+s.Functions[i]); has && field != "" {
				sources = append(sources, series.Series{Name: field, Device: within(s.Measurement, result.Device)})
			}
		}
	}
	slices.SortFunc(sources, series.Compare)
	return slices.Compact(sources)
}

// SourceDevices returns the devices that have the sources of the results on another.
func (l *Lineage) SourceDevices(results series.Device) (devices []series.Device) {
	measurement := series.Value(results, series.MeasurementLabel)
	if measurement == EpisodeMeasurement {
		return []series.Device{within(series.Value(results, SourceLabel), results, SourceLabel)}
	}
	for _, s := range l.stores {
		if s.Into == measurement {
			devices = append(devices, within(s.Measurement, results))
		}
	}
	slices.Sort(devices)
	return slices.Compact(devices)
}

// Results returns the series on a device that may be results of a source.
func (l *Lineage) Results(source series.Series, on series.Device) (results []series.Series) {
	names := slices.Clone(l.alerts)
	for _, s := range l.stores {
		for _, f := range s.Functions {
			names = append(names, series.Field(source.Name)+"_"+f)
		}
	}
	isSource := func(s series.Series) bool { return s == source.Numbers() || s == series.Series{Device: source.Device} }
	for _, name := range names {
		if result := (series.Series{Name: name, Device: on}); slices.ContainsFunc(l.Sources(result), isSource) {
			results = append(results, result)
		}
	}
	return results
}

// within returns a device in another measurement, which may be none, and without some labels.
func within(measurement string, device series.Device, without ...string) series.Device {
	labels := maps.Collect(series.Labels(device))
	labels[series.MeasurementLabel] = measurement
	maps.DeleteFunc(labels, func(name, value string) bool { return value == "" || slices.Contains(without, name) })
	return series.NewDevice(labels)
}
