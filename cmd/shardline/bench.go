package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// benchCommand writes made-up points for good, so the environment never chooses its cluster.
type benchCommand struct {
	URL      []string `group:"Cluster" env:"-" help:"Every node of a running cluster. Without this, bench starts a cluster of its own."`
	Token    string   `group:"Cluster" env:"SHARDLINE_ADMIN_TOKEN,SHARDLINE_TOKEN,SHARDLINE_WRITE_TOKEN" help:"The admin token. With --url and --no-seal, the write token will do."`
	CACert   string   `name:"ca-cert" group:"Cluster" type:"path" help:"Trust this certificate instead of the system's."`
	Nodes    int      `group:"Cluster" default:"6" help:"Nodes to start."`
	Dir      string   `group:"Cluster" env:"-" help:"Keep their data here, for later runs (default: a temporary directory)."`
	Port     int      `group:"Cluster" help:"Their first port (default: any that are free)."`
	Groups   int      `group:"Cluster" help:"Their number of home groups."`
	Binary   string   `group:"Cluster" type:"existingfile" help:"The program that they run (default: this one)."`
	NodeFlag []string `group:"Cluster" sep:"none" placeholder:"FLAG" help:"One more flag for each of them."`

	Kind    string `group:"Data" name:"fleet" default:"scada" help:"scada, mix, mixed, plant, uneven, wide, lines, tenminute, thin, fast, or a single shape: walk, counter, ramp, flat, arc, bits, sentinel, jitter, sparse, subnormal, or one of the mix, such as mix_clamped."`
	Devices int    `group:"Data" help:"Devices in the fleet (default: 40 for scada and mixed, 40,000 wide, 2.4 million thin, 1 fast, 200 of a shape)."`

	bench.Options `embed:""`

	Report   string `type:"path" placeholder:"FILE" help:"Also write the report to this file, as JSON."`
	Requests string `type:"path" placeholder:"FILE" help:"Write every request's wait to this file, as CSV, to pool several generators."`
}

func (*benchCommand) Help() string {
	return `Examples:

  shardline bench --devices 4 --history 1d
  shardline bench --dir data --devices 4 --history 90d --burst 700 --fault pause:busiest
  shardline bench --url a:8400,b:8400,c:8400 --fleet wide --history 0 --rate 0`
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	c.Fleet, err = fleet.New(c.Kind, c.Devices, c.Seed)
	if err != nil {
		return err
	}
	if err := c.Complete(); err != nil {
		return err
	}
	if c.Dir == "" && len(c.URL) == 0 {
		c.Dir, err = os.MkdirTemp("", "shardline-bench-")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(c.Dir)) }()
	}
	target, err := c.target(ctx)
	if err != nil {
		return err
	}
	defer target.Close()

	c.Progress = bench.ProgressBar("loading")
	c.Announce = func(stage string) { fmt.Fprintln(os.Stderr, time.Now().Format("15:04:05.000"), stage) }
	report, err := bench.Run(ctx, target, c.Options)
	if report == nil {
		return err
	}
	report.Print(os.Stdout)
	return errors.Join(err, save(c.Report, report.WriteJSON), save(c.Requests, report.WriteRequests), report.Err())
}

func (c *benchCommand) target(ctx context.Context) (*bench.Target, error) {
	if len(c.URL) > 0 {
		return bench.Connect(client.Config{URLs: c.URL, Token: c.Token, CAFile: c.CACert})
	}
	return bench.Start(ctx, local.Options{
		Binary: c.Binary, Nodes: c.Nodes, Dir: c.Dir, Port: c.Port, Slice: c.Slice, Groups: c.Groups, Args: c.NodeFlag, Token: c.Token,
	})
}

// save writes a file, unless its path is empty.
func save(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
