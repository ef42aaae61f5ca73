package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/render"
)

type queryCommand struct {
	Selectors []string `arg:"" name:"selector" help:"Which series, such as 'power{turbine=\"T7\"}'."`
	connectFlags
	rangeFlags
	formulaFlags
	Points int    `short:"n" placeholder:"N" help:"Points a series, or columns for m4 (default: 1500, or a chart's width)."`
	Method string `enum:",lttb,lttb-time,m4" default:"" placeholder:"METHOD" help:"lttb, lttb-time or m4 (default: lttb, or lttb-time with --grid)."`
	Grid   bool   `help:"Draw on steps that are fixed to the epoch, which is fastest for a long range. The range is widened a little."`
	Format string `short:"f" enum:"table,csv,json,arrow,chart" default:"table" env:"-" help:"table, csv, json, arrow or chart."`
	flatFlags
	Gaps       longDuration  `placeholder:"DURATION" help:"Also find silences longer than this. A chart is not drawn across them."`
	Neighbours bool          `help:"Also give the nearest point on each side of the range, except in CSV or a chart."`
	Snapshot   string        `placeholder:"TOKEN" help:"Read the snapshot of an answer from the last 30 seconds."`
	Timeout    time.Duration `placeholder:"5s" help:"How long the cluster may try to reach the data."`
	Timezone   zoneFlag      `placeholder:"ZONE" help:"The zone in which to show times (default: UTC)."`
}

func (*queryCommand) Help() string {
	return `Examples:

  shardline query 'power{turbine="T7"}' --start now-1d --format chart
  shardline query power --start now-90d --grid --format json
  shardline query '{site="north"}' --start 2024-07-01 --end 2024-08-01 --method m4 -n 800 -f csv > july.csv`
}

func (c *queryCommand) Run(ctx context.Context) error {
	cluster, err := c.dialToLookUp(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return explain(c.query(ctx, cluster))
}

func (c *queryCommand) query(ctx context.Context, cluster *client.Client) error {
	copying, err := c.copyOptions(c.Format, false, c.Timezone.zone)
	if err != nil {
		return err
	}
	method := client.LTTB
	if c.Grid {
		method = client.LTTBTime
	}
	width := terminalWidth()
	req := &client.ChartRequest{
		Scope: client.Scope{
			Selectors: c.Selectors, Snapshot: c.Snapshot, Timeout: c.Timeout,
			Start: cmp.Or(c.Start.Time, client.Nanos(math.MinInt64)), End: cmp.Or(c.End.Time, client.Nanos(math.MaxInt64)),
		},
		Method: cmp.Or(client.Method(c.Method), method), Grid: c.Grid, Points: c.Points, Gaps: time.Duration(c.Gaps), JSON: c.Format == "json",
		Neighbours: c.Neighbours && c.Format != "csv" && c.Format != "chart",
	}
	if err := c.apply(&req.Scope); err != nil {
		return err
	}
	// These need a range that fits the data, since they divide it.
	if (c.Start.Time == "" || c.End.Time == "") && req.Method != client.LTTB || c.Format == "chart" {
		if err := c.fit(ctx, cluster, req, render.PlotDots(width)); err != nil {
			return err
		}
	}
	if copying != nil {
		return cluster.Copy(ctx, os.Stdout, req, *copying)
	}
	return c.printPages(ctx, cluster, req, width)
}

func (c *queryCommand) printPages(ctx context.Context, cluster *client.Client, req *client.ChartRequest, width int) error {
	var total client.Chart
	began, table := time.Now(), render.NewCSV(os.Stdout, cmp.Or(c.Timezone.zone, time.UTC))
	for page, err := range cluster.ChartPages(ctx, req) {
		if err == nil {
			err = c.print(page, table, width)
		}
		if err != nil && c.Format == "csv" && total.Lines != nil {
			return errors.Join(err, table.Break())
		} else if err != nil {
			return err
		}
		page.Cost.Points, page.Cost.RawPoints = page.Cost.Points+total.Cost.Points, page.Cost.RawPoints+total.Cost.RawPoints
		total = *page
	}
	if len(total.Lines) == 0 {
		fmt.Fprintln(os.Stderr, noMatches)
	} else if c.Format != "csv" {
		var steps string
		if c.Grid {
			steps = fmt.Sprint(" on steps of ", time.Duration(min(total.Step, math.MaxInt64)))
		}
		fmt.Fprintf(os.Stderr, "%s of %s%s in %v, at snapshot %s\n", humanize.Comma(total.Cost.Points),
			quantity(total.Cost.RawPoints, "point"), steps, time.Since(began).Round(100*time.Microsecond), total.Snapshot)
	}
	if c.Format == "csv" {
		return table.Close()
	}
	return nil
}

// fit closes the open ends of a request's range on the data, and suits a terminal chart to its width.
func (c *queryCommand) fit(ctx context.Context, cluster *client.Client, req *client.ChartRequest, dots int) error {
	var ends *client.Chart
	start, end, slowest := int64(math.MaxInt64), int64(math.MinInt64), uint64(0)
	for page, err := range cluster.ChartPages(ctx, &client.ChartRequest{Scope: req.Scope, Points: 3}) {
		if err != nil || len(page.Lines) == 0 {
			return err
		}
		ends = page
		for _, line := range ends.Lines {
			first, last := line.T[0], line.T[len(line.T)-1]
			start, end = min(start, first), max(end, last+1)
			slowest = max(slowest, uint64(last-first)/uint64(line.RawPoints))
		}
	}
	if c.Start.Time != "" {
		start = ends.Start
	}
	if c.End.Time != "" {
		end = ends.End
	}
	req.Snapshot, req.Start, req.End = ends.Snapshot, client.Nanos(start), client.Nanos(end)
	if c.Format == "chart" {
		// An outage is a silence that is both visible and well above the mean interval.
		outage := 3 * min(max(uint64(end-start)/uint64(dots), slowest), math.MaxInt64/3)
		req.Points, req.Gaps = cmp.Or(req.Points, dots), cmp.Or(req.Gaps, time.Duration(outage))
	}
	return nil
}

func (c *queryCommand) print(answer *client.Chart, out *render.CSV, width int) error {
	zone := cmp.Or(c.Timezone.zone, time.UTC)
	switch c.Format {
	case "chart":
		return render.Plot(os.Stdout, answer.Lines, answer.Start, answer.End, width, zone)
	case "table":
		return render.Table(os.Stdout, answer.Lines, zone)
	}
	for _, line := range answer.Lines {
		if err := out.Write(client.Points{Series: line.Series, T: line.T, V: line.V}); err != nil {
			return err
		}
	}
	return nil
}

func terminalWidth() int {
	if width, _, err := term.GetSize(int(os.Stdout.Fd())); err == nil && width > 0 {
		return width
	}
	return 100
}
