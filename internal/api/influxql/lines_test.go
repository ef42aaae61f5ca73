package influxql

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

func TestFunctionsOfOneLineRefuseRowsThatShareATime(t *testing.T) {
	for q, want := range map[string]string{
		`SELECT integral(x) FROM (SELECT cumulative_sum(power) AS x FROM scada)`: "several rows at one time",
		`SELECT difference(x) FROM (SELECT distinct(wind) AS x FROM scada)`:      "several values at",
	} {
		if _, body := ask(newFakeStore(), "db=farm", q); !strings.Contains(body, want) {
			t.Errorf("%s gave %s", q, body)
		}
	}
}

func TestACutColumnHasItsOwnExtremes(t *testing.T) {
	store := newFakeStore()
	store.v = []float64{9, 1, 5, 2, 0.5, -3, 1, -9} // the range leaves out the highest and the lowest
	s := &session{store: reader{store: store}}
	req := &chart.Request{Scope: chart.Scope{Selectors: []string{`wind{site="north"}`}, Start: 2e9, End: 104e9}, Method: chart.M4, Points: 4, Grid: true}
	lines := []chart.Line{{}}
	_, found, _ := store.Series(t.Context(), &req.Scope, 1)
	lines[0].Series = found[0]
	lines[0].T, lines[0].V = reference.OnGrid(chart.M4, store.t, store.v, req.Drawn(), req.Points)
	if err := s.fitToRange(t.Context(), req, lines); err != nil || !slices.Equal(lines[0].V, []float64{1, 5, 2, 0.5, -3, 1}) {
		t.Errorf("got %v, %v", lines[0].V, err)
	}
}
