package promises

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	oneWeek   = 7 * oneDay
	sixYears  = 312 * oneWeek
	longFiles = 2048 // points
)

// withYears gives each series a point every other day for six years, on six nodes, and waits until they lie in their spans.
func withYears(seed uint64, main func(*rig)) sim.Result {
	size := shape{nodes: 6, groups: 1, windows: 1, window: oneWeek, filePoints: longFiles}
	return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
		r.stored = map[point]bool{}
		for _, s := range r.ledger.series {
			r.Await(time.Minute, func() error { return r.store(s, -sixYears, 2*oneDay, 0) })
		}
		r.awaitRest()
		main(r)
	})
}

// awaitRest waits until the slices have not changed for longer than any upkeep waits.
func (r *rig) awaitRest() {
	r.sealVia(r.Any())
	var before []state.FileInfo
	r.Await(20*time.Minute, func() error {
		r.Sleep(time.Minute)
		now, last := r.groupSlices(), before
		if before = now; !slices.EqualFunc(now, last, func(a, b state.FileInfo) bool { return a.Ref == b.Ref }) {
			return fmt.Errorf("%d slices have become %d", len(last), len(now))
		}
		return r.settled()
	})
}

func (r *rig) groupSlices() []state.FileInfo {
	files, err := r.nodes[r.leaderOf(0).Process].Home.Files(0)
	r.Must(err)
	return slices.DeleteFunc(files, func(f state.FileInfo) bool { return !f.Live || f.Ref.ID.Kind() != cluster.SliceFile })
}

func (r *rig) spanLengthAt(at time.Duration) (lengths []int64) {
	window := cluster.WindowOf(sim.Epoch.Add(at).UnixNano(), int64(oneWeek))
	for _, f := range r.groupSlices() {
		if f.Span().Has(window) {
			lengths = append(lengths, f.Span().Length)
		}
	}
	slices.Sort(lengths)
	return slices.Compact(lengths)
}

// requireStored compares all points with those that store has sent, and some charts with the reference.
func (r *rig) requireStored() {
	all := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	raw, err := r.checkChart(r.Any(), chart.Request{Scope: all, Method: chart.LTTB, Points: 100})
	r.Must(err)
	count := 0
	for _, line := range raw.lines {
		for i, t := range line.T {
			if count++; !r.stored[point{key{line.Series, t}, line.V[i]}] {
				r.World.Failf("%v has a point at %d that it should not", line.Series, t)
			}
		}
	}
	if count != len(r.stored) {
		r.World.Failf("%d points are left of %d", count, len(r.stored))
	}
	for range 3 {
		r.Must(r.checkSeasons())
	}
}

func TestYearsOfSparseSeriesMergeIntoFewSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withYears(seed, func(r *rig) {
			for at, want := range map[time.Duration]int64{-oneWeek: 1, -20 * oneWeek: 4, -80 * oneWeek: 16, -240 * oneWeek: 64} {
				if got := r.spanLengthAt(at); !slices.Equal(got, []int64{want}) {
					r.World.Failf("%v ago the spans have %v windows, want %d", -at, got, want)
				}
			}
			if files := len(r.groupSlices()); files > 312/6 {
				r.World.Failf("312 windows lie in %d slices", files)
			}
			r.requireStored()
		})
	})
}

func TestLatePointsAreSealedAmongTheirRunsAndRewriteNothing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withYears(seed, func(r *rig) {
			before := r.groupSlices()
			r.Must(r.store(r.someSeries(), -240*oneWeek+time.Hour, oneWeek, -237*oneWeek))
			r.awaitRest()
			var added []state.FileInfo
			for _, f := range r.groupSlices() {
				if !slices.ContainsFunc(before, func(old state.FileInfo) bool { return old.Ref.ID == f.Ref.ID }) {
					added = append(added, f)
				}
			}
			for _, f := range added {
				if f.From > f.Added || f.Span().Length != 64 {
					r.World.Failf("three late points have led to %+v, of %v", f, f.Span())
				}
			}
			r.requireStored()
		})
	})
}

