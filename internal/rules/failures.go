package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

const (
	// retryEvery is how often the series that have failed are tried again.
	retryEvery = 15 * time.Second
	// mostHeld is how long points wait for a rule that cannot run or cannot handle them, if its owner is no admin.
	mostHeld = 7 * 24 * time.Hour
)

var errBug = errors.New("a bug, which the node's log describes")

// contain, when deferred, turns a panic into an error. Marks outlast a node, so the same panic would end each new leader in turn.
func (s *Service) contain(err *error) {
	if s.Bug == nil {
		return
	}
	if thrown := recover(); thrown != nil {
		s.Bug(fmt.Errorf("%v", thrown), debug.Stack())
		*err = fmt.Errorf("%w: %v", errBug, thrown)
	}
}

// seriesError is a failure of one series, or of all that the rule reads on a device.
type seriesError struct {
	source series.Series
	error
}

func failureOf(j job, err error) error {
	e := seriesError{series.Series{Device: j.device}, err}
	if len(j.names) == 1 {
		e.source.Name = series.Field(j.names[0])
	}
	return e
}

// Error keeps room for the cause within a rule's reason.
func (e seriesError) Error() string {
	short := func(text string, most int) string {
		if cut := fmt.Sprintf("%.*s", most, text); cut != text {
			return cut + "..."
		}
		return text
	}
	name := series.Series{Name: short(e.source.Name, 64), Device: e.source.Device}.String()
	return short(strings.Replace(name, `{"",`, "{", 1), 300) + ": " + e.error.Error()
}

func (e seriesError) Unwrap() error { return e.error }

// rejection is the series of a device whose results a step has not stored.
type rejection struct {
	names []string
	err   error // of the first
}

// reject notes that a result cannot be stored. Its step goes on with the others.
func (r *round) reject(res result, err error) {
	if r.rejected == nil {
		r.rejected = map[series.Device]rejection{}
	}
	earlier := r.rejected[res.source.device]
	r.rejected[res.source.device] = rejection{append(earlier.names, res.source.names...), cmp.Or(earlier.err, failureOf(res.source, err))}
}

// tryApart follows statistics that have failed on one device. It rejects the series that fail by themselves, unless the fault
// seems to be the cluster's.
func (r *round) tryApart(ctx context.Context, j job, failure error, do func(context.Context, []job) error) error {
	const mostAhead = 4 // failures that may pass, beyond the successes
	passing, stored := 0, 0
	for i := range j.names {
		one, err := job{j.Span, j.device, j.names[i : i+1]}, failure
		if len(j.names) > 1 {
			err = do(ctx, []job{one})
		}
		if err == nil {
			stored++
			continue
		}
		if !errors.Is(err, errBug) && !cluster.Is(err, cluster.OverBudget) && !cluster.Is(err, cluster.BadRequest) {
			passing++
		}
		if r.reject(result{source: one}, err); r.unsure || ctx.Err() != nil || passing > stored+mostAhead {
			return failure
		}
	}
	if stored == 0 && (passing > 0 || len(j.names) == 0) {
		return failure
	}
	return nil
}

// setAside has the series that a step has rejected in a job go on as a failure, so that the job is done for the others.
// It reports whether that is so. An alert has one result for all its series.
func (r *round) setAside(l *lane, j job) bool {
	names := slices.Compact(slices.Sorted(slices.Values(r.rejected[j.device].names)))
	if r.Store == nil || !r.spec.IsCurrent() || len(names) == 0 || l == &r.task.failed && len(names) == len(j.names) {
		return false
	}
	failure := rule.Failure{Device: j.device, Spans: []rule.Span{j.Span}}
	for _, name := range names {
		failure.Series = append(failure.Series, rule.FailedSeries{Name: name})
	}
	r.report.Failed = append(r.report.Failed, failure)
	r.task.failed.note(j.device, l.setbacks[j.device])
	return true
}

// retryFailed tries the series again that have been set aside.
func (r *round) retryFailed(ctx context.Context, deadline time.Duration) {
	l := &r.task.failed
	if r.Runtime.Now() < l.restsUntil {
		return
	}
	var marks []rule.Mark
	l.names = map[series.Device][]string{}
	for _, f := range slices.Concat(r.watch.Failed, r.report.Failed) {
		for _, span := range f.Spans {
			marks = append(marks, rule.Mark{Device: f.Device, Span: span})
		}
		for _, s := range f.Series {
			l.names[f.Device] = append(l.names[f.Device], s.Name)
		}
		l.names[f.Device] = slices.Compact(slices.Sorted(slices.Values(l.names[f.Device])))
	}
	r.sweep(ctx, r.recalling, l, rule.MarksOf(marks).List(), r.horizon, deadline, r.olderStatistics, &r.report.Mended)
	if l.wasted > 0 {
		l.restsUntil = max(l.restsUntil, r.Runtime.Now()+retryEvery)
	}
}

// noteStopped stores since when the statistics of those who are no admins cannot run, and has them lapse in time. A suspension
// is not their owners' doing, and does not count. It reports whether the rules have changed.
func (s *Service) noteStopped(ctx context.Context, w home.Watcher, c *catalog) (bool, error) {
	isStopped := func(p *program, now time.Time) bool {
		err := s.obstacle(c, p, now)
		return p.Store != nil && p.spec.IsCurrent() && !p.Owner.Admin && !p.Deleted && !p.Lapsed && err != nil && !errors.Is(err, errSuspended)
	}
	wasStopped := func(p *program) bool { return p.Stopped != 0 && !p.Deleted && !p.Lapsed }
	if s.isIdle() || !slices.ContainsFunc(c.programs, func(p *program) bool { return wasStopped(p) || isStopped(p, s.Runtime.Wall()) }) {
		return false, nil
	}
	now, err := w.Now(ctx)
	if err != nil {
		return false, err
	}
	var changed []rule.Rule
	for _, p := range c.programs {
		r := p.Rule
		switch stopped := isStopped(p, time.Unix(0, now)); {
		case stopped && (r.Stopped == 0 || now-r.Stopped > int64(mostHeld)):
			r.Stopped, r.Lapsed = cmp.Or(r.Stopped, now), r.Stopped != 0
			changed = append(changed, r)
		case !stopped && wasStopped(p): // its owner has the scope again, and the next stop gets a week of its own
			r.Stopped = 0
			changed = append(changed, r)
		}
	}
	if len(changed) == 0 {
		return false, nil
	}
	_, _ = s.save(ctx, c, changed, nil) // expiry goes on for the other rules, and the next one tries again
	return true, nil
}
