package worker

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
)

// The inputs of a span may lie on different nodes, as a turbine's and a mast's do. The worker then borrows just the runs that it
// lacks, where the store would fetch their whole files.
const mostBorrowedBytes = 16 << 20 // of one run

// runAt names a run by its series, and by an index in wire.ScanRequest.Files.
type runAt struct{ file, id uint32 }

// borrowedRuns lets a call's tasks share the runs that lie elsewhere.
type borrowedRuns struct {
	mu    locks.Mutex[borrowedRuns]
	loans map[runAt]*sharedRun
}

type sharedRun struct {
	uses int           // by tasks that have not ended
	done chan struct{} // nil until a task has begun to fetch it
	kept *cache.Copy   // nil if that failed
}

// expect counts the uses of each run that this node does not hold.
func (b *borrowedRuns) expect(call *scanCall) {
	b.loans = map[runAt]*sharedRun{}
	for i := range call.Tasks {
		for at := range call.runsOf(&call.Tasks[i]) {
			if !slices.Contains(call.Files[at.file].Holders, call.worker.cfg.Net.Self()) {
				b.loans[at] = cmp.Or(b.loans[at], new(sharedRun))
				b.loans[at].uses++
			}
		}
	}
}

func (call *scanCall) runsOf(t *wire.ScanTask) iter.Seq[runAt] {
	return func(yield func(runAt) bool) {
		for source := range call.sourcesOf(t) {
			for _, file := range source.Runs {
				if !yield(runAt{file, source.ID}) {
					return
				}
			}
		}
	}
}

// take returns the loan of a run, or nil if this node holds it. first says that the caller is to fetch it.
func (b *borrowedRuns) take(at runAt) (l *sharedRun, first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l = b.loans[at]; l == nil {
		return nil, false
	}
	if l.uses--; l.uses == 0 {
		delete(b.loans, at)
	}
	if first = l.done == nil; first {
		l.done = make(chan struct{})
	}
	return l, first
}

// withRuns calls f, perhaps more than once, while t.runs has all that the task reads.
func (t *scanTask) withRuns(f func() error) error {
	w := t.worker
	if at, ids := t.atHome(); len(ids) > 0 {
		patience, cancel := w.rt.WithTimeout(t.ctx, catchUpTime)
		defer cancel()
		if err := w.awaitIndex(patience, at); err != nil {
			return err
		}
	}
	var stored []runAt
	var refs []cluster.FileRef
	var kept []*cache.Copy
	places := map[uint32]int{}
	t.runs = map[runAt]slice.Run{}
	for at := range t.call.runsOf(t.ScanTask) {
		l, err := t.borrow(at)
		if err != nil {
			return err
		}
		if l != nil && l.kept != nil {
			t.runs[at], kept = l.kept.Run, append(kept, l.kept)
			continue
		}
		if _, known := places[at.file]; !known {
			places[at.file], refs = len(refs), append(refs, t.call.Files[at.file])
		}
		stored = append(stored, at)
	}
	err := t.readFiles(refs, func(files []*slice.File, _ *rehearser) (err error) {
		for _, at := range stored {
			if t.runs[at], err = files[places[at.file]].Run(at.id); err != nil {
				return fmt.Errorf("file %v: %w", t.call.Files[at.file].ID, err)
			}
		}
		return f()
	})
	if errors.Is(err, slice.ErrDamaged) {
		w.cfg.Caches.Runs.Drop(kept)
	}
	return err
}

// borrow returns the settled loan of a run, or nil if this node holds it.
func (t *scanTask) borrow(at runAt) (*sharedRun, error) {
	l, first := t.call.borrowed.take(at)
	if l == nil {
		return nil, t.ctx.Err()
	}
	if !first {
		return l, t.worker.rt.Wait(t.ctx, l.done, sched.Forever)
	}
	defer close(l.done)
	l.kept = t.worker.copyOf(t.ctx, &t.call.Files[at.file], at.id, mostBorrowedBytes)
	return l, t.ctx.Err()
}
