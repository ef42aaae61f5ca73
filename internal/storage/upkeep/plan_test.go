package upkeep

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

const second, weekLength = int64(time.Second), int64(7 * 24 * time.Hour)

// week is one window of a real state, whose files have runs and no points.
type week struct {
	t      *testing.T
	state  *state.State
	index  uint64
	window window
	policy policy
	rates  []uint32 // the points that each series has in a seal
	runs   map[cluster.FileID][]manifest.RunInfo

	pointBytes                      int64 // zero for numbers
	stored, merged, tiered, largest int64 // points
}

func newWeek(t *testing.T, rng *rand.Rand, count int, filePoints int64) *week {
	w := &week{t: t, state: state.New(0), runs: map[cluster.FileID][]manifest.RunInfo{}}
	w.policy = policy{
		filePoints: filePoints, written: true, present: true, mayFinish: true, aged: math.MaxUint64,
		clock: clockOf(cluster.GroupID(rng.IntN(1024)), weekLength),
	}
	begin := new(state.Begin)
	for i := range count {
		begin.Define, w.rates = append(begin.Define, series.Series{Name: fmt.Sprint("s", i)}), append(w.rates, 1+rng.Uint32N(20))
	}
	w.apply(begin)
	return w
}

func (w *week) apply(e state.Entry) uint64 {
	w.index++
	if w.state.Apply(w.index, 1, state.Encode(e, nil)).(*state.Result).Stale {
		w.t.Fatalf("a %T is stale", e)
	}
	return w.index
}

// build ends files as a holder does.
func (w *week) build(job uint64, runs []manifest.RunInfo, cuts []uint32) (files []manifest.Built) {
	points := w.policy.filePoints
	for i, run := range runs {
		isBefore := func(cut uint32) bool { return runs[i-1].Series < cut && cut <= run.Series }
		if points >= w.policy.filePoints || slices.ContainsFunc(cuts, isBefore) {
			ref := cluster.FileRef{ID: cluster.FileID{Job: job, Seq: uint32(len(files))}, Stage: cluster.Finished}
			files, points = append(files, manifest.Built{Ref: ref}), 0
		}
		last := &files[len(files)-1]
		last.Runs, points = append(last.Runs, run), points+int64(run.Count)*max(1, w.pointBytes/8)
		last.Ref.Size += int64(run.Count) * w.pointBytes
		w.runs[last.Ref.ID] = last.Runs
	}
	return files
}

// add stores a layer with some series' points of the times [from, to).
func (w *week) add(firstSeries, endSeries int, from, to int64) {
	var runs []manifest.RunInfo
	for id := firstSeries; id < endSeries; id++ {
		runs = append(runs, manifest.RunInfo{Series: uint32(id), Count: w.rates[id], First: from, Last: to - 1})
		w.stored += int64(w.rates[id])
	}
	job := w.apply(&state.Begin{})
	w.apply(&state.Bulk{Job: job, Checked: job, Files: w.build(job, runs, nil), Receipt: state.Receipt{ID: state.WriteID{Low: job}}})
}

func (w *week) seal(from, to int64) { w.add(0, len(w.rates), from, to) }

// work does the tasks that the window has now, and reports whether there were any. It remembers nothing, as a new leader does not.
func (w *week) work() bool {
	files, err := w.state.LiveFiles(cluster.OneWindow(0))
	if err = cmp.Or(err, w.state.OpenFiles(files)); err != nil {
		w.t.Fatal(err)
	}
	w.window = window{}
	w.window.plan(files, w.policy)
	for _, t := range w.window.waiting {
		w.run(t)
	}
	if w.merged > 20*w.stored {
		w.t.Fatal("merging does not end")
	}
	return len(w.window.waiting) > 0
}

func (w *week) rest() {
	for w.work() {
	}
}

func (w *week) goQuiet() {
	w.policy.quiet, w.policy.written = true, false
	w.rest()
}

func (w *week) run(t *task) {
	entry := &state.Compact{Job: w.apply(&state.Begin{})}
	bySeries := map[uint32]manifest.RunInfo{}
	for _, f := range t.files {
		entry.Inputs = append(entry.Inputs, f.Ref.ID)
		for _, run := range w.runs[f.Ref.ID] {
			if other, ok := bySeries[run.Series]; ok {
				run.Count, run.First, run.Last = run.Count+other.Count, min(run.First, other.First), max(run.Last, other.Last)
			}
			bySeries[run.Series] = run
		}
		delete(w.runs, f.Ref.ID)
	}
	runs := slices.SortedFunc(maps.Values(bySeries), func(a, b manifest.RunInfo) int { return cmp.Compare(a.Series, b.Series) })
	points := pointsOf(t.files)
	w.merged, w.largest = w.merged+points, max(w.largest, points)
	if t.tiers {
		w.tiered += points
	}
	entry.Files = w.build(entry.Job, runs, t.allCuts(w.policy.filePoints))
	w.apply(entry)
	w.apply(&state.Tidy{Floor: w.index})
}

