package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim/derived"
)

// longRuns has series in two runs each, which overlap. Either half of them has more bytes than the budget.
var longRuns = sync.OnceValue(func() *world {
	w := newWorld(1, 16, 1)
	times, values := make([]int64, 200_000), make([]float64, 200_000)
	for i := range times {
		times[i], values[i] = int64(i+1), w.rng.Float64()
	}
	for range 110 {
		w.add("a", times, values, func(i int) int { return i % 2 }, func(int) []cluster.NodeID { return nil })
	}
	return w
})

// worldOfLongRunsApart has so many of those, whose runs share no holder.
func worldOfLongRunsApart(count int) *world {
	w, data := newWorld(1, 16, 1), longRuns()
	w.stored, w.files, w.refs = data.stored[:count], data.files, data.refs
	w.topo.Groups[0].Replicas = []cluster.NodeID{8, 9, 10}
	for i, ref := range w.refs {
		ref.Holders = [][]cluster.NodeID{{2, 3, 4}, {5, 6, 7}}[i%2]
	}
	return w
}

// checkBudgetKept goes by the network's count.
func (w *world) checkBudgetKept() {
	if moved := w.net.Crossed + w.fetchedBytes; moved > chart.BudgetBytes {
		w.Failf("%d bytes moved", moved)
	}
	w.checkIdle()
}

func TestLongRunsThatShareNoHolderKeepTheBudget(t *testing.T) {
	w := worldOfLongRunsApart(110)
	w.run(t, func() {
		w.Main().Go(func() {
			w.Main().Sleep(2 * time.Second)
			for _, ref := range w.refs {
				ref.Holders = []cluster.NodeID{5, 6, 7}
			}
		})
		w.nodes[0].mustChart(request("a", 300))
		w.checkBudgetKept()
	})
}

// This is a hundredth of a dashboard.
func TestTwoSeriesWhoseRunsShareNoHolderKeepTheirShareOfTheBudget(t *testing.T) {
	var broken error
	w := worldOfLongRunsApart(2)
	w.run(t, func() {
		if cost, _ := w.nodes[0].mustChart(request("a", 300)); cost.MovedBytes > chart.BudgetBytes/100 {
			broken = fmt.Errorf("two series moved %d bytes", cost.MovedBytes)
		}
	})
	knownbug.Expect(t, "runs_apart_get_chart_refused", broken, `two series moved 1[56]\d{5} bytes`) // one run of each
}

func TestAChartIsAnsweredThoughItsLongRunsStayApart(t *testing.T) {
	var broken error
	w := worldOfLongRunsApart(110)
	w.run(t, func() {
		_, _, broken = w.nodes[0].chart(request("a", 300))
		w.checkBudgetKept()
	})
	knownbug.Expect(t, "runs_apart_get_chart_refused", broken, `.*64 MiB.*; try again once the slices have been moved or sealed.*`)
}

func TestAQueryStopsAtItsBudgetIfItsRunsStayApart(t *testing.T) {
	for _, folds := range []bool{false, true} {
		w := worldOfLongRunsApart(110)
		w.run(t, func() {
			var err error
			if req := request("a", 300); folds {
				err = w.nodes[0].weighByTime()
			} else {
				_, _, err = w.nodes[0].chart(req)
			}
			if !cluster.Is(err, cluster.Unavailable) || !strings.Contains(err.Error(), "64 MiB") || len(cluster.AsError(err).Unreachable) == 0 {
				w.Failf("as a fold: %t; got %v", folds, err)
			}
			w.checkBudgetKept()
		})
	}
}

func TestCopiesThatFitTheBudgetAreMade(t *testing.T) {
	for _, paused := range []bool{false, true} {
		w := worldOfLongRunsApart(50)
		w.run(t, func() {
			if paused {
				w.nodes[1].process.Pause()
				w.nodes[4].process.Pause()
			}
			if cost, took := w.nodes[0].mustChart(request("a", 300)); cost.MovedBytes < chart.BudgetBytes/2 {
				w.Failf("it states %d bytes, after %v", cost.MovedBytes, took)
			}
			w.checkBudgetKept()
		})
	}
}

func TestSlowLendersDoNotGetLongRunsCopiedTwice(t *testing.T) {
	w := worldOfLongRunsApart(20)
	for _, n := range w.nodes {
		n.diskWait = 40 * time.Millisecond
	}
	w.run(t, func() {
		w.nodes[0].mustChart(request("a", 300))
		if w.checkIdle(); int64(w.net.Crossed) > 25*w.refs[0].Size {
			w.Failf("%d bytes moved for 20 runs of %d", w.net.Crossed, w.refs[0].Size)
		}
	})
}

// The node answers pings, and is a lender or a worker.
func TestAStuckNodeLeavesAChartThatCopiesMostOfItsTime(t *testing.T) {
	for _, stuck := range []int{1, 6} {
		w := worldOfLongRunsApart(40)
		w.run(t, func() {
			w.Main().Go(func() {
				for w.net.Crossed < chart.BudgetBytes/4 {
					w.Main().Sleep(100 * time.Microsecond)
				}
				w.nodes[stuck].diskWait = 6 * time.Second
			})
			if _, took := w.nodes[0].mustChart(request("a", 300)); took > chart.DefaultTimeout/3 {
				w.Failf("with node %d stuck it took %v", stuck+1, took)
			}
		})
	}
}

