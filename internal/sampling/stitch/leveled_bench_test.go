package stitch

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// benchSeries returns a fleet's sensors over so many weeks, one in a stride, or the real series.
func benchSeries(b *testing.B, name string, weeks int64, stride int) (all []columns) {
	if name == "real" {
		for _, path := range noError(filepath.Glob(filepath.Join(shareddata.Path(b, "long"), "*.csv.gz"))) {
			all = append(all, readSeries(path))
		}
		return all
	}
	f := noError(fleet.New(name, 1, 7))
	for i := 0; i < f.Len(); i += stride {
		var c columns
		c.t, c.v = f.Append(nil, nil, i, 2860*week, (2860+weeks)*week)
		all = append(all, c)
	}
	return all
}

// BenchmarkBuildLevels gives the price of the levels of a week: time, and bytes beside those of the points.
func BenchmarkBuildLevels(b *testing.B) {
	for _, name := range []string{"scada", "mixed", "plant", "uneven"} {
		b.Run(name, func(b *testing.B) {
			all, builder := benchSeries(b, name, 1, 1), &levels.Builder{Window: week}
			var points, sliceBytes float64
			for _, c := range all {
				var file slice.Builder
				file.Add(1, c.t, c.v)
				points, sliceBytes = points+float64(c.len()), sliceBytes+float64(len(file.Finish()))
			}
			var sizes [3]float64
			for b.Loop() {
				sizes = [3]float64{}
				for _, c := range all {
					if builder.Start(int64(c.len()), c.t[0], c.t[c.len()-1], func(l levels.Level, _ int64, data []byte) { sizes[l.Kind()] += float64(len(data) + 5) }) {
						builder.Add(c.t, c.v)
						builder.Finish()
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/points, "ns/point")
			b.ReportMetric(sliceBytes/points, "slice-B/point")
			for kind, name := range []string{"picks", "extremes", "sums"} {
				b.ReportMetric(sizes[kind]/points, name+"-B/point")
			}
		})
	}
}

// BenchmarkDraw gives what a replica takes to draw a line of 90 days, with no I/O.
func BenchmarkDraw(b *testing.B) {
	for _, name := range []string{"scada", "mixed", "plant"} {
		var shelves []*shelf
		for _, method := range []chart.Method{chart.LTTBTime, chart.M4} {
			b.Run(fmt.Sprint(name, "/", method), func(b *testing.B) {
				if shelves == nil {
					for _, all := range benchSeries(b, name, 14, 3) {
						shelves = append(shelves, weeklyShelf(b, all))
					}
				}
				spec, drawn, i := gridSpec(method, 2861*week-week/3, 2874*week-week/2, 1500), 0.0, 0
				for ; b.Loop(); i++ {
					if shelves[i%len(shelves)].draw(b, spec, math.MinInt64, never) != nil {
						drawn++
					}
				}
				b.ReportMetric(drawn/float64(i), "drawn")
			})
		}
	}
}

// BenchmarkLeveled gives what one series of a grid chart takes at its gateway and its home replica together, with no I/O.
func BenchmarkLeveled(b *testing.B) {
	for _, name := range []string{"scada", "mixed", "plant", "real"} {
		var shelves []*shelf
		for _, c := range []struct {
			method  chart.Method
			days    int64
			expired bool
		}{{chart.LTTBTime, 1, false}, {chart.LTTBTime, 7, false}, {chart.LTTBTime, 90, false}, {chart.LTTBTime, 90, true}, {chart.M4, 1, false}, {chart.M4, 90, false}} {
			b.Run(fmt.Sprintf("%s/%s/%dd/expired=%v", name, c.method, c.days, c.expired), func(b *testing.B) {
				if shelves == nil {
					for _, all := range benchSeries(b, name, 15, 3) {
						shelves = append(shelves, weeklyShelf(b, all))
					}
				}
				rng, length := rand.New(rand.NewPCG(1, 1)), c.days*int64(24*time.Hour)
				var total tally
				var charts, detours float64
				for b.Loop() {
					s := shelves[rng.IntN(len(shelves))]
					start := max(s.t[0], min(s.t[rng.IntN(s.len())], s.t[s.len()-1]-length-rng.Int64N(week)))
					expiry := map[bool]int64{true: start, false: math.MinInt64}[c.expired]
					job, cost := s.run(b, gridSpec(c.method, start, start+length, 1500), expiry, always, never)
					if job != nil {
						charts, total.rounds, total.bytes = charts+1, total.rounds+cost.rounds, total.bytes+cost.bytes
						detours += float64(min(job.taken, 1))
					}
				}
				b.ReportMetric(charts/float64(b.N), "leveled")
				b.ReportMetric(detours/charts, "detoured")
				b.ReportMetric(float64(total.rounds)/charts, "rounds")
				b.ReportMetric(float64(total.bytes)/charts, "moved-B")
			})
		}
	}
}

// BenchmarkColumns gives what m4 on the grid takes for a day of a series that is too slow to have a level.
func BenchmarkColumns(b *testing.B) {
	for _, name := range []string{"scada", "mixed"} {
		spec := gridSpec(chart.M4, 2860*week+week/7, 2860*week+2*week/7, 1500)
		level, _ := spec.Level()
		slow := map[int][]shard{}
		for _, c := range benchSeries(b, name, 1, 1) {
			if !(levels.Rule{}).Has(level, int64(c.len()), c.t[0], c.t[c.len()-1]) {
				each := (c.len() + 5040) / 10080
				slow[each] = append(slow[each], newShard(b, c.t, c.v, 1, nil))
			}
		}
		for _, each := range slices.Sorted(maps.Keys(slow)) {
			b.Run(fmt.Sprintf("%s/%d-a-column", name, each), func(b *testing.B) {
				var w Worker
				var line []byte
				for i := 0; b.Loop(); i++ {
					w.Part.ResetCut(slow[each][i%len(slow[each])].runs, nil, nil, nil, spec.Start, spec.Last())
					line = noError(w.Answer(line[:0], spec, []byte{opChart, byte(whole)}))
				}
				b.ReportMetric(float64(len(slow[each])), "series")
			})
		}
	}
}
