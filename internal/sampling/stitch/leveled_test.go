package stitch

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/tools/fleet"
)

var levelSeeds = flag.Int("level-seeds", 150, "the number of series in TestLevelsNeverChangeAnAnswer")

type pageKey struct {
	level levels.Level
	page  int64
}

// leveledRun is a segment as a cluster would hold it.
type leveledRun struct {
	shard
	pages map[pageKey][]byte // nil unless it is one run and nothing else
}

// shelf is a series with levels.
type shelf struct {
	columns // what is left after the deletes
	rule    levels.Rule
	window  int64
	runs    []leveledRun
	worker  Worker
	line    []byte // the latest that was drawn
}

func buildPages(rule levels.Rule, window int64, c columns, chunk int) map[pageKey][]byte {
	pages, b := map[pageKey][]byte{}, levels.Builder{Rule: rule, Window: window}
	emit := func(l levels.Level, page int64, data []byte) { pages[pageKey{l, page}] = slices.Clone(data) }
	if b.Start(int64(c.len()), c.t[0], c.t[c.len()-1], emit) {
		for i := 0; i < c.len(); i += chunk {
			b.Add(c.t[i:min(i+chunk, c.len())], c.v[i:min(i+chunk, c.len())])
		}
		b.Finish()
	}
	return pages
}

func (s *shelf) addRun(tb testing.TB, c columns) {
	s.runs = append(s.runs, leveledRun{newShard(tb, c.t, c.v, 1, nil), buildPages(s.rule, s.window, c, 1+c.len()/3)})
	s.t, s.v = append(s.t, c.t...), append(s.v, c.v...)
}

// addUntidy adds points as late runs, unsealed points and deletes leave them.
func (s *shelf) addUntidy(tb testing.TB, rng *rand.Rand, c columns) {
	one := []shard{newShard(tb, c.t, c.v, rng.IntN(3), rng)}
	t, v := punch(tb, rng, one, c.t, c.v)
	s.runs, s.t, s.v = append(s.runs, leveledRun{shard: one[0]}), append(s.t, t...), append(s.v, v...)
}

// plan returns what a gateway would know of the series, if its points before a time have expired.
func (s *shelf) plan(spec *Spec, expiry int64, apart func() bool) (shards []shard, pieces []Piece, segments []Segment, runs []*leveledRun) {
	level, _ := spec.Level()
	first := max(spec.Start, expiry)
	for i := range s.runs {
		run := &s.runs[i]
		if run.Last < first || run.First > spec.Last() || first > spec.Last() {
			continue
		}
		g := Segment{Piece: run.Piece, Stored: run.pages != nil && s.rule.Has(level, run.Count, run.First, run.Last)}
		g.Holes, g.Expired = false, run.First < first && first > spec.Start
		g.First, g.Last, g.Exact = max(run.First, first), min(run.Last, spec.Last()), !run.Holes && run.First >= first && run.Last <= spec.Last()
		if len(shards) == 0 || apart() {
			shards = append(shards, shard{Piece: Piece{First: g.First, Exact: true}})
		}
		p, holes := &shards[len(shards)-1], run.holes
		if holes == nil {
			holes = make([]manifest.Holes, len(run.runs))
		}
		p.Last, p.Count, p.Exact, p.Holes = g.Last, p.Count+g.Count, p.Exact && g.Exact, p.Holes || run.Holes
		p.runs, p.holes, p.t, p.v = append(p.runs, run.runs...), append(p.holes, holes...), append(p.t, run.t...), append(p.v, run.v...)
		g.In = len(shards) - 1
		segments, runs = append(segments, g), append(runs, run)
	}
	for _, p := range shards {
		pieces = append(pieces, p.Piece)
	}
	return shards, pieces, segments, runs
}

// run does a request. The home replica has lost the pages that lost accepts.
func (s *shelf) run(tb testing.TB, spec *Spec, expiry int64, apart, lost func() bool) (*Leveled, tally) {
	shards, pieces, segments, runs := s.plan(spec, expiry, apart)
	if !slices.ContainsFunc(segments, func(g Segment) bool { return g.Stored }) {
		return nil, tally{}
	}
	job := NewLeveled(spec, pieces, segments)
	var stored []*leveledRun
	for first := range job.StoredSpans {
		stored = append(stored, runs[slices.IndexFunc(segments, func(g Segment) bool { return g.Last >= first })])
	}
	return job, driveWith(tb, &s.worker, job, spec, shards, pagesOf(stored, lost))
}

