package upkeep

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

const testSliceNanos = 1000

// shelf is a plain model of a group's slices, which have only times.
type shelf struct {
	t          *testing.T
	rule       spanRule
	filePoints int64
	keeps      map[uint32]int64
	times      map[*file]map[uint32][]int64
	files      []*file
	index      uint64
	rewritten  int64 // points
	full       bool  // only jobs that free space can run
}

func newShelf(t *testing.T, nodes int, now int64) *shelf {
	members := make([]cluster.Node, nodes)
	for i := range members {
		members[i].Domain = fmt.Sprint(i)
	}
	holders := placement.NewHolders(placement.NewTopology(1, members, 16, testSliceNanos))
	s := &shelf{t: t, filePoints: 400, keeps: map[uint32]int64{}, times: map[*file]map[uint32][]int64{}}
	s.rule = spanRule{
		sliceNanos: testSliceNanos, now: now, offloaded: math.MinInt64, runPoints: 256, jobPoints: 16 * s.filePoints, calm: math.MaxUint64,
		keepNanos: func(series uint32) int64 { return s.keeps[series] },
		holders:   func(window int64) []cluster.NodeID { return holders.Of(3, window) },
	}
	return s
}

// write adds the files of one job in one span.
func (s *shelf) write(span cluster.Span, added uint64, points map[uint32][]int64) {
	var f *file
	for _, series := range slices.Sorted(maps.Keys(points)) {
		times := slices.Sorted(slices.Values(points[series]))
		first, last := times[0], times[len(times)-1]
		if !span.Has(cluster.WindowOf(first, testSliceNanos)) || !span.Has(cluster.WindowOf(last, testSliceNanos)) {
			s.t.Fatalf("series %d has points from %d to %d in %v", series, first, last, span)
		}
		if f == nil || f.Points >= s.filePoints {
			ref := &cluster.FileRef{ID: cluster.FileID{Job: s.index, Seq: uint32(len(s.times))}, Span: span.Stored()}
			f = &file{FileInfo: state.FileInfo{Ref: ref, Window: span.Pivot(), Last: last, From: s.index, Added: added}, First: first, FirstSeries: series}
			s.files, s.times[f] = append(s.files, f), map[uint32][]int64{}
		}
		s.times[f][series] = times
		f.First, f.Last, f.LastSeries = min(f.First, first), max(f.Last, last), series
		f.Series, f.Points, f.LongestRun = f.Series+1, f.Points+int64(len(times)), max(f.LongestRun, int64(len(times)))
	}
}

// life is a series with so many points in each of the windows [first, last].
type life struct{ first, last, rate int64 }

// load seals each window by itself. Loads of one series need different offsets.
func (s *shelf) load(lives []life, offset int64) {
	byWindow := map[int64]map[uint32][]int64{}
	for series, l := range lives {
		for w := l.first; w <= l.last; w++ {
			if byWindow[w] == nil {
				byWindow[w] = map[uint32][]int64{}
			}
			for i := range l.rate {
				byWindow[w][uint32(series)] = append(byWindow[w][uint32(series)], w*testSliceNanos+2*i+offset)
			}
		}
	}
	for _, w := range slices.Sorted(maps.Keys(byWindow)) {
		s.index++
		s.write(cluster.OneWindow(w), s.index, byWindow[w])
	}
}

func (s *shelf) within(first, last int64) (some []spanned) {
	for _, f := range s.files {
		if f.Window < first || f.Window > last {
			continue
		}
		var runs []manifest.RunInfo
		for _, series := range slices.Sorted(maps.Keys(s.times[f])) {
			times := s.times[f][series]
			runs = append(runs, manifest.RunInfo{Series: series, Count: uint32(len(times)), First: times[0], Last: times[len(times)-1]})
		}
		some = append(some, spanned{f, slices.Values(runs)})
	}
	return some
}

