package worker

import (
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestAGatewayOfRelease061GetsItsMergedMean(t *testing.T) {
	spec := wire.FoldSpecOf(&fold.Spec{Reducers: fold.ReducersOf(chart.SetOf(chart.TimeWeightedMean)), By: []string{"site"}})
	spec.ByLabels, spec.CutsLines = false, false // as that release sends it
	request, err := (&wire.FoldRequest{Spec: spec, End: 1}).MarshalMsg(nil)
	if err != nil {
		t.Fatal(err)
	}
	_, err = new(Worker).serveFold(t.Context(), request)
	knownbug.Expect(t, "old_gateway_fails_merged_totals", err, "a node of release 0.6.1 cannot merge the means over time of an upgraded one: ask an upgraded node")
}