func pagesOf(stored []*leveledRun, lost func() bool) PageSource {
	return func(level levels.Level, first, last int64, visit func(int, int64, []byte)) {
		for i, run := range stored {
			for page := max(first, level.Page(run.First)); page <= min(last, level.Page(run.Last)); page++ {
				if data, ok := run.pages[pageKey{level, page}]; ok && !lost() {
					visit(i, page, data)
				}
			}
		}
	}
}

// draw returns the line that a home replica makes by itself, if it can. It has lost the pages that lost accepts.
func (s *shelf) draw(tb testing.TB, spec *Spec, expiry int64, lost func() bool) *Drawn {
	_, _, segments, runs := s.plan(spec, expiry, never)
	line, _ := s.drawOn(tb, spec, &Drawing{Segments: segments}, runs, lost)
	return line
}

// drawOn is draw for a Drawing, whose segments are those runs.
func (s *shelf) drawOn(tb testing.TB, spec *Spec, d *Drawing, runs []*leveledRun, lost func() bool) (*Drawn, *Kept) {
	if !spec.MayDraw() || spec.DrawWork(d) == 0 {
		return nil, nil
	}
	var stored []*leveledRun
	var rest shard
	for i, run := range runs {
		if d.Segments[i].Stored {
			stored = append(stored, run)
			continue
		}
		rest.holes = append(append(rest.holes, run.holes...), make([]manifest.Holes, len(run.runs)-len(run.holes))...)
		rest.runs, rest.t, rest.v = append(rest.runs, run.runs...), append(rest.t, run.t...), append(rest.v, run.v...)
	}
	line, longer, err := s.worker.Draw(s.line[:0], spec, d, pagesOf(stored, lost), func(first, last int64) error {
		s.worker.Part.ResetCut(rest.runs, rest.holes, rest.t, rest.v, first, last)
		return nil
	})
	if err != nil {
		tb.Fatal(err)
	}
	if s.line = line; len(line) == 0 {
		return nil, longer
	}
	return noError(NewDrawn(spec, line)), longer
}

type finished interface {
	Liner
	GapFinder
}

func (s *shelf) check(tb testing.TB, job finished, spec *Spec, expiry int64) error {
	tb.Helper()
	t, v := reference.Clip(s.t, s.v, max(expiry, spec.Start), spec.End)
	wantT, wantV := reference.OnGrid(spec.Method, t, v, chart.Grid{Start: spec.Start, End: spec.End, Step: spec.Step}, spec.Points)
	gotT, gotV := job.Result(nil, nil)
	if job.Err() != nil || !awkward.Same(gotT, gotV, wantT, wantV) || job.RawPoints() != int64(len(t)) {
		return fmt.Errorf("got %d points of %d, %v; want %d of %d", len(gotT), job.RawPoints(), job.Err(), len(wantT), len(t))
	}
	if packed := job.Packed(); packed != nil && !bytes.Equal(packed, spec.appendLine(nil, wantT, wantV)) {
		return errors.New("the line has other bytes than if it were made from its points")
	}
	if spec.GapNanos > 0 {
		want := reference.Gaps(t, v, spec.Start, spec.End, spec.GapNanos)
		if got, ok := job.Gaps(); ok != (len(want) <= spec.MaxGaps) || ok && !slices.Equal(got, want) {
			return fmt.Errorf("got %d gaps, %v; want %d", len(got), ok, len(want))
		}
	}
	return nil
}

func gridSpec(method chart.Method, start, end int64, points int) *Spec {
	g, _ := chart.GridOf(method, start, end, points)
	return &Spec{Method: method, Start: g.Start, End: g.End, Step: g.Step, Points: points, MaxGaps: points}
}

