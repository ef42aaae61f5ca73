package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/term"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/render"
)

type aggregateCommand struct {
	Selectors []string `arg:"" name:"selector" help:"Which series, such as 'power{turbine=\"T7\"}'."`
	connectFlags
	rangeFlags
	formulaFlags
	Every     string            `placeholder:"LENGTH" help:"The length of the windows, such as 10m, 1d, 1w, 3mo or 1y (default: one window)."`
	By        []string          `placeholder:"LABEL" env:"-" help:"Merge the series that share their name and these labels."`
	Merge     bool              `env:"-" help:"Merge all series that share their name."`
	Functions []client.Function `enum:"count,sum,mean,min,max,first,last,time_weighted_mean,increase,coverage,p5,p10,p25,median,p75,p90,p95,stddev,mean_angle,energy" default:"count,mean,min,max,last" help:"Any of ${enum}."`
	Each      client.Function   `placeholder:"FUNCTION" env:"-" help:"First reduce each series to this for every window. The functions then go across the series that are merged."`
	Held      bool              `env:"-" help:"Have each value hold until the next point, so that time_weighted_mean is that of the held value, and coverage the share of the time in which one holds. Needs --start and --end."`
	Hold      holdFlag          `placeholder:"DURATION" env:"-" help:"The longest that a value holds, or forever, with --held, --bins-of or time_weighted_mean (default: its field's stored hold)."`
	BinsOf    string            `placeholder:"FIELD" and:"bins" env:"-" help:"Group the points by this field of their device, and not by time."`
	BinWidth  float64           `placeholder:"WIDTH" and:"bins" env:"-" help:"Bin N has the values of that field from N times this on."`
	Format    string            `short:"f" enum:"table,csv,json,arrow" default:"table" env:"-" help:"table, csv, json or arrow."`
	flatFlags
	Wide     bool          `env:"-" help:"As --flat, with a row for each device and window, and columns for each of its series."`
	Snapshot string        `placeholder:"TOKEN" help:"Read the snapshot of an answer from the last 30 seconds."`
	Timeout  time.Duration `placeholder:"5s" help:"How long the cluster may try to reach the data."`
	Timezone zoneFlag      `placeholder:"ZONE" help:"The zone whose clocks and calendar the windows follow, and in which to show times (default: UTC)."`
	Type     client.Type   `enum:",all,number,text" default:"" env:"-" help:"Which series of a field: all, number or text (default: all for count, first and last alone, or else number)."`
}

func (*aggregateCommand) Help() string {
	return `Examples:

  shardline aggregate '{site="north"}' --functions last
  shardline aggregate power --start now-1d --every 10m --functions mean,max -f csv > day.csv
  shardline aggregate '{site="north"}' --start now-1d --every 10m --functions mean --wide > report.csv
  shardline aggregate power --every 1mo --timezone Europe/Vienna --by site --functions time_weighted_mean
  shardline aggregate energy --start now-30d --every 1d --by site --functions increase
  shardline aggregate power --start now-1d --every 10m --merge --each mean --functions p10,median,p90
  shardline aggregate '{site="north"}' --expr power --where "mode = 'RUN'" --bins-of wind_speed --bin-width 0.5 --functions mean`
}

func (c *aggregateCommand) Run(ctx context.Context) error {
	cluster, err := c.dialToLookUp(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return explain(c.aggregate(ctx, cluster))
}

func (c *aggregateCommand) aggregate(ctx context.Context, cluster *client.Client) error {
	copying, err := c.copyOptions(c.Format, c.Wide, c.Timezone.zone)
	if err != nil {
		return err
	}
	req := &client.AggregateRequest{
		Scope:     client.Scope{Selectors: c.Selectors, Start: c.Start.Time, End: c.End.Time, Snapshot: c.Snapshot, Timeout: c.Timeout, Type: c.Type},
		Functions: c.Functions, Each: c.Each, Previous: c.Held, Hold: time.Duration(c.Hold), Bins: client.Bins{Of: c.BinsOf, Width: c.BinWidth},
	}
	if c.Merge || len(c.By) > 0 {
		req.By = append([]string{}, c.By...)
	}
	req.Every, req.Period, req.Timezone, err = windowsOf(c.Every, c.Timezone.zone)
	if err = cmp.Or(err, c.apply(&req.Scope)); err != nil {
		return err
	}
	if copying != nil {
		return cluster.Copy(ctx, os.Stdout, req, *copying)
	}
	if c.Held { // which tells the windows that have no point
		req.Functions = append(slices.Clone(c.Functions), client.Count)
	}
	out := render.Report{To: os.Stdout, CSV: c.Format == "csv", Functions: c.Functions, Binned: c.BinsOf != "", Zone: cmp.Or(c.Timezone.zone, time.UTC)}
	for page, err := range cluster.AggregatePages(ctx, req) {
		if err != nil {
			return errors.Join(err, out.Break())
		} else if len(page.Series) == 0 {
			fmt.Fprintln(os.Stderr, noMatches)
		}
		if err := out.Write(page); err != nil {
			return err
		}
	}
	return nil
}

// windowsOf gives --every the form that a request has. zone may be nil.
func windowsOf(length string, zone *time.Location) (every time.Duration, period, timezone string, _ error) {
	if length == "" {
		return 0, "", "", nil
	}
	calendar, err := chart.ParseCalendar(length, nil)
	switch {
	case err != nil:
		return 0, "", "", fmt.Errorf("--every: %w", err)
	case zone != nil || calendar.Months > 0:
		return 0, length, zoneName(zone), nil
	}
	return calendar.Every, "", "", nil
}

const noMatches = "No series matches and has points in this range. `shardline series` lists them."

func checkArrowOutput(format string) error {
	if format == "arrow" && term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("the Arrow format is binary: redirect it to a file or a pipe")
	}
	return nil
}
