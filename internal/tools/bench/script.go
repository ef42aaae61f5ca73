package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// Script is a run whose load and faults change at set times. Every machine that takes part follows it by its own clock.
type Script struct {
	Start   time.Time
	Periods []Period
}

// Period is a stretch of a Script, of whole seconds.
type Period struct {
	Name      string
	Length    time.Duration
	PostEvery time.Duration
	// Dashboards are opened unless the period is quiet, with a burst at its start.
	Quiet, Grid bool
	// Seal has every group seal as the period begins.
	Seal bool
	// Paused nodes stand still from PauseAfter into the period, for PauseFor.
	Paused               []int
	PauseAfter, PauseFor time.Duration
}

// Begins returns the start of a period, or with the number of periods the end of the last.
func (s *Script) Begins(period int) time.Time {
	at := s.Start
	for i := range s.Periods[:period] {
		at = at.Add(s.Periods[i].Length)
	}
	return at
}

// Pause returns when a period's paused nodes stand still.
func (s *Script) Pause(period int) (from, to time.Time) {
	from = s.Begins(period).Add(s.Periods[period].PauseAfter)
	return from, from.Add(s.Periods[period].PauseFor)
}

// Follow calls do at the start of each period, and returns at the end of the last.
func (s *Script) Follow(ctx context.Context, do func(period int)) error {
	if late := time.Since(s.Start); late > 0 {
		return fmt.Errorf("the start passed %s before this machine was ready", late.Round(time.Millisecond))
	}
	for i := 0; sleepUntil(ctx, s.Begins(i)) && i < len(s.Periods); i++ {
		do(i)
	}
	return ctx.Err()
}

// periodAt returns the nearest period.
func (s *Script) periodAt(t time.Time) (i int) {
	for left := t.Sub(s.Start); i+1 < len(s.Periods) && left >= s.Periods[i].Length; i++ {
		left -= s.Periods[i].Length
	}
	return i
}

// stoodStill reports whether a node was paused at some moment between two times.
func (s *Script) stoodStill(node int, began, ended time.Time) bool {
	for i, last := s.periodAt(began), s.periodAt(ended); i <= last; i++ {
		if !slices.Contains(s.Periods[i].Paused, node) {
			continue
		}
		if from, to := s.Pause(i); began.Before(to) && ended.After(from) {
			return true
		}
	}
	return false
}

// Play is one generator's part in the script. Of the options it heeds the data, the live writes and the dashboards.
func (s *Script) Play(ctx context.Context, t *Target, o Options) (*Tally, error) {
	o.StartAt, o.NoSeal = s.Start, true
	if err := o.Complete(); err != nil {
		return nil, err
	}
	classic := &run{Options: o, target: t, checker: checker{fleet: o.Fleet, points: o.Points, perPhase: o.Checks}}
	if err := classic.load(ctx); err != nil {
		return nil, err
	}
	tally := &Tally{start: s.Start}
	classic.feed = StartFeed(ctx, t, FeedOptions{
		Fleet: o.Fleet, Part: o.Part, Start: classic.loadedUntil, Traffic: o.Traffic, Every: o.WriteEvery, BatchPoints: o.BatchPoints,
		script: s, record: func(w written) { tally.addWrite(o.Traffic, w) },
	})
	o.Grid, o.Method = true, chart.LTTBTime
	grid := &run{
		Options: o, target: t, checker: checker{fleet: o.Fleet, points: o.Points, perPhase: o.Checks},
		feed: classic.feed, origin: classic.origin, loadedUntil: classic.loadedUntil,
	}

	var viewers sync.WaitGroup
	var counters []usage
	sealing := make([]error, len(s.Periods))
	err := s.Follow(ctx, func(i int) {
		if r := map[bool]*run{false: classic, true: grid}[s.Periods[i].Grid]; !s.Periods[i].Quiet {
			r.checker.newPhase()
			viewers.Go(func() { r.burst(ctx) })
			viewers.Go(func() {
				arrivals, stop := context.WithDeadline(ctx, s.Begins(i+1))
				defer stop()
				r.arrive(arrivals, ctx, r.Rate)
			})
		}
		if s.Periods[i].Seal && o.Part.Index == 0 && o.Traffic == Collectors {
			viewers.Go(func() { sealing[i] = t.Seal(ctx) })
		}
		counters = append(counters, t.usage(ctx))
	})
	classic.feed.stop()
	counters = append(counters, t.usage(ctx))
	classic.feed.Stop()
	viewers.Wait()
	if err := errors.Join(err, errors.Join(sealing...)); err != nil {
		return nil, err
	}
	for i := range s.Periods {
		tally.Usage = append(tally.Usage, counters[i+1].since(counters[i]))
	}
	for _, r := range []*run{classic, grid} {
		for _, d := range r.log.dashboards {
			tally.add(r.Classes[d.class].String(), d.attempt, 0)
		}
		tally.Checks.Add(r.checker.finish(ctx))
	}
	return tally, ctx.Err()
}
