package upkeep

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// noWindow stands for the window that is being written, if none is.
const noWindow = math.MaxInt64

// ErrStale is the end of a merge whose inputs or job have gone meanwhile.
var ErrStale = errors.New("the merge is stale")

// Merger does some merges of so many points as one job, which replaces all their inputs.
type Merger func(ctx context.Context, merges []Merge, points int64) error

// Scheduler keeps one group's files in shape while this node leads it. Due and Dispatch are called one at a time.
type Scheduler struct {
	*Node
	group cluster.GroupID
	state *state.State
	merge Merger

	term    uint64
	windows []*window // by ID
	newest  int64
	written atomic.Int64 // the newest window until it is quiet, and then noWindow
	started int          // counts tasks

	// The first lane is for tasks that others should not wait for. The rest are for those in no hurry, of which
	// a node with dashboards to spare runs one. Windows have different holders, each of which runs one at a time.
	// The last is for tasks that read offloaded slices, so that a slow store holds up no other.
	lanes  [5]lane
	purges purges
	spans  spans

	lookAt     time.Duration // when to look again for files that lack something
	seen, aged uint64        // the log index at the last look, and at the one before
	seenFormat int           // the windows with slices that it outdates have been unsettled
}

// lane runs one task at a time.
type lane struct {
	window *window
	task   *task
	ended  atomic.Bool
	err    error

	retryAt, backoff time.Duration
	mergeFailed      bool // its last task
}

// Schedule returns the scheduler of a group.
func (n *Node) Schedule(group cluster.GroupID, st *state.State, merge Merger) *Scheduler {
	s := &Scheduler{Node: n, group: group, state: st, merge: merge}
	s.written.Store(noWindow)
	return s
}

// Due reports whether Dispatch has work. It is quick.
func (s *Scheduler) Due() bool {
	for i := range s.lanes {
		s.collect(&s.lanes[i])
	}
	s.observeFormat()
	s.observe()
	s.observeSpans()
	return s.spansDue() || slices.ContainsFunc(s.windows, func(w *window) bool {
		return w.planDue(s.Runtime.Now()) || slices.ContainsFunc(w.waiting, func(t *task) bool { return s.laneFor(w, t) != nil })
	})
}

