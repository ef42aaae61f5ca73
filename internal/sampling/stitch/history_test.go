package stitch

import (
	"compress/gzip"
	"encoding/csv"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/shareddata"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/tools/fleet"
)

var (
	historyFrom   = flag.Int("history-from", 0, "the first seed of TestLongHistoriesEqualReference")
	historySeeds  = flag.Int("history-seeds", 16, "its number of series")
	historyPoints = flag.Int("history-points", 250_000, "the most points in one")
	historyCharts = flag.Int("history-charts", 12, "the requests for each")
	historyTier   = flag.Int("history-instructions", int(vector.AVX512), "0 for portable code, 1 for AVX2, 2 for AVX-512")
)

// Series as sensors give them, in files as a cluster leaves them, with the tiers that the writer chooses.
func TestLongHistoriesEqualReference(t *testing.T) {
	vector.Limit(vector.Tier(*historyTier))
	t.Cleanup(func() { vector.Limit(vector.AVX512) })
	for seed := *historyFrom; seed < *historyFrom+*historySeeds; seed++ {
		if thinned(seed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(uint64(seed), 5))
			name, all := sensorSeries(t, rng, *historyPoints>>rng.IntN(3))
			if all.len() < 2 {
				return
			}
			if seed%2 == 1 {
				name = "a changed " + name
				recalibrate(rng, all)
			}
			h := newHistory(t, rng, all)
			for k := 0; k < *historyCharts && h.len() > 0; k++ {
				h.check(t, fmt.Sprint(name, ", request ", k), h.request())
			}
		})
	}
}

// sensorSeries returns about n points of a fleet's sensor or of a real one.
func sensorSeries(t *testing.T, rng *rand.Rand, n int) (name string, c columns) {
	if rng.IntN(4) == 0 {
		paths := noError(filepath.Glob(filepath.Join(shareddata.Path(t, "long"), "*.csv.gz")))
		path := paths[rng.IntN(len(paths))]
		c = readSeries(path)
		from := rng.IntN(max(1, c.len()-n))
		c = c.slice(from, min(c.len(), from+n))
		if rng.IntN(2) == 0 { // without its long silences
			times := slices.Clone(c.t)
			for i, longest := 1, int64(time.Second)<<rng.IntN(12); i < len(times); i++ {
				c.t[i] = c.t[i-1] + min(times[i]-times[i-1], longest)
			}
		}
		return filepath.Base(path), c
	}
	f := noError(fleet.New([]string{"scada", "mixed"}[rng.IntN(2)], 100, rng.Uint64()))
	i, start := rng.IntN(f.Len()), 1.7e18+rng.Int64N(1e17)
	c.t, c.v = f.Append(nil, nil, i, start, start+int64(min(float64(n)/f.Rate(i), 400*86400)*1e9))
	return f.Name() + "/" + f.Series(i).Name, c
}

// recalibrate changes how the values are written from some points on, and perhaps the clock.
func recalibrate(rng *rand.Rand, c columns) {
	for changes := 1 + rng.IntN(4); changes > 0; changes-- {
		scale, period := math.Pow(10, float64(rng.IntN(25)-12)), float64(upTo(rng, 1e6))
		grain, sentinel, oneIn := math.Pow(10, float64(rng.IntN(7))), []float64{3.4e38, -9999, math.Copysign(0, -1), 1e-44}[rng.IntN(4)], upTo(rng, 1e5)
		ways := []func(i int, v float64) float64{
			func(_ int, v float64) float64 { return v * scale },
			func(_ int, v float64) float64 { return v + scale },
			func(_ int, v float64) float64 { return float64(float32(min(max(v, -3e38), 3e38))) },
			func(_ int, v float64) float64 { return math.Round(v*grain) / grain },
			func(_ int, v float64) float64 { return math.Round(v/grain) * grain },
			func(i int, _ float64) float64 { return 100 * math.Sin(float64(i)/period) },
			func(i int, _ float64) float64 { return math.Mod(float64(i), period) },
			func(_ int, v float64) float64 { return []float64{sentinel, v}[min(1, rng.IntN(oneIn+1))] },
		}
		way := ways[rng.IntN(len(ways))]
		for i := rng.IntN(2) * rng.IntN(c.len()); i < c.len(); i++ {
			c.v[i] = way(i, c.v[i])
		}
	}
	if rng.IntN(4) == 0 { // around 1970
		origin, slower := c.t[rng.IntN(c.len())], 1+rng.Int64N(4)
		for i := range c.t {
			c.t[i] = (c.t[i] - origin) * slower
		}
	}
}

