package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/shardline/shardline/internal/api/web"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// demoSlice is short, so that even a day of a series lies on several nodes.
const demoSlice = 12 * time.Hour

var demoView = web.View{
	Panels: []string{"power", `vibration_1{turbine="T0"}`, "winding_temp_1", "bearing_temp_1"},
	From:   "now-3h", To: "now", Live: 5 * time.Second,
}

type demoCommand struct {
	Port     int          `help:"The first node's HTTP port (default: any that is free)."`
	Nodes    int          `default:"4" help:"Nodes to start."`
	Turbines int          `default:"4" help:"Turbines, of 60 sensors each."`
	History  bench.Length `default:"2d" help:"How much of their past to load."`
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
	turbines, err := fleet.New("scada", c.Turbines, 1)
	if err != nil {
		return err
	}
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

	loader := bench.Loader{
		Target: target, Fleet: turbines, Window: demoSlice, Workers: min(runtime.GOMAXPROCS(0)+1, 8),
		Progress: bench.ProgressBar(fmt.Sprintf("Loading %s of %d turbines", c.History, c.Turbines)),
	}
	loadedUntil, points, err := loader.CatchUp(ctx, time.Now().Add(-time.Duration(c.History)).UnixNano())
	if err != nil {
		return err
	}
	defaults := bench.DefaultOptions()
	feed := bench.StartFeed(ctx, target, bench.FeedOptions{
		Fleet: turbines, Start: loadedUntil, Every: time.Second, BatchPoints: defaults.BatchPoints,
		Failed: func(err error) { fmt.Fprintln(os.Stderr, "A live write failed:", err) },
	})
	defer feed.Stop()

	fmt.Printf("Loaded %.1f million points in %d series; %.0f more arrive each second.\n\nOpen %s\n\nPress Ctrl-C to stop.\n",
		float64(points)/1e6, turbines.Len(), turbines.DeviceRate()*float64(c.Turbines), web.Link(target.Local.URLs()[0], demoView))
	<-ctx.Done()
	return nil
}
