package upkeep

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// This says when a survey is made, and runs its job. span_rule.go says what it chooses.

const (
	// mostWaiting bounds the memory of plans that wait for a lane.
	mostWaiting = 2
	// After mostFailures in a row, a widest span holds back none of its windows, and rests for failedRest.
	mostFailures, failedRest = 3, time.Minute
)

// widest is one of the widest spans that has slices.
type widest struct {
	window // runs its job; its id is the span of that
	span   cluster.Span
	seen   uint64 // the latest version of any of its windows
	empty  bool   // all its slices have gone
	clues

	changedAt time.Duration // when clues.added did
	calm      uint64        // the slices up to this one have had no successors for a while, or have waited long enough
	busySince time.Duration // when the first slice after those came
	impatient bool          // all slices count as calm until a survey finds no work

	cleared   uint64  // the slices up to this one lie where they should
	unraced   uint64  // the clues.raced that needs no more work
	working   bool    // its last survey found a job
	starved   bool    // the holders have no space for that job
	confined  bool    // see survey
	witnessed uint64  // the latest slices beside it that it has been reopened for
	started   []*file // the inputs of its last job
	failures  int
}

// spanGrounds is all that a survey depends on, besides the slices and the time.
type spanGrounds struct {
	enabled      bool
	members      int
	offloadAfter int64
	leastKeep    int64
	keeps        uint64 // a hash
}

type spans struct {
	all     []*widest // by span
	grounds spanGrounds
	rule    spanRule
	lookAt  time.Duration
	due     atomic.Pointer[map[cluster.FileID]bool] // the slices that may be merged soon
}

func (sp *spans) search(window int64) (at int, found bool) {
	span := cluster.SpanAround(window, cluster.WidestSpan)
	return slices.BinarySearchFunc(sp.all, span, func(w *widest, span cluster.Span) int { return cluster.CompareSpans(w.span, span) })
}

func (sp *spans) find(window int64) *widest {
	if at, found := sp.search(window); found {
		return sp.all[at]
	}
	return nil
}

func (sp *spans) add(window int64) *widest {
	at, found := sp.search(window)
	if !found {
		sp.all = slices.Insert(sp.all, at, &widest{span: cluster.SpanAround(window, cluster.WidestSpan)})
	}
	return sp.all[at]
}

func (sp *spans) beside(w *widest) (others []*widest) {
	for _, window := range []int64{w.span.First - 1, w.span.Last() + 1} {
		if other := sp.find(window); other != nil {
			others = append(others, other)
		}
	}
	return others
}

// beyond returns the others that are not beside w, the nearest first.
func (sp *spans) beyond(w *widest) []*widest {
	distance := func(other *widest) int64 { return max(other.span.First-w.span.First, w.span.First-other.span.First) }
	others := slices.DeleteFunc(slices.Clone(sp.all), func(other *widest) bool { return distance(other) <= cluster.WidestSpan })
	slices.SortStableFunc(others, func(a, b *widest) int { return cmp.Compare(distance(a), distance(b)) })
	return others
}

// busySince returns when a span that has only just got slices was last quiet. It inherits the wait of those that they came from.
func (sp *spans) busySince(span cluster.Span, now time.Duration) time.Duration {
	if w := sp.find(span.First); w != nil && w.impatient {
		return w.busySince
	}
	return now
}

// reopen has a span surveyed again, though it has no new points.
func (w *widest) reopen() { w.stale, w.cleared = true, 0 }

func (w *widest) pending() bool {
	return len(w.suspects) > 0 && (w.working || w.cleared < w.clues.added)
}

func (w *widest) holdsBackWindows() bool { return w.pending() && w.failures < mostFailures }

