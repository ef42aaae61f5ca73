package rules

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// tick is how often alerts are evaluated, and marksEvery how often statistics follow changed points.
	tick       = 2 * time.Second
	marksEvery = 4 * time.Second
	// An alert on more devices of a group is evaluated half as often, which halves its cost.
	manyDevices = 64
	// liveSpan is how far back an alert's changed points are evaluated together with its new ones.
	liveSpan = 5 * time.Minute
	// mostGrace is how long statistics wait for a window's last points. Later ones cost a replacement.
	mostGrace = 15 * time.Second
	// mostSpread is how long a large group then takes for them. All at once, they would keep charts waiting.
	mostSpread = 30 * time.Second
	callLimit  = 5 * time.Second

	// A leader writes results only for so long after its group has taken an entry of its own. Until doubtTime after a
	// change of leader, or after a write that failed, such a write may still land. So no mark is cleared before then.
	writeLease = 12 * time.Second
	doubtTime  = writeLease + 3*time.Second
)

// group is a node's work on one home group, for one term. It logs the steps of all rules together, and runs each rule's round apart.
type group struct {
	*Service
	home.Watcher
	term      uint64
	wakeGroup sched.Signal
	confirmed atomic.Int64 // the Runtime.Now at which its last good entry began

	lastTick time.Duration
	lastGood int64 // the time in its last entry, if writes have worked since the one before
	outage   int64 // when they last did, otherwise

	lock  locks.Mutex[group]
	tasks map[string]*task
	err   error // of the last entry
}

// task is a rule in one group.
type task struct {
	id               uint64
	running, sending bool
	report           *rule.Report // of its last round, until that is logged
	sent             []rule.Ended // likewise
	nextRound        time.Duration
	doubtUntil       time.Duration
	err, notifyErr   error
	notified         notified
	isDear           bool // it has manyDevices, so it skips every other tick
	isBehind         bool // its last round left work

	// Only its rounds use these.
	screen                 *screen
	live, changes, history lane
	failed, silences       lane
	handed                 handed
	renames                renames
	readers                readers
	storedInDoubt          rule.Span // the due time that was last evaluated, which stays due while the group is in doubt
	lookBack               int64     // if not zero, the longest step of findStarts
}

func newGroup(s *Service, w home.Watcher, term uint64) *group {
	g := &group{Service: s, Watcher: w, term: term, wakeGroup: sched.NewSignal(), tasks: map[string]*task{}, lastTick: -tick}
	now := s.Runtime.Now()
	g.confirmed.Store(int64(now - writeLease))
	for _, sum := range w.State.Watches() {
		if t := g.task(&sum); sum.Due < sum.Horizon || sum.Taken+sum.Backlog+sum.Given > 0 {
			t.doubtUntil = now + doubtTime
		}
	}
	return g
}

// lease returns for how much longer the leader may write results and send alerts.
func (g *group) lease() time.Duration {
	return time.Duration(g.confirmed.Load()) + writeLease - g.Runtime.Now()
}

// task needs the lock. A rule that has changed keeps its task, so that its rounds never overlap.
func (g *group) task(sum *state.WatchSummary) *task {
	t := g.tasks[sum.Spec.Name]
	if t == nil {
		t = new(task)
		g.tasks[sum.Spec.Name] = t
	}
	if t.id != sum.Spec.ID && !t.running {
		t.id, t.report, t.err, t.nextRound = sum.Spec.ID, nil, nil, 0
		t.live, t.changes, t.history, t.failed, t.silences, t.storedInDoubt = lane{}, lane{}, lane{}, lane{}, lane{}, rule.Span{}
	}
	return t
}

func (g *group) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if g.Group == 0 {
		g.Runtime.Go(func() { g.noteAdoptions(ctx) })
	}
	for ctx.Err() == nil {
		if term, err := g.Term(); err != nil || term != g.term {
			return
		}
		brief, cancel := g.Runtime.WithTimeout(ctx, callLimit)
		begun, err := g.step(brief)
		cancel()
		g.lock.Lock()
		g.err = err
		g.lock.Unlock()
		for _, r := range begun {
			g.Runtime.Go(func() { g.finish(r, r.run(ctx)) })
		}
		g.notify(ctx)
		_ = g.Runtime.Wait(ctx, g.wakeGroup, sched.Beat(g.Runtime, tick/2))
	}
}

