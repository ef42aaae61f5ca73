//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// request returns a dashboard of a range that no other has.
func (c *command) request() (req client.ChartRequest) {
	var names, turbines []string
	devices := min(c.fleet.Devices(), c.Series)
	if c.Cache != "" { // whole devices, so that dashboards differ
		devices = min(devices, max(1, c.Series/c.fleet.Fields()))
	}
	for _, device := range rand.Perm(c.fleet.Devices())[:devices] {
		turbines = append(turbines, fleet.Turbine(device))
	}
	fields := min(c.fleet.Fields(), c.Series/devices)
	for field := range fields {
		names = append(names, c.fleet.Series(field*c.fleet.Fields()/fields).Name)
	}
	req.Selectors = []string{fmt.Sprintf(`{__name__=~%q,turbine=~%q}`, strings.Join(names, "|"), strings.Join(turbines, "|"))}
	start, end := bench.Class{Range: c.length}.DrawRange(rig.End.Add(-time.Duration(c.History)).UnixNano(), rig.End.UnixNano())
	req.Start, req.End, req.Discard = client.Nanos(start), client.Nanos(end), true
	req.Method, req.Grid = client.Method(c.method), c.Grid
	return req
}

// aggregate returns the one that takes the place of a dashboard.
func (c *command) aggregate(req *client.ChartRequest) *client.AggregateRequest {
	a := &client.AggregateRequest{Scope: req.Scope, Functions: c.Functions}
	if c.Windows > 1 {
		a.Every = time.Duration(c.length) / time.Duration(c.Windows)
	}
	return a
}

func (c *command) ask(ctx context.Context, gateway *client.Client, req *client.ChartRequest) (client.Cost, error) {
	if c.Functions != nil {
		return gateway.CopyAggregates(ctx, io.Discard, c.aggregate(req), true)
	}
	answer, err := gateway.Chart(ctx, req)
	if err != nil {
		return client.Cost{}, err
	}
	return answer.Cost, nil
}

// check has each build answer one more dashboard, and holds two of its lines to the reference.
func (c *command) check(ctx context.Context, builds []*build) error {
	if c.Functions != nil {
		return c.checkAggregates(ctx, builds)
	}
	o := bench.DefaultOptions()
	o.Fleet, o.History, o.End, o.NoLoad, o.Method = c.fleet, c.History, rig.End, true, chart.Method(c.method)
	o.Serial, o.WarmUp, o.Duration, o.Checks, o.Grid = true, 0, 200*time.Millisecond, 1, c.Grid
	o.Classes = []bench.Class{{Range: c.length, Series: min(c.Series, rig.Series), Weight: 1}}
	var all errgroup.Group
	for _, b := range builds {
		all.Go(func() error {
			report, err := bench.Run(ctx, b.Target, o)
			if err != nil {
				return err
			}
			c.checked.Add(int64(report.Checks.Exact))
			return report.Err()
		})
	}
	return all.Wait()
}

// checkAggregates wants the same answer from every build.
func (c *command) checkAggregates(ctx context.Context, builds []*build) error {
	req := c.request()
	var first *client.Aggregates
	for _, b := range builds {
		answer, err := b.Aggregate(ctx, c.aggregate(&req))
		switch {
		case err != nil:
			return err
		case first == nil:
			first = answer
		case !reflect.DeepEqual(answer.Series, first.Series):
			return errors.New("the builds' aggregates differ")
		default:
			c.checked.Add(int64(len(answer.Series)))
		}
	}
	return nil
}
