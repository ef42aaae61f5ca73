package worker

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// preloadedFiles is how many slices a call preloads at once.
const preloadedFiles = 256

// preload reads a call's offloaded slices side by side: each one's directory, and then the short runs of all its tasks.
// Left to the tasks, that takes many small requests in turn, and only for the few files whose chunks are open.
type preload struct {
	turn *turn
	done []chan struct{} // for each of the call's files; nil if it is not preloaded
}

func (p *preload) Place() (admission.Flow, time.Duration) { return p.turn.flow, p.turn.born }
func (p *preload) Park(wait func() error) error           { return wait() }
func (p *preload) Bill(disk time.Duration)                { p.turn.disk.Add(int64(disk)) }

// startPreload returns the function that ends it.
func (call *workCall) startPreload(ctx context.Context) (stop func()) {
	if call.drawing != nil || !cluster.AnyOffloaded(call.Files) {
		return func() {}
	}
	w, p := call.worker, &call.preload
	p.turn, p.done = call.turn, make([]chan struct{}, len(call.Files))
	var files []uint32
	series := make([][]slice.Wanted, len(call.Files))
	for i := range call.Tasks {
		t := &call.Tasks[i]
		wanted := slice.Wanted{ID: t.ID, First: t.First, Last: t.Last}
		if t.First > t.Last {
			wanted.First, wanted.Last = math.MinInt64, math.MaxInt64
		} else if call.spec.OnlyCounts(t.Question) {
			wanted.Last = t.First
		}
		for _, file := range call.Runs[call.runsAt[i]:call.runsAt[i+1]] {
			if ref := &call.Files[file]; t.Stored || !ref.Offloaded() || w.cfg.Caches.Runs.Find(ref, t.ID) != nil {
				continue
			}
			if series[file] = append(series[file], wanted); p.done[file] == nil {
				files, p.done[file] = append(files, file), make(chan struct{})
			}
		}
	}
	ctx, stop = w.rt.WithTimeout(ctx, time.Minute)
	w.rt.Go(func() {
		_ = sched.Each(w.rt, len(files), preloadedFiles, func(k int) error {
			file := files[k]
			defer close(p.done[file])
			slices.SortFunc(series[file], func(a, b slice.Wanted) int { return cmp.Compare(a.ID, b.ID) })
			_ = w.cfg.Store.ReadFor(ctx, p, call.Files[file:file+1], func(opened []*slice.File) (err error) { // the tasks meet any error again
				defer w.contain(&err)
				return opened[0].ReadShortRuns(series[file])
			})
			return nil
		})
	})
	return stop
}

// await returns once some files are preloaded, or ctx has ended.
func (p *preload) await(ctx context.Context, files []uint32) {
	for i := 0; i < len(files) && p.done != nil; i++ {
		if done := p.done[files[i]]; done != nil {
			_ = p.turn.rt.Wait(ctx, done, sched.Forever)
		}
	}
}
