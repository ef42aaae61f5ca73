package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
)

const points = 1500

// class is a kind of dashboard.
type class struct {
	span   time.Duration
	method client.Method
	grid   bool
}

func (c class) String() string {
	name := fmt.Sprintf("%dd %s", c.span/day, c.method)
	if c.span < day {
		name = fmt.Sprintf("%dh %s", c.span/time.Hour, c.method)
	}
	if c.grid {
		name += " on the grid"
	}
	return name
}

func (c class) target() time.Duration {
	switch {
	case c.span <= day:
		return time.Second
	case c.grid:
		return 300 * time.Millisecond
	}
	return 3 * time.Second
}

func (b *bench) classes() (all []class) {
	for _, span := range []time.Duration{time.Hour, day, week, 30 * day, 90 * day, 365 * day, 3650 * day} {
		all = append(all, class{span, client.LTTBTime, true}, class{span, client.M4, true})
		if span <= day {
			all = append(all, class{span, client.LTTBTime, false}, class{span, client.M4, false})
		}
		if span <= 365*day {
			all = append(all, class{span, client.LTTB, false})
		}
	}
	return slices.DeleteFunc(all, func(c class) bool {
		named := slices.ContainsFunc(b.Class, func(part string) bool { return strings.HasPrefix(c.String(), part) })
		return c.span >= time.Duration(b.Days)*day || b.Class != nil && !named
	})
}

func (b *bench) series(i int) client.Series {
	s := b.fleet.Series(i * b.Every)
	return client.Series{Name: s.Name, Labels: maps.Collect(series.Labels(s.Device))}
}

func (b *bench) measure(ctx context.Context) error {
	if b.Boards == 0 {
		return nil
	}
	sizes := b.sizes()
	fmt.Printf("MB of side files %.1f, overviews %.1f, almanacs %.1f, slices %.1f, and in the store %.1f.\n\n",
		sizes[".side"], sizes[".overview"], sizes[".almanac"], sizes[".slice"], sizes["store"])
	fmt.Printf("| %d series | Times | Median | p99 | Target | Requests | MB | CPU | System calls that read |\n|---|---|---|---|---|---|---|---|---|\n", b.Series)
	random := rand.New(rand.NewPCG(b.Seed, 0))
	for _, c := range b.classes() {
		var times, cpu []time.Duration
		calls := 0
		reads, bytes := b.store.Reads.Load(), b.store.ReadBytes.Load()
		history := time.Duration(b.Days) * day
		stride := min((c.span+2*day).Truncate(week)+week, history) // whole windows, which no other dashboard meets until the next restart
		for i, began := 0, time.Now(); i < b.Boards && (i < 3 || time.Since(began) < b.For); i++ {
			place := i % int(history/stride)
			if place == 0 {
				if err := b.restart(ctx); err != nil {
					return err
				}
			}
			play := stride - c.span // the grid widens a range a little
			end := b.historyEnd().Add(-time.Duration(place)*stride - play/4 - time.Duration(random.Int64N(int64(play/2))))
			before, callsBefore := b.cpu(), b.readCalls()
			answer, took, err := b.draw(ctx, c, end)
			cpu, calls = append(cpu, b.cpu()-before), calls+b.readCalls()-callsBefore
			if err == nil {
				err = b.check(c, answer, random, b.historyStart(), b.historyEnd())
			}
			if err != nil {
				return fmt.Errorf("%v: %w", c, err)
			}
			times = append(times, took)
		}
		median, p99 := spread(times)
		medianCPU, _ := spread(cpu)
		fmt.Printf("| %v | %d | %v | %v | %v | %d | %.1f | %v | %d |\n", c, len(times), median, p99, c.target(),
			(b.store.Reads.Load()-reads)/int64(len(times)), float64(b.store.ReadBytes.Load()-bytes)/1e6/float64(len(times)),
			medianCPU, calls/len(times))
	}
	return nil
}

