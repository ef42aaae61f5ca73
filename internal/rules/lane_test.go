package rules

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Steps fail if they have a bad device, in any of three ways, and time out if they have too many devices.
func TestOnlyTheDevicesAtFaultStayMarked(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		marks, bad, most, bugs := rule.Marks{}, map[series.Device]int{}, 1<<rng.IntN(10), 0
		for i := range 1 + rng.IntN(700) {
			device := series.NewDevice(map[string]string{"id": fmt.Sprint(i)})
			if marks.Add(device, rule.Span{From: 10, To: 11}); rng.IntN(100) == 0 {
				bad[device] = 1 + rng.IntN(3)
			}
		}
		clock := &steppedClock{Runtime: sched.Real}
		s := &Service{Config: Config{Runtime: clock, Bug: func(error, []byte) { bugs++ }}}
		r := &round{group: &group{Service: s, Watcher: home.Watcher{State: state.New(0)}}, task: new(task)}
		r.evaluator = evaluator{Service: s, program: &program{Rule: rule.Rule{Alert: new(rule.Alert)}}, horizon: 11}
		do := func(_ context.Context, batch []job) error {
			if len(batch) > most {
				return clock.timeOut()
			}
			for _, j := range batch {
				switch bad[j.device] {
				case 1:
					return errors.New("broken")
				case 2:
					panic("broken")
				case 3:
					r.reject(result{source: j}, errors.New("broken"))
				}
			}
			return nil
		}
		l, turns := &r.task.history, sched.NewSemaphore(1)
		for range 400 {
			var done []rule.Mark
			r.sweep(t.Context(), turns, l, marks.List(), 11, clock.now+roundTime, do, &done)
			for _, m := range done {
				marks.Remove(m.Device, m.Span)
			}
			clock.now += 3 * callLimit
		}
		for device := range bad {
			if marks[device] == nil {
				t.Fatalf("seed %d: %q has failed, and lost its mark", seed, device)
			}
		}
		if failure := fmt.Sprint(l.failure()); len(marks) != len(bad) || len(bad) > 0 != strings.Contains(failure, `{id="`) {
			t.Fatalf("seed %d: %d devices are marked, of which %d are at fault: %s", seed, len(marks), len(bad), failure)
		}
	}
}

// steppedClock stands still, but for steps that time out.
type steppedClock struct {
	sched.Runtime
	now    time.Duration
	limit  time.Duration
	cancel context.CancelFunc // of the last timeout
}

func (c *steppedClock) Now() time.Duration { return c.now }

func (c *steppedClock) WithTimeout(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, c.cancel = context.WithCancel(ctx)
	c.limit = limit
	return ctx, c.cancel
}

func (c *steppedClock) timeOut() error {
	c.now += c.limit
	c.cancel()
	return context.DeadlineExceeded
}

func TestADeviceThatTimesOutAloneGetsShorterSteps(t *testing.T) {
	clock := &steppedClock{Runtime: sched.Real}
	s := &Service{Config: Config{Runtime: clock}}
	r := &round{group: &group{Service: s, Watcher: home.Watcher{State: state.New(0)}}, task: new(task)}
	r.evaluator = evaluator{Service: s, program: &program{Rule: rule.Rule{Alert: new(rule.Alert)}}, horizon: 1000}
	marks := rule.Marks{"": {{From: 0, To: 1000}}}
	for range 20 {
		var done []rule.Mark
		r.sweep(t.Context(), sched.NewSemaphore(1), &r.task.history, marks.List(), 1000, clock.now+roundTime, func(_ context.Context, batch []job) error {
			if batch[0].Length() > 50 {
				return clock.timeOut()
			}
			return nil
		}, &done)
		for _, m := range done {
			marks.Remove(m.Device, m.Span)
		}
		clock.now += time.Minute
	}
	if len(marks) > 0 {
		t.Errorf("%v is left", marks)
	}
}
