package fold

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A total adds up one line for each series. That is right for separate devices. One device whose tag changes has several series,
// and each one's line would cross the others' time. Points cannot tell the two apart, so only labels do.

// DeviceLabels is the labels that name devices, sorted.
type DeviceLabels []string

// mostComparisons bounds the work on a group whose series have very many different sets of those labels.
const mostComparisons = 1 << 24

// CheckGroups refuses a total unless every two series of a group both have some label that names devices, with different values.
func (labels DeviceLabels) CheckGroups(all []series.Series, groupOf func(series.Series) series.Series) error {
	if labels.surelyParted(all, groupOf) {
		return nil
	}
	groups := map[series.Series][]member{}
	for _, s := range all {
		group := groupOf(s)
		groups[group] = append(groups[group], member{s, labels.valuesOf(s.Device)})
	}
	for _, group := range slices.SortedFunc(maps.Keys(groups), series.Compare) {
		slices.SortFunc(groups[group], func(a, b member) int { return series.Compare(a.Series, b.Series) })
		if err := checkGroup(groups[group]); err != nil {
			return err
		}
	}
	return nil
}

// member is a series with its value for each label that names devices, or "".
type member struct {
	series.Series
	values []string
}

func (labels DeviceLabels) valuesOf(d series.Device) []string {
	values := make([]string, len(labels))
	for name, value := range series.Labels(d) {
		if i, listed := slices.BinarySearch(labels, name); listed {
			values[i] = value
		}
	}
	return values
}

// valuesSharedWith joins its values of the labels that another has too.
func (m member) valuesSharedWith(other member) string {
	var joined strings.Builder
	for i, value := range m.values {
		if value != "" && other.values[i] != "" {
			joined.WriteString(value + "\xff")
		}
	}
	return joined.String()
}

// checkGroup takes time in proportion to the series, for each set of labels that they have. A fleet has one such set, or a few.
func checkGroup(all []member) error {
	if len(all) < 2 {
		return nil
	}
	sets := byLabelSet(all)
	if len(sets)*len(all) > mostComparisons {
		return cluster.Errorf(cluster.BadRequest, "the %d series of a group have %d different sets of the labels that name devices, "+
			"which is too many to compare: make smaller groups", len(all), len(sets))
	}
	for i, some := range sets {
		for k, others := range sets[i:] {
			if a, b, found := findUnparted(some, others, k == 0); found {
				return refuseMerge(a, b)
			}
		}
	}
	return nil
}

// byLabelSet divides series by which of the labels they have.
func byLabelSet(all []member) (sets [][]member) {
	places := map[string]int{}
	for _, m := range all {
		has := make([]byte, len(m.values))
		for i, value := range m.values {
			has[i] = byte(min(len(value), 1))
		}
		at, known := places[string(has)]
		if !known {
			at = len(sets)
			places[string(has)], sets = at, append(sets, nil)
		}
		sets[at] = append(sets[at], m)
	}
	return sets
}

// findUnparted returns a series of each of two sets that agree in all the labels which both have. same says that the two are one set.
func findUnparted(some, others []member, same bool) (a, b series.Series, found bool) {
	seen := make(map[string]series.Series, len(some))
	for _, m := range some {
		shared := m.valuesSharedWith(others[0])
		if earlier, repeated := seen[shared]; repeated && same {
			return earlier, m.Series, true
		}
		seen[shared] = m.Series
	}
	for i := 0; i < len(others) && !same; i++ {
		if match, has := seen[others[i].valuesSharedWith(some[0])]; has {
			return match, others[i].Series, true
		}
	}
	return a, b, false
}

// Twins has series by what twins share.
type Twins struct {
	labels DeviceLabels
	byKey  map[string][]series.Series
	all    map[series.Series]bool
}

// TwinsAmong indexes some series. Twins are the numbers or the text of one field, on two devices that have the same values for the
// labels that name devices, and at least one. They also lie in one table: series of two databases, retention policies or
// measurements are never twins.
func (labels DeviceLabels) TwinsAmong(all []series.Series) *Twins {
	t := &Twins{labels, map[string][]series.Series{}, map[series.Series]bool{}}
	for _, s := range all {
		if labels.Name(s.Device) {
			key := t.KeyOf(s)
			t.byKey[key], t.all[s] = append(t.byKey[key], s), true
		}
	}
	return t
}

// Name reports whether a device has any of the labels. One that has none has no twin.
func (labels DeviceLabels) Name(d series.Device) bool {
	for name := range series.Labels(d) {
		if _, listed := slices.BinarySearch(labels, name); listed {
			return true
		}
	}
	return false
}

// KeyOf returns what a series shares with its twins, and with no other.
func (t *Twins) KeyOf(s series.Series) string {
	return strings.Join(append(t.labels.valuesOf(s.Device), series.Field(s.Name), tableOf(s.Device)), "\xff")
}

// tableOf is the same for all spellings of a database, a retention policy and a measurement.
func tableOf(d series.Device) string {
	database, policy, _ := strings.Cut(series.Value(d, series.DatabaseLabel), "/")
	policy = cmp.Or(policy, series.Value(d, series.PolicyLabel), series.DefaultPolicy)
	measurement := cmp.Or(series.Value(d, series.MeasurementLabel), series.Unnamed)
	return cmp.Or(database, series.Unnamed) + "\xff" + policy + "\xff" + measurement
}

// Has reports whether a series is among those that were indexed.
func (t *Twins) Has(s series.Series) bool { return t.all[s] }

// Check refuses the total of a series that has been parted from a twin.
func (t *Twins) Check(s series.Series, parted func(twin series.Series) bool) error {
	for _, twin := range t.byKey[t.KeyOf(s)] {
		if twin.Device != s.Device && parted(twin) {
			return refuseTotal(s, twin, "The line of the first would cross the time of the second",
				"For one device, an integral, a mean or a coverage can have its lines limited: shardline field set "+
					series.QuoteLabel(series.Field(s.Name))+" --hold DURATION")
		}
	}
	return nil
}

func refuseMerge(a, b series.Series) error {
	return refuseTotal(a, b, "A total of both could count one device twice",
		"For one device, make one series of it first, as in SELECT integral(v) FROM "+
			"(SELECT mean(FIELD) AS v FROM ... GROUP BY time(1ms), DEVICE_TAG fill(none))")
}

func refuseTotal(a, b series.Series, harm, forOneDevice string) error {
	differing, inBoth := differingLabels(a.Device, b.Device)
	forSeparate := "Separate devices must both have such a label: shardline admin device-labels lists them"
	if len(inBoth) > 0 {
		forSeparate = "If they are separate devices, name the label that says so: shardline admin device-labels --add " + inBoth[0]
	}
	return cluster.Errorf(cluster.BadRequest, "%.300v and %.300v differ in %.300s, and not by two values of a label that names devices. "+
		"%s. %.400s. %.400s", a, b, strings.Join(differing, " and "), harm, forSeparate, forOneDevice)
}

// differingLabels returns those in which two devices differ, and which of them both have.
func differingLabels(a, b series.Device) (all, inBoth []string) {
	first, second := maps.Collect(series.Labels(a)), maps.Collect(series.Labels(b))
	for _, name := range slices.Sorted(maps.Keys(maps.Collect(series.Labels(a + b)))) {
		if first[name] == second[name] {
			continue
		}
		all = append(all, series.QuoteLabel(name))
		if first[name] != "" && second[name] != "" {
			inBoth = append(inBoth, series.QuoteLabel(name))
		}
	}
	return all, inBoth
}
