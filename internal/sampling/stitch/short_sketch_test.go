package stitch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// cutAt makes a shard of the points between each two indexes.
func cutAt(t *testing.T, times []int64, values []float64, cuts []int, mix *rand.Rand) (all []shard) {
	from := 0
	for _, to := range append(cuts, len(times)) {
		all, from = append(all, newShard(t, times[from:to], values[from:to], 1, mix)), to
	}
	return all
}

// sketchShort draws a chart with short sketches, and checks it against the points that the shards have.
func sketchShort(t *testing.T, spec *Spec, all []shard, times []int64, values []float64, how Strategy) (*Chart, tally) {
	t.Helper()
	shards, pieces := clipShards(all, spec)
	how.ShortSketches = longestSketchedBucket
	for i := range pieces {
		if p := &pieces[i]; !p.Exact && spec.Points%2 == 0 { // an estimate, which may be far off
			p.Excess = p.Count * int64(spec.Points%10) / 8
		}
	}
	job := NewChart(spec, pieces, how)
	cost := drive(t, new(Worker), job, spec, shards)
	gotT, gotV := job.Result(nil, nil)
	raw, _ := reference.Clip(times, values, spec.Start, spec.End)
	wantT, wantV := reference.Chart(spec.Method, times, values, spec.Start, spec.End, spec.Points)
	if !awkward.Same(gotT, gotV, wantT, wantV) || job.RawPoints() != int64(len(raw)) {
		t.Fatalf("%+v by %+v in the pieces %+v:\n got %v of %d\nwant %v of %d", spec, how, pieces, gotT, job.RawPoints(), wantT, len(raw))
	}
	return job, cost
}

func TestShortSketchesEqualReference(t *testing.T) {
	sketched, seeds := 0, 0
	for seed := range uint64(4000) {
		if thinned(seed) {
			continue
		}
		rng := rand.New(rand.NewPCG(seed, 3))
		times, values := awkward.Series(rng, 10+rng.IntN(1<<(5+rng.IntN(6))))
		var cuts []int
		longest := 2 + len(times)>>rng.IntN(3)
		for at := 1 + rng.IntN(longest); at < len(times); at += 1 + rng.IntN(longest) {
			cuts = append(cuts, at)
		}
		all := cutAt(t, times, values, cuts, rng)
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTB, chart.LTTBTime}[seed%3], Points: 4 + rng.IntN(30)}
		spec.Start, spec.End = times[rng.IntN(2)*rng.IntN(len(times)/3)], times[len(times)-1-rng.IntN(2)*rng.IntN(len(times)/3)]
		if spec.End < math.MaxInt64 {
			spec.End++
		}
		if seed%5 == 0 {
			times, values = punch(t, rng, all, times, values)
		}
		how := Strategy{Way: Way(rng.IntN(int(TwoGuesses) + 1)), SpareBytes: 256 << rng.IntN(9), Hulls: seed%7 == 0}
		job, cost := sketchShort(t, spec, all, times, values, how)
		limit := 2 + len(all) + min(len(all), 4) - 1 // a relay of sketches may lose its way, and be walked again
		if job.inFull {
			limit += 1 + len(all)
		}
		if cost.rounds > limit {
			t.Fatalf("seed %d: %d rounds for %d pieces", seed, cost.rounds, len(all))
		}
		if seeds++; job.tailBytes > 0 {
			sketched++
		}
	}
	if sketched < seeds/3 {
		t.Errorf("only %d of %d charts had short sketches", sketched, seeds)
	}
}

func TestShortSketchesTakeFewRounds(t *testing.T) {
	const n, points = 100_000, 100
	signals := map[string]func(rng *rand.Rand, i int, before float64) float64{
		"walk":   func(rng *rand.Rand, _ int, before float64) float64 { return before + float64(rng.IntN(21)-10) },
		"smooth": func(_ *rand.Rand, i int, _ float64) float64 { return 0.8 + 0.05*math.Sin(float64(i)/9001) },
		"flat":   func(*rand.Rand, int, float64) float64 { return 7 },
	}
	for name, signal := range signals {
		rng := rand.New(rand.NewPCG(1, 4))
		times, values := make([]int64, n), make([]float64, n)
		for i := range n {
			times[i], values[i] = int64(i+i/7000*300), signal(rng, i, values[max(0, i-1)]) // with outages
		}
		for _, c := range []struct {
			cuts          []int
			early         int // the range ends so many points before the series
			lttb, byTimes int
		}{
			{[]int{n - 300}, 0, 1, 1},
			{[]int{n / 2, n - 300}, 0, 2, 2},
			{[]int{n / 2}, 10_000, 3, 2},
			{[]int{n / 4, n / 2, 3 * n / 4, n - 300}, 0, 3, 2},
			{[]int{n / 4, n / 2, 3 * n / 4}, 10_000, 3, 2},
		} {
			all := cutAt(t, times, values, c.cuts, nil)
			for method, rounds := range map[chart.Method]int{chart.LTTB: c.lttb, chart.LTTBTime: c.byTimes} {
				spec := &Spec{Method: method, Start: 4321, End: times[n-1-c.early] + 1, Points: points}
				how := Strategy{Way: OneGuess, SpareBytes: 20_000 + int(spec.TailBytes(n, len(all)))}
				if _, cost := sketchShort(t, spec, all, times, values, how); cost.rounds > rounds || cost.bytes > 12_000 {
					t.Errorf("%s by %s, cut at %v: %+v, want %d rounds", name, method, c.cuts, cost, rounds)
				}
			}
		}
	}
}

