package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

const week = int64(7 * 24 * time.Hour)

// withOffloadedYears has the manifests of 200 series at 1 Hz. Its function returns what the plan of a chart of some weeks says.
func withOffloadedYears(t *testing.T, check func(w *world, price func(req *chart.Request, weeks int64) error)) {
	t.Helper()
	w := newWorld(5, 3, 2)
	w.addWalks("a", 200, 1, 10, 0)
	for _, s := range w.stored {
		run := s.view.Runs[0]
		s.view.Runs, run.File.Object = nil, &cluster.Object{Store: 1}
		for i := range int64(1044) {
			run.First, run.Last, run.Count = i*week, (i+1)*week-1, week/1e9
			s.view.Runs = append(s.view.Runs, run)
		}
	}
	w.run(t, func() {
		check(w, func(req *chart.Request, weeks int64) (err error) {
			req.Start, req.End = 0, weeks*week
			g := req.Drawn()
			req.Start, req.End = g.Start, g.End
			w.nodes[0].do(func() {
				q, _ := w.nodes[0].gateway.begin(asAdmin, &req.Scope)
				defer q.end()
				q.cut, q.spec.Method, q.spec.Points, q.spec.Step = w.cut, req.Method, req.Points, g.Step
				_, _, err = q.plan(asAdmin)
			})
			return err
		})
	})
}

func TestTwentyYearsOnTheGridFitTheBudget(t *testing.T) {
	withOffloadedYears(t, func(w *world, price func(*chart.Request, int64) error) {
		for _, method := range []chart.Method{chart.LTTBTime, chart.M4} {
			req := request("a", chart.DefaultPoints)
			req.Method, req.Grid = method, true
			if err := price(req, 1044); err != nil {
				w.Failf("%s: %v", method, err)
			}
		}
	})
}

func TestChartsThatWouldReadTooMuchOfAStoreAreRefused(t *testing.T) {
	withOffloadedYears(t, func(w *world, price func(*chart.Request, int64) error) {
		req := request("a", chart.DefaultPoints)
		if err := price(req, 53); err != nil {
			w.Failf("a year by lttb: %v", err)
		}
		req.Method = chart.M4
		err := price(req, 53)
		if !cluster.Is(err, cluster.OverBudget) || cluster.AsError(err).NeededBytes <= cluster.AsError(err).LimitBytes || w.sliceReads > 0 {
			w.Failf("a year by m4 got %v after %d reads", err, w.sliceReads)
			return
		}
		_, advice, _ := strings.Cut(err.Error(), "a timeout of ")
		advice, _, _ = strings.Cut(advice, ",")
		if req.Timeout, _ = time.ParseDuration(advice); price(req, 53) != nil {
			w.Failf("bad advice: %v", err)
		}
	})
}

func TestAChartThatWaitsForAStoreKeepsNothingFromOtherQueries(t *testing.T) {
	w := newWorld(1, 1, 1)
	w.topo.SliceNanos = week
	w.addWalks("a", 2, 1, 3000, 0)
	for _, ref := range w.refs {
		ref.Object = &cluster.Object{Store: 1}
	}
	w.run(t, func() {
		n := w.nodes[0]
		n.diskWait = time.Second
		var own, others int64
		n.process.Go(func() {
			n.process.Sleep(n.diskWait / 2)
			own, others = n.gateway.farLimiter.State().Bytes, n.gateway.limiter.State().Bytes
		})
		n.mustChart(request("a", 100))
		if own == 0 || others != 0 {
			w.Failf("it held %d bytes of those for offloaded queries, and %d of the others'", own, others)
		}
	})
}
