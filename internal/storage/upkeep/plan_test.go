package upkeep

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// week is one window of a real state, whose files have runs and no points.
type week struct {
	t      *testing.T
	state  *state.State
	index  uint64
	window window
	policy policy
	rates  []uint32 // the points that each series has in a seal
	now    int64

	stored, merged, copied, largest int64 // points
}

func newWeek(t *testing.T, rng *rand.Rand, count int, filePoints int64) *week {
	w := &week{t: t, state: state.New(0), policy: policy{filePoints: filePoints, written: true, mayCut: true, mayFinish: true, aged: math.MaxUint64}}
	begin := new(state.Begin)
	for i := range count {
		begin.Define, w.rates = append(begin.Define, series.Series{Name: string(rune('A' + i))}), append(w.rates, 1+rng.Uint32N(20))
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
func (w *week) build(job uint64, runs []manifest.RunInfo, cut uint32) (files []manifest.Built) {
	points := w.policy.filePoints
	for i, run := range runs {
		if points >= w.policy.filePoints || runs[i-1].Series < cut && cut <= run.Series {
			ref := cluster.FileRef{ID: cluster.FileID{Job: job, Seq: uint32(len(files))}, Stage: cluster.Finished}
			files, points = append(files, manifest.Built{Ref: ref}), 0
		}
		last := &files[len(files)-1]
		last.Runs, points = append(last.Runs, run), points+int64(run.Count)
	}
	return files
}

func (w *week) seal() {
	var runs []manifest.RunInfo
	for id, rate := range w.rates {
		runs, w.stored = append(runs, manifest.RunInfo{Series: uint32(id), Count: rate, First: w.now, Last: w.now + 99}), w.stored+int64(rate)
	}
	job := w.apply(&state.Begin{})
	w.apply(&state.Bulk{Job: job, Checked: job, Files: w.build(job, runs, 0), Receipt: state.Receipt{ID: state.WriteID{Low: job}}})
	w.now += 100
}

// work does the tasks that the window has now, and reports whether there were any.
func (w *week) work() bool {
	files, err := w.state.LiveFiles(cluster.OneWindow(0))
	if err = cmp.Or(err, w.state.OpenFiles(files)); err != nil {
		w.t.Fatal(err)
	}
	w.window.plan(files, w.policy)
	for _, t := range w.window.waiting {
		w.run(t)
		w.window.done(t)
	}
	return len(w.window.waiting) > 0
}

func (w *week) run(t *task) {
	entry := &state.Compact{Job: w.apply(&state.Begin{}), PieceOf: t.names}
	bySeries := make([]manifest.RunInfo, len(w.rates))
	for _, f := range t.files {
		entry.Inputs = append(entry.Inputs, f.Ref.ID)
		for id := f.FirstSeries; id <= f.LastSeries; id++ {
			if start, ok := f.Start(id); ok {
				run := &bySeries[id]
				if run.Count == 0 {
					run.First = start
				}
				count := w.rates[id] * uint32((f.Last+1-start)/100)
				*run = manifest.RunInfo{Series: id, Count: run.Count + count, First: min(run.First, start), Last: max(run.Last, f.Last)}
			}
		}
	}
	var runs []manifest.RunInfo
	for id, run := range bySeries {
		if run.Count == 0 {
			continue
		}
		if run.Count != w.rates[id]*uint32((run.Last+1-run.First)/100) {
			w.t.Fatalf("the run of series %d in [%d, %d] interleaves with another", id, run.First, run.Last)
		}
		runs = append(runs, run)
	}
	points, cut := pointsOf(t.files), uint32(0)
	if t.kind == split {
		w.copied, cut = w.copied+points, t.cut
	} else {
		w.merged += points
	}
	w.largest, entry.Files = max(w.largest, points), w.build(entry.Job, runs, cut)
	w.apply(entry)
	w.apply(&state.Tidy{Floor: w.index})
}

func (w *week) runsPerSeries() float64 { return float64(w.state.LiveRuns()) / float64(len(w.rates)) }

// Seals go on while a long merge does, and leaders come and go.
func TestAWeekIsMergedInShortJobs(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWeek(t, rng, 1000, 10_000)
		for range 400 {
			w.seal()
			for steps := 0; steps < 12 && w.work(); steps++ {
				if seed > 0 && rng.IntN(20) == 0 {
					w.window.resumed = false
				}
			}
			if w.runsPerSeries() > 2*MaxRuns {
				t.Fatalf("seed %d: series have %.1f runs", seed, w.runsPerSeries())
			}
		}
		for w.policy.quiet, w.policy.written = true, false; w.work(); {
			if w.merged > 100*w.stored {
				t.Fatalf("seed %d: merging does not end", seed)
			}
		}
		merged, copied := float64(w.merged)/float64(w.stored), float64(w.copied)/float64(w.stored)
		t.Logf("seed %d: %.2f runs a series; a point was merged %.2f times and copied %.2f; the largest job had %d of %d points",
			seed, w.runsPerSeries(), merged, copied, w.largest, w.stored)
		if w.runsPerSeries() > 2 || merged > 6 || copied > 1.5 || w.largest > 2*w.policy.piecePoints() {
			t.Errorf("seed %d: that is too much", seed)
		}
	}
}
