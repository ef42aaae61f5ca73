package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/api/web"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/sql/pgwire"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/demo"
)

// demoSlice is short, so that even a day of a series lies on several nodes.
const demoSlice = 12 * time.Hour

var demoPanels = []web.Panel{
	{Text: "power{turbine=$turbine}", States: "mode{turbine=$turbine}; alarm{turbine=$turbine}"},
	{Text: "power", Name: "Power curves in normal running", Formula: "power", Where: "mode = 'RUN'", Against: "wind_speed"},
	{
		Text: "{turbine=$turbine}", Name: "The bearing's rise, against the fleet", Unit: "K",
		Formula: "bearing_temp - ambient_temp", Where: "running = 1", Band: `{turbine!=""}`,
	},
	{Text: `vibration{site="north"}`, States: `mode{site="north"}`},
}

type demoCommand struct {
	Port     int          `help:"The first node's HTTP port (default: any that is free)."`
	SQLPort  int          `name:"sql-port" help:"The port for PostgreSQL's clients (default: any that is free)."`
	Nodes    int          `default:"4" help:"Nodes to start."`
	Turbines int          `default:"8" help:"Turbines, on two sites that each have a mast."`
	History  bench.Length `default:"2d" help:"How much of their past to load."`
	Until    time.Time    `format:"2006-01-02" env:"-" placeholder:"DATE" help:"End the history as this day begins in UTC, and write no live points and apply no rules. The data is then the same in every run."`
}

func (*demoCommand) Help() string {
	return `The data lives in a temporary directory, which Ctrl-C removes.

Example:

  shardline demo --turbines 10 --history 30d`
}

func (c *demoCommand) Run(ctx context.Context) (err error) {
	if c.Turbines < 1 || c.History == 0 {
		return errors.New("the demo needs at least one turbine and some history")
	}
	end := cmp.Or(c.Until, time.Now())
	start := end.Add(-time.Duration(c.History))
	if start.Year() < 1970 || end.Year() > 2200 {
		return errors.New("the demo's history must lie between 1970 and 2200")
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", c.SQLPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	dir, err := os.MkdirTemp("", "shardline-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if ctx.Err() != nil {
			err = nil // Ctrl-C is the way to end
		}
		err = errors.Join(err, os.RemoveAll(dir))
	}()
	fmt.Printf("Starting %d nodes in %s\n", c.Nodes, dir)
	target, err := bench.Start(ctx, local.Options{Nodes: c.Nodes, Dir: dir, Port: c.Port, Slice: demoSlice})
	if err != nil {
		return err
	}
	defer target.Close()
	node := admin.Client{URL: target.Local.URLs()[0]}
	if _, err := node.ChangeFields(ctx, demo.Fields()); err != nil {
		return fmt.Errorf("store the fields' holds and units: %w", err)
	}

	farms, points := demo.New(c.Turbines, start), int64(0)
	progress := bench.ProgressBar(fmt.Sprintf("Loading %s of %d turbines", c.History, c.Turbines))
	for at := start; at.Before(end); {
		if at = at.Truncate(demoSlice).Add(demoSlice); at.After(end) {
			at = end
		}
		stored, err := farms.Advance(ctx, at, target.WriteBulk)
		if err != nil {
			return fmt.Errorf("load history: %w", err)
		}
		points += stored
		progress(float64(at.Sub(start)) / float64(c.History))
	}
	view := web.View{
		Panels: demoPanels, Variables: map[string]string{"turbine": "T3"}, Columns: 2,
		From: end.Add(-6 * time.Hour).Format(time.RFC3339), To: end.Format(time.RFC3339),
	}
	if c.Until.IsZero() {
		view.From, view.To, view.Live = "now-6h", "now", 5*time.Second
		if _, err := node.ApplyRules(ctx, &rule.Application{File: demo.Rules}); err != nil {
			return fmt.Errorf("apply the rules: %w", err)
		}
	}
	sql, err := (&sqlCommand{URL: target.Local.URLs(), Memory: 1 << 30}).config()
	if err != nil {
		return err
	}
	fmt.Printf("Loaded %.1f million points.\n\nOpen %s\n\nFor SQL, run: psql postgresql://%s/demo\n\nPress Ctrl-C to stop.\n",
		float64(points)/1e6, web.Link(node.URL, view), listener.Addr())
	var writing sync.WaitGroup
	defer writing.Wait()
	if c.Until.IsZero() {
		writing.Go(func() { keepUp(ctx, farms, end, target.WriteBulk) })
	}
	pgwire.Serve(ctx, listener, sql)
	return nil
}

// keepUp writes each second's points until ctx ends. After the machine has slept, it catches up an hour at a time.
func keepUp(ctx context.Context, farms *demo.Farms, at time.Time, store demo.Store) {
	for tick := time.Tick(time.Second); ctx.Err() == nil; {
		at = time.Unix(min(time.Now().Unix(), at.Add(time.Hour).Unix()), 0)
		if _, err := farms.Advance(ctx, at, store); err != nil && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, "A live write failed:", err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}