// observeSpans follows observe. It marks the widest spans whose clues may no longer hold.
func (s *Scheduler) observeSpans() {
	sp, l, now := &s.spans, s.Layout(), s.Runtime.Now()
	if !l.Has(cluster.Version7) {
		return
	}
	before, wall := sp.rule, s.Runtime.Wall().UnixNano()
	sp.rule = spanRule{
		sliceNanos: l.SliceNanos, now: cluster.WindowOf(wall, l.SliceNanos), offloaded: math.MinInt64,
		runPoints: min(mostSpanPoints, int64(s.FilePoints)), jobPoints: policy{filePoints: int64(s.FilePoints)}.blockPoints(),
		keepNanos: s.state.KeepNanos, holders: func(window int64) []cluster.NodeID { return l.Holders.Of(s.group, window) },
	}
	grounds := sp.grounds
	grounds.enabled, grounds.members, grounds.offloadAfter = true, min(placement.Members(l.Topology), 2*cluster.Copies), -1
	if l.Offload != nil && l.Offload.To != 0 {
		grounds.offloadAfter = l.Offload.After
		sp.rule.offloaded = cluster.WindowOf(wall-l.Offload.After+l.SliceNanos/8, l.SliceNanos)
	}
	if now >= sp.lookAt {
		sp.lookAt = now + s.QuietAfter
		grounds.leastKeep, grounds.keeps = keepsOf(s.state.Rules())
	}
	if grounds != sp.grounds || sp.rule.sliceNanos != before.sliceNanos {
		sp.grounds = grounds
		for _, span := range s.state.WidestSpans() {
			sp.add(span.First).reopen()
		}
	}
	if sp.rule.now != before.now || sp.rule.offloaded != before.offloaded {
		for _, w := range sp.all {
			if w.starved || w.span.First <= sp.rule.now && !before.ripe(w.span) {
				w.reopen()
			}
		}
	}
	for _, window := range s.windows {
		if w := sp.add(window.id.First); window.version > w.seen {
			w.seen, w.stale = window.version, w.stale || sp.rule.matters(window.id)
		}
	}
	for _, w := range sp.all { // a job that waits for space must not keep others from being planned, as they may free some
		if w.starved || len(w.waiting) > 0 && w.waiting[0].kind == finish {
			if w.starved = !s.hasSpace(w.id); w.starved {
				w.waiting = nil
			}
		}
	}
}

func keepsOf(rules []state.Rule) (least int64, hash uint64) {
	for _, rule := range rules {
		if rule.KeepNanos != 0 && (least == 0 || rule.KeepNanos < least) {
			least = rule.KeepNanos
		}
		hash = hash*31 + uint64(rule.KeepNanos) + uint64(len(rule.Selector)) + 1
	}
	return least, hash
}

// awaitsSurvey reports whether a window's slices may be about to leave it. It then does only what cannot wait, and stays
// unsettled, so that they are neither shelved nor offloaded.
func (s *Scheduler) awaitsSurvey(window *window) bool {
	w := s.spans.find(window.id.First)
	if w == nil || !w.holdsBackWindows() || !s.spans.rule.matters(window.id) {
		return false
	}
	return w.working || window.added > w.cleared && !window.overdue
}

// clashes reports whether a task has a slice that another is rewriting.
func (s *Scheduler) clashes(t *task) bool {
	for i := range s.lanes {
		running := s.lanes[i].task
		if running == nil || t.respan == nil && running.respan == nil {
			continue
		}
		for _, f := range running.files {
			if slices.ContainsFunc(t.files, func(own *file) bool { return own.Ref.ID == f.Ref.ID }) {
				return true
			}
		}
	}
	return false
}

// updateCalm follows the time.
func (s *Scheduler) updateCalm(w *widest) {
	now := s.Runtime.Now()
	w.impatient = w.impatient || w.calm < w.clues.added && now-w.busySince >= s.patience()
	if w.impatient || now-w.changedAt >= s.quietAfter(false, s.Layout().Gathering()) {
		w.calm = w.clues.added
	}
}

