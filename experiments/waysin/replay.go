package main

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"time"
)

var replaying = flag.Int("replay", 0, "have so many senders also send the day before the run, as fast as it is taken")

// replay is senders that catch up after an outage, beside their live posts.
type replay struct {
	senders []*sender
	all     sync.WaitGroup
}

// startReplay sends from one moment to another. Its points end before those of any live post. The first request goes
// at once, so with -steady all others lie between sealed points.
func startReplay(ctx context.Context, live []*sender, began, from, until time.Time) *replay {
	const outage, request = 24 * time.Hour, 75 * time.Second
	r, end := new(replay), began.Add(-time.Minute).UnixNano()
	for _, of := range live[:*replaying] {
		s := &sender{cluster: of.cluster, fleet: of.fleet, first: of.first, node: of.node, token: of.token, start: end - int64(outage)}
		s.stored, r.senders = s.start, append(r.senders, s)
		r.all.Go(func() {
			e := encoders.Get().(*encoder)
			for s.stored < end && time.Now().Before(until) {
				next := min(s.stored+int64(request), end)
				text, points := e.request(s, next)
				if s.request = text; s.send(ctx) != nil {
					s.failures++
					time.Sleep(time.Second)
					continue
				}
				s.stored, s.points = next, s.points+points
				time.Sleep(time.Until(from))
			}
		})
	}
	return r
}

// report counts all of some CPU time against the replay's points, and reads some of those back.
func (r *replay) report(ctx context.Context, c *cluster, cpu time.Duration) error {
	if len(r.senders) == 0 {
		return nil
	}
	points, failures := 0, 0
	for _, s := range r.senders {
		points, failures = points+s.points, failures+s.failures
	}
	fmt.Printf("replayed %.1f million points in %.1f CPU-seconds, with the live ones; %d tries failed\n", float64(points)/1e6, cpu.Seconds(), failures)
	return checkSenders(ctx, c, r.senders)
}
