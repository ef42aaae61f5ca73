package plan

import (
	"context"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// listed is a store whose series each have one point, at the time that they map to.
type listed struct {
	Store
	times map[series.Series]int64
}

func (l listed) List(_ context.Context, scope *chart.Scope, _ int) (*chart.Listing, error) {
	var found []series.Series
	for _, text := range scope.Selectors {
		wanted, err := selector.Parse(text)
		if err != nil {
			return nil, err
		}
		for one, at := range l.times {
			name, _ := series.CutMark(one.Name)
			if at < scope.Start || at >= scope.End || !wanted.Matches(series.Series{Name: series.Field(name), Device: one.Device}) {
				continue
			}
			if !scope.Reduce.Types {
				one.Name = name
			}
			found = append(found, one)
		}
	}
	slices.SortFunc(found, series.Compare)
	return &chart.Listing{Series: scope.Reduce.Apply(nil, found)}, nil
}

func sessionOfNames() *Session {
	north := series.NewDevice(map[string]string{"_measurement": "scada", "_db": "north", "turbine": "T1"})
	south := series.NewDevice(map[string]string{"_measurement": "scada", "_db": "south", "site": "S"})
	mast := series.NewDevice(map[string]string{"_measurement": "mast", "mode": "auto"})
	return NewSession(listed{times: map[series.Series]int64{
		{Name: "mode" + series.TextMark, Device: north}:        1,
		{Name: "mode", Device: south}:                          20,
		{Name: "mode" + series.TextMark, Device: mast}:         1,
		{Name: "count" + series.Integer.Mark(), Device: north}: 1,
		{Name: "count", Device: south}:                         20,
	}}, "", nil, time.Time{})
}

func TestASchemaHasTheTagsOfAllTimeAndTheFieldsOfItsRange(t *testing.T) {
	for end, mode := range map[int64]Stored{10: {Text: true}, math.MaxInt64: {Numbers: true, Text: true}} {
		sel := Selection{Sources: Match("_measurement", "=", "scada"), Start: math.MinInt64, End: end}
		got, err := sessionOfNames().Schema(t.Context(), sel, true)
		want := Schema{
			Tags:    map[string]struct{}{"site": {}, "turbine": {}},
			Fields:  map[string]Stored{"mode": mode, "count": {Numbers: true}},
			Unfixed: []string{"_db"},
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("up to %d: got %v and %v, want %v", end, got, err, want)
		}
	}
}

func TestANameMeansTextOnlyWhereItIsNoTag(t *testing.T) {
	got, err := sessionOfNames().TextFields(t.Context(), Everything, []string{"mode", "count", "site"})
	if want := map[string][]string{"mode": {"scada"}}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestOneSeriesOfFloatsInTheRangeMakesAFieldOfFloats(t *testing.T) {
	for end, whole := range map[int64]bool{10: true, 30: false} {
		got, err := sessionOfNames().IntegersAmong(t.Context(), Selection{Sources: Everything, End: end}, []string{"count"})
		if want := map[string]bool{"count": whole}; err != nil || !maps.Equal(got, want) {
			t.Errorf("up to %d: got %v and %v, want %v", end, got, err, want)
		}
	}
}
