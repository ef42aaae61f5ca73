package sample_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// TestTallPyramids reaches level 3, and buckets of every size that the search treats differently.
func TestTallPyramids(t *testing.T) {
	for k, shape := range [][2]string{
		{"outages", "walk"}, {"regular", "counter"}, {"jittered", "counter"}, {"regular", "decimalramp"},
		{"regular", "ramp"}, {"regular", "arc"}, {"deadband", "sentinels"}, {"regular", "steps"},
	} {
		t.Run(shape[0]+" "+shape[1], func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(*seeds), uint64(k)))
			ts, vs := slicetest.Make(r, shape[0], shape[1], 250_000+850_000*max(1-k, 0))
			var part sample.Part
			part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, ts[777], math.MaxInt64)
			c := trial{t, r, &part, ts[777:], vs[777:]}
			for _, bucket := range []int{len(c.t) / 2, 28_000, 5200, 1570, 730, 400} {
				m := 2 + len(c.t)/bucket
				wantT, wantV := reference.Chart(chart.LTTB, c.t, c.v, math.MinInt64, math.MaxInt64, m)
				wantPoints(t, fmt.Sprint(m), lttb(nil, &part, lttbEdges(len(c.t), m)), wantT, wantV)
			}
			c.checkAccess()
			c.checkGaps()
		})
	}
}

// TestNearTies puts points within a few units in the last place of a line at any slope and offset, and a
// few at equal distances on both sides of it, so that only the error bounds keep the picks right.
func TestNearTies(t *testing.T) { eachTier(t, testNearTies) }

func testNearTies(t *testing.T, _ vector.Tier) {
	var part sample.Part
	for seed := range 60 * *seeds {
		r := rand.New(rand.NewPCG(uint64(seed), 9))
		ts, vs := slicetest.Make(r, []string{"regular", "regular", "nanojitter", "vast"}[r.IntN(4)], "flat", 10+r.IntN(1<<r.IntN(16)))
		size := math.Ldexp(1+r.Float64(), []int{0, r.IntN(2000) - 1050}[r.IntN(2)])
		offset, spike := math.Ldexp(size, r.IntN(50))*float64(r.IntN(3)-1), size*float64(r.IntN(2))
		for i := range vs {
			along := float64(uint64(ts[i]-ts[0])) / float64(uint64(ts[len(ts)-1]-ts[0]))
			vs[i] = offset + size*(along-0.3) + spike*[]float64{1, -1, 0, 0}[i%4]
			for range r.IntN(3) {
				vs[i] = math.Nextafter(vs[i], math.Inf(1))
			}
		}
		part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, math.MinInt64, math.MaxInt64)
		trial{t, r, &part, ts, vs}.checkWalk()
	}
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	ts, vs := slicetest.Make(r, "jittered", "walk", 40_000)
	var b slice.Builder
	b.Add(1, ts, vs)
	data := b.Finish()
	run := openRun(t, data)
	var part sample.Part
	answers := func() (all []string) {
		for _, ask := range []func() any{
			func() any { return lttb(nil, &part, lttbEdges(39_000, 12)) },
			func() any { return lttb(nil, &part, lttbEdges(39_000, 300)) },
			func() any { return part.AppendM4(nil, []int{0, 100, 9000, 30_000}) },
			func() any { return part.AppendRanks(nil, []int64{ts[900], ts[20_000]}) },
			func() any { return part.AppendGaps(nil, 1_039_000_000, 3) },
			func() any { var s sample.Sum; part.Sum(&s, 5, 25_000); return s.Append(nil) },
		} {
			answer := "damaged"
			part.Reset([]slice.Run{run}, nil, nil, ts[300], ts[39_299])
			if part.Err() == nil {
				got := fmt.Sprint(ask())
				if part.Err() == nil {
					answer = got
				}
			}
			if err := part.Err(); err != nil && !errors.Is(err, slice.ErrDamaged) {
				t.Fatal(err)
			}
			all = append(all, answer)
		}
		return all
	}
	want, noticed := answers(), make([]int, 6)
	for i := 0; i < len(data); i += 1 + r.IntN(60) {
		data[i] ^= 0x10 // in place, as in a mapped file
		for k, got := range answers() {
			if got == "damaged" {
				noticed[k]++
			} else if got != want[k] {
				t.Fatalf("damage at byte %d changed answer %d", i, k)
			}
		}
		data[i] ^= 0x10
	}
	if slices.Contains(noticed, 0) || !slices.Equal(answers(), want) {
		t.Fatalf("damage was noticed %v times", noticed)
	}
}

func TestRunsThatShareATimeAreDamage(t *testing.T) {
	run := buildRun(t, []int64{1, 2, 3}, []float64{1, 2, 3})
	var part sample.Part
	part.Reset([]slice.Run{run}, []int64{2}, []float64{5}, 0, 9)
	part.At(1)
	if !errors.Is(part.Err(), slice.ErrDamaged) {
		t.Fatalf("got %v", part.Err())
	}
}

func TestManyInterleavedRuns(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	ts, vs := slicetest.Make(r, "deadband", "walk", 60_000)
	runs := make([]slice.Run, 50) // more than there are readers
	for k := range runs {
		var runT []int64
		var runV []float64
		for i := k; i < len(ts); i += len(runs) {
			runT, runV = append(runT, ts[i]), append(runV, vs[i])
		}
		runs[k] = buildRun(t, runT, runV)
	}
	var part sample.Part
	for range 4 {
		part.Reset(runs, nil, nil, math.MinInt64, math.MaxInt64)
		trial{t, r, &part, ts, vs}.check()
	}
}