// bySeries returns the runs of each, in time order.
func (w *week) bySeries() [][]manifest.RunInfo {
	all := make([][]manifest.RunInfo, len(w.rates))
	for _, runs := range w.runs {
		for _, run := range runs {
			all[run.Series] = append(all[run.Series], run)
		}
	}
	for _, runs := range all {
		slices.SortFunc(runs, func(a, b manifest.RunInfo) int { return cmp.Compare(a.First, b.First) })
	}
	return all
}

// mostRuns fails if two runs of a series interleave, unless they may.
func (w *week) mostRuns(mayInterleave bool) (most int) {
	for _, runs := range w.bySeries() {
		most = max(most, len(runs))
		for i := 1; i < len(runs) && !mayInterleave; i++ {
			if runs[i].First <= runs[i-1].Last {
				w.t.Fatalf("the runs %+v and %+v interleave", runs[i-1], runs[i])
			}
		}
	}
	return most
}

func (w *week) rewrites() float64 { return float64(w.merged) / float64(w.stored) }

// endsByTheClock is the model. Two seals share a run if they lie in one period, and the latest seal lies in another.
func endsByTheClock(c clock, seals []int64) (ends []int64) {
	latest := seals[len(seals)-1]
	for i, last := range seals[:len(seals)-1] {
		joins := func(length int64) bool {
			number := (last + c.phase) / length
			return number == (seals[i+1]+c.phase)/length && number != (latest+c.phase)/length
		}
		if !slices.ContainsFunc(c.lengths, joins) {
			ends = append(ends, last)
		}
	}
	return append(ends, latest)
}

func TestALiveWindowHasARunForEachPeriodThatHasPassed(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWeek(t, rng, 3, 1<<20)
		c := w.policy.clock
		var seals []int64
		// It begins with a long period, and each short one has from 3 to 7 seals.
		shortest := c.lengths[len(c.lengths)-1]
		for now := c.lengths[0] - c.phase; now < 2*c.lengths[0]+c.lengths[1]; {
			next := now + shortest/7 + rng.Int64N(shortest/6)
			w.seal(now, next)
			w.rest()
			now, seals = next, append(seals, next-1)
			var ends []int64
			for _, run := range w.bySeries()[0] {
				ends = append(ends, run.Last)
			}
			if want := endsByTheClock(c, seals); !slices.Equal(ends, want) {
				t.Fatalf("seed %d: runs end at %v, want %v", seed, ends, want)
			}
		}
	}
}

// A seal fills one file, as a large group's does, and seals go on while long merges do.
func TestAWeekIsMergedInShortJobsThatCutNothingTwice(t *testing.T) {
	w := newWeek(t, rand.New(rand.NewPCG(1, 0)), 250, 3000)
	var most int
	for now := int64(0); now < weekLength; now += 300 * second {
		w.seal(now, now+300*second)
		for steps := 0; steps < 2 && w.work(); steps++ {
		}
		if now%(20*300*second) == 0 {
			most = max(most, w.mostRuns(false))
		}
	}
	for w.policy.quiet, w.policy.written = true, false; w.work(); {
		w.mostRuns(false)
	}
	tiers := float64(w.tiered) / float64(w.stored)
	t.Logf("up to %d runs; %.2f rewrites, %.2f with tiers; the largest job had %d of %d points",
		most, w.rewrites(), tiers, w.largest, w.stored)
	if most > 25 || w.mostRuns(false) > 1 || w.rewrites() > 4.5 || tiers > 2 || w.largest > 2*w.policy.blockPoints() {
		t.Error("that is too much")
	}
}

func TestEveryRateOfSealsGivesFewRunsAndRewrites(t *testing.T) {
	for _, c := range []struct {
		every, lasts time.Duration
		rewrites     float64
	}{{time.Second, 3 * time.Hour, 5}, {time.Minute, 48 * time.Hour, 4}, {10 * time.Minute, 168 * time.Hour, 3.5}, {5 * time.Hour, 168 * time.Hour, 2}} {
		w, most := newWeek(t, rand.New(rand.NewPCG(1, 0)), 2, 1<<30), 0
		for now := int64(0); now < int64(c.lasts-c.every); now += int64(c.every) {
			w.seal(now, now+int64(c.every))
			w.rest()
			most = max(most, w.mostRuns(false))
		}
		t.Logf("with a seal every %v: up to %d runs, and %.1f rewrites", c.every, most, w.rewrites())
		if most > 28 || w.rewrites() > c.rewrites {
			t.Error("that is too much")
		}
	}
}

