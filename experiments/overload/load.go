//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// clients is how many names ask for all dashboards, large and small.
const clients = 5

type request struct {
	due, wait time.Duration // from the start of the load
	failure   string
}

type requests []request

func (rs requests) where(keep func(request) bool) requests {
	return slices.DeleteFunc(slices.Clone(rs), func(r request) bool { return !keep(r) })
}

func (rs requests) during(from, to time.Duration) requests {
	return rs.where(func(r request) bool { return r.due >= from && r.due < to })
}

func (rs requests) answered() requests {
	return rs.where(func(r request) bool { return r.failure == "" })
}
func (rs requests) failed() requests {
	return rs.where(func(r request) bool { return r.failure != "" })
}

func (rs requests) percentile(percent int) time.Duration {
	var waits []time.Duration
	for _, r := range rs {
		waits = append(waits, r.wait)
	}
	slices.Sort(waits)
	return percentile.Of(waits, percent).Round(time.Millisecond)
}

// outcome is what became of a load.
type outcome struct {
	large, small, writes requests
	// These have an entry for each second.
	nodes, own []use
	late       []time.Duration // the most that the generator overslept
	readings   []reading       // one for each tracePeriod
}

// offer opens large dashboards in steps, beside the small ones and the writes. It calls meanwhile, unless that is nil, at the start.
func (c *cluster) offer(ctx context.Context, name string, steps []bench.Step, retry bool, meanwhile func() error) (*outcome, error) {
	var total time.Duration
	for _, s := range steps {
		total += s.Length
	}
	large := c.loaded
	large.StartAt, large.WarmUp, large.Duration = time.Now().Add(time.Second), 0, total
	large.Clients, large.NoRetry = clients, true
	small, writes := large, large
	large.Classes, large.Steps, large.NoRetry = classes(c.large), steps, !retry
	small.Classes, small.Rate = classes(c.small), c.smallRate
	writes.History, writes.End, writes.NoLoad, writes.Rate = 0, time.Time{}, false, 0
	var err error
	if writes.Fleet, err = fleet.New("wide", c.writers, writes.Seed); err != nil {
		return nil, err
	}
	var o outcome
	var all errgroup.Group
	all.Go(func() (err error) { o.large, err = c.generate(ctx, name+"-large", large); return err })
	all.Go(func() (err error) { o.small, err = c.generate(ctx, name+"-small", small); return err })
	all.Go(func() (err error) {
		if c.backlog {
			o.writes, err = c.generate(ctx, name+"-writes", writes)
		} else {
			o.writes, err = c.writeOnce(ctx, writes)
		}
		return err
	})
	time.Sleep(time.Until(large.StartAt))
	if meanwhile != nil {
		all.Go(meanwhile)
	}
	all.Go(func() error { o.readings = c.trace(ctx, large.StartAt, total); return nil })
	o.late = make([]time.Duration, total/time.Second+1)
	all.Go(func() error { watchDelay(ctx, large.StartAt, o.late); return nil })
	for second := time.Duration(0); second <= total && ctx.Err() == nil; second += time.Second {
		time.Sleep(time.Until(large.StartAt.Add(second)))
		o.nodes, o.own = append(o.nodes, c.used(c.pids...)), append(o.own, c.used(os.Getpid()))
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	return &o, ctx.Err()
}

// watchDelay notes how late this program's goroutines wake. A request is sent that late, which counts as its wait.
func watchDelay(ctx context.Context, start time.Time, late []time.Duration) {
	for due := time.Duration(0); int(due/time.Second) < len(late)-1 && ctx.Err() == nil; due += 10 * time.Millisecond {
		time.Sleep(time.Until(start.Add(due)))
		late[due/time.Second] = max(late[due/time.Second], time.Since(start)-due)
	}
}

// generate keeps the requests in a file too. A wrong answer is an error.
func (c *cluster) generate(ctx context.Context, name string, o bench.Options) (all requests, err error) {
	report, err := bench.Run(ctx, c.Target, o)
	if err != nil {
		return nil, err
	}
	if report.Checks.Wrong > 0 {
		return nil, report.Err()
	}
	var text bytes.Buffer
	if err := report.WriteRequests(&text); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(c.dir, name+".csv"), text.Bytes(), 0o600); err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(&text).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range rows[1:] {
		due, _ := time.Parse(time.RFC3339Nano, row[2])
		wait, _ := time.ParseDuration(row[3] + "ms")
		all = append(all, request{due.Sub(o.StartAt), wait, row[4]})
	}
	return all, nil
}

// resources says what was used between two times of a load.
func (o *outcome) resources(from, to time.Duration, cores int) string {
	a, b, seconds := from/time.Second, to/time.Second, (to - from).Seconds()
	return fmt.Sprintf("%.1f of %d cores, %.0f MB/s in %.0f reads/s; generator %.1f cores, %v late",
		(o.nodes[b].cpu-o.nodes[a].cpu).Seconds()/seconds, cores, float64(o.nodes[b].disk.Bytes-o.nodes[a].disk.Bytes)/1e6/seconds,
		float64(o.nodes[b].disk.Requests-o.nodes[a].disk.Requests)/seconds, (o.own[b].cpu-o.own[a].cpu).Seconds()/seconds,
		slices.Max(o.late[a:b]).Round(time.Millisecond))
}

func classes(list string) (all []bench.Class) {
	for text := range strings.SplitSeq(list, ",") {
		var c bench.Class
		if err := c.UnmarshalText([]byte(text)); err != nil {
			panic(err) // in setups
		}
		all = append(all, c)
	}
	return all
}