func TestADenseLoadLeavesTheWideSpanThatItFallsInto(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return withYears(seed, func(r *rig) {
			for from := -250 * oneWeek; from < -230*oneWeek; from += oneWeek {
				r.Must(r.store(r.ledger.series[0], from+time.Second, 20*time.Minute, from+oneWeek))
			}
			r.awaitRest()
			for _, f := range r.groupSlices() {
				if f.Span().Length > cluster.SpanStep && f.LongestRun > 2*int64(r.homeTuning.FilePoints) {
					r.World.Failf("a run of %d points lies in %v", f.LongestRun, f.Span())
				}
			}
			if lengths := r.spanLengthAt(-240 * oneWeek); len(lengths) < 2 {
				r.World.Failf("dense and sparse series both lie in spans of %v windows", lengths)
			}
			r.requireStored()
		})
	})
}

func TestAShorterRetentionFreesPartOfAWideSpan(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withYears(seed, func(r *rig) {
			wide := cluster.SpanAround(cluster.WindowOf(sim.Epoch.Add(-200*oneWeek).UnixNano(), int64(oneWeek)), cluster.WidestSpan)
			cutOff := time.Unix(0, (wide.First+40)*int64(oneWeek)+int64(oneDay)/2)
			r.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: sim.Epoch.Sub(cutOff)}})
				return err
			})
			for p := range r.stored {
				if p.t < cutOff.UnixNano() {
					delete(r.stored, p)
				}
			}
			r.awaitRest()
			var points int64
			for _, f := range r.groupSlices() {
				points += f.Points
			}
			if surplus := points - int64(len(r.stored)); surplus > 4*int64(len(r.ledger.series)) {
				r.World.Failf("%d expired points are still in slices", surplus)
			}
			r.requireStored()
		})
	})
}

func TestGridChartsOfOffloadedSpansNeedNoStore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return withYears(seed, func(r *rig) {
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitRest()
			r.awaitOffload(r.Any())
			r.Await(recoveryLimit, r.hasSideFiles)
			all := chart.Scope{Selectors: []string{allSeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
			raw, _, err := r.chart(r.Any(), chart.Request{Scope: all, Method: chart.LTTB, Points: 1 << 16})
			r.Must(err)
			r.stores.Fault = sim.StoreDown
			r.restartCold(r.Machines...)
			r.Await(recoveryLimit, r.hasSideFiles)
			for range 30 {
				req := r.chartOfSeasons(-r.World.Between(0, sixYears))
				lines, _, err := r.chart(r.Any(), req)
				if want := r.expected(req, raw); err != nil || !slices.EqualFunc(lines, want, sameLine) {
					r.World.Failf("the chart %+v is wrong: %v", req, err)
				}
			}
		})
	})
}

func TestASpanIsOffloadedOnlyOnceItHasMerged(t *testing.T) {
	t.Parallel()
	size := shape{nodes: 6, groups: 1, windows: 1, window: oneWeek, filePoints: longFiles}
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.Must(r.store(r.someSeries(), -sixYears, 2*oneDay, 0))
			r.awaitRest()
			r.awaitOffload(r.Any())
			uploads := slices.DeleteFunc(r.groupSlices(), func(f state.FileInfo) bool { return !f.Ref.Offloaded() })
			if objects := len(r.objects()); objects != len(uploads) || objects > 40 {
				r.World.Failf("the store has %d objects for %d slices", objects, len(uploads))
			}
		})
	})
}

func TestOldSpansLeaveASmallDiskBeforeItFills(t *testing.T) {
	t.Parallel()
	size := shape{nodes: 12, groups: 4, windows: 1, window: oneWeek, filePoints: 1 << 16}
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			for _, s := range r.ledger.series {
				r.Await(time.Minute, func() error { return r.store(s, -sixYears, oneDay/4, 0) })
			}
			r.awaitRest()
			r.Sleep(3 * time.Minute)
			room := func(m *sim.Machine) int64 { return r.nodes[m.Process].Store.Room() }
			held := func(m *sim.Machine) int64 { return room(m) - r.nodes[m.Process].Space.Disk().Usage().Spare() }
			small := slices.MaxFunc(r.Machines, func(a, b *sim.Machine) int { return cmp.Compare(held(a), held(b)) })
			before := held(small)
			small.Disk.Capacity = small.Disk.Used() + 64<<20
			small.Disk.Capacity -= room(small) - before*9/8
			r.Sleep(3 * time.Minute)
			r.Await(recoveryLimit, func() error {
				if now := held(small); now > before*7/8 {
					return fmt.Errorf("the small disk has %d bytes, and had %d", now, before)
				}
				return nil
			})
		})
	})
}