// step logs what rounds have ended and which begin, and returns the latter.
func (g *group) step(ctx context.Context) (begun []*round, err error) {
	c, began := g.catalog.Load(), g.Runtime.Now()
	if err := g.logWatches(ctx, g.Watcher, c); err != nil {
		return nil, err
	}
	watches := g.State.Watches()
	isTick := began/tick != g.lastTick/tick
	if !g.hasWork(c, watches, isTick) {
		return nil, nil
	}
	entry := new(state.Evaluate)
	if entry.Now, err = g.NowNear(ctx, g.reached(watches)); err == nil {
		g.lastTick, begun = began, g.plan(entry, c, watches, isTick)
		entry.Outage = g.outageBefore(entry.Now, began, c)
		err = g.Commit(ctx, entry)
	}
	g.noteEntry(entry, begun, err)
	if err != nil {
		return nil, err
	}
	g.confirmed.Store(int64(began))
	return begun, nil
}

// reached returns a time that has passed, whatever the clocks say now.
func (g *group) reached(watches []state.WatchSummary) int64 {
	if g.lastGood != 0 {
		return g.lastGood + int64(g.Runtime.Now()) - g.confirmed.Load()
	}
	latest := int64(math.MinInt64)
	for _, sum := range watches {
		latest = max(latest, sum.Horizon)
	}
	return latest
}

// wall returns this node's time, or the group's if that is later.
func (g *group) wall(watches []state.WatchSummary) int64 {
	return max(g.Runtime.Wall().UnixNano(), g.reached(watches))
}

// hasWork spares a group with only statistics its entries, while no window ends and no old point changes.
func (g *group) hasWork(c *catalog, watches []state.WatchSummary, isTick bool) bool {
	g.lock.Lock()
	defer g.lock.Unlock()
	maps.DeleteFunc(g.tasks, func(name string, t *task) bool {
		return !t.running && !t.sending && !slices.ContainsFunc(watches, func(sum state.WatchSummary) bool { return sum.Spec.Name == name })
	})
	now := g.wall(watches)
	return slices.ContainsFunc(watches, func(sum state.WatchSummary) bool {
		t := g.task(&sum)
		return t.report != nil || len(t.sent) > 0 || isTick && (t.running || sum.Spec.Every == 0) || g.isDue(c, t, &sum, now, isTick)
	})
}

// isDue reports whether a rule's next round should begin at some time.
func (g *group) isDue(c *catalog, t *task, sum *state.WatchSummary, now int64, isTick bool) bool {
	p := c.named(sum.Spec.Name)
	if t.running || p == nil || p.spec.ID != sum.Spec.ID || !p.Deleted && g.obstacle(c, p, time.Unix(0, now)) != nil {
		return false
	}
	rested, behind := g.Runtime.Now() >= t.nextRound, sum.Round == 0 || sum.Taken+sum.Backlog+sum.Failed > 0
	if sum.Spec.Every == 0 {
		if sum.Round == 0 && g.Runtime.Now() < c.knownSince[p.Name]+alertsLease {
			return false
		}
		return isTick && (!t.isDear || now-sum.Horizon > int64(3*tick/2) || now < sum.Horizon) || rested && behind
	}
	return rested && (behind || sum.Fresh+sum.Given+sum.Open > 0 || sum.Due < sum.Horizon) || isTick && p.advance(now).Horizon != sum.Horizon
}

