package server

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAClosedNodeNamesAllThatAChartOnTheGridReads(t *testing.T) {
	req := &chart.Request{Scope: chart.Scope{Selectors: []string{"a"}, Start: 3, End: 97}, Method: chart.M4, Points: 11, Grid: true}
	_, err := absent("its disk failed").Chart(t.Context(), req)
	if got, want := cluster.AsError(err).Unreachable, []cluster.Gap{{Series: "a", Start: 0, End: 100}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
