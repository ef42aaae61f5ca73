package gateway

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// addAwkward stores a series in windows of random lengths, with late runs, late unsealed points and a head.
func (w *world) addAwkward(name string) *stored {
	t, v := awkward.Series(w.rng, 1+w.rng.IntN(1<<(3+w.rng.IntN(10))))
	window, sealed := 1+w.rng.IntN(1+len(t)>>w.rng.IntN(6)), len(t)-w.rng.IntN(1+len(t)>>w.rng.IntN(4))
	lateness := []int{2, 10, 1000, math.MaxInt}[w.rng.IntN(4)]
	holders := map[int][]cluster.NodeID{}
	return w.add(name, t, v, func(i int) int {
		switch late := w.rng.IntN(lateness) == 0; {
		case i >= sealed || late && w.rng.IntN(2) == 0:
			return -1
		case late:
			return i/window*2 + 1
		}
		return i / window * 2
	}, func(file int) []cluster.NodeID {
		if holders[file/2] == nil || w.rng.IntN(10) == 0 { // a window's files are apart while they move
			holders[file/2] = w.someNodes()
		}
		return holders[file/2]
	})
}

// breakNode makes a node useless in one of several ways.
func (w *world) breakNode(n *testNode) {
	switch w.rng.IntN(6) {
	case 0:
		n.endpoint.Kill()
	case 1:
		n.process.Pause()
	case 2:
		w.net.Cut(n.id, 1)
	case 3:
		n.behind = true
	case 4:
		n.damaged = true
	default:
		n.diskWait = 20 * time.Second
	}
}

// breakOneSoon spares the first node, and any cluster that is too small to lose one.
func (w *world) breakOneSoon() {
	if len(w.nodes) >= cluster.Copies {
		w.Main().Go(func() {
			w.Main().Sleep(w.Between(0, 5*time.Millisecond))
			w.breakNode(w.nodes[1+w.rng.IntN(len(w.nodes)-1)])
		})
	}
}

func (w *world) mend() {
	for _, n := range w.nodes {
		n.process.Resume()
	}
	w.net.Heal()
}

