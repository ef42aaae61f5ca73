package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// slowP99 is the wait at which stepping up the rate ends.
const slowP99 = time.Second

// run is the state of one Run.
type run struct {
	Options
	target  *Target
	log     eventLog
	checker checker
	feed    *Feed
	openNow atomic.Int64

	// The history covers [origin, loadedUntil), and the feed goes on from there.
	origin, loadedUntil int64

	phases []phase
	// Where the next phase starts, and the counters then.
	mark      time.Time
	markUsage usage
	bursts    sync.WaitGroup

	highestRate float64
}

// Run loads what the target lacks of the history, puts it under load, and checks a sample of the answers.
// If it fails or ctx ends after some phases, it returns those with the error.
func Run(ctx context.Context, t *Target, o Options) (*Report, error) {
	if err := o.Complete(); err != nil {
		return nil, err
	}
	if err := o.checkTarget(t); err != nil {
		return nil, err
	}
	rules, err := t.retention(ctx)
	if err != nil {
		return nil, err
	}
	r := &run{Options: o, target: t}
	r.checker = checker{fleet: o.Fleet, points: o.Points, perPhase: o.Checks, retention: rules}
	err = r.load(ctx)
	if err == nil && !o.LoadOnly {
		err = r.measure(ctx)
	}
	if len(r.phases) == 0 && err != nil {
		return nil, err
	}
	report := &Report{Fleet: o.Fleet.Name(), Series: o.Fleet.Len(), Nodes: len(t.urls), HighestRate: r.highestRate}
	for i := range r.phases {
		report.Windows = append(report.Windows, r.log.summarize(r.phases, i, o.Classes))
	}
	report.requests = r.log.requests(r.phases, o.Classes)
	r.announce("check")
	report.Checks = r.checker.finish(ctx)
	if err == nil {
		err = ctx.Err()
	}
	return report, err
}

func (o *Options) checkTarget(t *Target) error {
	if t.Local == nil && (o.Cold > 0 || slices.ContainsFunc(o.Faults, func(f Fault) bool { return f.action != external })) {
		return errors.New("--cold, and faults other than \"external\", need a cluster that bench starts itself")
	}
	for _, f := range o.Faults {
		if f.node >= len(t.urls) {
			return fmt.Errorf("there is no node %d to %s", f.node, f.action)
		}
	}
	return nil
}

func (r *run) announce(stage string) {
	if r.Announce != nil {
		r.Announce(stage)
	}
}

func (r *run) progress(share float64) {
	if r.Progress != nil {
		r.Progress(share)
	}
}

// restart leaves a gap before the next phase.
func (r *run) restart(ctx context.Context, at time.Time) {
	r.mark, r.markUsage = at, r.target.usage(ctx)
}

// phase measures from the end of the last phase until do has returned and length has passed.
// If do is quick the phase is exactly that long, so separate generators stay in step.
func (r *run) phase(ctx context.Context, w phase, length time.Duration, do func(w *phase) error) error {
	r.announce(w.name)
	r.checker.newPhase()
	w.start, w.end = r.mark, r.mark.Add(length)
	if err := do(&w); err != nil {
		return err
	}
	if now := time.Now(); now.After(w.end) {
		w.end = now
	}
	if !sleepUntil(ctx, w.end) {
		return ctx.Err()
	}
	before := r.markUsage
	r.restart(ctx, w.end)
	w.usage = r.markUsage.since(before)
	r.phases = append(r.phases, w)
	return nil
}

func (r *run) load(ctx context.Context) error {
	r.loadedUntil = time.Now().UnixNano()
	if !r.End.IsZero() {
		r.loadedUntil = r.End.UnixNano()
	} else if r.History == 0 && !r.StartAt.IsZero() {
		r.loadedUntil = r.StartAt.UnixNano()
	}
	r.origin = r.loadedUntil - int64(r.History)
	if r.origin < 0 {
		return errors.New("the history cannot begin before 1970")
	}
	if r.History == 0 || r.NoLoad {
		return nil
	}
	before, measured := []lineRequest(nil), []lineRequest(nil)
	if r.Lines != "" {
		before, measured = planLines(&r.Options, r.origin, r.loadedUntil)
	}
	if len(before) > 0 {
		r.announce("load every other step")
		if err := errors.Join(r.sendLines(ctx, before), r.seal(ctx)); err != nil {
			return err
		}
	}
	r.restart(ctx, time.Now())
	return r.phase(ctx, phase{name: "load"}, 0, func(w *phase) (err error) {
		loader := Loader{Target: r.target, Fleet: r.Fleet, Part: r.Part, Window: r.Slice, Workers: r.Workers, Progress: r.Progress}
		switch {
		case r.Lines != "":
			err = r.sendLines(ctx, measured)
		case r.live():
			r.loadedUntil, w.bulkPoints, err = loader.CatchUp(ctx, r.origin)
		default:
			w.bulkPoints, err = loader.Load(ctx, r.origin, r.loadedUntil)
		}
		if err != nil {
			return err
		}
		return r.seal(ctx)
	})
}