func TestLatePointsRewriteNoPeriodThatHasPassed(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	w := newWeek(t, rng, 100, 1<<20)
	for now := int64(0); now < weekLength/4; now += 300 * second {
		w.add(1, 100, now, now+300*second)
		w.rest()
	}
	before := w.merged
	for _, at := range rng.Perm(100) {
		w.add(0, 1, int64(at)*1000*second, int64(at+1)*1000*second)
		w.rest()
	}
	if late := 100 * int64(w.rates[0]); w.merged-before > 4*late {
		t.Errorf("%d late points had %d rewritten", late, w.merged-before)
	}
}

// A seal keeps points from the future in a file of their own. Their time comes before that seal's period has passed.
func TestForecastsKeepNoSealFromItsPeriod(t *testing.T) {
	w := newWeek(t, rand.New(rand.NewPCG(1, 0)), 3, 1<<20)
	for now := int64(0); now < weekLength/8; now += 300 * second {
		job := w.apply(&state.Begin{})
		files := w.build(job, []manifest.RunInfo{
			{Series: 0, Count: 100, First: now, Last: now + 299*second},
			{Series: 1, Count: 2, First: now + 400*second, Last: weekLength/2 + now%(7*300*second)*100},
		}, []uint32{1})
		w.stored += 102
		w.apply(&state.Bulk{Job: job, Checked: job, Files: files, Receipt: state.Receipt{ID: state.WriteID{Low: job}}})
		w.rest()
		if runs := w.bySeries()[0]; !slices.IsSortedFunc(runs, func(a, b manifest.RunInfo) int { return cmp.Compare(a.Last, b.Last) }) {
			t.Fatalf("the runs of a live series interleave: %v", runs)
		}
	}
}

// Loads come in any order, as parts whose files end anywhere.
func TestAnyLoadComesToRestWithFewRuns(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWeek(t, rng, 1+rng.IntN(300), 80<<rng.IntN(6))
		w.policy.present = seed%2 == 0
		type part struct{ first, end, step int }
		var parts []part
		steps := 1 + rng.IntN(80)
		for step := range steps {
			for first := 0; first < len(w.rates); {
				end := min(len(w.rates), first+50+rng.IntN(300))
				parts, first = append(parts, part{first, end, step}), end
			}
		}
		switch seed % 3 {
		case 1:
			slices.Reverse(parts)
		case 2:
			rng.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		}
		length := weekLength / int64(steps)
		for _, p := range parts {
			w.add(p.first, p.end, int64(p.step)*length, int64(p.step+1)*length)
			w.rest()
		}
		loading := w.mostRuns(true)
		w.goQuiet()
		if quiet := w.mostRuns(true); loading > 40 || quiet > 4 || w.rewrites() > 3 {
			t.Errorf("seed %d: %d runs, and %d once it is quiet, after %.1f rewrites", seed, loading, quiet, w.rewrites())
		}
	}
}

func TestGroupsMergeAtDifferentTimes(t *testing.T) {
	const groups = 64
	for level, length := range clockOf(0, weekLength).lengths {
		var inTenth [10]int
		for group := range cluster.GroupID(groups) {
			inTenth[clockOf(group, weekLength).phase%length*10/length]++
		}
		if most := slices.Max(inTenth[:]); most > groups/5 {
			t.Errorf("%d of %d groups end their periods of level %d in the same tenth", most, groups, level)
		}
	}
}

// Runs that interleave have no use of their levels, and a window that is at rest may go to a store as it is.
func TestAQuietWindowMergesTheHalvesOfOneSeriesBesideLargerOnes(t *testing.T) {
	w := newWeek(t, rand.New(rand.NewPCG(1, 0)), 8, 1000)
	w.policy.present, w.rates = false, slices.Repeat([]uint32{1000}, 8)
	w.seal(0, weekLength)
	w.add(3, 4, weekLength/4, weekLength/2)
	w.goQuiet()
	if runs := w.mostRuns(false); runs != 1 || w.merged != 2000 {
		t.Errorf("a series has %d runs, after %d points were rewritten", runs, w.merged)
	}
}

func TestTheSealsOfAReplayBesideLivePointsGetNoTiers(t *testing.T) {
	w := newWeek(t, rand.New(rand.NewPCG(1, 0)), 3, 1<<20)
	for k := range int64(100) {
		w.seal(k*600*second, weekLength/2+k*second)
		w.rest()
	}
	if w.merged == 0 || w.tiered > 0 {
		t.Errorf("of %d points that were merged, %d got tiers", w.merged, w.tiered)
	}
}