// cpu returns what the nodes have used since they started.
func (b *bench) cpu() (sum time.Duration) {
	for _, n := range b.nodes.Nodes() {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^n.PID<<3|2), &used) // as clock_getcpuclockid names it; a node that has ended fails the dashboard
		sum += time.Duration(used.Nano())
	}
	return sum
}

// readCalls counts those of files and of sockets.
func (b *bench) readCalls() (sum int) {
	for _, n := range b.nodes.Nodes() {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID)) // as in cpu
		_, figure, _ := strings.Cut(string(text), "syscr:")
		var calls int
		_, _ = fmt.Sscan(figure, &calls)
		sum += calls
	}
	return sum
}

// spread returns the median and the p99, which of under 100 times is the longest.
func spread(times []time.Duration) (median, p99 time.Duration) {
	slices.Sort(times)
	return times[len(times)/2].Round(100 * time.Microsecond), times[len(times)*99/100].Round(100 * time.Microsecond)
}

// restart empties the nodes' caches in memory and on disk.
func (b *bench) restart(ctx context.Context) error {
	for i := range b.Nodes {
		b.nodes.KillNode(i)
	}
	err := sched.Each(sched.Real, b.Nodes, b.Nodes, func(i int) error {
		if err := b.nodes.StartNode(i); err != nil {
			return err
		}
		return b.nodes.WaitReady(ctx, i)
	})
	if err == nil { // the client finds its connections broken, with a chart that has no points
		_, _, err = b.draw(ctx, class{time.Hour, client.M4, false}, b.historyStart().Add(-week))
	}
	return err
}

// recent returns the times of warm dashboards of the last day, on the grid and off it.
func (b *bench) recent(ctx context.Context, end time.Time) (string, error) {
	if !b.Recent {
		return "not measured", nil
	}
	var times []time.Duration
	random := rand.New(rand.NewPCG(b.Seed, 1))
	for i := range 220 {
		c := class{[]time.Duration{time.Hour, day / 2}[i%2], client.LTTBTime, i/2%2 == 0}
		answer, took, err := b.draw(ctx, c, end.Add(-time.Duration(random.Int64N(int64(day/2)))))
		if i >= 20 {
			times = append(times, took)
		} else if err == nil {
			err = b.check(c, answer, random, end.Add(-day), end)
		}
		if err != nil {
			return "", err
		}
	}
	median, p99 := spread(times)
	return fmt.Sprint(median, ", ", p99), nil
}

func (b *bench) draw(ctx context.Context, c class, end time.Time) (*client.Chart, time.Duration, error) {
	req := &client.ChartRequest{Method: c.method, Grid: c.grid, Points: points}
	req.Start, req.End, req.Timeout = client.At(end.Add(-c.span)), client.At(end), 30*time.Second
	for i := range b.Series {
		req.Series = append(req.Series, b.series(i))
	}
	began := time.Now()
	answer, err := b.client.Chart(ctx, req)
	return answer, time.Since(began), err
}

// check holds some lines to the reference, given that the points from first to last are stored.
func (b *bench) check(c class, answer *client.Chart, random *rand.Rand, first, last time.Time) error {
	if len(answer.Lines) != b.Series {
		return fmt.Errorf("%d lines came", len(answer.Lines))
	}
	order, grid := random.Perm(b.Series), chart.Grid{Start: answer.Start, End: answer.End, Step: answer.Step}
	return sched.Each(sched.Real, min(b.Check, b.Series), runtime.GOMAXPROCS(0), func(k int) error {
		line := answer.Lines[order[k]]
		i, _ := b.fleet.Index(series.Series{Name: line.Name, Device: series.NewDevice(line.Labels)})
		t, v := b.points(i/b.Every, max(grid.Start, first.UnixNano()), min(grid.End, last.UnixNano()))
		raw := int64(len(t))
		t, v = reference.OnGrid(chart.Method(c.method), t, v, grid, points)
		if raw != line.RawPoints || !slices.Equal(t, line.T) || !slices.EqualFunc(v, line.V, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			return fmt.Errorf("%v is wrong in %+v", line.Series, grid)
		}
		return nil
	})
}