// awkwardShelf has awkward values, with a few points in each step of some size, in runs of any length.
func awkwardShelf(tb testing.TB, rng *rand.Rand) (s *shelf, step int64) {
	s = &shelf{rule: levels.Rule{RunPoints: 1, CellPoints: 1}}
	step = int64(time.Minute) * []int64{1, 1, 2, 7, 30, 90, 1440}[rng.IntN(7)]
	each := 2 + upTo(rng, 24)
	all := columns{}
	_, all.v = awkward.Series(rng, each*(100+rng.IntN(400)))
	next, pace := []int64{0, -200 * step, 1.7e18}[rng.IntN(3)], step/int64(each)
	uneven, silences := rng.IntN(2) == 0, []int{1 << 30, 2000, 150, 12}[rng.IntN(4)]
	for range all.v {
		all.t, next = append(all.t, next), next+pace
		if uneven {
			next += rng.Int64N(2*pace) - pace + 1
		}
		if rng.IntN(silences) == 0 {
			next += step * int64(upTo(rng, silences/4%400))
		}
	}
	s.window = step * int64(rng.IntN(3)) // so that many ends are closed, and some of those share their cell after all
	aligned := rng.IntN(2) == 0
	untidy := []int{1 << 30, 1 << 30, 12, 3}[rng.IntN(4)]
	for i, usual := 0, 1+all.len()/upTo(rng, 40); i < all.len(); {
		j := min(all.len(), i+[]int{usual, usual, upTo(rng, 2*usual)}[rng.IntN(3)])
		for aligned && j < all.len() && chart.Past(all.t[j], uint64(step)) > chart.Past(all.t[j-1], uint64(step)) && rng.IntN(30) > 0 {
			j++
		}
		if rng.IntN(untidy) == 0 {
			s.addUntidy(tb, rng, all.slice(i, j))
		} else {
			s.addRun(tb, all.slice(i, j))
		}
		i = j
	}
	return s, step
}

func (s *shelf) instant(rng *rand.Rand, step int64) int64 {
	run := &s.runs[rng.IntN(len(s.runs))]
	near := []int64{run.First, run.Last, run.First + rng.Int64N(run.Last-run.First+1), s.runs[0].First}[rng.IntN(4)]
	return near + (rng.Int64N(3)-1)*int64(upTo(rng, int(step)*rng.IntN(40)))
}

func (s *shelf) request(rng *rand.Rand, step int64) *Spec {
	points := chart.TiledPoints + rng.IntN(200)
	start, length := s.instant(rng, step), step*int64(points-66)>>(rng.IntN(8)/7)<<(rng.IntN(8)/6)
	if rng.IntN(2) == 0 {
		start -= length
	}
	spec := gridSpec([]chart.Method{chart.M4, chart.LTTBTime}[min(1, rng.IntN(5))], start, start+length, points)
	spec.GapNanos = []int64{0, int64(spec.Step), int64(spec.Step), 3 * int64(spec.Step), int64(spec.Step) - 1}[rng.IntN(5)]
	return spec
}

func TestLevelsNeverChangeAnAnswer(t *testing.T) {
	seeds := *levelSeeds
	if testing.Short() {
		seeds /= 15
	}
	var direct, detoured, drawn int
	for seed := range uint64(seeds) {
		rng := rand.New(rand.NewPCG(seed, 23))
		s, step := awkwardShelf(t, rng)
		for k := 0; k < 24 && s.len() > 0; k++ {
			spec, expiry := s.request(rng, step), int64(math.MinInt64)
			if _, ok := spec.Level(); !ok {
				continue
			}
			if rng.IntN(4) == 0 {
				expiry = s.instant(rng, step)
			}
			lossy := []int{1 << 30, 1 << 30, 1 << 30, 4}[rng.IntN(4)]
			lost := func() bool { return rng.IntN(lossy) == 0 }
			job, _ := s.run(t, spec, expiry, func() bool { return rng.IntN(2) == 0 }, lost)
			if job == nil {
				continue
			}
			if err := s.check(t, job, spec, expiry); err != nil {
				t.Fatalf("seed %d, request %d, %+v, expiry %d: %v", seed, k, spec, expiry, err)
			}
			if job.Detoured() {
				detoured++
			} else {
				direct++
			}
			if line := s.draw(t, spec, expiry, lost); line != nil {
				drawn++
				if err := s.check(t, line, spec, expiry); err != nil {
					t.Fatalf("seed %d, request %d, %+v, expiry %d, drawn by a replica: %v", seed, k, spec, expiry, err)
				}
			}
		}
	}
	if direct < seeds || detoured < seeds || drawn < seeds {
		t.Fatalf("%d answers came from levels alone, %d with detours and %d from a replica, want many of each", direct, detoured, drawn)
	}
}

const week = int64(7 * 24 * time.Hour)

// weeklyShelf has a run for each week, as a settled cluster does.
func weeklyShelf(tb testing.TB, all columns) *shelf {
	s := &shelf{window: week}
	for all.len() > 0 {
		n, _ := slices.BinarySearch(all.t, (all.t[0]/week+1)*week)
		s.addRun(tb, all.slice(0, n))
		all = all.slice(n, all.len())
	}
	return s
}

func always() bool { return true }
func never() bool  { return false }

