package rules

import (
	"cmp"
	"context"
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
	liveFrom int64
	inDoubt  bool // see doubtTime

	watch      rule.Watch // as the round's Advance left it
	report     rule.Report
	devices    int // on which an alert was evaluated
	unfinished bool
	unsure     bool // a write has failed
}

func (r *round) run(ctx context.Context) error {
	if r.watch = r.group.State.Watch(r.Name); r.watch.Spec.ID != r.spec.ID || r.watch.Horizon != r.horizon {
		return nil
	}
	r.report.Round = r.watch.Round
	r.outages, _ = r.group.State.Outages()
	if r.Deleted {
		return r.closeAlerts(ctx)
	}
	r.handOver(ctx)
	live, older, history := r.liveStatistics, r.olderStatistics, r.olderStatistics
	if r.Alert != nil {
		live, older, history = r.liveAlerts, r.changedAlerts, r.olderAlerts
	}
	if err := live(ctx); err != nil {
		return err
	}
	r.report.Live = true
	deadline := r.Runtime.Now() + roundTime
	err := r.task.changes.try(ctx, r.Runtime, func(ctx context.Context) error {
		return r.sweep(ctx, r.storing, &r.task.changes.order, r.watch.Taken, r.report.LiveFrom, deadline, older, &r.report.Done)
	})
	if !r.unfinished && !r.inDoubt {
		_ = r.task.history.try(ctx, r.Runtime, func(ctx context.Context) error {
			return r.sweep(ctx, r.recalling, &r.task.history.order, r.watch.Backlog, r.horizon, deadline, history, &r.report.Cleared)
		})
	}
	r.unfinished = r.unfinished || len(r.report.Added) > 0 || r.report.HandedOver == handedAtOnce
	return cmp.Or(err, r.task.history.err)
}

// backoff keeps older times that cannot be read, as in a store that hangs, from holding up every round. After each failure
// the next try comes later, and may take longer.
type backoff struct {
	failures int
	next     time.Duration
	err      error // of the last try
}

func (b *backoff) try(ctx context.Context, rt sched.Runtime, work func(context.Context) error) error {
	const mostFailures = 6
	if rt.Now() < b.next {
		return b.err
	}
	began := rt.Now()
	ctx, cancel := rt.WithTimeout(ctx, time.Duration(1+b.failures)*callLimit)
	defer cancel()
	if b.err = work(ctx); b.err == nil {
		b.failures = max(0, b.failures-1)
	} else {
		b.failures, b.next = min(b.failures+1, mostFailures), rt.Now()+2*(rt.Now()-began)
	}
	return b.err
}

// mayBeStored reports whether the times that are due may have results already, which no mark tells of.
func (r *round) mayBeStored() bool { return r.inDoubt || r.watch.Due < r.watch.Reached }

func (r *round) jobOf(device series.Device, span rule.Span) job {
	return job{span, device, r.group.State.WatchedNames(r.Name, device)}
}

// inBatches does jobs a few at a time, each batch in a turn. If they are many, it spreads them evenly over so long.
func (r *round) inBatches(ctx context.Context, turns sched.Semaphore, marks []rule.Mark, spread time.Duration, do func(context.Context, []job) error) error {
	for end := r.Runtime.Now() + spread; len(marks) > 0; {
		var batch []job
		batch, marks = r.nextBatch(marks, func(rule.Span, rule.Span) bool { return true })
		if rest := (end - r.Runtime.Now()) * time.Duration(len(batch)) / time.Duration(len(batch)+len(marks)); rest > 0 && len(marks) > 0 {
			// Groups that begin together drift apart.
			if err := sched.Sleep(ctx, r.Runtime, time.Duration(r.Runtime.Rand()%uint64(2*min(rest, tick)))); err != nil {
				return err
			}
		}
		if err := turns.Acquire(ctx, r.Runtime); err != nil {
			return err
		}
		err := do(ctx, batch)
		if turns.Release(); err != nil {
			return err
		}
	}
	return nil
}

// awaitTurn reports whether one has come within the time of a round.
func (r *round) awaitTurn(ctx context.Context, turns sched.Semaphore) bool {
	ctx, cancel := r.Runtime.WithTimeout(ctx, roundTime)
	defer cancel()
	return turns.Acquire(ctx, r.Runtime) == nil
}

// nextBatch takes the first marks that suit the first of all, each of another device.
func (r *round) nextBatch(marks []rule.Mark, suits func(first, all rule.Span) bool) (batch []job, rest []rule.Mark) {
	all, count, seen := marks[0].Span, 0, map[series.Device]bool{}
	for _, m := range marks {
		if all = all.Hull(m.Span); count >= batchSeries || seen[m.Device] || !suits(marks[0].Span, all) {
			break
		}
		j := r.jobOf(m.Device, m.Span)
		batch, count, seen[m.Device] = append(batch, j), count+max(1, len(j.names)), true
	}
	return batch, marks[len(batch):]
}

// sweep evaluates what marks have before some time, in their order, until a deadline. It lists the steps
// that are done. After a failure it goes on with other devices.
func (r *round) sweep(ctx context.Context, turns sched.Semaphore, order *order, marks []rule.Mark, before int64, deadline time.Duration,
	do func(context.Context, []job) error, done *[]rule.Mark,
) (failure error) {
	var queue []rule.Mark
	for _, m := range marks {
		if m.Span.To = min(m.Span.To, before); !m.Span.Empty() {
			queue = append(queue, rule.Mark{Device: m.Device, Span: r.wholeWindows(m.Span)})
		}
	}
	order.sort(queue)
	var halves [][]job
	for stepped := false; len(queue)+len(halves) > 0; {
		if r.unfinished = stepped && r.Runtime.Now() > deadline || ctx.Err() != nil || !r.awaitTurn(ctx, turns); r.unfinished {
			break
		}
		var batch []job
		if n := len(halves) - 1; n >= 0 {
			batch, halves = halves[n], halves[:n]
		} else {
			batch, queue = r.nextBatch(queue, func(first, all rule.Span) bool { return all.Length()/2 <= first.Length()/4*3+near })
			order.served(batch)
		}
		parts, err := r.divide(ctx, batch)
		if err == nil && parts == nil {
			err = do(ctx, batch)
		}
		turns.Release()
		for i := 0; i < len(batch) && err == nil && parts == nil; i++ {
			*done = append(*done, rule.Mark{Device: batch[i].device, Span: batch[i].Span})
		}
		halves, failure, stepped = append(halves, parts...), cmp.Or(failure, err), stepped || parts == nil
	}
	if failure == nil && r.unfinished && len(*done) == 0 {
		return ctx.Err() // it has had no time for even one step
	}
	return failure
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
	windows := chart.Windows{Every: max(1, e.spec.Every)}
	middle, _ := windows.Of(all.From + int64(all.Length()/2))
	if middle <= all.From || all.Length()/uint64(time.Second) <= uint64(batchWindows/max(1, count)) {
		return nil, nil
	}
	points, err := e.count(ctx, batch)
	if err != nil {
		return nil, err
	}
	if points <= batchPoints && (e.Store == nil || min(points, count*windows.Touched(all.From, all.To-1, points)) <= batchWindows) {
		return nil, nil
	}
	if half := len(batch) / 2; half > 0 {
		return [][]job{batch[:half], batch[half:]}, nil
	}
	earlier, later := batch[0], batch[0]
	earlier.To, later.From = middle, middle
	return [][]job{{earlier}, {later}}, nil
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
