package rules

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// The size of a step of a round. A chart may have to wait for one.
const (
	batchSeries  = 512
	batchPoints  = 2 << 20
	namesAtOnce  = 4096      // in a listing, or a replacement
	batchWindows = 128 << 10 // of all its series together
	// roundTime is how long a round goes on with older times, before it reports.
	roundTime = time.Second
)

// job is a span of one device to evaluate.
type job struct {
	rule.Span
	device series.Device
	names  []string // of the series that the rule reads there
}

// round evaluates one rule on a group's devices: first their newest times, then what has changed, and then history.
type round struct {
	evaluator
	group    *group
	task     *task
	now      int64 // by the group's clocks, when it began
	liveFrom int64
	inDoubt  bool // see doubtTime

	watch      rule.Watch // as the round's Advance left it
	report     rule.Report
	devices    int // on which an alert was evaluated
	unfinished bool
	unsure     bool // a write has failed

	recalled map[series.Device]bool      // see recallAlerts
	rejected map[series.Device]rejection // in the step at hand
}

func (r *round) run(ctx context.Context) (err error) {
	defer r.contain(&err)
	if r.watch = r.group.State.Watch(r.Name); r.watch.Spec.ID != r.spec.ID || r.watch.Horizon != r.horizon {
		return nil
	}
	r.report.Round = r.watch.Round
	if r.Store != nil && r.spec.IsCurrent() && !r.Owner.Admin {
		r.report.LapsedBefore = r.now - int64(mostHeld)
	}
	r.outages, _ = r.group.State.Outages()
	if r.Deleted {
		return r.retire(ctx)
	}
	var unclosed error
	if r.Store != nil {
		unclosed = r.closeAlerts(ctx)
	}
	r.noteSilent(r.watch.Holdings)
	r.handOver(ctx)
	live, older, history := r.liveStatistics, r.olderStatistics, r.historyStatistics
	if r.Alert != nil {
		live, older, history = r.liveAlerts, r.changedAlerts, r.olderAlerts
	}
	t := r.task
	if due := (rule.Span{From: r.watch.Due, To: r.horizon}); r.inDoubt && r.Store != nil && t.storedInDoubt == due {
		r.report.LiveFrom = r.horizon
	} else if err = live(ctx); err == nil {
		r.report.Live, t.storedInDoubt = true, due
	}
	deadline := r.Runtime.Now() + roundTime
	r.sweep(ctx, r.storing, &t.changes, r.takenToSweep(), r.report.LiveFrom, deadline, older, &r.report.Done)
	if !r.unfinished && !r.inDoubt && (r.report.Live || !r.mustRecall()) {
		r.sweep(ctx, r.recalling, &t.history, r.watch.Backlog, r.historyEnd(), deadline, history, &r.report.Cleared)
	}
	if !r.unfinished && !r.inDoubt && r.report.Live {
		r.sweep(ctx, r.recalling, &t.silences, r.watch.Silences, r.horizon, deadline, r.compareSilences, &r.report.Compared)
	}
	if !r.unfinished && !r.inDoubt {
		r.retryFailed(ctx, deadline)
	}
	err = cmp.Or(t.failed.failure(), t.changes.failure(), t.history.failure(), t.silences.failure(), err, unclosed)
	isLeft := r.unfinished || len(r.report.Added) > 0 || r.report.HandedOver == handedAtOnce
	r.unfinished = isLeft && (err == nil || len(r.report.Done)+len(r.report.Cleared)+len(r.report.Mended)+len(r.report.Compared) > 0)
	return err
}

// historyEnd returns the time before which the backlog is worked on. On full disks, the oldest statistics go first, as each
// week of them lets points expire.
func (r *round) historyEnd() int64 {
	if r.Store == nil || len(r.watch.Backlog) == 0 || !r.group.RefusesWrites() {
		return r.horizon
	}
	oldest := r.horizon
	for _, m := range r.watch.Backlog {
		if r.task.history.setbacks[m.Device].err == nil {
			oldest = min(oldest, m.Span.From)
		}
	}
	if oldest == r.horizon { // all have failed, perhaps for lack of space
		oldest = slices.MinFunc(r.watch.Backlog, func(a, b rule.Mark) int { return cmp.Compare(a.Span.From, b.Span.From) }).Span.From
	}
	return min(r.horizon, rule.Shift(oldest, int64(7*24*time.Hour)))
}

// mayBeStored reports whether the times that are due may have results already, which no mark tells of.
func (r *round) mayBeStored() bool { return r.inDoubt || r.watch.Due < r.watch.Reached }

func (r *round) jobOf(device series.Device, span rule.Span) job {
	names := r.group.State.WatchedNames(r.Name, device)
	for _, v := range r.recordedValues([]series.Device{device}) { // whose series may have left the index
		if !slices.Contains(names, v.Series.Name) {
			names = append(names, v.Series.Name)
		}
	}
	return job{span, device, names}
}

