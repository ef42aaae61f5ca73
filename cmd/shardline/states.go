package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/render"
)

type statesCommand struct {
	Selectors []string `arg:"" name:"selector" help:"Which series, such as 'mode{turbine=\"T7\"}'."`
	connectFlags
	rangeFlags
	formulaFlags
	Every     string       `placeholder:"LENGTH" env:"-" help:"Give the time in each state for windows of this length, such as 1d or 1mo, and not the spans."`
	Hold      holdFlag     `placeholder:"DURATION" env:"-" help:"The longest that a value holds, or forever (default: its field's stored hold)."`
	MinLength longDuration `placeholder:"DURATION" env:"-" help:"Leave out shorter spans."`
	Format    string       `short:"f" enum:"table,csv,json,arrow" default:"table" env:"-" help:"table, csv, json or arrow."`
	flatFlags
	Snapshot string        `placeholder:"TOKEN" help:"Read the snapshot of an answer from the last 30 seconds."`
	Timeout  time.Duration `placeholder:"5s" help:"How long the cluster may try to reach the data."`
	Timezone zoneFlag      `placeholder:"ZONE" help:"The zone whose clocks and calendar the windows follow, and in which to show times (default: UTC)."`
	Type     client.Type   `enum:"all,number,text" default:"all" env:"-" help:"Which series of a field: all, number or text."`
}

func (*statesCommand) Help() string {
	return `The range is the last day by default.

Examples:

  shardline states 'mode{turbine="T7"}' --start now-7d
  shardline states mode --start 2026-03-01 --end 2026-04-01 --every 1d -f csv > hours.csv
  shardline states '{site="north"}' --expr 'vibration > 0.3' --min-length 10s`
}

func (c *statesCommand) Run(ctx context.Context) error {
	cluster, err := c.dialToLookUp(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return explain(c.states(ctx, cluster))
}

func (c *statesCommand) states(ctx context.Context, cluster *client.Client) error {
	c.Flat = c.Flat || c.Format == "csv"
	copying, err := c.copyOptions(c.Format, false, c.Timezone.zone)
	if err != nil {
		return err
	}
	req := &client.StatesRequest{
		Scope: client.Scope{Selectors: c.Selectors, Start: cmp.Or(c.Start.Time, "now-1d"), End: cmp.Or(c.End.Time, "now"), Snapshot: c.Snapshot, Timeout: c.Timeout, Type: c.Type},
		Hold:  time.Duration(c.Hold), MinLength: time.Duration(c.MinLength),
	}
	req.Every, req.Period, req.Timezone, err = windowsOf(c.Every, c.Timezone.zone)
	if err = cmp.Or(err, c.apply(&req.Scope)); err != nil {
		return err
	}
	if copying != nil {
		return cluster.Copy(ctx, os.Stdout, req, *copying)
	}
	for page, err := range cluster.StatesPages(ctx, req) {
		if err != nil {
			return err
		}
		if len(page.Series) == 0 {
			fmt.Fprintln(os.Stderr, noMatches)
		} else if err := render.States(os.Stdout, page.Series, cmp.Or(c.Timezone.zone, time.UTC)); err != nil {
			return err
		}
	}
	return nil
}
