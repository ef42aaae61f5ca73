package upkeep

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// window is a span that may need work. One of several windows is old, and is kept like any old window.
type window struct {
	id      cluster.Span
	version uint64        // of the state's list
	added   uint64        // the last entry that brought it points
	addedAt time.Duration // when that was seen
	quiet   bool
	quietAt time.Duration // when it last had had no points for a while, or was first seen
	overdue bool          // it counts as quiet, since steady late points would otherwise keep it from the store for ever
	served  int           // when it last had a task, by Scheduler.started

	stale   bool          // it must be planned again
	planAt  time.Duration // but not before this, as its runs could not be fetched
	lacking bool          // it has files that are not yet due to be finished
	waiting []*task       // at most a piece, and one other
	running []*task
}

const (
	planRetry = 10 * time.Second
	// planTime is how long plans may keep tasks from starting, as when each waits for a manifest.
	planTime = time.Second
)

func (w *window) planDue(now time.Duration) bool { return w.stale && now >= w.planAt }

// observe follows the state's list of windows, and marks those whose plans may no longer hold.
func (s *Scheduler) observe() {
	now, stats := s.Runtime.Now(), s.state.Stats()
	look := now >= s.lookAt
	if look {
		s.lookAt, s.aged, s.seen = now+2*s.QuietAfter, s.seen, stats.Applied
	}
	ids, versions := s.state.Unsettled()
	if len(ids) > 0 {
		s.newest = s.state.NewestWindow(cluster.WindowOf(s.Present(), s.Layout().SliceNanos))
	}
	if s.Layout().Offloads(s.newest, s.Runtime.Wall().UnixNano()) { // it is history, and must settle first
		s.newest = noWindow
	}
	windows, written := make([]*window, len(ids)), int64(noWindow)
	for i, id := range ids {
		w, newest := &window{id: id, addedAt: now, quietAt: s.spans.busySince(id, now)}, id == cluster.OneWindow(s.newest)
		if at, known := slices.BinarySearchFunc(s.windows, id, (*window).compare); known {
			w = s.windows[at]
		}
		if stats.Term != s.term { // another leader may have merged its layers
			w.stale = true
		}
		// Each round of a change of label adds to every window. Only one that is to leave the disks is merged in between.
		leaves := s.Layout().Offloads(id.Last(), s.Runtime.Wall().UnixNano())
		quiet := now-w.addedAt >= s.quietAfter(newest, s.Layout().Gathering() && !leaves)
		if quiet {
			w.quietAt = now
		}
		w.overdue = leaves && now-w.quietAt >= s.patience()+s.SealAge
		quiet = quiet || w.overdue
		w.stale = w.stale || w.version != versions[id] || w.quiet != quiet || look && (w.lacking || w.quiet)
		w.version, w.quiet, windows[i] = versions[id], quiet, w
		if newest && !quiet {
			written = id.First
		}
	}
	s.windows, s.term = windows, stats.Term
	s.written.Store(written)
}

func (w *window) compare(id cluster.Span) int { return cluster.CompareSpans(w.id, id) }

// plan finds a window's next tasks, and takes it off the state's list if it will need none.
func (s *Scheduler) plan(w *window) {
	files, err := s.state.LiveFiles(w.id)
	if err == nil && len(layersOf(files)) > 1 { // a single layer needs no runs, so a restart reads few manifests
		err = s.state.OpenFiles(files)
		defer state.CloseFiles(files)
	}
	if err != nil {
		w.planAt = s.Runtime.Now() + planRetry
		s.Log.Debug("a window cannot be planned yet", "group", s.group, "window", w.id, "error", err)
		return
	}
	for _, f := range files {
		if f.Added > w.added {
			w.added, w.addedAt, w.quiet = f.Added, s.Runtime.Now(), w.overdue
		}
	}
	newest := w.id == cluster.OneWindow(s.newest)
	waits := s.awaitsSurvey(w)
	p := policy{
		filePoints: int64(s.FilePoints), quiet: w.quiet && !waits, written: newest && !w.quiet, mayFinish: (w.quiet || newest) && !waits,
		aged: s.aged, clock: clockOf(s.group, s.Layout().SliceNanos), format: s.formatFor(files),
	}
	lately := s.Runtime.Wall().UnixNano() - p.clock.lengths[1] // so that its last seals meet the clock too
	p.present = w.id.First >= cluster.WindowOf(lately, s.Layout().SliceNanos)
	w.plan(files, p)
	for _, t := range w.waiting {
		t.frees = slices.ContainsFunc(files, wasteful)
	}
	if p.quiet && !w.lacking && len(w.waiting)+len(w.running) == 0 {
		s.state.Settle(w.id, w.version)
	}
}

func (w *window) plan(files []*file, p policy) {
	w.stale, w.waiting = false, nil
	w.lacking = slices.ContainsFunc(files, func(f *file) bool { return lacks(&f.FileInfo, p.written, p.format) })
	t := p.plan(newerThan(w.running, files))
	if t == nil {
		return
	}
	w.waiting = []*task{t}
	if t.kind != piece {
		return
	}
	// A piece may wait long for its turn, and newer layers must not pile up meanwhile.
	if next := p.plan(newerThan(w.waiting, files)); next != nil {
		w.waiting = append(w.waiting, next)
	}
}

// newerThan returns the files of the layers that came after all that some tasks work on.
func newerThan(tasks []*task, files []*file) []*file {
	var taken uint64
	for _, t := range tasks {
		taken = max(taken, t.through)
		for _, f := range t.files {
			taken = max(taken, f.Added)
		}
	}
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.Added <= taken })
}