// inBatches does the live jobs a few at a time, each batch in a turn. If they are many, it spreads them evenly over so long.
// It fails unless each is done, or has failed by itself and is put off.
func (r *round) inBatches(ctx context.Context, turns sched.Semaphore, marks []rule.Mark, spread time.Duration, do func(context.Context, []job) error) (failure error) {
	l := &r.task.live
	l.begin(marks)
	for end := r.Runtime.Now() + spread; len(marks) > 0; {
		batch, rest := r.nextBatch(l, marks, func(first, all rule.Span) bool { return all.Length()/2 <= first.Length()+uint64(liveSpan) })
		own := marks[:len(batch):len(batch)]
		marks = rest
		if b := l.setbacks[batch[0].device]; b.err != nil && !b.isPartial && l.wasted > roundTime {
			if b.most > 1 || len(batch) > 1 {
				return b.err
			}
			r.putOff(batch[0], b)
			continue
		}
		if left := (end - r.Runtime.Now()) * time.Duration(len(batch)) / time.Duration(len(batch)+len(rest)); left > 0 && len(rest) > 0 {
			// Groups that begin together drift apart.
			if err := sched.Sleep(ctx, r.Runtime, time.Duration(r.Runtime.Rand()%uint64(2*min(left, tick)))); err != nil {
				return err
			}
		}
		if err := turns.Acquire(ctx, r.Runtime); err != nil {
			return err
		}
		err := r.step(ctx, l, batch, 2*callLimit, do)
		turns.Release()
		switch {
		case err != nil && (r.unsure || ctx.Err() != nil || r.group.lease() <= 0):
			if failure = cmp.Or(failure, err); l.wasted > roundTime {
				return failure
			}
		case err != nil && len(batch) > 1:
			r.retract(batch)
			marks = append(slices.Clip(marks), own...)
		default:
			for _, j := range batch {
				if b := l.setbacks[j.device]; b.err != nil {
					r.putOff(j, b)
				}
			}
		}
	}
	return failure
}

// putOff moves a live job that has failed to the backlog, so that the time which is due can go on.
func (r *round) putOff(j job, b setback) {
	r.report.Added = append(r.report.Added, rule.Mark{Device: j.device, Span: j.Span})
	r.task.history.note(j.device, b)
	if r.Alert == nil || b.isPartial {
		return
	}
	delete(r.task.screen.devices, j.device)
	own := func(h rule.Holding) bool { return h.Device == j.device }
	if at := slices.IndexFunc(r.watch.Holdings, own); at >= 0 && !slices.ContainsFunc(r.report.Holdings, own) && !slices.Contains(r.report.Released, j.device) {
		h := r.watch.Holdings[at]
		h.Stale = true // nobody has seen whether it went on
		r.report.Holdings = append(r.report.Holdings, h)
	}
}

// retract takes what a batch has found of alerts out of the report, as it will be found again.
func (r *round) retract(batch []job) {
	has := map[series.Device]bool{}
	for _, j := range batch {
		has[j.device] = true
	}
	r.report.Holdings = slices.DeleteFunc(r.report.Holdings, func(h rule.Holding) bool { return has[h.Device] })
	r.report.Released = slices.DeleteFunc(r.report.Released, func(d series.Device) bool { return has[d] })
	r.report.Ended = slices.DeleteFunc(r.report.Ended, func(e rule.Ended) bool { return has[e.Device] })
}

// awaitTurn reports whether one has come within the time of a round.
func (r *round) awaitTurn(ctx context.Context, turns sched.Semaphore) bool {
	ctx, cancel := r.Runtime.WithTimeout(ctx, roundTime)
	defer cancel()
	return turns.Acquire(ctx, r.Runtime) == nil
}

// nextBatch takes the first marks that suit the first of all, each of another device.
func (r *round) nextBatch(l *lane, marks []rule.Mark, suits func(first, all rule.Span) bool) (batch []job, rest []rule.Mark) {
	all, count, most, seen := marks[0].Span, 0, batchSeries, map[series.Device]bool{}
	for _, m := range marks {
		all, most = all.Hull(m.Span), min(most, l.mostWith(m.Device))
		if count >= batchSeries || len(batch) >= most || seen[m.Device] || !suits(marks[0].Span, all) {
			break
		}
		j := r.jobOf(m.Device, m.Span)
		if l.names != nil {
			j.names = l.names[m.Device]
		}
		batch, count, seen[m.Device] = append(batch, j), count+max(1, len(j.names)), true
	}
	return batch, marks[len(batch):]
}