func TestChartsEqualReferenceWhileNodesFail(t *testing.T) {
	for seed := range uint64(500) {
		w := newWorld(seed, 1+int(seed%9), 1+int(seed%5))
		for range 1 + w.rng.IntN(4) {
			w.addAwkward([]string{"a", "b"}[w.rng.IntN(2)])
		}
		err := w.Run(func() {
			victims := w.rng.Perm(len(w.nodes) - 1)[:min(w.rng.IntN(3), len(w.nodes)-1)]
			for i := 0; i < len(victims) && len(w.nodes) >= cluster.Copies; i++ {
				w.Main().Go(func() {
					w.Main().Sleep(w.Between(0, 5*time.Millisecond))
					w.breakNode(w.nodes[1+victims[i]])
				})
			}
			for range 6 {
				s := w.stored[w.rng.IntN(len(w.stored))]
				req := awkward.Request(w.rng, s.t)
				req.Selectors = []string{"a", "a", "nothing"}[w.rng.IntN(3):]
				req.Exact = []series.Series{s.view.Series, {Name: "absent"}, s.view.Series}[w.rng.IntN(4):]
				w.nodes[0].mustChart(req)
			}
			w.mend()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestRawPointsStayOnTheirHolders(t *testing.T) {
	w := newWorld(1, 6, 4)
	w.addWalks("a", 10, 13, 3000, 500)
	w.run(t, func() {
		for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
			req := request("a", 100)
			req.Method, req.End = method, 39500
			cost, _ := w.nodes[0].mustChart(req)
			if w.fetches > 0 || cost.Hedges > 0 || cost.Requests > 6*cost.Rounds || cost.MovedBytes > cost.ReservedBytes {
				w.Failf("%s: %d files were fetched; cost %+v", method, w.fetches, cost)
			}
		}
		w.checkIdle()
	})
}

func TestManySlicesGoInWaves(t *testing.T) {
	w := newWorld(1, 12, 4)
	w.addWalks("a", 30, 800, 3, 5)
	w.addWalks("a", 5, 1, 300, 0)
	w.run(t, func() {
		w.nodes[0].mustChart(request("a", 100))
		w.checkIdle()
	})
}

func TestLongSeriesIsReadOnFewNodes(t *testing.T) {
	w := newWorld(1, 300, 1)
	w.addWalks("a", 1, 300, 50, 0)
	w.run(t, func() {
		// Taking any holder that has a call already, and else one at random, needs about 127.
		if cost, _ := w.nodes[0].mustChart(request("a", 1500)); cost.Nodes > 100 {
			w.Failf("cost %+v", cost)
		}
	})
}

func TestRecentRangeTakesTwoRounds(t *testing.T) {
	w := newWorld(1, 9, 4)
	w.addWalks("a", 30, 1, 3000, 600)
	w.run(t, func() {
		if cost, _ := w.nodes[0].mustChart(request("a", 100)); cost.Rounds != 2 || w.fetches > 0 {
			w.Failf("%d files were fetched; cost %+v", w.fetches, cost)
		}
	})
}

func TestPausedNodeCostsOneShortDelay(t *testing.T) {
	w := newWorld(2, 6, 8)
	w.addWalks("a", 20, 13, 100, 200)
	w.nodes[0].gateway.cfg.Caches.Runs.Limit = 0 // so that every chart needs every node
	w.run(t, func() {
		req := request("a", 100)
		w.nodes[0].mustChart(req)
		for _, victim := range w.nodes[1:] {
			victim.process.Pause()
			if cost, took := w.nodes[0].mustChart(req); took > 100*time.Millisecond || cost.Hedges == 0 {
				w.Failf("the first chart with node %d paused took %v, at %+v", victim.id, took, cost)
			}
			for range 8 {
				w.Main().Sleep(400 * time.Millisecond)
				if cost, took := w.nodes[0].mustChart(req); took > 10*time.Millisecond || cost.Hedges > 0 {
					w.Failf("a later chart with node %d paused took %v, at %+v", victim.id, took, cost)
				}
			}
			victim.process.Resume()
			w.Main().Sleep(time.Minute)
			if cost, _ := w.nodes[0].mustChart(req); cost.Nodes != 6 {
				w.Failf("node %d was not taken back: %+v", victim.id, cost)
			}
		}
		w.checkIdle()
	})
}

func TestUnreachableRangesAreExact(t *testing.T) {
	w := newWorld(3, 7, 1)
	w.topo.Groups[0].Replicas = []cluster.NodeID{1, 2, 3}
	times, values := make([]int64, 1000), make([]float64, 1000)
	for i := range times {
		times[i], values[i] = int64(10*i), float64(i*i%17)
	}
	s := w.add("a", times, values, func(i int) int { return i / 100 }, func(file int) []cluster.NodeID {
		if file == 0 || file == 4 || file == 5 {
			return []cluster.NodeID{5, 6, 7}
		}
		return []cluster.NodeID{2, 6, 7}
	})
	name := s.view.Series.String()
	expect := func(req *chart.Request, want ...cluster.Gap) {
		_, took, err := w.nodes[3].chart(req)
		if !cluster.Is(err, cluster.Unavailable) || !slices.Equal(cluster.AsError(err).Unreachable, want) || took != chart.DefaultTimeout {
			w.Failf("after %v got %#v, want %v", took, err, want)
		}
	}
	w.run(t, func() {
		w.lost[s.view.Runs[8].File.ID] = true
		expect(request("a", 50), cluster.Gap{Series: name, Start: 8000, End: 8991})
		// The first round needs only the first file, which the range cuts.
		w.lost[s.view.Runs[0].File.ID] = true
		expect(request("a", 50), cluster.Gap{Series: name, Start: 1, End: 991}, cluster.Gap{Series: name, Start: 8000, End: 8991})
		clear(w.lost)

		w.nodes[4].endpoint.Kill()
		w.nodes[5].process.Pause()
		w.net.Cut(7, 4)
		expect(request("a", 50), cluster.Gap{Series: name, Start: 1, End: 991}, cluster.Gap{Series: name, Start: 4000, End: 5991})
		req := request("a", 50)
		req.Start, req.End = 991, 4000
		w.nodes[3].mustChart(req)

		for _, n := range w.nodes[:3] {
			n.endpoint.Kill()
		}
		req.Exact = []series.Series{s.view.Series}
		expect(req, cluster.Gap{Series: "a", Start: 991, End: 4000}, cluster.Gap{Series: name, Start: 991, End: 4000})
	})
}

func TestChartWaitsForANodeThatComesBack(t *testing.T) {
	w := newWorld(4, 4, 1)
	w.addWalks("a", 3, 10, 100, 0)
	w.run(t, func() {
		for _, n := range w.nodes[1:] {
			n.process.Pause()
		}
		w.Main().Go(func() {
			w.Main().Sleep(2 * time.Second)
			w.nodes[2].process.Resume()
		})
		if _, took := w.nodes[0].mustChart(request("a", 50)); took > 2500*time.Millisecond {
			w.Failf("took %v", took)
		}
	})
}

func TestBudget(t *testing.T) {
	w := newWorld(5, 3, 2)
	w.addWalks("a", 200, 1, 10, 0)
	for _, s := range w.stored { // only the manifest is read
		run := s.view.Runs[0]
		s.view.Runs = nil
		for i := range int64(400) {
			run.First, run.Last, run.Count = i<<20, i<<20+1e6, 1e6
			s.view.Runs = append(s.view.Runs, run)
		}
	}
	priced := func(req *chart.Request) (err error) {
		w.nodes[0].do(func() {
			q, _ := w.nodes[0].gateway.begin(asAdmin, &req.Scope)
			defer q.end()
			q.cut, q.spec.Method, q.spec.Points = w.cut, req.Method, req.Points
			_, _, err = q.plan(asAdmin)
		})
		return err
	}
	w.run(t, func() {
		for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
			req := request("a", 1500)
			req.Method = method
			if err := priced(req); err != nil {
				w.Failf("a dashboard does not fit: %v", err)
			}
			req.Points = math.MaxInt
			_, _, err := w.nodes[0].chart(req)
			if !cluster.Is(err, cluster.OverBudget) || cluster.AsError(err).NeededBytes <= cluster.AsError(err).LimitBytes || w.sliceReads > 0 {
				w.Failf("got %v after %d reads", err, w.sliceReads)
				return
			}
			_, advice, _ := strings.Cut(err.Error(), "or points=")
			if _, scanErr := fmt.Sscanf(advice, "%d", &req.Points); scanErr != nil || req.Points < 1500 || priced(req) != nil {
				w.Failf("bad advice: %v", err)
			}
		}
	})
}

func TestTokens(t *testing.T) {
	w := newWorld(6, 3, 2)
	w.addWalks("a", 1, 2, 50, 0)
	good := encodeToken(77, snapshot{cut: cluster.Cut{50, 100}})
	w.run(t, func() {
		for token, want := range map[string]cluster.Code{
			good:                                  "",
			good[:len(good)-1]:                    cluster.BadRequest,
			good[:5] + "_" + good[6:]:             cluster.BadRequest,
			"not a token":                         cluster.BadRequest,
			encodeToken(78, snapshot{cut: w.cut}): cluster.BadRequest,
			encodeToken(77, snapshot{cut: cluster.Cut{100}}):      cluster.BadRequest,
			encodeToken(77, snapshot{cut: cluster.Cut{100, 101}}): cluster.BadRequest,
			encodeToken(77, snapshot{cut: cluster.Cut{100, 49}}):  cluster.SnapshotExpired,
		} {
			req := request("a", 10)
			req.Snapshot, w.floor = token, 50
			if _, _, err := w.nodes[1].chart(req); (err == nil) != (want == "") || err != nil && !cluster.Is(err, want) {
				w.Failf("%q: got %v, want %q", token, err, want)
			}
		}
	})
}

func FuzzToken(f *testing.F) {
	topo := &cluster.Topology{ClusterID: 5, Groups: make([]cluster.Group, 2)}
	f.Add(encodeToken(5, snapshot{cut: cluster.Cut{1, math.MaxUint64}}))
	f.Add(encodeToken(5, snapshot{cut: cluster.Cut{1, 2}, version: cluster.Version8, member: access.Member{Name: 1, Scope: math.MaxUint64}}))
	f.Fuzz(func(t *testing.T, token string) {
		if s, err := decodeToken(token, topo); err == nil && len(s.cut) != 2 || err != nil && !cluster.Is(err, cluster.BadRequest) {
			t.Fatalf("got %v, %v", s.cut, err)
		}
	})
}

func TestListAndExport(t *testing.T) {
	w := newWorld(7, 5, 3)
	for range 30 {
		w.addAwkward("a")
	}
	w.addWalks("b", 2, 3, 150_000, 70_000)
	byName := slices.SortedFunc(slices.Values(w.stored), func(a, b *stored) int { return series.Compare(a.view.Series, b.view.Series) })
	n := w.nodes[0]
	w.run(t, func() {
		w.nodes[1].process.Pause()
		n.do(func() {
			scope := &chart.Scope{Start: 77_777, End: math.MaxInt64}
			_, names, err := n.gateway.Series(asAdmin, scope, 7)
			if err != nil || !slices.EqualFunc(names, byName[:7], func(a series.Series, b *stored) bool { return a == b.view.Series }) {
				w.Failf("listed %v, %v", names, err)
			}

			var gotT, wantT []int64
			var gotV, wantV []float64
			var gotNames, wantNames []series.Series
			err = n.gateway.Export(asAdmin, scope, func(string) error { return nil }, func(s series.Series, t []int64, v []float64) error {
				gotNames, gotT, gotV = append(gotNames, s), append(gotT, t...), append(gotV, v...)
				n.process.Sleep(time.Second)
				if w.holds != 1 {
					w.Failf("the export does not hold its snapshot")
				}
				return nil
			})
			for _, s := range byName {
				if t, v := reference.Clip(s.t, s.v, scope.Start, scope.End); len(t) > 0 {
					wantNames, wantT, wantV = append(wantNames, s.view.Series), append(wantT, t...), append(wantV, v...)
				}
			}
			if err != nil || !slices.Equal(slices.Compact(gotNames), wantNames) || !awkward.Same(gotT, gotV, wantT, wantV) {
				w.Failf("exported %d points, want %d: %v", len(gotT), len(wantT), err)
			}
			n.process.Sleep(time.Second)
			if w.holds != 0 {
				w.Failf("the snapshot is still held after the export")
			}
		})
		w.nodes[1].process.Resume()
		w.checkIdle()
	})
}

func TestListingOfUnevenGroups(t *testing.T) {
	w := newWorld(8, 3, 8)
	var want []series.Series
	for i := range 9000 {
		s := w.add(fmt.Sprint("s", w.rng.Int()), []int64{1}, []float64{1}, func(int) int { return -1 }, nil)
		if i%3 > 0 { // one device has most of the series
			s.view.Series.Device = w.stored[0].view.Series.Device
		}
		want = append(want, s.view.Series)
	}
	slices.SortFunc(want, series.Compare)
	w.run(t, func() {
		w.nodes[0].do(func() {
			for _, limit := range []int{1, 1024, 1025, 5000, 9000, math.MaxInt} {
				_, got, err := w.nodes[0].gateway.Series(asAdmin, &chart.Scope{End: 9}, limit)
				if err != nil || !slices.Equal(got, want[:min(limit, len(want))]) {
					w.Failf("limit %d: got %d series, %v", limit, len(got), err)
				}
			}
		})
	})
}

func TestListingOfLongNamesIsPricedByTheirBytes(t *testing.T) {
	const count, length = 3000, 900
	w := newWorld(8, 3, 8)
	var want []series.Series
	for range count {
		name := fmt.Sprintf("s%0*d", length, w.rng.Int())
		want = append(want, w.add(name, []int64{1}, []float64{1}, func(int) int { return -1 }, nil).view.Series)
	}
	slices.SortFunc(want, series.Compare)
	w.run(t, func() {
		w.nodes[0].do(func() {
			gw := w.nodes[0].gateway
			for _, limit := range []int{1, 2000, count, count} {
				got, err := gw.List(asAdmin, &chart.Scope{End: 9}, limit)
				if err != nil || !slices.Equal(got.Series, want[:limit]) {
					w.Failf("limit %d: %v", limit, err)
					return
				}
				if held := gw.limiter.State().Bytes; held < int64(limit)*length {
					w.Failf("%d names of %d bytes hold %d bytes of the share", limit, length, held)
				}
				got.Release()
			}
			var exported []series.Series
			err := gw.Export(asAdmin, &chart.Scope{End: 9}, func(string) error { return nil }, func(s series.Series, _ []int64, _ []float64) error {
				exported = append(exported, s)
				return nil
			})
			if err != nil || !slices.Equal(exported, want) {
				w.Failf("exported %d series: %v", len(exported), err)
			}
		})
	})
}
