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
	// Load multiplies the rate of dashboards, and the burst of them with which the period begins.
	Load float64
	Grid bool
	// Outage is how long a few devices were cut off. They send those points during the period.
	Outage time.Duration
	// Seal has every group seal as the period begins.
	Seal bool
	// Down are nodes that stand still from DownAfter into the period, for DownFor, which may reach into later ones.
	Down               []int
	DownAfter, DownFor time.Duration
	// Killed has them killed and started again instead.
	Killed bool
}

// Begins returns the start of a period, or with the number of periods the end of the last.
func (s *Script) Begins(period int) time.Time {
	at := s.Start
	for i := range s.Periods[:period] {
		at = at.Add(s.Periods[i].Length)
	}
	return at
}

// Downtime returns when a period's nodes are down.
func (s *Script) Downtime(period int) (from, to time.Time) {
	from = s.Begins(period).Add(s.Periods[period].DownAfter)
	return from, from.Add(s.Periods[period].DownFor)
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
	for i := range s.Periods {
		if s.Periods[i].Killed || !slices.Contains(s.Periods[i].Down, node) {
			continue
		}
		if from, to := s.Downtime(i); began.Before(to) && ended.After(from) {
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
	o.Grid, o.Method, o.JSON = true, chart.LTTBTime, false // as the page asks
	grid := &run{
		Options: o, target: t, checker: checker{fleet: o.Fleet, points: o.Points, perPhase: o.Checks},
		feed: classic.feed, origin: classic.origin, loadedUntil: classic.loadedUntil,
	}

	var running sync.WaitGroup
	sealing := make([]error, len(s.Periods))
	replayedFrom := s.Start
	err := s.Follow(ctx, func(i int) {
		p, r := s.Periods[i], classic
		if p.Grid {
			r = grid
		}
		r.checker.newPhase()
		running.Go(func() { r.burst(ctx, int(float64(r.Burst)*p.Load)) })
		running.Go(func() {
			arrivals, stop := context.WithDeadline(ctx, s.Begins(i+1))
			defer stop()
			r.arrive(arrivals, ctx, r.Rate*p.Load)
		})
		if p.Seal && o.Part.Index == 0 && o.Traffic == Posts {
			running.Go(func() { sealing[i] = t.Seal(ctx) })
		}
		if p.Outage > 0 && o.Traffic == Posts {
			replayedFrom = replayedFrom.Add(-p.Outage)
			from := replayedFrom
			running.Go(func() { classic.replay(ctx, tally, from, from.Add(p.Outage), s.Begins(i+1)) })
		}
		tally.Refusals = append(tally.Refusals, t.wire.refusals.Load())
	})
	classic.feed.Stop()
	running.Wait()
	tally.Refusals = append(tally.Refusals, t.wire.refusals.Load())
	if err := errors.Join(err, errors.Join(sealing...)); err != nil {
		return nil, err
	}
	for _, r := range []*run{classic, grid} {
		for _, d := range r.log.dashboards {
			tally.add(r.Classes[d.class].String(), d.attempt, 0)
		}
		tally.Checks.Add(r.checker.finish(ctx))
	}
	return tally, ctx.Err()
}
