package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A failure belongs to the devices of its step, and to no others. They go last, in ever smaller steps, until the one at fault
// fails alone. That one stays marked, and the rule's state names it.

const (
	// leastWaste is what a failed step counts for, however quick. It bounds how many a round makes.
	leastWaste = roundTime / 32
	// A device that times out alone gets its limit once more each time, up to this often.
	mostTimeouts = 6
)

// errDivided ends a step that has neither failed nor been done.
var errDivided = errors.New("the step was divided")

// lane is what rounds remember of one kind of steps: the live ones, those of changed points, or those of the backlog.
type lane struct {
	order      order
	setbacks   map[series.Device]setback
	wasted     time.Duration // on failed steps, in this round
	restsUntil time.Duration
}

// setback is what follows from a device's failed steps. It wears off as others succeed.
type setback struct {
	err       error         // of its last step
	at        time.Duration // when that ended
	isPartial bool          // only some results could not be stored
	most      int           // devices in a step with it
	longest   uint64        // the span of a step, if not zero
	timeouts  int
}

// begin forgets the devices that have no marks, and puts those that have failed last. Of these, the smaller steps come later,
// and otherwise the latest failures.
func (l *lane) begin(marks []rule.Mark) {
	if l.wasted = 0; len(l.setbacks) == 0 {
		return
	}
	kept := map[series.Device]setback{}
	for _, m := range marks {
		if b, has := l.setbacks[m.Device]; has {
			kept[m.Device] = b
		}
	}
	l.setbacks = kept
	rank := func(m rule.Mark) (int, time.Duration) {
		if b := kept[m.Device]; b.err != nil {
			return 1 + batchSeries - b.most, b.at
		}
		return 0, 0
	}
	slices.SortStableFunc(marks, func(a, b rule.Mark) int {
		first, firstAt := rank(a)
		second, secondAt := rank(b)
		return cmp.Or(cmp.Compare(first, second), cmp.Compare(firstAt, secondAt))
	})
}

func (l *lane) mostWith(device series.Device) int {
	return cmp.Or(l.setbacks[device].most, batchSeries)
}

func (l *lane) waste(took time.Duration) { l.wasted += max(took, leastWaste) }

func (l *lane) note(device series.Device, b setback) {
	if l.setbacks == nil {
		l.setbacks = map[series.Device]setback{}
	}
	l.setbacks[device] = b
}

// failed follows a step that ended in an error.
func (l *lane) failed(batch []job, err error, timedOut bool, now time.Duration) {
	for _, j := range batch {
		b := l.setbacks[j.device]
		b.err, b.at, b.isPartial, b.most = err, now, false, (len(batch)+1)/2
		if timedOut { // each try is dear
			b.most = (len(batch) + 7) / 8
		}
		if len(batch) == 1 {
			b.err = failureOf(j, err)
		}
		if len(batch) == 1 && timedOut {
			b.longest, b.timeouts = max(1, j.Length()/4), min(b.timeouts+1, mostTimeouts)
		}
		l.note(j.device, b)
	}
}

// passed follows a step that has stored all but the rejected results.
func (l *lane) passed(batch []job, rejected map[series.Device]error, now time.Duration) {
	for _, j := range batch {
		b := l.setbacks[j.device]
		b.err, b.at, b.isPartial, b.most = rejected[j.device], now, true, min(2*l.mostWith(j.device), batchSeries)
		if b.err == nil && b.most == batchSeries {
			delete(l.setbacks, j.device)
		} else {
			l.note(j.device, b)
		}
	}
}

// failure returns why the lane's marks stay, or nil. It names a series if any is known to be at fault.
func (l *lane) failure() error {
	var (
		first error
		named []error
	)
	for _, device := range slices.Sorted(maps.Keys(l.setbacks)) {
		err := l.setbacks[device].err
		if _, isNamed := errors.AsType[seriesError](err); isNamed {
			named = append(named, err)
		}
		first = cmp.Or(first, err)
	}
	switch len(named) {
	case 0:
		return first
	case 1:
		return named[0]
	}
	return fmt.Errorf("%d devices fail, such as %w", len(named), named[0])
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
	return short(series.Series{Name: short(e.source.Name, 64), Device: e.source.Device}.String(), 300) + ": " + e.error.Error()
}

func (e seriesError) Unwrap() error { return e.error }

// step does a batch within a limit, and notes in the lane how each of its devices has fared.
func (r *round) step(ctx context.Context, l *lane, batch []job, limit time.Duration, do func(context.Context, []job) error) error {
	began := r.Runtime.Now()
	ctx, cancel := r.Runtime.WithTimeout(ctx, limit*time.Duration(1+l.setbacks[batch[0].device].timeouts))
	defer cancel()
	r.rejected = nil
	err := func() (err error) {
		defer r.contain(&err)
		if err := do(ctx, batch); err != nil {
			return err
		}
		return r.rejected[""] // of a result that names no source
	}()
	now := r.Runtime.Now()
	switch {
	case errors.Is(err, errDivided):
		return nil
	case err != nil:
		l.failed(batch, err, ctx.Err() != nil, now)
		l.waste(now - began)
	default:
		l.passed(batch, r.rejected, now)
	}
	return err
}

// reject notes that a result cannot be stored. Its step goes on with the others, and its device stays marked.
func (r *round) reject(res result, err error) {
	if r.rejected == nil {
		r.rejected = map[series.Device]error{}
	}
	r.rejected[res.source.device] = cmp.Or(r.rejected[res.source.device], failureOf(res.source, err))
}

// contain, when deferred, turns a panic into an error. Marks outlast a node, so the same panic would end each new leader in turn.
func (s *Service) contain(err *error) {
	if s.Bug == nil {
		return
	}
	if thrown := recover(); thrown != nil {
		s.Bug(fmt.Errorf("%v", thrown), debug.Stack())
		*err = fmt.Errorf("a bug, which the node's log describes: %v", thrown)
	}
}