// Exactness alone would be met by a detour over everything.
func TestSettledSensorsTakeOneRound(t *testing.T) {
	const day, start = int64(24 * time.Hour), 2860 * week
	if testing.Short() {
		t.Skip()
	}
	f := noError(fleet.New("scada", 1, 1))
	var charts, detoured, expiredRounds int
	for i := 0; i < f.Len(); i += 6 {
		var all columns
		all.t, all.v = f.Append(nil, nil, i, start-2*day, start+day)
		s := weeklyShelf(t, all)
		for k, method := range []chart.Method{chart.LTTBTime, chart.LTTBTime, chart.M4} {
			from := start - day/2 + int64(k-1)*day*2/3
			spec := gridSpec(method, from, from+day, 1500)
			spec.GapNanos = int64(spec.Step)
			job, cost := s.run(t, spec, math.MinInt64, always, never)
			if job == nil {
				continue
			}
			charts++
			if job.Detoured() || cost.rounds > 1 || cost.steps > 1 {
				detoured++
			}
			expiry := from + day/7
			job, cost = s.run(t, spec, expiry, always, never)
			expiredRounds += cost.rounds
			if err := s.check(t, job, spec, expiry); err != nil {
				t.Fatalf("%v, %+v: %v", f.Series(i), spec, err)
			}
		}
	}
	if charts < 15 || detoured > charts/10 || expiredRounds > charts*5/4 {
		t.Fatalf("of %d charts %d took over one step, and with an expired start they took %d rounds", charts, detoured, expiredRounds)
	}
}

// No raw points then come before the run's first page, which still has the cells that have expired.
func TestLevelsOfARunThatExpiresAtTheEdgeOfACell(t *testing.T) {
	const step = int64(time.Minute)
	var all columns
	for i := range 600 * 40 {
		all.t, all.v = append(all.t, int64(i)*step/40), append(all.v, float64(i*i%1009))
	}
	s, spec := weeklyShelf(t, all), gridSpec(chart.M4, 0, 1440*step, 1500)
	for _, expiry := range []int64{5 * step, chart.TileSteps * step, chart.PageSteps * step} {
		job, _ := s.run(t, spec, expiry, always, never)
		if err := s.check(t, job, spec, expiry); err != nil {
			t.Errorf("expiry at %d: %v", expiry, err)
		}
	}
}

func FuzzLevels(f *testing.F) {
	s, step := awkwardShelf(f, rand.New(rand.NewPCG(4, 23)))
	for _, run := range s.runs[:1] {
		for key, page := range run.pages {
			if key.level.Step() == step && key.page == key.level.Page(run.First) {
				f.Add(uint8(key.level), key.page, page, page)
			}
		}
	}
	f.Fuzz(func(t *testing.T, number uint8, page int64, one, two []byte) {
		level := levels.Level(number) % levels.NumLevels
		span := levels.PageSteps * level.Step()
		first, pages := page%(1<<61/span)*span, levels.AppendPage(levels.AppendPage(nil, one), two)
		last := first + 2*span - 1
		var line levels.Line
		line.Reset(level)
		if _, err := line.AddPages(pages, levels.Span{First: first + int64(number/128)*span/2, Last: last}); err == nil {
			picks, _, done := line.Walk(nil, nil)
			if !done && len(picks) > 0 && line.Detour(picks[len(picks)-1], 3) < picks[len(picks)-1] {
				t.Fatal("the detour goes backwards")
			}
		}
		times, values, _ := levels.AppendExtremes(nil, nil, level, pages, first, last)
		if times, _ = levels.Columns(times, values, uint64(level.Step())); !slices.IsSorted(times) {
			t.Fatal("the columns are out of order")
		}
		run := &storedRun{first: first, last: last, pages: [2]levels.Pages{levels.AppendPage(levels.AppendPage(nil, one), nil), pages}}
		_ = new(storedScratch).eachWindow(&chart.Aggregation{Functions: chart.AllFunctions}, level, run, func(*chart.Window, *exact.Total, bool) {})
	})
}