// Huge values that cancel leave a tail's picks to the digits that a shortened sum drops.
func TestATailInDoubtIsWalkedAgain(t *testing.T) {
	doubted := 0
	for seed := range uint64(1500) {
		if thinned(seed) {
			continue
		}
		rng := rand.New(rand.NewPCG(seed, 5))
		times, values := cancelling(rng)
		n := len(times)
		all := cutAt(t, times, values, []int{n/5 + rng.IntN(n/10), n/2 + rng.IntN(n/10), n - 1 - rng.IntN(n/4)}[rng.IntN(3):], nil)
		spec := &Spec{Method: []chart.Method{chart.LTTB, chart.LTTBTime}[seed%2], End: int64(n), Points: 3 + n/(4+rng.IntN(20))}
		if job, _ := sketchShort(t, spec, all, times, values, Strategy{Way: Way(rng.IntN(2)), SpareBytes: 4 << rng.IntN(14)}); job.inFull && job.tailBytes > 0 {
			doubted++
		}
	}
	if t.Logf("%d charts had a pick in doubt", doubted); doubted == 0 {
		t.Fail()
	}
}

func TestOuterPointsHaveEveryCorner(t *testing.T) {
	var o outer
	var huller slice.Huller
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 6))
		times, values := make([]int64, 1+rng.IntN(600)), []float64(nil)
		for step, rise, i := int64(1), 0.0, 0; i < len(times); i++ { // stretches of lines, in small whole numbers
			if rng.IntN(1+int(seed%90)) == 0 {
				step, rise = 1+rng.Int64N(2), float64(rng.IntN(5)-2)
			}
			if values = append(values, 0); i > 0 {
				times[i], values[i] = times[i-1]+step, values[i-1]+rise
			}
		}
		kept, _ := o.keep(times, values)
		for _, i := range huller.Corners(times, values) {
			if !slices.Contains(kept, times[i]) {
				t.Fatalf("seed %d: the corner %d of %v was dropped", seed, i, values)
			}
		}
	}
}

func FuzzTail(f *testing.F) {
	const n = 600
	spec := &Spec{Method: chart.LTTB, End: 2 * n, Points: 10}
	for _, period := range []float64{1, 1000} {
		times, values := make([]int64, n), make([]float64, n)
		for i := range n {
			times[i], values[i] = int64(1+i), math.Sin(float64(i)/period)
		}
		w := &Worker{spec: spec}
		w.Part.Reset(nil, times, values, 0, n)
		f.Add(w.appendTail(nil, [3]int{0, n / 2, n}))
	}
	w := &Worker{spec: spec}
	f.Fuzz(func(t *testing.T, tail []byte) {
		var rest, next sample.Rounded
		next.Reset().Add(sample.Point{T: 2 * n, V: 1})
		if ok, sure := w.walkTail(tail, sample.Point{}, &rest, &next); ok && sure && len(w.picks) != 2 {
			t.Fatalf("got the picks %v", w.picks)
		}
	})
}

func TestShortSketchesReplaceNoQuickerWay(t *testing.T) {
	times, values := make([]int64, 3000), make([]float64, 3000)
	for i := range times {
		times[i], values[i] = int64(i), float64(i)
	}
	spec := &Spec{Method: chart.LTTBTime, End: 3000, Points: 300}
	for _, c := range []struct {
		cuts            []int
		margins, rounds int
	}{{[]int{1500}, 200, 1}, {[]int{1000, 2000}, 0, 2}} {
		if _, cost := sketchShort(t, spec, cutAt(t, times, values, c.cuts, nil), times, values, Strategy{Margins: c.margins}); cost.rounds != c.rounds {
			t.Errorf("%+v: took %d rounds", c, cost.rounds)
		}
	}
}

// The huge values of a bucket cancel each other, or those of the later pieces. A pick is then wrong unless it is in doubt.
func TestATailInDoubtSaysSo(t *testing.T) {
	const n = 12 // in each of two buckets, the rest of the second, and the next
	w, wrong := &Worker{spec: &Spec{Method: chart.LTTB, End: 1000}}, 0
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 7))
		times, values := cancelling(rng)
		anchor := sample.Point{T: -1, V: values[4*n]}
		var rest, next, last sample.Rounded
		rest.Reset().AddPoints(times[2*n:3*n], values[2*n:3*n])
		next.Reset().AddPoints(times[3*n:4*n], values[3*n:4*n])
		last.Reset().AddPoints(times[n:3*n], values[n:3*n])
		w.Part.Reset(nil, times[:2*n], values[:2*n], 0, 2*n)
		want, _ := w.Part.WalkRounded(nil, []int{0, n}, anchor, &last)
		want, _ = w.Part.WalkRounded(want, []int{n, 2 * n}, want[0], &next)

		rest.Shorten()
		next.Shorten()
		ok, sure := w.walkTail(w.appendTail(nil, [3]int{0, n, 2 * n}), anchor, &rest, &next)
		if !ok || sure && !slices.Equal(w.picks, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, w.picks, want)
		}
		if w.picks[0] != want[0] {
			wrong++
		}
	}
	if wrong == 0 {
		t.Error("no shortened sum changed a pick")
	}
}