func readSeries(path string) (c columns) {
	file := noError(os.Open(path))
	defer func() { noError(0, file.Close()) }()
	for _, row := range noError(csv.NewReader(noError(gzip.NewReader(file))).ReadAll())[1:] {
		c.t, c.v = append(c.t, noError(strconv.ParseInt(row[0], 10, 64))), append(c.v, noError(strconv.ParseFloat(row[1], 64)))
	}
	return c
}

func noError[T any](x T, err error) T {
	if err != nil {
		panic(err)
	}
	return x
}

type history struct {
	columns // what is left after the deletes
	rng     *rand.Rand
	windows []shard
	files   []*colddisk.Disk
	seams   []int64 // where runs and holes begin and end
	eager   bool    // runs get sieves whether those pay or not
	untidy  bool    // there are many deletes, and more layers of late points than a Part has readers
	worker  Worker
}

// upTo returns a number from 1 to n, of any size alike.
func upTo(rng *rand.Rand, n int) int { return int(math.Pow(float64(n+1), rng.Float64())) }

func newHistory(t *testing.T, rng *rand.Rand, all columns) *history {
	h, n := &history{rng: rng, eager: rng.IntN(3) == 0}, all.len()
	var holes manifest.Holes
	h.untidy = rng.IntN(5) == 0
	for i, apart := rng.IntN(2*n), 4*n; i < n; {
		if h.untidy {
			apart = n/30 + 1
		}
		j := min(n, i+upTo(rng, apart/32+1))
		holes, h.seams = append(holes, manifest.Hole{First: all.t[i], Last: all.t[j-1]}), append(h.seams, all.t[i], all.t[j-1])
		i = j + apart/100 + upTo(rng, apart)
	}
	for i, usual := 0, 1+n/upTo(rng, 6); i < n; {
		j := min(n, i+1+usual/2+rng.IntN(usual))
		if rng.IntN(5) == 0 {
			j = min(n, i+upTo(rng, usual))
		}
		h.addWindow(t, all.slice(i, j), holes, j == n)
		i = j
	}
	for i, at := range all.t {
		if !slices.ContainsFunc(holes, func(x manifest.Hole) bool { return x.First <= at && at <= x.Last }) || h.isLoose(at) {
			h.t, h.v = append(h.t, at), append(h.v, all.v[i])
		}
	}
	return h
}

func (h *history) isLoose(at int64) bool {
	return slices.ContainsFunc(h.windows, func(s shard) bool {
		_, found := slices.BinarySearch(s.t, at)
		return found
	})
}

// addWindow stores points in a main run, runs of late points, and unsealed ones.
func (h *history) addWindow(t *testing.T, c columns, holes manifest.Holes, newest bool) {
	const loose = 40
	rng, n := h.rng, c.len()
	homes := make([]int, n)
	mark := func(from, to, oneIn, home int) {
		for i := from; i < min(n, to); i += 1 + rng.IntN(oneIn) {
			homes[i] = home
		}
	}
	layers := rng.IntN(2) * rng.IntN(5)
	if h.untidy {
		layers = rng.IntN(2 * loose)
	}
	for range layers {
		from := rng.IntN(n) * min(1, rng.IntN(4))
		mark(from, from+upTo(rng, n), max(1, rng.IntN(2)*upTo(rng, 5000)), min(loose, 1+rng.IntN(loose*5/4)))
	}
	if newest {
		mark(n-upTo(rng, min(n, 3000)), n, 1+rng.IntN(2), loose)
	}
	var parts [loose + 1]columns
	for i, home := range homes {
		parts[home].t, parts[home].v = append(parts[home].t, c.t[i]), append(parts[home].v, c.v[i])
	}
	s := shard{Piece: Piece{First: c.t[0], Last: c.t[n-1], Count: int64(n)}, t: parts[loose].t, v: parts[loose].v}
	s.Holes = slices.ContainsFunc(holes, func(x manifest.Hole) bool { return x.First <= s.Last && x.Last >= s.First })
	for _, part := range parts[:loose] {
		if part.len() > 0 {
			s.runs, s.holes = append(s.runs, h.addFile(t, part)), append(s.holes, holes)
		}
	}
	h.windows = append(h.windows, s)
}

