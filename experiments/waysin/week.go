package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/fleet"
)

var (
	live      = flag.Duration("live", 0, "live through so much of a window on a quick clock, with all seals, merges and summaries")
	checkout  = flag.String("checkout", "..", "the source that -live builds its nodes from, in place of -binary")
	sealEvery = flag.Duration("seal-every", 200*time.Second, "in -live, how soon a large fleet would fill the heads")
)

const (
	window = 7 * 24 * time.Hour
	// Nodes are at rest once they have used under a fifth of a core for a while. The last wait outlasts their delays.
	briefRest, lastRest = 25 * time.Millisecond, 20 * time.Second
	// Only so many of a series' last points are read back one by one. Its number of points is checked too.
	checkedSpan = 6 * time.Hour
)

// liveWeek has a few devices post from the start of a window, while the nodes' clocks follow the points. After each seal
// the clocks stand until the nodes are at rest, so every merge and summary is made as it would be in real time.
func liveWeek(ctx context.Context, turbines *fleet.Fleet) error {
	dir, err := os.MkdirTemp("", "quick")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // it is temporary
	program, clock, err := buildWithQuickClock(ctx, *checkout, dir)
	if err != nil {
		return err
	}
	*binary = program
	start := (time.Now().UnixNano()/int64(window) + 1) * int64(window)
	end := start + int64(*live)
	clock.set(start)
	c, err := startCluster(ctx)
	defer c.stop()
	if err != nil {
		return err
	}
	senders, err := newSenders(ctx, c, turbines)
	if err != nil {
		return err
	}
	for _, s := range senders {
		s.start, s.stored = start, start
	}

	var posting, afterwards cost
	meter, charts := &meter{cluster: c}, newDashboards(turbines)
	meter.read()
	for now := start; now < end; {
		for sealAt := min(end, now+int64(*sealEvery)); now < sealAt; {
			now = min(sealAt, now+int64(*every))
			clock.set(now)
			if err := postUpTo(ctx, senders, now); err != nil {
				return err
			}
		}
		posting.add(meter.read())
		if err := c.seal(ctx); err != nil {
			return err
		}
		c.awaitRest(briefRest)
		afterwards.add(meter.read())
		if err := charts.afterSeal(ctx, c, start, now); err != nil {
			return err
		}
		meter.read() // dashboards are counted apart
	}
	for _, later := range []time.Duration{time.Minute, 20 * time.Minute, 2 * time.Hour} { // for merges that wait for the clock
		clock.set(end + int64(later))
		for _, s := range senders { // a window ends only once the next has points
			s.stored = end + int64(later-10*time.Second)
		}
		if err := errors.Join(postUpTo(ctx, senders, end+int64(later)), c.seal(ctx)); err != nil {
			return err
		}
		c.awaitRest(lastRest / 4)
	}
	c.awaitRest(lastRest)
	afterwards.add(meter.read())
	sent, err := c.sent(ctx)
	if err != nil {
		return err
	}

	points := 0
	for _, s := range senders {
		points += s.points
	}
	fmt.Printf("%s: %v of %d points\n", *kind, *live, points)
	fmt.Println("posts:             ", posting.per(points))
	fmt.Println("seals and the rest:", afterwards.per(points))
	posting.add(afterwards)
	fmt.Println("in all:            ", posting.per(points))
	fmt.Printf("between zones:       %.1f bytes for a point, with those of any dashboards\n", float64(sent)/float64(points))
	charts.report()
	return checkWeek(ctx, c, turbines, start, end)
}

// postUpTo has all senders post their points before a time.
func postUpTo(ctx context.Context, senders []*sender, end int64) error {
	var all errgroup.Group
	for _, s := range senders {
		all.Go(func() error {
			e := encoders.Get().(*encoder)
			defer encoders.Put(e)
			request, points := e.request(s, end)
			s.request, s.stored, s.points = request, end, s.points+points
			if points == 0 {
				return nil
			}
			return s.send(ctx)
		})
	}
	return all.Wait()
}

func (c *cluster) awaitRest(length time.Duration) {
	for {
		before := c.cpu()
		time.Sleep(length)
		if c.cpu()-before < length/5 {
			return
		}
	}
}

func checkWeek(ctx context.Context, c *cluster, turbines *fleet.Fleet, start, end int64) error {
	for field := range turbines.Fields() {
		number := field%turbines.Devices()*turbines.Fields() + field
		if err := c.check(ctx, turbines, number, max(start, end-int64(checkedSpan)), end); err != nil {
			return err
		}
		var answer struct {
			Series []struct {
				RawPoints int `json:"raw_points"`
			} `json:"series"`
		}
		name := turbines.Series(number).String()
		if err := c.call(ctx, "/api/v1/chart", map[string]any{"series": []string{name}, "start": start, "end": end}, &answer); err != nil {
			return err
		}
		sent, _ := turbines.Append(nil, nil, number, start, end)
		if len(answer.Series) != 1 || answer.Series[0].RawPoints != len(sent) {
			return fmt.Errorf("%s does not have its %d points", name, len(sent))
		}
	}
	return nil
}