// advance returns the beginning of a round at some time.
func (p *program) advance(now int64) *rule.Advance {
	spec := &p.spec
	if p.longestHold() > 0 {
		return &rule.Advance{LiveFrom: now - int64(mostLate), Horizon: now}
	} else if spec.Every == 0 {
		return &rule.Advance{LiveFrom: now - int64(liveSpan), Horizon: now}
	}
	windows := chart.Windows{Every: spec.Every}
	horizon, _ := windows.Of(now - graceOf(spec.Every))
	liveFrom, _ := windows.Of(horizon - int64(3*tick))
	return &rule.Advance{LiveFrom: liveFrom, Horizon: horizon}
}

func graceOf(every int64) int64 { return min(every/4, int64(mostGrace)) }

func (g *group) plan(entry *state.Evaluate, c *catalog, watches []state.WatchSummary, isTick bool) (begun []*round) {
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, sum := range watches {
		t := g.task(&sum)
		step := rule.Step{Name: sum.Spec.Name, ID: t.id, Sent: t.sent, Report: t.report}
		if (t.report == nil || isTick) && g.isDue(c, t, &sum, entry.Now, isTick) {
			step.Advance = c.named(sum.Spec.Name).advance(entry.Now)
			r := &round{group: g, task: t, now: entry.Now, liveFrom: step.Advance.LiveFrom, inDoubt: g.Runtime.Now() < t.doubtUntil}
			r.evaluator = evaluator{Service: g.Service, program: c.named(sum.Spec.Name), horizon: step.Advance.Horizon}
			begun = append(begun, r)
		}
		if step.Report != nil || step.Advance != nil || len(step.Sent) > 0 {
			entry.Steps, t.report, t.sent = append(entry.Steps, step), nil, nil
		}
	}
	return begun
}

// outageBefore returns the time up to now in which writes may have been refused. An entry of the leader takes all that a write does,
// so that is any time in which those have not come through promptly.
func (g *group) outageBefore(now int64, began time.Duration, c *catalog) rule.Span {
	_, beat := g.State.Outages()
	from := g.outage
	switch {
	case beat == 0: // as after a restore, the cluster may not have been there since the rules were made
		from = math.MaxInt64
		for _, p := range c.programs {
			if p.Alert != nil && !p.Deleted {
				from = min(from, p.Changed)
			}
		}
	case g.lastGood == 0 && from == 0: // the last entry of the former leader may have been late
		from = beat - int64(tick)
	case from == 0 && (began-time.Duration(g.confirmed.Load()) > 2*tick || g.RefusesWrites()):
		from = g.lastGood
	case from == 0:
		return rule.Span{}
	}
	return rule.Span{From: from, To: now}
}

// noteEntry follows a try to log one. If that failed, the rounds that it reported on are simply done again.
func (g *group) noteEntry(entry *state.Evaluate, begun []*round, err error) {
	if err != nil {
		if g.outage == 0 && !entry.Outage.Empty() {
			g.outage = entry.Outage.From
		} else if g.outage == 0 {
			g.outage = g.lastGood
		}
		return
	}
	g.lastGood, g.outage = entry.Now, 0
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, r := range begun {
		r.task.running = true
	}
}

func (g *group) finish(r *round, err error) {
	g.lock.Lock()
	defer g.lock.Unlock()
	t, now := r.task, g.Runtime.Now()
	if err != nil && t.err == nil {
		g.Log.Warn("a rule cannot be evaluated, and will be tried again", "rule", r.Name, "group", g.Group, "error", err)
	}
	if r.unsure {
		t.doubtUntil = now + doubtTime
	}
	if r.inDoubt || r.unsure { // what is done waits in the backlog to be checked, so that the next leader goes on with the rest
		r.report.Added = append(r.report.Added, r.report.Done...)
		r.report.Live, r.report.Cleared, r.report.Mended, r.report.Compared = false, nil, nil, nil
	}
	t.running, t.report, t.err, t.nextRound = false, &r.report, err, now+marksEvery
	t.isDear, t.isBehind = r.devices > manyDevices, r.unfinished
	switch {
	case r.unfinished && !r.unsure:
		t.nextRound = now
	case r.inDoubt || r.unsure:
		t.nextRound = min(t.nextRound, t.doubtUntil)
	}
	g.wakeGroup.Notify()
}
