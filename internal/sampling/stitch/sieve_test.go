package stitch

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sampling/sift"
)

var sieveSeeds = flag.Int("sieve-seeds", 150, "series for each part of the tests that sieves change no pick")

func TestSievesChangeNoPick(t *testing.T) {
	const parts = 8
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			var w Worker
			for seed := range *sieveSeeds {
				if thinned(seed) {
					continue
				}
				rng := rand.New(rand.NewPCG(uint64(seed*parts+part), 2))
				times, values := siftable(rng, 600+rng.IntN(6000))
				checkSifted(t, fmt.Sprint("seed ", seed), &w, rng, times, values, false)
			}
		})
	}
}

func TestLinksChangeNoPick(t *testing.T) { checkSiftedSeeds(t, slicetest.Straight, false) }

func TestArcsChangeNoPick(t *testing.T) {
	checkSiftedSeeds(t, func(rng *rand.Rand, n int) ([]int64, []float64) {
		if rng.IntN(3) == 0 {
			return siftable(rng, n)
		}
		return slicetest.Smooth(rng, n)
	}, true)
}

// Each block is a parabola, so its arc has nothing to spare. Many humps are nearly as high as the pick, or the knots are far apart.
func TestExactArcsChangeNoPick(t *testing.T) {
	t.Parallel()
	const blockBits = 4
	var w Worker
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 8))
		knots, blocks, n := []float64{0.01, 30}[seed%2], []int{250, 4}[seed%2], []int{100_000, 20_000}[seed%2]
		times, values := make([]int64, n), make([]float64, n)
		var from, to, bend float64
		for i := range times {
			u := float64(i%(1<<blockBits)) / (1 << blockBits)
			if u == 0 {
				bend = float64(i>>blockBits%2*2 - 1)
				from, to = to, bend*(0.3-0.2*rng.Float64())+knots*(rng.Float64()-0.5)
			}
			times[i], values[i] = int64(i)*1e9, from+u*(to-from+4*bend*(1-u))
		}
		all := []shard{newShard(t, times, values, 1, nil)}
		run := inVersion4(t, &all[0].runs[0])
		all[0].runs[0] = noError(sift.Run(&run, slice.Sieve{Points: 2 << blockBits, Nanos: 2e9 << blockBits, BlockBits: blockBits, Arcs: true}))
		spec := &Spec{Method: chart.LTTB, End: int64(n) * 1e9, Points: n>>blockBits/blocks + rng.IntN(9)}
		shards, pieces := clipShards(all, spec)
		job := NewChart(spec, pieces, Strategy{})
		drive(t, &w, job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, spec.Points); !awkward.Same(gotT, gotV, wantT, wantV) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, gotT, wantT)
		}
	}
}

// Most runs get magnified sieves. Some lie beside ordinary values, or have a few.
func TestMinuteValuesChangeNoPick(t *testing.T) {
	checkSiftedSeeds(t, func(rng *rand.Rand, n int) ([]int64, []float64) {
		draw := []func(*rand.Rand, int) ([]int64, []float64){siftable, slicetest.Straight, slicetest.Smooth}[rng.IntN(3)]
		times, values := draw(rng, n/3+400)
		exponent, from := []int{-1074, -1040, -1000, -950}[rng.IntN(4)], rng.IntN(2)*rng.IntN(len(values))
		for i := from; i < len(values); i++ {
			if rng.IntN(4*n) > 0 {
				values[i] = math.Ldexp(values[i], exponent)
			}
		}
		return times, values
	}, true)
}

// Outages leave the running sums of times so vague that a mean may seem to lie before its anchor.
func TestStepsBetweenOutagesChangeNoPick(t *testing.T) {
	checkSiftedSeeds(t, func(rng *rand.Rand, n int) ([]int64, []float64) {
		times, values := make([]int64, n/3), make([]float64, n/3)
		hold, burst := 5+rng.IntN(12), 8<<rng.IntN(4)
		for i := 1; i < len(times); i++ {
			times[i], values[i] = times[i-1]+1e9, values[i-1]
			if rng.IntN(burst) == 0 {
				times[i] += 1e9 << rng.IntN(16)
			}
			if i%hold == 0 {
				values[i] = float64(rng.IntN(20))
			}
		}
		return times, values
	}, false)
}

