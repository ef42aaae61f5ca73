package gateway

import (
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Before cluster.Version6, a node may take floor(value / width) for the bin. The scan's own program then works out each bin's
// number, and the nodes fold by bins of width 1 of that.

// addBins has an item give each point the value that it is binned by.
func (q *query) addBins(it *scan.Item, plan *fold.Plan) {
	if it.AddBeside(plan.Bins.Of, plan.Hold); !q.topo.Has(cluster.Version6) {
		it.Beside = fold.BinFormula(it.Beside, plan.Bins.Width)
	}
}

// askForBins has the nodes fold by the values of addBins.
func (q *query) askForBins(spec *wire.FoldSpec) {
	if spec.DecimalEdges = q.topo.Has(cluster.Version6); !spec.DecimalEdges {
		spec.BinWidth = 1
	}
}

// explainBins rewords a node's refusal of a value for which fold.BinFormula gave no bin.
func (q *query) explainBins(err error, plan *fold.Plan) error {
	if q.topo.Has(cluster.Version6) || !cluster.Is(err, cluster.BadRequest) || !strings.HasPrefix(cluster.AsError(err).Message, "bins.width:") {
		return err
	}
	return cluster.Errorf(cluster.BadRequest, "bins.width: %q has a value whose bin is beyond 64 bits, or too far out to be found before cluster version %d: choose wider bins, or finish the upgrade",
		plan.Bins.Of, cluster.Version6)
}
