package gateway

import (
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

const thirtyYears = 1566 // weeks

// addWeeks stores series of one shape, with a file for each group and week. Each four weeks lie on the other half of the nodes.
func (w *world) addWeeks(shape string, count, weeks, perWeek int) {
	groups := make([][]*stored, len(w.cut))
	for id := range count {
		s := &stored{view: home.View{ID: uint32(id), Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(id)})}}}
		s.t, s.v = w.shape(shape, weeks*perWeek)
		g := cluster.HomeOf(s.view.Series.Device, len(w.cut))
		w.stored, groups[g] = append(w.stored, s), append(groups[g], s)
	}
	for g, members := range groups {
		var holders []cluster.NodeID
		for week := 0; week < weeks && len(members) > 0; week++ {
			if week%4 == 0 {
				holders = w.nodesOfSide(week / 4 % 2)
			}
			var b slice.Builder
			from, to := week*perWeek, (week+1)*perWeek
			ref := &cluster.FileRef{ID: cluster.FileID{Group: cluster.GroupID(g), Job: 1e6 + uint64(week)}, Checksum: w.rng.Uint64(), Holders: holders}
			for _, s := range members {
				b.Add(s.view.ID, s.t[from:to], s.v[from:to])
				s.view.Runs = append(s.view.Runs, home.Run{File: ref, First: s.t[from], Last: s.t[to-1], Count: int64(perWeek)})
			}
			data := b.Finish()
			file, err := slice.Open(data)
			if err != nil {
				panic(err)
			}
			ref.Size, w.files[ref.ID], w.refs = int64(len(data)), file, append(w.refs, ref)
		}
	}
}

func (w *world) nodesOfSide(side int) (ids []cluster.NodeID) {
	for _, i := range w.rng.Perm(len(w.nodes) / 2)[:cluster.Copies] {
		ids = append(ids, cluster.NodeID(2*i+side+1))
	}
	return ids
}

// whole returns a request for nearly all that is stored.
func (w *world) whole(method chart.Method, points int) *chart.Request {
	req, t := request("a", points), w.stored[0].t
	req.Method, req.Start, req.End, req.Timeout = method, t[1], t[len(t)-1], chart.MaxTimeout
	return req
}

// A cluster at version 6 sends no hulls, just as one whose pieces have too many points for that.
func TestADashboardOfThirtyYearsIsAnswered(t *testing.T) {
	for _, c := range []struct {
		method  chart.Method
		points  int
		version cluster.Version
	}{{chart.LTTB, 4000, cluster.Version7}, {chart.LTTBTime, 4000, cluster.Version7 - 1}, {chart.M4, 1500, cluster.Version7}} {
		t.Run(string(c.method), func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, 6, 12)
			w.topo.ClusterVersion = c.version
			w.addWeeks("zigzag", 200, thirtyYears, 6)
			w.run(t, func() {
				if cost, _ := w.nodes[0].mustChart(w.whole(c.method, c.points)); cost.MovedBytes > cost.ReservedBytes {
					w.Failf("it cost %+v", cost)
				}
				w.checkBudgetKept()
			})
		})
	}
}

// So dense series lie in a cluster of four or five nodes.
func TestADashboardOfThirtyYearsIsAnsweredThoughEachWeekHasOtherHolders(t *testing.T) {
	w := newWorld(1, 6, 12)
	w.addWeeks("zigzag", 200, thirtyYears, 2)
	for i, ref := range w.refs {
		ref.Holders = w.nodesOfSide(i % 2)
	}
	var broken error
	w.run(t, func() { _, _, broken = w.nodes[0].chart(w.whole(chart.LTTB, 1500)) })
	knownbug.Expect(t, "weeks_apart_get_long_chart_refused", broken, `200 series with points=1500 need 11\d\.\d MiB, .*`)
}

func TestPiecesOfFewBucketsTakeOneRound(t *testing.T) {
	w := newWorld(1, 6, 4)
	w.addWeeks("walk", 20, 200, 700)
	w.run(t, func() {
		for method, rounds := range map[chart.Method]int{chart.LTTB: 3, chart.LTTBTime: 2} { // lttb counts first
			if cost, _ := w.nodes[0].mustChart(w.whole(method, 200)); cost.Rounds != rounds {
				w.Failf("%s cost %+v", method, cost)
			}
		}
	})
}

func TestLongChartsOfMingledRunsAndLatePointsEqualReference(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, 6, 1)
		times, values := w.shape("zigzag", 6000)
		sides := [][]cluster.NodeID{w.someNodes(), w.someNodes()}
		lateEvery, shared := 1+w.rng.IntN(400), 1+w.rng.IntN(20)
		s := w.add("a", times, values, func(i int) int {
			switch {
			case w.rng.IntN(lateEvery) == 1 || i/500 == int(seed%16):
				return -1
			case w.rng.IntN(1000) == 0: // into a neighbour's run
				return i/50 + 1
			}
			return i / 50
		}, func(file int) []cluster.NodeID { return slices.Clone(sides[file/shared%2]) })
		w.run(t, func() {
			for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
				req := request("a", 4+w.rng.IntN(300))
				req.Method, req.Start, req.End, req.GapNanos = method, s.t[w.rng.IntN(1000)], s.t[5000+w.rng.IntN(1000)], 2e9
				w.nodes[w.rng.IntN(6)].mustChart(req)
			}
		})
	}
}
