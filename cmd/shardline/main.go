// Command shardline runs, loads and queries a Shardline cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists the subcommands. Each has a file of its own, with a Run(context.Context) error.
type commands struct {
	// Running a cluster.

	// Moving data.

	// Trying and measuring.
	Demo  demoCommand  `cmd:"" help:"Start a cluster with made-up wind turbines, and serve their charts."`
	Bench benchCommand `cmd:"" help:"Measure dashboards and writes on a made-up fleet, and check the answers."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&commands{},
		kong.Name("shardline"),
		kong.Description("A distributed time-series store that returns exact chart samples."),
		kong.DefaultEnvars("SHARDLINE"),
		kong.BindTo(ctx, (*context.Context)(nil)))
	cli.FatalIfErrorf(cli.Run())
}
