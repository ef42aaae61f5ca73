package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestAQueryThatASealOvertakesKeepsItsBudgetAndItsAnswer(t *testing.T) {
	const few, many = 1000, chart.BudgetBytes / stitch.PointBytes
	for _, c := range []struct {
		points          int64 // that each read of heads would fetch
		seals, restarts int
	}{{few, 1, 0}, {many, 1, 1}, {many, 1000, 1000}} {
		for _, kind := range []string{"chart", "neighbours", "fold"} {
			w := newWorld(1, 6, 1)
			w.addWalks("a", 1, 2, 500, 200_000)
			restarts, fetched := 0, int64(0)
			w.readsHeads = func(sel *home.Selection) (err error) {
				if restarts == c.seals {
					return nil
				}
				if err = sel.Charge(c.points); err != nil {
					restarts++
				} else {
					fetched += c.points * stitch.PointBytes
				}
				return err
			}
			w.run(t, func() {
				req := request("a", 100)
				if req.Neighbours = kind == "neighbours"; kind != "fold" {
					w.nodes[0].mustChart(req)
				} else if err := w.nodes[0].aggregate(&chart.AggregateRequest{Scope: req.Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}}); err != nil {
					w.Failf("%v", err)
				}
				if restarts != c.restarts || fetched >= chart.BudgetBytes {
					w.Failf("%s, %+v: it started again %d times, and fetched %d bytes", kind, c, restarts, fetched)
				}
				w.checkIdle()
			})
		}
	}
}
