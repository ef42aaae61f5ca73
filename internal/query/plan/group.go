package plan

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Grouping is a GROUP BY clause.
type Grouping struct {
	Keys     []string
	Patterns []*regexp.Regexp
	All      bool // it has *, and so takes the unfixedLabels too
}

// grouped is one chart and the group that it falls in.
type grouped struct {
	chart.Line
	field       int // its place in the SELECT list
	measurement string
	tags        map[string]string
	key         []string // the measurement, and the tags' values in key order
}

// split sorts charts into groups. InfluxDB would merge a group's series into one before sampling it, which
// the store cannot do, so a group with two series of a field is an error.
func split(charts []grouped, keys []string) ([][]grouped, error) {
	for i := range charts {
		c := &charts[i]
		c.measurement, c.tags = NameOf(c.Series, series.MeasurementLabel), map[string]string{}
		c.key = []string{c.measurement}
		for _, key := range keys {
			c.tags[key] = series.Value(c.Series.Device, key)
			c.key = append(c.key, c.tags[key])
		}
	}
	slices.SortStableFunc(charts, func(a, b grouped) int {
		return cmp.Or(slices.Compare(a.key, b.key), cmp.Compare(a.field, b.field), cmp.Compare(a.Series.Name, b.Series.Name))
	})
	var groups [][]grouped
	first := 0
	for i, c := range charts {
		if i+1 < len(charts) && slices.Equal(c.key, charts[i+1].key) {
			if next := charts[i+1]; c.field == next.field && c.Series.Name == next.Series.Name {
				return nil, refuse("%s and %s fall in one group, and a chart is of one series: add GROUP BY %q or GROUP BY *, or narrow WHERE",
					c.Series, next.Series, differingLabel(c.Series.Device, next.Series.Device))
			}
			continue
		}
		groups, first = append(groups, charts[first:i+1]), i+1
	}
	return groups, nil
}

// expand returns the sorted tag keys that the grouping names or matches.
func (g Grouping) expand(charts []grouped) []string {
	keys := map[string]bool{}
	for _, key := range g.Keys {
		keys[key] = true
	}
	var all []series.Series
	for _, c := range charts {
		all = append(all, c.Series)
		for key := range Tags(c.Series.Device) {
			if !keys[key] && slices.ContainsFunc(g.Patterns, func(re *regexp.Regexp) bool { return re.MatchString(key) }) {
				keys[key] = true
			}
		}
	}
	if g.All {
		for _, label := range unfixedLabels(all) {
			keys[label] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// unfixedLabels returns the SourceLabels in which some series of one measurement differ. FROM may have several databases, and
// the names autogen and _none each stand for series with that label and for those with none.
func unfixedLabels(all []series.Series) (labels []string) {
	for _, label := range series.SourceLabels {
		values := map[string]string{} // by measurement
		for _, s := range all {
			measurement, value := NameOf(s, series.MeasurementLabel), series.Value(s.Device, label)
			if other, seen := values[measurement]; seen && other != value {
				labels = append(labels, label)
				break
			}
			values[measurement] = value
		}
	}
	return labels
}

func differingLabel(a, b series.Device) string {
	for key := range series.Labels(a + b) {
		if series.Value(a, key) != series.Value(b, key) {
			return key
		}
	}
	return ""
}