// An edge often cuts off spikes on both sides of the line, and the pick may then be in either side's detail.
func TestSpikesOnBothSidesChangeNoPick(t *testing.T) {
	checkSiftedSeeds(t, func(rng *rand.Rand, n int) ([]int64, []float64) {
		times, values := make([]int64, n), make([]float64, n)
		for i := range times {
			times[i], values[i] = int64(i)*1e9, rng.NormFloat64()
			if i%97 < 2 {
				values[i] = float64(i%2*2-1) * (6 + rng.Float64())
			}
		}
		return times, values
	}, false)
}

func checkSiftedSeeds(t *testing.T, draw func(*rand.Rand, int) ([]int64, []float64), arcs bool) {
	const parts = 4
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			var w Worker
			for seed := range *sieveSeeds {
				if thinned(seed) {
					continue
				}
				rng := rand.New(rand.NewPCG(uint64(seed*parts+part), 5))
				times, values := draw(rng, 600+rng.IntN(6000))
				checkSifted(t, fmt.Sprint("seed ", seed), &w, rng, times, values, arcs)
			}
		})
	}
}

// A large bucket that its run's sieve does not serve is searched through the pyramid, while the next ends at a time whose rank is not known.
func TestSievesBesideAPyramid(t *testing.T) {
	t.Parallel()
	const n, second = 200_000, int64(1e9)
	var w Worker
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 4))
		times, values := make([]int64, n), make([]float64, n)
		for i := range times {
			times[i], values[i] = int64(i)*second+rng.Int64N(second/50), values[max(i-1, 0)]+rng.NormFloat64()
		}
		withSieve := func(i, j, points int) slice.Run {
			run, err := sift.Run(&newShard(t, times[i:j], values[i:j], 1, nil).runs[0], slice.Sieve{Points: points, Nanos: int64(points) * second, BlockBits: 8})
			if err != nil {
				t.Fatal(err)
			}
			return run
		}
		all, split := []shard{newShard(t, times, values, 1, nil)}, n/4+rng.IntN(n/4)
		all[0].runs = []slice.Run{withSieve(0, split, n), withSieve(split, n, 4000)}
		for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime} {
			spec := &Spec{Method: method, Start: -rng.Int64N(n * second / 4), End: n * second, Points: 15 + rng.IntN(20)}
			shards, pieces := clipShards(all, spec)
			job := NewChart(spec, pieces, Strategy{})
			drive(t, &w, job, spec, shards)
			gotT, gotV := job.Result(nil, nil)
			wantT, wantV := reference.Chart(method, times, values, spec.Start, spec.End, spec.Points)
			if !awkward.Same(gotT, gotV, wantT, wantV) {
				t.Fatalf("seed %d, %+v:\n got %v\nwant %v", seed, spec, gotT, wantT)
			}
		}
	}
}

