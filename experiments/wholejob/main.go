//go:build linux

// Wholejob holds a cluster at its peak: full ingest beside dashboards from disk, with bursts and faults. It prints each
// target beside its figure, and where the time went. experiments/README.md says how to run it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Host   hostCommand   `cmd:"" default:"withargs" help:"Do everything on this machine, with cores of their own for each node and generator."`
		Load   loadCommand   `cmd:"" help:"On every machine at once: create a cluster, load its history, and stop when its tiers are built. It can be resumed."`
		Run    runCommand    `cmd:"" help:"On every machine at once: run the job on a copy of the loaded cluster."`
		Report reportCommand `cmd:"" help:"Print the tables from the records of some runs, or of the loading."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	err := parsed.Run()
	stop()
	parsed.FatalIfErrorf(err)
}
