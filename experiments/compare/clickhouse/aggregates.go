package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
)

// question is some functions of every series over the whole history.
type question struct {
	windows   int64
	functions []client.Function
}

var questions = []question{
	{1, []client.Function{client.Count, client.Mean, client.Min, client.Max}},
	{points, []client.Function{client.Mean}},
	{points, []client.Function{client.Count, client.Mean, client.Min, client.Max}},
	{1, []client.Function{client.Last}},
}

// spellings are each function in ClickHouse and in VictoriaMetrics.
var spellings = map[client.Function][2]string{
	client.Count: {"count()", `"count_over_time"`}, client.Mean: {"avg(value)", `"avg_over_time"`},
	client.Min: {"min(value)", `"min_over_time"`}, client.Max: {"max(value)", `"max_over_time"`},
	client.Last: {"argMax(value, ts)", `"last_over_time"`},
}

func (q question) spelt(system int) string {
	var all []string
	for _, f := range q.functions {
		all = append(all, spellings[f][system])
	}
	return strings.Join(all, ", ")
}

// contender is one way to answer a question. ask returns the wall and CPU seconds.
type contender struct {
	name string
	ask  func() (wall, cpu float64, err error)
	rig.Timing
}

// timed measures the mean of as many calls as take half a second, since a process' CPU time comes in ticks.
// stale is how old the system's metrics can be.
func timed(ctx context.Context, t *bench.Target, stale time.Duration, call func() error) func() (float64, float64, error) {
	return func() (wall, cpu float64, err error) {
		calls := 0.0
		time.Sleep(stale)
		cpu = t.CPUSeconds(ctx, func() {
			for began := time.Now(); err == nil && wall < 0.5; calls++ {
				err = call()
				wall = time.Since(began).Seconds()
			}
			time.Sleep(stale)
		})
		return wall / calls, cpu / calls, err
	}
}

func (c *command) contenders(ctx context.Context, ours *rig.Cluster, theirs *engine, victoria *rig.Victoria) []*contender {
	scope := client.Scope{Selectors: []string{`{__name__!=""}`}, Start: client.Nanos(c.first()), End: client.Nanos(rig.End.UnixNano())}
	all := []*contender{{name: "m4 chart | Shardline", ask: timed(ctx, ours.Target, 0, func() error {
		_, err := ours.CopyChart(ctx, io.Discard, &client.ChartRequest{Scope: scope, Method: client.M4, Arrow: true})
		return err
	})}}
	for _, q := range questions {
		name, every := fmt.Sprintf("%d of %v | ", q.windows, q.functions), time.Duration(int64(c.History)/q.windows).Truncate(time.Second)
		req, group := &client.AggregateRequest{Scope: scope, Functions: q.functions}, "series"
		seconds := int64(every.Seconds())
		if q.windows > 1 {
			req.Every, group = every, fmt.Sprintf("series, intDiv(toUnixTimestamp64Nano(ts), %d)", every)
		}
		sql := fmt.Sprintf("SELECT %s, %s FROM points GROUP BY %[1]s", group, q.spelt(0))
		metricsQL := url.Values{
			"query": {fmt.Sprintf("aggr_over_time((%s), points[%ds])", q.spelt(1), seconds)}, "nocache": {"1"}, "step": {fmt.Sprint(seconds)},
			"start": {fmt.Sprint(rig.End.Unix() - (q.windows-1)*seconds)}, "end": {fmt.Sprint(rig.End.Unix())},
		}
		all = append(all,
			&contender{name: name + "Shardline", ask: timed(ctx, ours.Target, 0, func() error {
				_, err := ours.CopyAggregates(ctx, io.Discard, req, true)
				return err
			})},
			&contender{name: name + "ClickHouse", ask: func() (float64, float64, error) {
				o, err := theirs.run("Native", sql)
				return o.Wall, o.CPU, err
			}},
			&contender{name: name + "VictoriaMetrics", ask: timed(ctx, victoria.Target, 1100*time.Millisecond, func() error {
				size, err := post(ctx, victoria.URL+"/api/v1/query_range?"+metricsQL.Encode(), nil)
				if err == nil && size < 16*rig.Series*q.windows {
					err = fmt.Errorf("VictoriaMetrics answered with only %d bytes", size)
				}
				return err
			})})
	}
	return all
}

func (c *command) compareAggregates(ctx context.Context, ours *rig.Cluster, theirs *engine) (err error) {
	dir, err := os.MkdirTemp(c.Dir, "victoria-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	port := c.Port
	if port != 0 {
		port += 4 * rig.Nodes
	}
	victoria, err := rig.StartVictoria(ctx, c.Victoria, dir, port,
		"-retentionPeriod=100y", "-search.maxSamplesPerQuery=0", "-search.maxQueryDuration=10m", "-search.logSlowQueryDuration=0")
	if err != nil {
		return err
	}
	defer victoria.Stop()
	fmt.Fprintln(os.Stderr, "loading VictoriaMetrics")
	if err := loadVictoria(ctx, victoria, ours.Options.Fleet, c.first(), rig.End.UnixNano()); err != nil {
		return err
	}
	all := c.contenders(ctx, ours, theirs, victoria)
	for round := -1; round < c.Rounds; round++ { // the first warms the caches
		for _, one := range all {
			wall, cpu, err := one.ask()
			if err != nil {
				return fmt.Errorf("%s: %w", one.name, err)
			}
			if round >= 0 {
				one.Wall, one.CPU = append(one.Wall, 1000*wall), append(one.CPU, 1000*cpu)
			}
		}
	}
	fmt.Print("Median (lowest-highest) of the rounds.\n\n| Windows | System | Wall ms | CPU ms |\n|---|---|---|---|\n")
	for _, one := range all {
		fmt.Printf("| %s | %s | %s |\n", one.name, one.Wall, one.CPU)
	}
	return nil
}
