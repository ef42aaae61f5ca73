package gateway

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// limitRuns has mostRuns, if set, stand for a read's own limit.
func (w *world) limitRuns(sel *home.Selection, reading *home.Reading) error {
	runs := 0
	for i := range reading.Views {
		runs += len(reading.Views[i].Runs)
	}
	if w.mostRuns == 0 || sel.MaxRuns == 0 || runs <= w.mostRuns {
		return nil
	}
	w.cutReads++
	return home.ErrTooManyRuns
}

func TestSeriesWithTooManyRunsForOneReadGetTheSameAnswers(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addWalks("a", 600, 6, 800, 10)
	w.addWalks("a", 1, 40, 10, 0)
	// Answers are checked against the reference, so only the refusals are left to compare.
	ask := func(points int, every int64) string {
		req := request("a", points)
		req.Method = chart.LTTBTime
		_, _, err := w.nodes[0].chart(req)
		of := chart.Aggregation{Windows: chart.Windows{Every: every}, Functions: chart.AllFunctions}
		refusal := w.nodes[0].aggregate(&chart.AggregateRequest{Scope: req.Scope, Aggregation: of})
		if over := points > 100; cluster.Is(err, cluster.OverBudget) != over || cluster.Is(refusal, cluster.OverBudget) != over {
			w.Failf("%d points got %v and %v", points, err, refusal)
		}
		return fmt.Sprint(err, refusal)
	}
	w.run(t, func() {
		answered, refused := ask(20, 1000), ask(100_000, 1)
		w.mostRuns = 30
		if ask(20, 1000) != answered || ask(100_000, 1) != refused || w.cutReads == 0 {
			w.Failf("the answers differ, after %d reads that were cut short", w.cutReads)
		}
	})
}