func (h *history) addFile(t *testing.T, c columns) slice.Run {
	var b slice.Builder
	if t, v := slicetest.Neighbour(c.t); t != nil {
		b.Format = slice.Version4
		b.Add(0, t, v)
	}
	b.Add(1, c.t, c.v)
	data := b.Finish()
	if !h.eager && h.rng.IntN(8) > 0 {
		data = noError(sift.File(t.Context(), data))
	}
	run := noError(noError(slice.Open(data)).Run(1))
	if h.eager && !run.HasTier() && slice.LevelsFor(run.Len()) > 0 {
		points := 100 * upTo(h.rng, 30)
		nanos := (c.t[c.len()-1] - c.t[0]) / int64(c.len()) * int64(points)
		run = noError(sift.Run(&run, slice.Sieve{Points: points, Nanos: nanos, BlockBits: uint8(math.Log2(float64(points) / 14))}))
	}
	if h.eager || h.rng.IntN(4) == 0 { // as a gateway copies it
		data = noError(run.Extract(math.MaxInt))
	}
	cold := colddisk.New(data, []int{256, 4096}[len(h.files)%2])
	cold.SetCached(true)
	file := noError(slice.OpenFrom(cold, len(data)))
	h.files, h.seams = append(h.files, cold), append(h.seams, c.t[0], c.t[c.len()-1])
	return noError(file.Run(1))
}

// instant returns a time, which is often at or near a seam.
func (h *history) instant() int64 {
	rng, first, last := h.rng, h.t[0], h.t[h.len()-1]
	switch rng.IntN(4) {
	case 0:
		return h.seams[rng.IntN(len(h.seams))] + (rng.Int64N(3)-1)*int64(upTo(rng, 1<<(44*rng.IntN(2))))
	case 1:
		return h.t[rng.IntN(h.len())] + rng.Int64N(2)
	}
	return first - (last-first)/8 + rng.Int64N(1+(last-first)/4*5)
}

func (h *history) request() *Spec {
	rng, a, b := h.rng, h.instant(), h.instant()
	switch rng.IntN(8) {
	case 0:
		b = a + (2*rng.Int64N(2)-1)*int64(time.Minute)*int64(upTo(rng, 10_000))
	case 1:
		a, b = h.t[0], h.t[h.len()-1]
	}
	spec := &Spec{Start: min(a, b), End: max(a, b) + 1, Points: 3 + upTo(rng, 4997), MaxGaps: 1000}
	spec.Method = []chart.Method{chart.LTTB, chart.LTTB, chart.LTTBTime, chart.LTTBTime, chart.M4}[rng.IntN(5)]
	switch rng.IntN(8) {
	case 0, 1, 2: // buckets that a sieve may serve
		spec.Points = int(min(max((spec.End-spec.Start)/int64(time.Second)/int64(380*upTo(rng, 40)+rng.IntN(400)), 4), 5000))
	case 3:
		spec.Points = 500 + rng.IntN(2000)
	}
	if spec.Method != chart.LTTBTime && rng.IntN(40) == 0 {
		spec.Points = 3
	}
	if start, end, ok := chart.AlignColumns(spec.Start, spec.End, spec.Points); ok && spec.Method == chart.M4 && rng.IntN(3) > 0 {
		spec.Start, spec.End = start, end
	}
	if rng.IntN(3) == 0 {
		spec.GapNanos = 1 + (spec.End-spec.Start)/int64(spec.Points)>>rng.IntN(4)
	}
	return spec
}

