package gateway

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// moveFiles leaves every file on just the given nodes.
func (w *world) moveFiles(to ...cluster.NodeID) {
	for _, ref := range w.refs {
		ref.Holders = to
	}
	for _, n := range w.nodes {
		n.damaged = !slices.Contains(to, n.id)
	}
}

// exportAll calls between after each piece. It fails the run if what came differs from the start of what is stored.
func (n *testNode) exportAll(between func()) (whole bool, err error) {
	var gotT, wantT []int64
	var gotV, wantV []float64
	n.do(func() {
		scope := &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}
		err = n.gateway.Export(asAdmin, scope, func(string) error { return nil }, func(_ series.Series, t []int64, v []float64) error {
			gotT, gotV = append(gotT, t...), append(gotV, v...)
			between()
			return nil
		})
	})
	for _, s := range slices.SortedFunc(slices.Values(n.w.stored), func(a, b *stored) int { return series.Compare(a.view.Series, b.view.Series) }) {
		wantT, wantV = append(wantT, s.t...), append(wantV, s.v...)
	}
	if len(gotT) > len(wantT) || !awkward.Same(gotT, gotV, wantT[:len(gotT)], wantV[:len(gotT)]) {
		n.w.Failf("the %d exported points are not the first of the %d stored", len(gotT), len(wantT))
	}
	return len(gotT) == len(wantT), err
}

func TestAnExportFollowsFilesThatMove(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, 7, 2)
		w.addWalks("a", 3, 2, 90_000, 500)
		w.addWalks("b", 30, 3, 1000, 10)
		w.run(t, func() {
			sites := [][]cluster.NodeID{{2, 3, 4}, {5, 6, 7}}
			w.moveFiles(sites[0]...)
			whole, err := w.nodes[0].exportAll(func() {
				w.nodes[0].process.Sleep(5 * time.Second)
				w.moveFiles(sites[w.rng.IntN(2)]...)
			})
			if err != nil || !whole {
				w.Failf("the export ended early: %v", err)
			}
			w.checkIdle()
		})
	}
}

func TestAnExportOfFilesThatAreLostMeanwhileFails(t *testing.T) {
	w := newWorld(1, 4, 1)
	w.addWalks("a", 3, 2, 90_000, 0)
	w.run(t, func() {
		_, err := w.nodes[0].exportAll(func() {
			w.nodes[0].process.Sleep(5 * time.Second)
			w.lost[w.refs[len(w.refs)-1].ID] = true
		})
		if !cluster.Is(err, cluster.Unavailable) || len(cluster.AsError(err).Unreachable) != 1 {
			w.Failf("got %v", err)
		}
	})
}

func TestAnExportGoesOnAfterAPoint(t *testing.T) {
	const count, points = 4, 30
	w := newWorld(1, 4, 2)
	w.addWalks("a", count, 2, 10, 10)
	w.run(t, func() {
		for done := 1; done <= count*points; done++ {
			after := &chart.Place{Series: w.stored[(done-1)/points].view.Series, T: int64((done - 1) % points)}
			next := done
			w.nodes[0].do(func() {
				scope := &chart.Scope{End: math.MaxInt64, After: after}
				err := w.nodes[0].gateway.Export(asAdmin, scope, func(string) error { return nil }, func(s series.Series, t []int64, _ []float64) error {
					if next >= count*points || s != w.stored[next/points].view.Series || t[0] != int64(next%points) {
						w.Failf("after %d points, %v came from %d on in place of point %d", done, s, t[0], next)
					}
					next += len(t)
					return nil
				})
				if err != nil || next != count*points {
					w.Failf("after %d points it ended at %d, with %v", done, next, err)
				}
			})
		}
	})
}
