package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

// lane is what rounds remember of one kind of steps: the live ones, or those of changed points, of the backlog, or of failures.
type lane struct {
	order      order
	names      map[series.Device][]string // if not nil, its only series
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
func (l *lane) passed(batch []job, rejected map[series.Device]rejection, now time.Duration) {
	for _, j := range batch {
		b := l.setbacks[j.device]
		b.err, b.at, b.isPartial, b.most = rejected[j.device].err, now, true, min(2*l.mostWith(j.device), batchSeries)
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

// step does a batch within a limit, and notes in the lane how each of its devices has fared.
func (r *round) step(ctx context.Context, l *lane, batch []job, limit time.Duration, do func(context.Context, []job) error) error {
	began := r.Runtime.Now()
	ctx, cancel := r.Runtime.WithTimeout(ctx, limit*time.Duration(1+l.setbacks[batch[0].device].timeouts))
	defer cancel()
	try := func(ctx context.Context, batch []job) (err error) {
		defer r.contain(&err)
		if err := do(ctx, batch); err != nil {
			return err
		}
		return r.rejected[""].err // of a result that names no source
	}
	r.rejected = nil
	err := try(ctx, batch)
	if err != nil && !errors.Is(err, errDivided) && len(batch) == 1 && r.Store != nil && !r.unsure {
		if ctx.Err() == nil {
			err = r.tryApart(ctx, batch[0], err, try)
		} else if l.setbacks[batch[0].device].timeouts == mostTimeouts {
			r.reject(result{source: batch[0]}, err)
			err = nil
		}
	}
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