// The same for a small file with no tier, late in a long series, where a distance that mixes ranks and times leads out of the file.
func TestSievesBesideASmallFile(t *testing.T) {
	t.Parallel()
	const before, small, n, second = 600_000, 6000, 640_000, int64(1e9)
	rng := rand.New(rand.NewPCG(1, 4))
	times, values := make([]int64, n), make([]float64, n)
	for i := range times {
		times[i], values[i] = int64(i)*second, float64(i/100%7+rng.IntN(2))
		if i >= before+small {
			times[i] += rng.Int64N(second / 50)
		}
	}
	runOf := func(i, j int) slice.Run { return newShard(t, times[i:j], values[i:j], 1, nil).runs[0] }
	last := runOf(before+small, n)
	last, err := sift.Run(&last, slice.Sieve{Points: 500, Nanos: 500 * second, BlockBits: 5})
	if err != nil {
		t.Fatal(err)
	}
	all := []shard{{Piece: Piece{Last: times[n-1], Count: n}, runs: []slice.Run{runOf(0, before), runOf(before, before+small), last}}}
	for points := 200; points < 400; points += 25 {
		spec := &Spec{Method: chart.LTTBTime, End: n * second, Points: points}
		shards, pieces := clipShards(all, spec)
		job := NewChart(spec, pieces, Strategy{})
		drive(t, new(Worker), job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if wantT, wantV := reference.Chart(spec.Method, times, values, 0, spec.End, points); !awkward.Same(gotT, gotV, wantT, wantV) {
			t.Fatalf("%+v:\n got %v\nwant %v", spec, gotT, wantT)
		}
	}
}

// FuzzSieves takes each byte of its input as a step in time and a step in value, which makes many ties.
func FuzzSieves(f *testing.F) {
	f.Add(uint64(1), []byte("the quick brown fox jumps over the lazy dog"))
	f.Add(uint64(2), []byte{0x08, 0x08, 0x08, 0x08, 0x08, 0x08, 0x09, 0xf8, 0x07})
	f.Fuzz(func(t *testing.T, seed uint64, steps []byte) {
		rng := rand.New(rand.NewPCG(seed, 3))
		times, values := make([]int64, 600+rng.IntN(1000)), []float64{0}
		scale, level := math.Ldexp(1+float64(rng.IntN(2))/10, rng.IntN(3)*(rng.IntN(1000)-537)), 0
		for i, at := 1, 0; i < len(times) && len(steps) > 0; i, at = i+1, at+1+rng.IntN(40)/39 {
			step := steps[at%len(steps)]
			level += int(step&15) - 8
			times[i], values = times[i-1]+1<<(step>>5), append(values, float64(level)*scale)
			if step&16 != 0 && step&15 == 0 {
				values[i] = 3e38
			}
		}
		if len(values) == len(times) && !math.IsInf(slices.Max(values)-slices.Min(values), 0) {
			checkSifted(t, "input", new(Worker), rng, times, values, seed%4 == 3)
		}
	})
}

// siftable draws a series. Most are such that sieves serve, as those are the ones that could mislead.
func siftable(rng *rand.Rand, n int) ([]int64, []float64) {
	if rng.IntN(4) == 0 {
		return awkward.Series(rng, n)
	}
	times, values := slicetest.TimeShapes[rng.IntN(6)], slicetest.ValueShapes[rng.IntN(len(slicetest.ValueShapes))]
	t, v := slicetest.Make(rng, times.Name, values.Name, n)
	if rng.IntN(2) == 0 { // a coarse walk that sticks, is clipped, and has sentinels
		grain, ceiling, level := math.Pow(4, float64(rng.IntN(4)-2)), float64(rng.IntN(30)), 0.0
		sentinel, oneIn := []float64{3e38, -9999, 0}[rng.IntN(3)], 4<<rng.IntN(14)
		for i := range v {
			if i/97%7 != 3 {
				level = level*0.999 + rng.NormFloat64()
			}
			v[i] = min(math.Round(level/grain)*grain, ceiling)
			if rng.IntN(oneIn) == 0 {
				v[i] = sentinel
			}
		}
	}
	for gaps := rng.IntN(3) * rng.IntN(6); gaps > 0 && t[0] > 0 && t[n-1] < 1.8e18; gaps-- {
		for i, gap := rng.IntN(n), (t[1]-t[0])<<rng.IntN(10); i < n; i++ {
			t[i] += gap
		}
	}
	return t, v
}

// sifted cuts points into runs, most with sieves for buckets of about so many points, and deals them out to shards.
// With arcs, half of the sieves are of those.
func sifted(tb testing.TB, rng *rand.Rand, t []int64, v []float64, points int, arcs bool) (all []shard) {
	shape := slice.Sieve{Points: points, Nanos: int64(min(uint64(t[len(t)-1]-t[0])/uint64(len(t)), 1<<50)) * int64(points)}
	for i := 0; i < len(t); {
		j := min(len(t), i+1+rng.IntN(len(t))+600*rng.IntN(4))
		s := newShard(tb, t[i:j], v[i:j], 1, nil)
		switch from, to := i+rng.IntN(j-i), i+rng.IntN(j-i); rng.IntN(10) {
		case 0:
			s = newShard(tb, t[i:j], v[i:j], 2, rng)
		case 1, 2: // some points came late
			to = min(to, from+200)
			if i < from && from < to {
				late := newShard(tb, t[from:to], v[from:to], 1, rng)
				s.runs = newShard(tb, slices.Concat(t[i:from], t[to:j]), slices.Concat(v[i:from], v[to:j]), 1, nil).runs
				s.runs, s.t, s.v = append(s.runs, late.runs...), late.t, late.v
			}
		}
		for k := range s.runs {
			if slice.LevelsFor(s.runs[k].Len()) > 0 && rng.IntN(8) > 0 {
				shape.BlockBits = uint8(rng.IntN(int(math.Log2(float64(points))) + 1))
				if s.runs[k].Len()%4 > 0 { // the others are as release 0.6.1 writes them
					s.runs[k] = inVersion4(tb, &s.runs[k])
				}
				shape.Arcs = arcs && s.runs[k].Len()%2 == 1
				coarse := slice.Sieve{Points: 3 * shape.Points, Nanos: 3 * shape.Nanos, BlockBits: shape.BlockBits, Arcs: shape.Arcs}
				var err error
				s.runs[k], err = sift.Run(&s.runs[k], shape, coarse)
				if err != nil {
					tb.Fatal(err)
				}
				if s.runs[k].Len()%3 == 0 {
					s.runs[k] = withoutLeavesAtHand(tb, &s.runs[k])
				}
			}
		}
		if last := len(all) - 1; last >= 0 && rng.IntN(2) == 0 {
			all[last].Last, all[last].Count = s.Last, all[last].Count+s.Count
			all[last].runs, all[last].t, all[last].v = append(all[last].runs, s.runs...), append(all[last].t, s.t...), append(all[last].v, s.v...)
		} else {
			all = append(all, s)
		}
		i = j
	}
	return all
}

// slowDisk has no bytes at hand, so a walk puts off every bucket for which it can do so.
type slowDisk struct{ *colddisk.Disk }

func (slowDisk) Peek(int) []byte { return nil }

func withoutLeavesAtHand(tb testing.TB, run *slice.Run) slice.Run {
	var b slice.Builder
	if err := b.Copy(run, nil); err != nil {
		tb.Fatal(err)
	}
	data := b.Finish()
	return noError(noError(slice.OpenFrom(slowDisk{colddisk.New(data, 512)}, len(data))).RunAt(0))
}

func inVersion4(tb testing.TB, run *slice.Run) slice.Run {
	t, v, err := run.AppendPoints(nil, nil, 0, run.Len())
	if err != nil {
		tb.Fatal(err)
	}
	b := slice.Builder{Format: slice.Version4}
	otherT, otherV := slicetest.Neighbour(t)
	b.Add(0, otherT, otherV)
	b.Add(1, t, v)
	return noError(noError(slice.Open(b.Finish())).Run(1))
}

func checkSifted(t *testing.T, name string, w *Worker, rng *rand.Rand, times []int64, values []float64, arcs bool) {
	points := 4 + rng.IntN(1<<(2+rng.IntN(6)))
	all, first, last, n := sifted(t, rng, times, values, points, arcs), times[0], times[len(times)-1], len(times)
	if rng.IntN(5) == 0 {
		times, values = punch(t, rng, all, times, values)
	}
	for range 4 {
		cut := func() int64 { return int64(rng.Uint64N(uint64(last-first)/4+1)) * rng.Int64N(2) }
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[rng.IntN(2)], Start: first + cut(), End: last - cut() + 1, MaxGaps: 1000}
		share := float64(uint64(spec.End-spec.Start)) / float64(uint64(last-first))
		spec.Points = max(4, int(share*float64(n/points)/(0.95+2*rng.Float64()*rng.Float64())))
		spec.GapNanos = int64(min(uint64(last-first)/uint64(n), 1<<50))<<rng.IntN(8) + 1
		shards, pieces := clipShards(all, spec)
		wantT, wantV := reference.Chart(spec.Method, times, values, spec.Start, spec.End, spec.Points)
		way := Way(rng.IntN(int(TwoGuesses) + 1))
		for _, margins := range []int{0, int(spec.MarginPoints(int64(n)))} {
			job := NewChart(spec, pieces, Strategy{Way: way, SpareBytes: 1 << 16, Margins: margins, Hulls: way == OneGuess})
			drive(t, w, job, spec, shards)
			if gotT, gotV := job.Result(nil, nil); !awkward.Same(gotT, gotV, wantT, wantV) {
				t.Fatalf("%s, %+v, margins of %d:\n got %v\nwant %v", name, spec, margins, gotT, wantT)
			}
		}
		gaps := NewGaps(spec, pieces)
		drive(t, w, gaps, spec, shards)
		want := reference.Gaps(times, values, spec.Start, spec.End, spec.GapNanos)
		if got, ok := gaps.Gaps(); ok != (len(want) <= spec.MaxGaps) || ok && !slices.Equal(got, want) {
			t.Fatalf("%s, %+v: got gaps %v, %v, want %v", name, spec, got, ok, want)
		}
	}
}