// eachDueSurvey yields the widest spans that need one now, the latest first.
func (s *Scheduler) eachDueSurvey(yield func(*widest) bool) {
	waiting, occupied := 0, func(w *widest) bool { return len(w.waiting)+len(w.running) > 0 }
	for _, w := range slices.Backward(s.spans.all) {
		if len(w.suspects) == 0 {
			continue
		}
		s.updateCalm(w)
		urgent := w.raced > w.unraced
		due := urgent || waiting < mostWaiting && !w.starved && (w.working || w.calm > w.cleared)
		// A job counts on what lies beside its span.
		if due && !occupied(w) && s.Runtime.Now() >= w.planAt && !slices.ContainsFunc(s.spans.beside(w), occupied) && !yield(w) {
			return
		}
		waiting += len(w.waiting)
	}
}

// spansDue reports whether readClues or dispatchSpans has work.
func (s *Scheduler) spansDue() bool {
	for range s.eachDueSurvey {
		return true
	}
	return slices.ContainsFunc(s.spans.all, func(w *widest) bool {
		return w.stale || len(w.waiting) > 0 && s.laneFor(&w.window, w.waiting[0]) != nil
	})
}

// readClues must come before the windows are planned.
func (s *Scheduler) readClues() {
	sp, now := &s.spans, s.Runtime.Now()
	if !slices.ContainsFunc(sp.all, func(w *widest) bool { return w.stale }) {
		return
	}
	for _, w := range sp.all {
		if !w.stale {
			continue
		}
		files, wasPending := s.state.SlicesWithin(w.span), w.pending()
		found := sp.rule.cluesIn(files, sp.grounds.leastKeep)
		if found.added > w.clues.added {
			w.changedAt = now
			if w.clues.added <= w.calm || len(w.suspects) == 0 {
				w.busySince = now
			}
		}
		w.stale, w.clues, w.waiting, w.starved = false, found, nil, false
		if len(w.running) == 0 {
			w.countFailure(files, now)
		}
		if len(found.suspects) == 0 {
			w.working, w.impatient = false, false
		}
		if wasPending && !w.pending() || w.failures >= mostFailures {
			s.replanWindows(w)
		}
		w.empty = len(files) == 0
	}
	sp.all = slices.DeleteFunc(sp.all, func(w *widest) bool { return w.empty && len(w.running) == 0 })
	s.publishDue()
}

// countFailure looks whether the job that was started last has replaced its inputs.
func (w *widest) countFailure(files []*file, now time.Duration) {
	if w.started == nil {
		return
	}
	w.failures++
	if !slices.ContainsFunc(files, func(f *file) bool { return f.Ref.ID == w.started[0].Ref.ID }) {
		w.failures = 0
	}
	if w.started = nil; w.failures >= mostFailures {
		w.planAt = now + failedRest
	}
}

func (s *Scheduler) replanWindows(w *widest) {
	for _, window := range s.windows {
		if w.span.Has(window.id.First) {
			window.stale = true
		}
	}
	s.Wake.Notify()
}

func (s *Scheduler) publishDue() {
	due := map[cluster.FileID]bool{}
	for _, w := range s.spans.all {
		if w.holdsBackWindows() {
			for _, id := range w.suspects {
				due[id] = true
			}
		}
	}
	s.spans.due.Store(&due)
}

// mayRespan reports whether a slice may soon be merged into another span. Any goroutine may call it.
func (s *Scheduler) mayRespan(id cluster.FileID) bool {
	due := s.spans.due.Load()
	return due != nil && (*due)[id]
}

// dispatchSpans makes the surveys that are due, until a time, and starts the jobs that may run.
func (s *Scheduler) dispatchSpans(ctx context.Context, until time.Duration) {
	surveyed := false
	for w := range s.eachDueSurvey {
		if surveyed && s.Runtime.Now() >= until {
			break
		}
		surveyed = true
		if err := s.survey(w); err != nil {
			w.planAt, w.failures = s.Runtime.Now()+planRetry, w.failures+1
			s.replanWindows(w)
			s.Log.Debug("a span cannot be surveyed yet", "group", s.group, "window", w.span.First, "error", err)
		}
	}
	if surveyed {
		s.publishDue()
	}
	s.startSpans(ctx, func(*task) bool { return true })
}