// step does the next job of the widest span around a window, if its clues and its survey find one.
func (s *shelf) step(window int64) bool {
	span := cluster.SpanAround(window, cluster.WidestSpan)
	sv := survey{spanRule: &s.rule, span: span, slices: s.within(span.First, span.Last()), beside: func() []spanned {
		return slices.Concat(s.within(span.First-span.Length, span.First-1), s.within(span.Last()+1, span.Last()+span.Length))
	}}
	sv.hasSpace = func(cluster.Span) bool { return !s.full }
	sv.beyond = slices.Values([][]spanned{s.within(math.MinInt64, span.First-span.Length-1), s.within(span.Last()+span.Length+1, math.MaxInt64)})
	var files []*file
	for _, f := range sv.slices {
		files = append(files, f.file)
	}
	var rules []state.Rule
	for _, keep := range s.keeps {
		rules = append(rules, state.Rule{KeepNanos: keep})
	}
	if leastKeep, _ := keepsOf(rules); len(s.rule.cluesIn(files, leastKeep).suspects) == 0 {
		return false
	}
	job := sv.next()
	if job == nil || s.full && !job.frees {
		return false
	}
	s.index++
	var added uint64
	for _, f := range job.inputs {
		added, s.rewritten = max(added, f.Added), s.rewritten+f.Points
		s.files = slices.DeleteFunc(s.files, func(other *file) bool { return other == f.file })
	}
	plan := job.plan(testSliceNanos)
	for _, r := range plan.routes {
		points := map[uint32][]int64{}
		for _, f := range r.inputs {
			for series, times := range s.times[f] {
				for _, t := range times {
					if plan.lengths[series] == r.length && (r.clip == nil || r.clip.First <= t && t <= r.clip.Last) {
						points[series] = append(points[series], t)
					}
				}
			}
		}
		s.write(r.into, added, points)
	}
	return true
}

func (s *shelf) allPoints() map[uint32][]int64 {
	all := map[uint32][]int64{}
	for _, f := range s.files {
		for series, times := range s.times[f] {
			all[series] = append(all[series], times...)
		}
	}
	for _, times := range all {
		slices.Sort(times)
	}
	return all
}

// settle does all jobs, and checks that they keep each point once.
func (s *shelf) settle() {
	before := s.allPoints()
	for jobs, more := 0, true; more; {
		more = false
		for window := s.rule.now; window >= -cluster.WidestSpan; window -= cluster.WidestSpan {
			for s.step(window) {
				if more, jobs = true, jobs+1; jobs > 2000 {
					s.t.Fatal("the jobs do not end")
				}
			}
		}
	}
	if !maps.EqualFunc(before, s.allPoints(), slices.Equal) {
		s.t.Fatal("the jobs have changed the points")
	}
}

// spansOf returns those in which a series has points, in order.
func (s *shelf) spansOf(series uint32) (spans []cluster.Span) {
	for _, f := range s.files {
		if s.times[f][series] != nil {
			spans = append(spans, f.Span())
		}
	}
	slices.SortFunc(spans, cluster.CompareSpans)
	return slices.Compact(spans)
}

func (s *shelf) holdersOfAll(series uint32) []cluster.NodeID {
	spans := s.spansOf(series)
	common := s.rule.holders(spans[0].Pivot())
	for _, span := range spans {
		common = slices.DeleteFunc(common, func(n cluster.NodeID) bool { return !slices.Contains(s.rule.holders(span.Pivot()), n) })
	}
	return common
}

// dueLength is the rule, for a window that lies well within a series' life.
func (s *shelf) dueLength(series uint32, rate, window int64) int64 {
	for _, length := range []int64{64, 16, 4} {
		over, keep := s.rule.now-cluster.SpanAround(window, length).Last()-1, s.keeps[series]
		if over >= 2*length && rate*length <= s.rule.runPoints && (keep == 0 || 8*length*testSliceNanos < keep) {
			return length
		}
	}
	return 1
}

func TestSeriesReachTheSpansThatTheRuleGives(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		nodes := []int{6, 9, 4, 5, 3}[seed%5]
		s := newShelf(t, nodes, 300+rng.Int64N(100))
		lives := make([]life, 1+rng.IntN(12))
		for i := range lives {
			lives[i] = life{-64, s.rule.now, []int64{1, 4, 5, 16, 17, 64, 65}[rng.IntN(7)]}
			if rng.IntN(3) == 0 {
				lives[i].first = rng.Int64N(200)
				lives[i].last = lives[i].first + rng.Int64N(90)
			}
			if rng.IntN(4) == 0 {
				s.keeps[uint32(i)] = []int64{20, 40, 200, 600}[rng.IntN(4)] * testSliceNanos
			}
		}
		s.load(lives, 0)
		s.settle()
		for i, l := range lives {
			series := uint32(i)
			if common := s.holdersOfAll(series); nodes > 3 && l.last-l.first+1 >= placement.LongSeries && len(common) > 0 {
				t.Fatalf("seed %d: %v hold all of %+v, in %v", seed, common, l, s.spansOf(series))
			}
			for _, span := range s.spansOf(series) {
				due, inside := s.dueLength(series, l.rate, span.First), l.first == -64 && span.First >= 0 && nodes != 4 && nodes != 5
				if span.Length > due || inside && span.Length != due {
					t.Fatalf("seed %d: %+v lies in %v, and its due length is %d", seed, l, span, due)
				}
			}
		}
	}
}