// Every point of a parabola is a corner of its hull, so cells of it have outlines too large for a border, or to be kept at all.
func TestLevelsOfAConvexCurve(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	const minute = int64(time.Minute)
	var all columns
	var pace int64
	for at := int64(0); at < 300*minute; at += pace {
		pace = minute / 400
		if at/minute == 280 {
			pace = minute / 20_000
		}
		x := float64(at / (minute / 20_000))
		all.t, all.v = append(all.t, at), append(all.v, x*x)
	}
	s := new(shelf)
	for i, cuts := 0, []int{0, 9000, 20_100, 30_000, 41_000, 50_000, all.len()}; i+1 < len(cuts); i++ {
		s.addRun(t, all.slice(cuts[i], cuts[i+1]))
	}
	for _, spec := range []*Spec{
		gridSpec(chart.LTTBTime, 0, 100*minute, 200), gridSpec(chart.LTTBTime, 130*minute, 250*minute, 200),
		gridSpec(chart.LTTBTime, 0, 300*minute, 200), gridSpec(chart.M4, 170*minute, 300*minute, 200),
	} {
		job, cost := s.run(t, spec, math.MinInt64, never, never)
		if err := s.check(t, job, spec, math.MinInt64); err != nil || cost.rounds > 4 {
			t.Errorf("%+v: %v, in %d rounds", spec, err, cost.rounds)
		}
	}
}

// The pick of an arch lies between the four points that a cell keeps of too large an outline.
func TestLevelsOfOneCellWhoseOutlineIsTooLarge(t *testing.T) {
	const minute = int64(time.Minute)
	var all columns
	for cell := range int64(300) {
		points := int64(40)
		if cell == 150 {
			points = 20_000
		}
		for i := range points {
			value := float64((cell*40 + i) * (cell*40 + i) % 1009)
			switch cell {
			case 150:
				value = float64(i * (points - i))
			case 151:
				value += 1e8
			}
			all.t, all.v = append(all.t, cell*minute+i*minute/points), append(all.v, value)
		}
	}
	s, spec := &shelf{rule: levels.Rule{RunPoints: 1, CellPoints: 1}}, gridSpec(chart.LTTBTime, 0, 300*minute, 400)
	s.addRun(t, all)
	job, _ := s.run(t, spec, math.MinInt64, never, never)
	if err := s.check(t, job, spec, math.MinInt64); err != nil {
		t.Error(err)
	}
}

// A few crowded cells lie far apart, so that charts have only one, two or three of them, and expiry cuts each in turn.
func TestLevelsOfChartsWithFewCells(t *testing.T) {
	const minute = int64(time.Minute)
	seeds := uint64(60)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		rng, s := rand.New(rand.NewPCG(seed, 29)), &shelf{rule: levels.Rule{RunPoints: 1, CellPoints: 1}}
		var all columns
		var starts []int64
		for key := int64(0); len(starts) < 9; key += []int64{1, 1 + rng.Int64N(130), 200}[rng.IntN(3)] {
			starts = append(starts, key*minute)
			for i := range int64(210) {
				all.t, all.v = append(all.t, key*minute+i*minute/210), append(all.v, float64(rng.IntN(1000)))
			}
		}
		s.addRun(t, all)
		for _, start := range starts {
			spec := gridSpec(chart.LTTBTime, start, start+150*minute, chart.TiledPoints)
			for _, expiry := range []int64{math.MinInt64, start + minute*207/210} {
				job, _ := s.run(t, spec, expiry, never, never)
				if err := s.check(t, job, spec, expiry); err != nil {
					t.Fatalf("seed %d, %+v, expiry %d: %v", seed, spec, expiry, err)
				}
			}
		}
	}
}

// Detours are drawn from sieves where a run has them.
func TestDetoursThroughRunsWithTiers(t *testing.T) {
	if testing.Short() {
		t.Skip()
	}
	const hour = int64(time.Hour)
	f := noError(fleet.New("mixed", 1, 3))
	for _, name := range []string{"reactive_power", "gearbox_temp", "energy"} {
		i, _ := f.Find(name)
		rng, s, h := rand.New(rand.NewPCG(uint64(i), 31)), new(shelf), &history{rng: rand.New(rand.NewPCG(1, 1))}
		for day := range int64(4) {
			var c columns
			c.t, c.v = f.Append(nil, nil, i, 2860*week+day*22*hour, 2860*week+(day+1)*22*hour)
			s.addRun(t, c)
			s.runs[day].runs[0] = h.addFile(t, c)
		}
		spec := gridSpec(chart.LTTBTime, 2860*week, 2860*week+79*hour, chart.TiledPoints)
		for range 3 {
			expiry := spec.Start + rng.Int64N(30*hour)
			job, _ := s.run(t, spec, expiry, func() bool { return rng.IntN(2) == 0 }, func() bool { return rng.IntN(3) == 0 })
			if err := s.check(t, job, spec, expiry); err != nil {
				t.Errorf("%s, expiry %d: %v", name, expiry, err)
			}
		}
	}
}