// startSpans offers some of the jobs that wait.
func (s *Scheduler) startSpans(ctx context.Context, wanted func(*task) bool) {
	for _, w := range slices.Backward(s.spans.all) {
		if len(w.waiting) == 0 || !wanted(w.waiting[0]) {
			continue
		}
		t := w.waiting[0]
		if s.offer(ctx, &w.window, t); len(w.running) > 0 {
			w.started = t.files
		}
	}
}

func (s *Scheduler) survey(w *widest) error {
	files := s.state.SlicesWithin(w.span)
	var (
		beside []*file
		failed error
	)
	defer func() { state.CloseFiles(slices.Concat(files, beside)) }()
	if err := s.state.OpenFiles(files); err != nil {
		return err
	}
	rule := s.spans.rule
	rule.calm = w.calm
	sv := survey{spanRule: &rule, span: w.span, slices: withRuns(files), beside: func() []spanned {
		if beside == nil && failed == nil {
			for _, other := range s.spans.beside(w) {
				beside = append(beside, s.state.SlicesWithin(other.span)...)
			}
			failed = s.state.OpenFiles(beside)
		}
		if failed != nil {
			return nil
		}
		return withRuns(beside)
	}}
	sv.hasSpace = s.hasSpace
	sv.beyond = func(yield func([]spanned) bool) {
		for _, other := range s.spans.beyond(w) {
			far := s.state.SlicesWithin(other.span)
			failed = cmp.Or(failed, s.state.OpenFiles(far))
			more := failed == nil && yield(withRuns(far))
			if state.CloseFiles(far); !more {
				return
			}
		}
	}
	job := sv.next()
	if failed != nil {
		return failed
	}
	if w.working = job != nil; job == nil || !job.urgent {
		w.unraced = w.raced
	}
	if job == nil {
		s.clear(w, sv.confined)
		return nil
	}
	t := &task{kind: finish, tiers: true, frees: job.frees, respan: job.plan(rule.sliceNanos)}
	if job.urgent {
		t.kind = merge
	} else if job.frees {
		t.kind = purge
	}
	for _, f := range job.inputs {
		t.files = append(t.files, f.file)
	}
	if w.holdsBackWindows() { // else they would settle again, and each would undo the other for as long as the job waits
		s.state.Unsettle(t.files)
	}
	w.id, w.waiting = job.span, []*task{t}
	return nil
}

// clear notes that a survey has found no work.
func (s *Scheduler) clear(w *widest, confined bool) {
	for _, other := range s.spans.beside(w) {
		if other.confined && other.witnessed < w.calm {
			other.witnessed = w.calm
			other.reopen()
		}
	}
	w.cleared, w.confined, w.failures, w.impatient = w.calm, confined, 0, false
	s.replanWindows(w)
}

func withRuns(files []*file) []spanned {
	all := make([]spanned, len(files))
	for i, f := range files {
		all[i] = spanned{f, func(yield func(manifest.RunInfo) bool) {
			for _, shared := range f.Runs() {
				for series := range shared.EachSeries {
					if !yield(manifest.RunInfo{Series: series, Count: shared.Count, First: shared.First, Last: shared.Last}) {
						return
					}
				}
			}
		}}
	}
	return all
}

// merges returns one for each route.
func (p *spanPlan) merges(st *state.State) (merges []*manifest.Merge, _ error) {
	for _, r := range p.routes {
		m, err := st.MergeOf(r.inputs)
		if err != nil {
			return nil, err
		}
		m.Series = slices.DeleteFunc(m.Series, func(of manifest.MergeSeries) bool { return p.lengths[of.Series] != r.length })
		m.Window, m.Span, m.Clip = r.into.Pivot(), r.into.Stored(), r.clip
		merges = append(merges, m)
	}
	return merges, nil
}
