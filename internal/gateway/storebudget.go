package gateway

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/paged"
)

const (
	// storeShare is how many bytes a chart may ask of a store in each second of its timeout, for each node that reads. It is
	// half of what a node's queue moves, so a chart that needs more would take it from all others, and fail even so.
	storeShare = 512 << 20
	// storedPointBytes is usual for decimal readings.
	storedPointBytes = 2
)

// checkStoreBytes refuses a chart that would read too much from a store. Caches and levels that happen to be there do not count.
func (q *query) checkStoreBytes(groups []*groupPlan) error {
	if q.holding != nil || q.spec.MayDraw() || !slices.ContainsFunc(groups, hasOffloaded) { // the first two read little
		return nil
	}
	bytes, readers := 0.0, map[cluster.NodeID]bool{}
	for _, g := range groups {
		for i := range g.Files {
			for k := 0; k < len(g.Files[i].Holders) && g.Files[i].Offloaded(); k++ {
				readers[g.Files[i].Holders[k]] = true
			}
		}
		for i := range g.Series {
			runs := g.Series[i].Runs
			for _, s := range g.Series[i].Segments {
				if s.Runs > 0 && g.Files[runs[0]].Offloaded() {
					bytes += storeBytes(&q.spec, &s)
				}
				runs = runs[s.Runs:]
			}
		}
	}
	rate := storeShare * float64(len(readers))
	limit := rate * q.timeout().Seconds()
	if bytes <= max(limit, chart.BudgetBytes) {
		return nil
	}
	advice := "fewer series, a shorter range,"
	if seconds := math.Ceil(bytes / rate); seconds <= chart.MaxTimeout.Seconds() {
		advice += fmt.Sprintf(" a timeout of %.0fs,", seconds)
	}
	err := wire.OverBudget(int64(bytes), "the chart would read about %.0f MiB from the offload store, and may read %.0f within its timeout; %s or the grid would fit",
		bytes/(1<<20), limit/(1<<20), advice)
	err.LimitBytes = int64(limit)
	return err
}

// storeBytes returns about what a chart reads of a segment, with a price for each request. That is all its points, or else
// a leaf for each column of m4, or the sieves and the first leaves of each run.
func storeBytes(spec *stitch.Spec, s *wire.Segment) float64 {
	cells := float64(spec.Points) * float64(uint64(s.Last-s.First)) / float64(uint64(spec.End-spec.Start))
	picked := cells*(1<<10) + float64(s.Runs)*2*paged.StorePrice
	if spec.Method == chart.M4 {
		picked = (cells + float64(s.Runs)) * paged.StorePrice
	}
	return min(picked, storedPointBytes*float64(s.Count-s.Excess))
}