func TestALoadOfSparseHistoryIsRewrittenOnce(t *testing.T) {
	s := newShelf(t, 6, 1044)
	s.load(slices.Repeat([]life{{0, 1043, 4}}, 12), 0)
	s.settle()
	if points := int64(12 * 4 * 1044); s.rewritten > points {
		t.Errorf("%d points were rewritten %d times in all", points, s.rewritten)
	}
	if spans := len(s.spansOf(0)); spans != 14+7+7+8 {
		t.Errorf("twenty years lie in %d spans: %v", spans, s.spansOf(0))
	}
}

func TestDenseSeriesAreNotRewrittenForTheSparseOnesBesideThem(t *testing.T) {
	s := newShelf(t, 6, 400)
	s.load([]life{{0, 191, 60}, {0, 191, 1}, {0, 191, 60}, {0, 191, 1}}, 0)
	s.settle()
	if most := int64(192 * 2 * (60 + 3)); s.rewritten > most {
		t.Errorf("%d points were rewritten, want at most %d", s.rewritten, most)
	}
}

func TestFourWindowsMergeBeforeTheFirstIsOffloaded(t *testing.T) {
	for offloaded, want := range map[int64]int{100: 4, 101: 1} {
		s := newShelf(t, 6, 105)
		s.rule.offloaded = offloaded
		s.load([]life{{100, 103, 60}}, 0)
		if s.settle(); len(s.spansOf(0)) != want {
			t.Errorf("with the windows before %d due for the store, a series lies in %v", offloaded, s.spansOf(0))
		}
	}
}

func TestASeriesLeavesASpanThatItHasOutgrown(t *testing.T) {
	s := newShelf(t, 6, 400)
	s.load(slices.Repeat([]life{{0, 191, 1}}, 3), 0)
	s.settle()
	s.index++
	dense := map[uint32][]int64{}
	for at := int64(64 * testSliceNanos); at < 128*testSliceNanos; at += testSliceNanos / 50 {
		dense[1] = append(dense[1], at+1)
	}
	s.write(cluster.Span{First: 64, Length: 64}, s.index, dense)
	s.keeps[2] = 200 * testSliceNanos
	s.settle()
	for series, want := range []int{3, 2 + 16, 12} {
		if got := s.spansOf(uint32(series)); len(got) != want {
			t.Errorf("series %d lies in %v, want %d spans", series, got, want)
		}
	}
}

// Other jobs wait for space: series that must leave later spans, and points that were sealed apart.
func TestFullDisksGetEveryCutThatFreesSpace(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 2))
		s := newShelf(t, []int{1, 4, 6}[seed%3], 200+rng.Int64N(64))
		s.load(slices.Repeat([]life{{0, s.rule.now, 1}}, 3), 0)
		s.settle()
		late := s.rule.now - 30 - rng.Int64N(100)
		s.load([]life{{late, late, 1}}, 1)
		s.full = true
		for series := range uint32(3) {
			s.keeps[series] = rng.Int64N(250) * testSliceNanos
		}
		s.settle()
		for _, f := range s.files {
			for series, times := range s.times[f] {
				if span := f.Span(); span.Length > 1 && s.rule.outlasts(span, s.keeps[series]) && s.rule.expires(series, times[0]/testSliceNanos) {
					t.Fatalf("seed %d: series %d keeps %d windows, and has expired points in %v", seed, series, s.keeps[series]/testSliceNanos, span)
				}
			}
		}
	}
}

func TestPointsThatWereSealedApartJoinTheirRunsAtOnce(t *testing.T) {
	s := newShelf(t, 6, 400)
	s.load([]life{{0, 191, 1}}, 0)
	s.settle()
	s.rule.calm = s.index
	s.load([]life{{70, 70, 100}}, 1)
	if s.settle(); len(s.spansOf(0)) != 3 {
		t.Errorf("the series lies in %v", s.spansOf(0))
	}
}

func TestASpanThatIsBeingLoadedWaits(t *testing.T) {
	s := newShelf(t, 6, 400)
	s.load([]life{{0, 191, 1}}, 0)
	s.rule.calm = s.index - 1
	if s.settle(); len(s.spansOf(0)) != 2+3+3+4 {
		t.Errorf("the series lies in %v", s.spansOf(0))
	}
}

// Their windows do not lie together, so only merges keep a long chart's pieces few.
func TestSmallClustersGetFewSpansToo(t *testing.T) {
	for nodes := 1; nodes < 6; nodes++ {
		s := newShelf(t, nodes, 1560)
		s.load([]life{{0, 1559, 4}}, 0)
		if s.settle(); len(s.spansOf(0)) > 60 || nodes > 3 && len(s.holdersOfAll(0)) > 0 {
			t.Errorf("on %d nodes, thirty years lie in %d spans, and %v have them all", nodes, len(s.spansOf(0)), s.holdersOfAll(0))
		}
	}
}