// Dispatch plans the windows that have changed, and starts what may run. It does not wait for that.
func (s *Scheduler) Dispatch(ctx context.Context) {
	type offer struct {
		*window
		*task
	}
	var offers []offer
	until := s.Runtime.Now() + planTime
	s.readClues()
	for _, w := range slices.Backward(s.windows) { // the latest is charted most
		if now := s.Runtime.Now(); w.planDue(now) && now < until {
			s.plan(w)
		}
		if w.stale {
			continue
		}
		for _, t := range w.waiting {
			offers = append(offers, offer{w, t})
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int {
		if a.kind == finish || a.kind != b.kind {
			return cmp.Compare(a.kind, b.kind)
		}
		return cmp.Compare(a.served, b.served)
	})
	if s.lanes[0].mergeFailed { // it may lack the space that only a purge can free
		for _, o := range offers {
			if o.kind == purge {
				s.offer(ctx, o.window, o.task)
			}
		}
		s.startSpans(ctx, func(t *task) bool { return t.kind == purge })
	}
	for _, o := range offers {
		s.offer(ctx, o.window, o.task)
	}
	s.dispatchSpans(ctx, until)
}

// offer starts a task if it still waits, and may run.
func (s *Scheduler) offer(ctx context.Context, w *window, t *task) {
	if !slices.Contains(w.waiting, t) {
		return
	}
	if l := s.laneFor(w, t); l != nil {
		s.start(ctx, l, w, t)
	}
}

// laneFor returns nil if a task must wait.
func (s *Scheduler) laneFor(w *window, t *task) *lane {
	if s.clashes(t) {
		return nil
	}
	prompt, unhurried := s.lanes[:1], s.lanes[1:4]
	if t.readsStore() {
		if !s.hasSpace(w.id) { // its files take space until they are offloaded too
			return nil
		}
		prompt, unhurried = s.lanes[4:], s.lanes[4:]
	}
	if s.paced(t) && !s.Background.Ready(t.pace()) {
		return nil
	}
	if s.rationed(t) && !s.mayRewrite(t) {
		return nil
	}
	switch t.kind {
	case merge:
		if t.tiers && pointsOf(t.files) >= int64(s.FilePoints) && s.idle() { // so that a load's windows get their tiers side by side
			return cmp.Or(s.free(unhurried), s.free(prompt))
		}
		return s.free(prompt)
	case purge:
		return s.free(prompt)
	case finish:
		if !s.hasSpace(w.id) {
			return nil
		}
	}
	return s.free(unhurried)
}

// hasSpace reports whether a span's holders can take files that free nothing.
func (s *Scheduler) hasSpace(span cluster.Span) bool {
	return s.Space.Check(s.Layout().Holders.Of(s.group, span.Pivot()), space.Tight) == nil
}

// paced reports whether a task takes the node's turns to rewrite. One delete can touch every file, and so can an upgrade.
func (s *Scheduler) paced(t *task) bool { return t.kind == purge || t.kind == finish && !s.idle() }

// pace returns whose turns a paced task takes.
func (t *task) pace() pace.Kind {
	if t.readsStore() {
		return pace.RewriteOffloaded
	}
	return pace.Rewrite
}

// free returns one of some lanes that can be used now. A node that is not idle uses no second.
func (s *Scheduler) free(lanes []lane) (free *lane) {
	for i := range lanes {
		if l := &lanes[i]; l.task == nil && s.Runtime.Now() >= l.retryAt {
			free = l
		} else if !s.idle() {
			return nil
		}
	}
	return free
}

func (s *Scheduler) start(ctx context.Context, l *lane, w *window, t *task) {
	var endTurn func()
	if s.paced(t) {
		endTurn = s.Background.Turn(t.pace())
		if endTurn == nil {
			return
		}
	}
	s.started++
	w.served, w.running = s.started, append(w.running, t)
	w.waiting = slices.DeleteFunc(w.waiting, func(other *task) bool { return other == t })
	l.window, l.task = w, t
	s.Runtime.Go(func() {
		l.err = s.run(ctx, t, l != &s.lanes[0])
		l.ended.Store(true)
		if endTurn != nil {
			endTurn()
			_ = s.Background.Spend(ctx, t.pace(), pace.Step{}) // until the next turn can begin
		}
		s.Wake.Notify()
	})
}

func (s *Scheduler) run(ctx context.Context, t *task, unhurried bool) error {
	merges, err := s.mergesOf(t)
	if err != nil {
		return err
	}
	var striped []Merge
	for _, m := range merges {
		m.Sift, m.Long, m.Gainless = t.tiers, unhurried, !t.frees
		if unhurried && s.idle() && !s.loading() {
			m.Cores = s.Cores / 2 // the others are for live writes
		}
		striped = append(striped, byStripe(s.Layout(), m, t.files, int64(s.FilePoints))...)
	}
	return s.merge(ctx, striped, pointsOf(t.files))
}

func (s *Scheduler) mergesOf(t *task) ([]*manifest.Merge, error) {
	if t.respan != nil {
		return t.respan.merges(s.state)
	}
	m, err := s.state.MergeOf(t.files)
	if err != nil {
		return nil, err
	}
	m.Own = s.Layout().Has(cluster.Version7) && t.isCheap()
	m.Cuts = t.allCuts(int64(s.FilePoints))
	if len(t.cuts) > 0 {
		m.Cut = t.cuts[0]
	}
	return []*manifest.Merge{m}, nil
}

// collect frees a lane whose task has ended.
func (s *Scheduler) collect(l *lane) {
	if !l.ended.Swap(false) {
		return
	}
	w, t, err := l.window, l.task, l.err
	l.window, l.task, l.mergeFailed = nil, nil, err != nil && t.kind == merge
	w.stale, w.running = true, slices.DeleteFunc(w.running, func(other *task) bool { return other == t })
	if err != nil {
		l.backoff = min(max(2*l.backoff, 250*time.Millisecond), 5*time.Second)
		l.retryAt = s.Runtime.Now() + l.backoff
		if !errors.Is(err, ErrStale) && !errors.Is(err, state.ErrGone) && !cluster.Is(err, cluster.NotLeader) {
			s.Log.Warn("upkeep failed and will be tried again", "group", s.group, "step", "compact", "error", err)
		}
		return
	}
	if s.rationed(t) {
		s.purges.note(s.state, pointsOf(t.files), int64(s.FilePoints))
	}
	l.backoff = 0
}

// UnfinishedBytes returns the size of the files that are due to be rewritten for their own sake, or merged into other spans.
func (s *Scheduler) UnfinishedBytes() (bytes int64) {
	format := Format(s.Layout().Topology)
	for _, f := range s.state.Files() {
		if lacks(&f, f.Window == s.written.Load(), format) || f.Live && s.mayRespan(f.Ref.ID) {
			bytes += f.Ref.Size
		}
	}
	return bytes
}
