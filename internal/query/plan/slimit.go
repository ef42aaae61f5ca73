package plan

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// limitGroups returns a function that reports whether SLIMIT and SOFFSET leave a series' group out. The keys are GROUP BY's, sorted.
//
// As in InfluxDB, they count within a measurement, and a group takes a place if it has any field in the weeks that
// the range touches. So the panels of a board agree on their groups, whatever they select.
func (s *Session) limitGroups(ctx context.Context, p Paging, sel Selection, keys []string) (leftOut func(series.Series) bool, err error) {
	if p.GroupLimit == 0 && p.GroupOffset == 0 {
		return func(series.Series) bool { return false }, nil
	}
	found, err := s.List(ctx, sel.WholeWeeks(), OnlyLabels(append([]string{series.MeasurementLabel}, keys...)...))
	if err != nil {
		return nil, err
	}
	all := map[string]map[string]bool{} // by measurement and rank
	for _, one := range found {
		name := NameOf(one, series.MeasurementLabel)
		if all[name] == nil {
			all[name] = map[string]bool{}
		}
		all[name][rank(one.Device, keys)] = false
	}
	for _, chosen := range all {
		for _, group := range Page(slices.Sorted(maps.Keys(chosen)), p.GroupOffset, p.GroupLimit) {
			chosen[group] = true
		}
	}
	return func(one series.Series) bool {
		return !all[NameOf(one, series.MeasurementLabel)][rank(one.Device, keys)]
	}, nil
}

// rank returns the text by which InfluxDB orders groups for SLIMIT: the keys that a group has, and then their values.
// The answer's tables go in another order, by the values of all keys.
func rank(d series.Device, keys []string) string {
	var present, values []string
	for key, value := range series.Labels(d) {
		if _, grouped := slices.BinarySearch(keys, key); grouped {
			present, values = append(present, key), append(values, value)
		}
	}
	return strings.Join(append(present, values...), "|")
}

// WholeWeeks widens the range to Mondays in UTC, where InfluxDB's shards begin by default.
func (sel Selection) WholeWeeks() Selection {
	const week = 7 * 24 * time.Hour
	if sel.Start < sel.End && sel.Over == nil {
		sel.Start, sel.End = Nanos(time.Unix(0, sel.Start).Truncate(week)), Nanos(time.Unix(0, sel.End-1).Truncate(week).Add(week))
	}
	return sel
}
