// Package ruled has the rules that a check applies, and works out from raw points what they must have stored.
package ruled

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// Measurement has the raw points. Their values must be small whole numbers, so that plain sums are exact.
	Measurement = "ruled"
	// Level is the field that the alert reads, and Limit the highest value at which it is quiet.
	Level, Limit = "level", 4
	// NoResults is a matcher that leaves out all that the rules write.
	NoResults = `_measurement!~"ruled_.*|_alerts"`

	short, long = 2 * time.Second, 6 * time.Second
	lasting     = time.Second
)

// Rules are those of one run, whose name is the label ruled of all their series.
type Rules string

// Selector picks the raw points and the results.
func (r Rules) Selector() string { return fmt.Sprintf("{ruled=%q}", string(r)) }

// File has statistics of the raw points, statistics of those, and an alert.
func (r Rules) File() string {
	return fmt.Sprintf(`rules:
  - name: short-%[1]s
    store: {series: '{_measurement="ruled",ruled="%[1]s"}', every: %[2]v, functions: [count, sum, mean, max, last], into: ruled_short}
  - name: long-%[1]s
    store: {series: '{_measurement="ruled_short",ruled="%[1]s"}', every: %[3]v, functions: [max], into: ruled_long}
  - name: high-%[1]s
    alert: {devices: '{_measurement="ruled",ruled="%[1]s"}', when: '%[4]s > %[5]d', for: %[6]v}
`, r, short, long, Level, Limit, lasting)
}

// points are those of some series, by time.
type points map[series.Series]map[int64]float64

func (all points) of(name series.Series) map[int64]float64 {
	if all[name] == nil {
		all[name] = map[int64]float64{}
	}
	return all[name]
}

func labelsOf(of series.Series) map[string]string { return maps.Collect(series.Labels(of.Device)) }

var functions = map[string]func(values []float64) float64{
	"count": func(values []float64) float64 { return float64(len(values)) },
	"sum":   sum,
	"mean":  func(values []float64) float64 { return sum(values) / float64(len(values)) },
	"max":   slices.Max[[]float64],
	"last":  func(values []float64) float64 { return values[len(values)-1] },
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func (all points) statistics(every time.Duration, into string, names ...string) points {
	results := points{}
	for source, byTime := range all {
		labels, windows := labelsOf(source), map[int64][]float64{}
		for _, t := range slices.Sorted(maps.Keys(byTime)) {
			start := t - t%int64(every)
			windows[start] = append(windows[start], byTime[t])
		}
		labels["_measurement"] = into
		for _, name := range names {
			result := results.of(series.Series{Name: source.Name + "_" + name, Device: series.NewDevice(labels)})
			for start, values := range windows {
				result[start] = functions[name](values)
			}
		}
	}
	return results
}

// episodes takes series whose last point is quiet.
func (all points) episodes(alert string) points {
	results := points{}
	for source, byTime := range all {
		if source.Name != Level {
			continue
		}
		labels := labelsOf(source)
		labels["_measurement"], labels["_source_measurement"] = "_alerts", Measurement
		var since int64
		for _, t := range slices.Sorted(maps.Keys(byTime)) {
			switch isHigh := byTime[t] > Limit; {
			case isHigh && since == 0:
				since = t
			case !isHigh && since != 0:
				if t-since >= int64(lasting) {
					result := results.of(series.Series{Name: alert, Device: series.NewDevice(labels)})
					result[since], result[t] = 1, 0
				}
				since = 0
			}
		}
	}
	return results
}

// Judge takes all that Selector has at one snapshot, once the last window has ended. It returns how many points of each kind
// of result there must be, and an error unless just those are there.
func (r Rules) Judge(lines []chart.Line) (compared map[string]int, _ error) {
	raw, got := points{}, points{}
	for _, line := range lines {
		into := got
		if labelsOf(line.Series)["_measurement"] == Measurement {
			into = raw
		}
		for i, t := range line.T {
			into.of(line.Series)[t] = line.V[i]
		}
	}
	first, want := raw.statistics(short, "ruled_short", "count", "sum", "mean", "max", "last"), points{}
	compared = map[string]int{}
	for kind, results := range map[string]points{
		"statistics compared":                  first,
		"statistics compared, of statistics":   first.statistics(long, "ruled_long", "max"),
		"starts and ends of episodes compared": raw.episodes("high-" + string(r)),
	} {
		for name, byTime := range results {
			want[name], compared[kind] = byTime, compared[kind]+len(byTime)
		}
	}
	wrong := slices.Concat(want.beyond(got, "lacks"), got.beyond(want, "has, and should not have,"))
	if slices.Sort(wrong); len(wrong) > 0 {
		return compared, fmt.Errorf("%d differences, among them:\n    %s", len(wrong), strings.Join(wrong[:min(len(wrong), 8)], "\n    "))
	}
	return compared, nil
}

// beyond describes the points that others do not have.
func (all points) beyond(others points, verb string) (lines []string) {
	for name, byTime := range all {
		for t, v := range byTime {
			if other, has := others[name][t]; !has || other != v {
				lines = append(lines, fmt.Sprintf("%v at %d %s %v", name, t, verb, v))
			}
		}
	}
	return lines
}