func (r *run) seal(ctx context.Context) error {
	if r.NoSeal {
		return nil
	}
	if err := r.target.Seal(ctx); err != nil {
		return fmt.Errorf("seal: %w", err)
	}
	return nil
}

func (r *run) measure(ctx context.Context) error {
	if r.live() {
		r.feed = StartFeed(ctx, r.target, FeedOptions{
			Fleet: r.Fleet, Part: r.Part, Start: r.loadedUntil, Traffic: r.Traffic, Every: r.WriteEvery, BatchPoints: r.BatchPoints, NoRetry: r.NoRetry, record: r.log.addWrite,
		})
		defer r.feed.Stop()
	}
	if r.Boards > 0 {
		r.announce("open the boards")
		defer r.keepBoards(ctx)()
	}
	began := time.Now()
	if !r.StartAt.IsZero() {
		if began.After(r.StartAt) {
			return fmt.Errorf("--start-at passed %s before the generator was ready", began.Sub(r.StartAt).Round(time.Millisecond))
		}
		r.announce("wait for the start")
		began = r.StartAt
		if !sleepUntil(ctx, began) {
			return ctx.Err()
		}
	}
	switch {
	case r.Cold > 0:
		return r.measureCold(ctx)
	case r.Serial:
		return r.measureSerial(ctx)
	case len(r.Steps) > 0:
		return r.takeSteps(ctx, began)
	case r.StepUp > 0:
		return r.stepUp(ctx, began)
	}
	return r.underLoad(ctx, r.Rate, began, func() error {
		for i := range r.Windows {
			name := "healthy"
			if r.Windows > 1 {
				name = fmt.Sprintf("healthy %d", i+1)
			}
			if err := r.healthyPhase(ctx, name); err != nil {
				return err
			}
		}
		return r.injectFaults(ctx)
	})
}

// underLoad opens dashboards at a rate through the warm-up and do, and waits for their answers.
func (r *run) underLoad(ctx context.Context, rate float64, began time.Time, do func() error) error {
	arrivals, stop := context.WithCancel(ctx)
	var viewers sync.WaitGroup
	viewers.Go(func() { r.arrive(arrivals, ctx, rate) })
	defer r.bursts.Wait()
	defer viewers.Wait()
	defer stop()
	r.announce("warm up")
	sleepUntil(ctx, began.Add(r.WarmUp))
	r.restart(ctx, began.Add(r.WarmUp))
	return do()
}

func (r *run) healthyPhase(ctx context.Context, name string) error {
	return r.phase(ctx, phase{name: name}, r.Duration, func(*phase) error {
		r.bursts.Go(func() { r.burst(ctx, r.Burst) })
		return nil
	})
}

// stepUp counts each warm-up from the end of the last phase, so separate generators stay in step.
// Given several phases it takes that many steps, so that one generator's slow dashboard does not lighten the others' load.
func (r *run) stepUp(ctx context.Context, began time.Time) error {
	slow := false
	for rate, steps := r.Rate, 1; ; rate, began, steps = rate*r.StepUp, r.mark, steps+1 {
		err := r.underLoad(ctx, rate, began, func() error { return r.healthyPhase(ctx, fmt.Sprintf("%.1f dashboards/s", rate)) })
		if err != nil {
			return err
		}
		step := r.log.summarize(r.phases, len(r.phases)-1, r.Classes)
		slow = slow || slices.ContainsFunc(step.Classes, func(v Views) bool { return v.Errors > 0 || v.P99 >= float64(slowP99.Milliseconds()) })
		if !slow {
			r.highestRate = rate
		}
		if r.Windows <= 1 && slow || r.Windows > 1 && steps == r.Windows {
			return nil
		}
	}
}

// measureSerial gives each class the cluster to itself, which tells what one dashboard costs.
func (r *run) measureSerial(ctx context.Context) error {
	w := newWorkload(r.Fleet, r.Classes, r.Uniform)
	for class, c := range r.Classes {
		openFor := func(length time.Duration) {
			for began := time.Now(); time.Since(began) < length && ctx.Err() == nil; {
				r.open(ctx, r.draw(w, class, time.Now()))
			}
		}
		openFor(r.WarmUp)
		r.restart(ctx, time.Now())
		if err := r.phase(ctx, phase{name: c.String()}, 0, func(*phase) error { openFor(r.Duration); return nil }); err != nil {
			return err
		}
	}
	return nil
}