// worldOfInputsApart has so many devices, whose two long runs share no holder.
func worldOfInputsApart(count int) *world {
	w, like := newWorld(1, 16, 1), longRuns().stored[0]
	w.topo.Groups[0].Replicas = []cluster.NodeID{8, 9, 10}
	for range count {
		var device string
		for k, name := range []string{"a", "b"} {
			s := w.add(name, like.t, like.v, func(int) int { return 0 }, func(int) []cluster.NodeID { return [][]cluster.NodeID{{2}, {5}}[k] })
			if k == 0 {
				device = s.view.Series.Device
			}
			s.view.Series.Device = device
		}
	}
	return w
}

func (n *testNode) chartDifference() (err error) {
	q := difference(derived.Chart)
	n.do(func() { _, err = q.Ask(asAdmin, n.gateway, "", chart.MaxTimeout) })
	return err
}

func TestAScanOutlastsTheOnlyNodeWithAllItsInputs(t *testing.T) {
	w := worldOfInputsApart(55)
	for _, ref := range w.refs {
		ref.Holders = append(ref.Holders, 3)
	}
	w.run(t, func() {
		if err := w.nodes[0].chartDifference(); err != nil {
			w.Failf("with all nodes up: %v", err)
		}
		w.checkBudgetKept()
		w.nodes[2].process.Pause()
		if err := w.nodes[0].chartDifference(); err != nil {
			w.Failf("with one paused: %v", err)
		}
	})
}

func TestAScanMakesCopiesThatFitTheBudget(t *testing.T) {
	w := worldOfInputsApart(20)
	w.run(t, func() {
		if err := w.nodes[0].chartDifference(); err != nil {
			w.Failf("%v", err)
		}
		w.checkBudgetKept()
	})
}

func TestAScanStopsAtItsBudget(t *testing.T) {
	var broken error
	w := worldOfInputsApart(55)
	w.run(t, func() {
		if err := w.nodes[0].chartDifference(); err != nil && !cluster.Is(err, cluster.OverBudget) {
			w.Failf("%v", err)
		} else if moved := w.net.Crossed + w.fetchedBytes; moved > chart.BudgetBytes {
			broken = errors.Join(err, fmt.Errorf("%d MiB moved", moved>>20))
		}
		w.checkIdle()
	})
	knownbug.Expect(t, "formula_copies_pass_budget", broken, `8[0-2] MiB moved`) // one run of each device, and no refusal
}

// The chart's price has only the run, which would fit.
func TestLatePointsAreSealedRatherThanPullALargeFile(t *testing.T) {
	w := newWorld(1, 6, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{1, 2, 3}
	times, values := make([]int64, 4_000_000), make([]float64, 4_000_000)
	for i := range times {
		times[i], values[i] = int64(i+1), w.rng.Float64()
	}
	store := func(late int) {
		w.stored = nil
		w.add("a", times, values, func(i int) int { return late * (i % 4 / 3) }, func(int) []cluster.NodeID { return []cluster.NodeID{4, 5, 6} })
	}
	store(-1)
	w.seal, w.refs[0].Size = func() { store(1) }, 2*chart.BudgetBytes
	w.run(t, func() {
		if w.nodes[0].mustChart(request("a", 300)); w.sealsAsked != 1 {
			w.Failf("%d seals were asked for", w.sealsAsked)
		}
		w.checkBudgetKept()
	})
}

// Whatever makes its messages long, such as exact sums, a query is not answered past its budget.
func TestAQuerysOwnMessagesKeepTheBudget(t *testing.T) {
	w := newWorld(1, 6, 4)
	w.addWalks("a", 20, 8, 500, 100)
	w.run(t, func() {
		req, answered, refused := request("a", 300), 0, 0
		for left := int64(1); left < 4<<20; left += 1 + left/8 {
			w.nodes[0].do(func() {
				answer, err := serve(asAdmin, w.nodes[0].gateway, &req.Scope, func(ctx context.Context, q *query) (*chart.Answer, error) {
					q.traffic.add(0, chart.BudgetBytes-left)
					q.spec.Method, q.spec.Points = req.Method, req.Points
					return q.chart(ctx)
				})
				switch {
				case cluster.Is(err, cluster.OverBudget):
					refused++
				case err == nil && answer.Cost.MovedBytes <= left:
					answered++
					answer.Release()
				default:
					w.Failf("with %d bytes left it moved more, or got %v", left, err)
				}
			})
		}
		if answered == 0 || refused == 0 {
			w.Failf("%d were answered, and %d refused", answered, refused)
		}
		w.checkIdle()
	})
}

func (n *testNode) weighByTime() (err error) {
	n.do(func() {
		var answer *chart.Aggregates
		req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.TimeWeightedMean)}}
		if answer, err = n.gateway.Aggregate(asAdmin, req); err == nil {
			answer.Release()
		}
	})
	return err
}
