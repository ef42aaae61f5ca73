package gateway

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// proposed returns the number in a refusal that a pattern captures.
func (w *world) proposed(refusal error, pattern string, least int) int {
	n := 0
	if found := regexp.MustCompile(pattern).FindStringSubmatch(fmt.Sprint(refusal)); found != nil {
		n, _ = strconv.Atoi(found[1])
	}
	if n < least {
		w.Failf("got %v, want a proposal of at least %d", refusal, least)
	}
	return n
}

// nameFirst has a scope name the first series one by one.
func (w *world) nameFirst(scope *chart.Scope, n int) {
	scope.Selectors = nil
	for _, s := range w.stored[:n] {
		scope.Exact = append(scope.Exact, s.view.Series)
	}
}

func TestWhatARefusalProposesFitsAfterLateRows(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addLate(600, 11, 400, func(i int) bool { return i%11 == 5 })
	w.run(t, func() {
		req := request("a", 100_000)
		req.Method = chart.LTTBTime
		_, _, refusal := w.nodes[0].chart(req)
		w.nameFirst(&req.Scope, w.proposed(refusal, `about (\d+) of`, 380))
		if cost, _ := w.nodes[0].mustChart(req); cost.Rounds > 2 {
			w.Failf("it took %d rounds, as its first plan did not fit", cost.Rounds)
		}
	})
}

func TestWhatARefusalProposesFitsAnAggregate(t *testing.T) {
	w := newWorld(1, 3, 2)
	w.addLate(600, 11, 400, func(i int) bool { return i%11 == 5 })
	req := &chart.AggregateRequest{Scope: request("a", 0).Scope, Aggregation: chart.Aggregation{Windows: chart.Windows{Every: 2}, Functions: chart.AllFunctions}}
	aggregate := func() (err error) {
		w.nodes[0].do(func() { _, err = w.nodes[0].gateway.Aggregate(asAdmin, req) })
		return err
	}
	w.run(t, func() {
		w.nameFirst(&req.Scope, w.proposed(aggregate(), `about (\d+) of`, 200))
		if err := aggregate(); err != nil {
			w.Failf("%v", err)
		}
	})
}

func TestWhatARefusalProposesFitsOnTheGrid(t *testing.T) {
	const second = 1e9
	w := newWorld(1, 6, 2)
	times, values := make([]int64, 4000), make([]float64, 4000)
	for i := range times {
		times[i] = int64(i) * 10 * second
	}
	for range 600 {
		w.add("a", times, values, func(i int) int { return i / 20 }, func(file int) []cluster.NodeID { return w.nodesOfSide(file % 2) })
	}
	w.run(t, func() {
		req := request("a", 100_000)
		req.Method, req.Grid, req.Start, req.End, req.Timeout = chart.LTTBTime, true, 5001*second, 30_001*second, chart.MaxTimeout
		_, _, refusal := w.nodes[0].chart(req)
		req.Points = w.proposed(refusal, `or points=(\d+)`, 100)
		w.nodes[0].mustChart(req)
	})
}
