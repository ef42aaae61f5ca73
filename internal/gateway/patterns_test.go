package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// scan spends the time that the world's selectors take in a group, with a pause now and then.
func (n *testNode) scan(ctx context.Context, trial *home.Trial, offCore func(context.Context, func() error) error) error {
	stretch := 10 * time.Millisecond
	stretches := int64((n.w.scanTime + n.scanTime) / stretch)
	if trial != nil && trial.OneIn == 0 {
		trial.All += stretches * int64(stretch)
		return nil
	}
	if trial != nil {
		stretch /= time.Duration(trial.OneIn)
	}
	for range stretches {
		if trial != nil {
			trial.Done += int64(stretch)
		}
		n.process.Sleep(stretch)
		if err := offCore(ctx, ctx.Err); err != nil {
			return err
		}
	}
	return nil
}

func TestSlowPatternsAreAnsweredOrRefused(t *testing.T) {
	for _, c := range []struct {
		groups        int
		scan, refusal time.Duration // the latter is zero if there is to be none
	}{
		{groups: 1, scan: 4 * time.Second},
		{groups: 48, scan: 100 * time.Millisecond},
		{groups: 1, scan: time.Minute, refusal: chart.DefaultTimeout},
		{groups: 48, scan: 500 * time.Millisecond, refusal: chart.DefaultTimeout},
		{groups: 48, scan: 200 * time.Millisecond, refusal: chart.DefaultTimeout / 2},
		{groups: 192, scan: time.Second, refusal: chart.DefaultTimeout / 2},
	} {
		w := newWorld(1, 3, c.groups)
		w.scanTime = c.scan
		w.run(t, func() {
			_, took, err := w.nodes[0].chart(request(`{__name__=~"(.?){9}x"}`, 100))
			refused := cluster.Is(err, cluster.OverBudget) && strings.Contains(err.Error(), "regular expressions") && took <= c.refusal
			if c.refusal == 0 && err != nil || c.refusal != 0 && !refused {
				w.Failf("%+v: got %v after %v", c, err, took)
			}
		})
	}
}

func TestSlowPatternsAreRefusedUpFront(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.scanTime = time.Minute
	w.run(t, func() {
		if _, took, err := w.nodes[0].chart(request(`{__name__=~"(.?){9}x"}`, 100)); took > chart.DefaultTimeout/2 || !cluster.Is(err, cluster.OverBudget) {
			w.Failf("got %v after %v", err, took)
		}
	})
}

func TestPatternsThatNearlyFitAreRefusedUpFront(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		w := newWorld(1, nodes, 1)
		w.scanTime = chart.DefaultTimeout * 4 / 3
		w.run(t, func() {
			_, took, err := w.nodes[0].chart(request(`{__name__=~"(.?){9}x"}`, 100))
			if took > chart.DefaultTimeout/2 || !cluster.Is(err, cluster.OverBudget) || !strings.Contains(err.Error(), "timeout of 5s") {
				w.Failf("on %d nodes, got %v after %v", nodes, err, took)
			}
		})
	}
}

func TestSlowPatternsNeverGetUnavailable(t *testing.T) {
	for _, nodes := range []int{1, 3, 6, 12} {
		for _, groups := range []int{1, 16, 48} {
			for scan := 100 * time.Millisecond; scan < 20*time.Second; scan *= 2 {
				w := newWorld(1, nodes, groups)
				w.scanTime = scan
				w.run(t, func() {
					_, took, err := w.nodes[0].chart(request(`{__name__=~"(.?){9}x"}`, 100))
					if err != nil && !cluster.Is(err, cluster.OverBudget) {
						t.Errorf("%d nodes, %d groups of %v: got %v after %v", nodes, groups, scan, err, took)
					}
				})
			}
		}
	}
}

func TestManySlowSelectorsWithoutPatternsAreRefused(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.scanTime = time.Minute
	req := request(`{id="0"}`, 100)
	for i := range 100 {
		req.Selectors = append(req.Selectors, fmt.Sprintf(`{id!="%d"}`, i))
	}
	w.run(t, func() {
		if _, _, err := w.nodes[0].chart(req); !cluster.Is(err, cluster.OverBudget) {
			w.Failf("got %v", err)
		}
	})
}

// A fold matches twice, for its quote and for its work.
func TestAFoldsSlowPatternsAreAnsweredOrRefused(t *testing.T) {
	for _, groups := range []int{1, 12} {
		for scan := 400 * time.Millisecond; scan < 7*time.Second; scan += 700 * time.Millisecond {
			w := newWorld(1, 3, groups)
			w.addWalks("a", 40, 0, 1, 10)
			w.scanTime = scan
			w.run(t, func() {
				req := &chart.AggregateRequest{Scope: request(`{__name__=~"(.?){9}a"}`, 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}}
				req.Grouped = true
				w.nodes[0].do(func() {
					_, err := w.nodes[0].gateway.Aggregate(asAdmin, req)
					mustFit := groups == 1 && scan < 2400*time.Millisecond || scan < 500*time.Millisecond
					refused := cluster.Is(err, cluster.OverBudget) && strings.Contains(err.Error(), "regular expressions")
					if err != nil && (mustFit || !refused) {
						w.Failf("%d groups of %v: got %v", groups, scan, err)
					}
				})
			})
		}
	}
}

// A group without a match is not asked again.
func TestAFoldIsNotRefusedForAScanThatItNeedNotRepeat(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.addWalks("a", 40, 0, 1, 10)
	w.scanTime = chart.DefaultTimeout * 2 / 3
	w.run(t, func() {
		req := &chart.AggregateRequest{Scope: request(`{__name__=~"(.?){9}b"}`, 0).Scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Sum)}, Grouped: true}
		w.nodes[0].do(func() {
			if _, err := w.nodes[0].gateway.Aggregate(asAdmin, req); err != nil {
				w.Failf("%v", err)
			}
		})
	})
}

// No step of such a query ends for long, as if it hung.
func TestAFloodOfSlowPatternsIsNoOutage(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, known := range []bool{false, true} {
			w := newWorld(1, nodes, nodes)
			w.scanTime = 700 * time.Millisecond
			flood := &crowd{req: request(`{__name__=~"(.?){9}x"}`, 100), count: 1000, every: 10 * time.Millisecond}
			w.run(t, func() {
				for _, n := range w.nodes {
					if known {
						n.mustChart(flood.req)
					}
				}
				w.release(flood)
			})
			if flood.failures[cluster.Unavailable] > 0 || flood.answered == 0 {
				t.Errorf("on %d nodes, with its cost known %t: %+v", nodes, known, flood)
			}
		}
	}
}
