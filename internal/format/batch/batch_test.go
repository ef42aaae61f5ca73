package batch

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

type point struct {
	t    int64
	bits uint64
	line int
}

func TestSplitAgreesWithAPlainModel(t *testing.T) {
	var b Builder
	var r Reader
	times := []int64{math.MinInt64, -1, 0, 1, 2, 3, 1e18, math.MaxInt64}
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		b.Reset()
		want := map[series.Series][]point{}
		for line := 1; line < int(seed); {
			s := series.Series{Name: fmt.Sprint("n", rng.IntN(40)), Device: fmt.Sprintf("turbine\xff%d\xff", 1e6*rng.IntN(1+int(seed%90)))}
			var ts []int64
			var vs []float64
			for i := range rng.IntN(5) {
				ts, vs = append(ts, times[rng.IntN(len(times))]), append(vs, rng.NormFloat64())
				want[s] = append(want[s], point{ts[i], math.Float64bits(vs[i]), line + i})
			}
			b.AddColumn(s.Device, s.Name, ts, vs, line)
			line += len(ts)
		}
		for _, points := range want {
			slices.SortStableFunc(points, func(a, b point) int { return cmp.Compare(a.t, b.t) })
		}

		got := map[series.Series][]point{}
		groups := 1 + rng.IntN(8)
		for _, part := range b.Split(groups) {
			indexes, seen := b.Indexes(part), map[string]bool{}
			for r.Reset(part.Data); r.Next(); {
				s := series.Series{Name: string(r.Name), Device: string(r.Device)}
				if got[s] != nil || r.NewDevice == seen[s.Device] || cluster.HomeOf(s.Device, groups) != part.Group {
					t.Fatalf("seed %d: %v is out of place", seed, s)
				}
				seen[s.Device] = true
				for i := range r.T {
					o := b.Origin(indexes[int(r.Ordinal)+i])
					if o.Series != s || o.T != r.T[i] {
						t.Fatalf("seed %d: origin %v, want %v at %d", seed, o, s, r.T[i])
					}
					got[s] = append(got[s], point{r.T[i], math.Float64bits(r.V[i]), o.Line})
				}
			}
			if r.Err() != nil || int(r.Ordinal)+len(r.T) != part.Points {
				t.Fatalf("seed %d: %v after %d of %d points", seed, r.Err(), r.Ordinal, part.Points)
			}
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestVeryManyNamesTakeSeveralPasses(t *testing.T) {
	var b Builder
	const n = maxNameSlots / 3
	for i := range n {
		b.AddColumn(fmt.Sprintf("d\xff%d\xff", i), fmt.Sprint(i), []int64{int64(i)}, []float64{0}, 1)
	}
	var r Reader
	seen := 0
	for _, part := range b.Split(16) {
		for r.Reset(part.Data); r.Next(); seen++ {
			if string(r.Name) != fmt.Sprint(r.T[0]) || cluster.HomeOf(string(r.Device), 16) != part.Group {
				t.Fatalf("group %d has %+v", part.Group, r.Column)
			}
		}
	}
	if seen != n {
		t.Fatalf("got %d columns, want %d", seen, n)
	}
}

func example() []byte {
	var b Builder
	b.AddColumn("k\xffa\xff", "x", []int64{10, 20, 30}, []float64{1, 2, 3}, 1)
	b.AddColumn("k\xffa\xff", "y", []int64{10, 20, 30}, []float64{0, 0, 0}, 4)
	b.AddColumn("k\xffb\xff", "x", []int64{9}, []float64{-2}, 7)
	return b.Split(1)[0].Data
}

// plainExample is example as version 1 had it.
const plainExample = "534c4201" + "0201780179" +
	"03" + "046bff61ff" + "03141400" + "000000000000f03f" + "0000000000000040" + "0000000000000840" +
	"04" + "000000000000000000000000000000000000000000000000" +
	"03" + "046bff62ff" + "0101" + "00000000000000c0"

func TestFormatIsStable(t *testing.T) {
	const want = "534c4203" + "0201780179" +
		"03" + "046bff61ff" + "60140a" + "12020204" +
		"04" + "0200" +
		"03" + "046bff62ff" + "2001" + "0203"
	if got := hex.EncodeToString(example()); got != want {
		t.Fatalf("got  %s\nwant %s", got, want)
	}
}

func TestReportListsTheFirstRefusalsInLineOrder(t *testing.T) {
	var b Builder
	var report Report
	for line := 1; line <= 300; line++ {
		if line%3 == 0 {
			report.Refuse(&b, func() Refusal { return Refusal{Line: line, Reason: Syntax} })
			continue
		}
		b.AddColumn(fmt.Sprintf("d\xff%d\xff", line%7), "x", []int64{int64(-line)}, []float64{0}, line)
	}
	parts := b.Split(4)
	outcomes := make([]Outcome, len(parts))
	for i, part := range parts {
		for ordinal := range uint32(part.Points) {
			outcomes[i].Conflicts = append(outcomes[i].Conflicts, ordinal)
		}
	}
	report.AddOutcomes(&b, parts, outcomes)
	if report.Refused != 300 || len(report.First) != ListedRefusals {
		t.Fatalf("%d refused, %d listed", report.Refused, len(report.First))
	}
	for i, r := range report.First {
		if r.Line != i+1 || (r.Reason == Syntax) != (r.Line%3 == 0) || r.Reason == Conflict && *r.T != int64(-r.Line) {
			t.Fatalf("refusal %d is %+v", i, r)
		}
	}
}

func FuzzReader(f *testing.F) {
	plain, _ := hex.DecodeString(plainExample)
	f.Add(plain)
	f.Add(example())
	f.Add(listedExample())
	numbered := NewNumberer(nil)
	for r := Scan(example()); r.Next(); {
		numbered.Add(r, uint32(len(r.T)))
	}
	f.Add(numbered.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		checkSkipping(t, data)
		var r Reader
		for r.Reset(data); r.Next(); {
			if len(r.T) == 0 || len(r.T) != len(r.V) || !slices.IsSorted(r.T) {
				t.Fatalf("bad column %+v", r.Column)
			}
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, shape := range [][3]int{{200, 60, 1}, {12000, 1, 1}, {1, 2, 1 << 20}} {
		devices, names, n := shape[0], shape[1], shape[2]
		var builder Builder
		t, v := make([]int64, n), make([]float64, n)
		for i := range t {
			t[i] = 1.7e18 + int64(i)*1e9
		}
		for i := range devices * names {
			builder.AddColumn(fmt.Sprintf("_measurement\xffscada\xffturbine\xffT%d\xff", i/names), fmt.Sprint("sensor_", i%names), t, v, 1)
		}
		parts, size := builder.Split(16), 0
		for _, part := range parts {
			size += len(part.Data)
		}
		run := func(name string, f func()) {
			b.Run(fmt.Sprintf("%dx%dx%d/%s", devices, names, n, name), func(b *testing.B) {
				for b.Loop() {
					f()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*builder.Points()), "ns/point")
				b.ReportMetric(float64(size)/float64(builder.Points()), "B/point")
			})
		}
		run("split", func() { builder.Split(16) })
		var r Reader
		run("read", func() {
			for _, part := range parts {
				for r.Reset(part.Data); r.Next(); {
					_ = r.T[0]
				}
			}
		})
	}
}

func TestKeptColumnsOfEitherVersionStayIntact(t *testing.T) {
	var r Reader
	var kept []any
	plain, _ := hex.DecodeString(plainExample)
	for _, data := range [][]byte{example(), plain} {
		for r.Reset(data); r.Next(); {
			times, values := r.Keep()
			kept = append(kept, times, values)
		}
	}
	const want = "[10 20 30] [1 2 3] [10 20 30] [0 0 0] [9] [-2]"
	if got := fmt.Sprint(kept...); got != want+" "+want {
		t.Fatalf("got %s", got)
	}
}