// plan joins windows into pieces, and loads or evicts each file.
func (h *history) plan(spec *Spec, try int) ([]shard, []Piece) {
	var all []shard
	for _, s := range h.windows {
		if len(all) == 0 || try > 0 && h.rng.IntN(2) == 0 {
			all = append(all, s)
			continue
		}
		p := &all[len(all)-1]
		p.Last, p.Count, p.Holes = s.Last, p.Count+s.Count, p.Holes || s.Holes
		p.runs, p.holes, p.t, p.v = slices.Concat(p.runs, s.runs), slices.Concat(p.holes, s.holes), slices.Concat(p.t, s.t), slices.Concat(p.v, s.v)
	}
	for _, f := range h.files {
		f.Prompt, f.Churning = h.rng.IntN(2) == 0, try%2 == 1
		f.SetCached(try%3 == 0 || try%3 == 2 && h.rng.IntN(2) != 0)
	}
	shards, pieces := clipShards(all, spec)
	for i := range pieces {
		if !pieces[i].Exact && try > 0 {
			pieces[i].Excess = pieces[i].Count - int64(upTo(h.rng, int(pieces[i].Count)))
		}
	}
	return shards, pieces
}

func (h *history) check(t *testing.T, name string, spec *Spec) {
	defer func() {
		if r := recover(); r != nil {
			t.Fatalf("%s, %+v: %v\n%s", name, spec, r, debug.Stack())
		}
	}()
	want := freshLine(spec, h.columns)
	for try := range 9 {
		shards, pieces := h.plan(spec, try)
		how := Strategy{Way: Way(h.rng.IntN(int(TwoGuesses) + 1)), SpareBytes: 1 << (8 + h.rng.IntN(10))}
		if try >= 6 {
			how.Margins = int(spec.MarginPoints(want.RawPoints))
		}
		job := NewChart(spec, pieces, how)
		drive(t, &h.worker, job, spec, shards)
		gotT, gotV := job.Result(nil, nil)
		if !awkward.Same(gotT, gotV, want.T, want.V) || job.RawPoints() != want.RawPoints {
			t.Fatalf("%s, try %d, %+v: the chart differs: %d points of %d, want %d of %d",
				name, try, spec, len(gotT), job.RawPoints(), len(want.T), want.RawPoints)
		}
		if spec.GapNanos > 0 && try < 3 {
			gaps := NewGaps(spec, pieces)
			drive(t, &h.worker, gaps, spec, shards)
			if got, ok := gaps.Gaps(); ok != (len(want.Gaps) <= spec.MaxGaps) || ok && !slices.Equal(got, want.Gaps) {
				t.Fatalf("%s, try %d, %+v: got %d gaps, %v, want %d", name, try, spec, len(got), ok, len(want.Gaps))
			}
		}
	}
	if spec.Method != chart.LTTB {
		h.checkRefresh(t, name, *spec, want)
	}
}

// checkRefresh patches the chart of a range that began earlier, from before the last points came.
func (h *history) checkRefresh(t *testing.T, name string, spec Spec, want chart.Line) {
	spec.MaxGaps = math.MaxInt32
	old, width := spec, (spec.End-spec.Start)/int64(spec.Points)
	shift := int64(upTo(h.rng, 1+spec.Points/8)-1) * width
	if spec.Method != chart.M4 {
		shift += h.rng.Int64N(width + 1)
	}
	old.Start, old.End = old.Start-shift, old.End-shift
	if !spec.Follows(&chart.Basis{Start: old.Start, End: old.End, Method: old.Method, Points: old.Points, GapNanos: old.GapNanos}) {
		return
	}
	unchangedBefore := min(old.End, h.t[h.len()-1]) - h.rng.Int64N(1+min(width, 1e16)*int64(upTo(h.rng, 50)))
	held := freshLine(&old, h.slice(0, slice.Search(h.t, unchangedBefore)))
	line := chart.HeldLine{RawPoints: held.RawPoints <= int64(old.Points), Marks: compact.AppendMarks(nil, held.T)}
	for try := range 3 {
		shards, pieces := h.plan(&spec, try)
		change, ok := spec.ChangeOf(&line, unchangedBefore)
		if !ok || len(pieces) == 0 {
			return
		}
		job := new(Refresh)
		job.Start(&spec, pieces, change)
		drive(t, &h.worker, job, &spec, shards)
		var got chart.Line
		if !job.Result(&got, new(chart.Patch), nil, nil) {
			continue
		}
		got = reference.Patched(held, got)
		if !awkward.Same(got.T, got.V, want.T, want.V) || got.RawPoints != want.RawPoints || !slices.Equal(got.Gaps, want.Gaps) {
			t.Fatalf("%s, try %d: the refresh from %+v to %+v differs", name, try, old, spec)
		}
	}
}