// sweep evaluates what marks have before some time, in their order, until a deadline. It lists the steps that are done.
// The others stay marked, and the lane has why.
func (r *round) sweep(ctx context.Context, turns sched.Semaphore, l *lane, marks []rule.Mark, before int64, deadline time.Duration,
	do func(context.Context, []job) error, done *[]rule.Mark,
) {
	if r.Runtime.Now() < l.restsUntil {
		return
	}
	var queue []rule.Mark
	for _, m := range marks {
		if m.Span.To = min(m.Span.To, before); !m.Span.Empty() {
			queue = append(queue, rule.Mark{Device: m.Device, Span: r.wholeWindows(m.Span)})
		}
	}
	l.order.sort(queue)
	l.begin(queue)
	var halves [][]job
	for stepped := false; len(queue)+len(halves) > 0 && l.wasted <= roundTime; {
		if r.unfinished = stepped && r.Runtime.Now() > deadline || ctx.Err() != nil || !r.awaitTurn(ctx, turns); r.unfinished {
			break
		}
		var batch []job
		if n := len(halves) - 1; n >= 0 {
			batch, halves = halves[n], halves[:n]
		} else {
			batch, queue = r.nextBatch(l, queue, func(first, all rule.Span) bool { return all.Length()/2 <= first.Length()/4*3+near })
			l.order.served(batch)
		}
		began, doneBefore := r.Runtime.Now(), len(*done)
		parts, err := r.stepOrDivide(ctx, l, batch, do)
		turns.Release()
		for _, j := range batch {
			if m := (rule.Mark{Device: j.device, Span: j.Span}); err != nil && len(batch) > 1 {
				queue = append(queue, m)
			} else if err == nil && parts == nil && (l.setbacks[j.device].err == nil || r.setAside(l, j)) {
				*done = append(*done, m)
			}
		}
		if err == nil && parts == nil && len(*done) == doneBefore { // all were rejected
			l.waste(r.Runtime.Now() - began)
		}
		halves, stepped = append(halves, parts...), stepped || parts == nil
	}
	// Older times that cannot be read, as in a store that hangs, must not hold up every round.
	l.restsUntil = r.Runtime.Now() + 2*l.wasted
}

// stepOrDivide does a batch, or returns its halves if it is too large.
func (r *round) stepOrDivide(ctx context.Context, l *lane, batch []job, do func(context.Context, []job) error) (halves [][]job, _ error) {
	if longest := l.setbacks[batch[0].device].longest; len(batch) == 1 && longest > 0 && batch[0].Length() > longest {
		if halves = r.halveInTime(batch[0]); halves != nil {
			return halves, nil
		}
	}
	isSized := false // tryApart does parts of it
	err := r.step(ctx, l, batch, callLimit, func(ctx context.Context, batch []job) (err error) {
		if !isSized {
			isSized = true
			if halves, err = r.divide(ctx, batch); halves != nil {
				return errDivided
			} else if err != nil {
				return err
			}
		}
		return do(ctx, batch)
	})
	return halves, err
}

func (e *evaluator) wholeWindows(span rule.Span) rule.Span {
	windows := chart.Windows{Every: max(1, e.spec.Every)}
	first, _ := windows.Of(span.From)
	_, last := windows.Of(span.To - 1)
	return rule.Including(first, last)
}

// divide returns the halves of a batch that has too many points for one step, the later one last. Otherwise it returns nil.
func (e *evaluator) divide(ctx context.Context, batch []job) ([][]job, error) {
	all, count := hull(batch), int64(len(seriesOf(batch)))
	halves := e.halveInTime(job{all, batch[0].device, batch[0].names})
	if half := len(batch) / 2; half > 0 && (halves != nil || e.Store == nil) {
		halves = [][]job{batch[:half], batch[half:]}
	}
	all = rule.Span{From: rule.Shift(all.From, -e.margin()), To: min(rule.Shift(all.To, e.margin()), max(all.To, e.horizon))}
	if halves == nil || all.Length()/uint64(time.Second) <= uint64(batchWindows/max(1, count)) {
		return nil, nil
	}
	points, err := e.count(ctx, seriesOf(batch), all)
	if err != nil {
		return nil, err
	}
	windows := chart.Windows{Every: max(1, e.spec.Every)}
	if points <= batchPoints && (e.Store == nil || min(points, count*windows.Touched(all.From, all.To-1, points)) <= batchWindows) {
		return nil, nil
	}
	return halves, nil
}

// margin is how much a step reads on each side of its span.
func (e *evaluator) margin() int64 {
	if e.Alert == nil || e.Alert.IsSilence() {
		return 0
	}
	return 2 * e.Alert.For
}

// halveInTime returns nil if the halves of a job would read about as much as the whole.
func (e *evaluator) halveInTime(j job) [][]job {
	windows := chart.Windows{Every: max(1, e.spec.Every)}
	middle, _ := windows.Of(j.From + int64(j.Length()/2))
	if middle <= j.From || j.Length() <= uint64(e.margin()) {
		return nil
	}
	earlier, later := j, j
	earlier.To, later.From = middle, middle
	return [][]job{{earlier}, {later}}
}

func hull(batch []job) rule.Span {
	all := batch[0].Span
	for _, j := range batch {
		all = all.Hull(j.Span)
	}
	return all
}

func seriesOf(batch []job) (all []series.Series) {
	for _, j := range batch {
		for _, name := range j.names {
			all = append(all, series.Series{Name: name, Device: j.device})
		}
	}
	return all
}
