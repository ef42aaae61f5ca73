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
	Up      upCommand      `cmd:"" help:"Run a cluster on this machine."`
	Node    nodeCommand    `cmd:"" help:"Run one node."`
	Create  createCommand  `cmd:"" help:"Make a new cluster of nodes that are waiting."`
	Secure  secureCommand  `cmd:"" help:"Make the secret, tokens and certificate for a cluster of real machines."`
	Status  statusCommand  `cmd:"" help:"Show the nodes, their balance and lag, and anything short of copies."`
	Top     topCommand     `cmd:"" help:"Show the running queries, and which clients have lately cost most or been refused."`
	Admin   adminCommand   `cmd:"" help:"Drain and remove nodes, set retention, delete points, or override a lost majority."`
	Field   fieldCommand   `cmd:"" help:"Store or list how long fields' values hold, and their units."`
	Rule    ruleCommand    `cmd:"" help:"Apply, list and delete rules, which raise alerts or store statistics."`
	Token   tokenCommand   `cmd:"" help:"Make, list and revoke tokens that have a name and a scope."`
	Audit   auditCommand   `cmd:"" help:"Show who has deleted, exported or restored points, or changed the cluster."`
	Version versionCommand `cmd:"" help:"Print the version. --version does too."`

	// Moving data.
	Import    importCommand    `cmd:"" help:"Load CSV, TSV, Excel, line protocol, Parquet, or an export."`
	Export    exportCommand    `cmd:"" help:"Write raw points at one snapshot, for other tools or to check a chart."`
	Query     queryCommand     `cmd:"" help:"Print charts as a table, CSV, JSON or Arrow, or draw them in the terminal."`
	Aggregate aggregateCommand `cmd:"" help:"Print exact counts, sums, means, extremes or last values, by window or in all."`
	States    statesCommand    `cmd:"" help:"Print when each series held which value, or for how long in each window."`
	Series    seriesCommand    `cmd:"" help:"List series, label names or label values."`
	SQL       sqlCommand       `cmd:"" name:"sql" help:"Answer SQL over PostgreSQL's protocol, for psql, notebooks and BI tools."`
	Backup    backupCommand    `cmd:"" help:"Add a snapshot of the whole cluster to a directory or an S3 store, or list, verify and prune those."`
	Restore   restoreCommand   `cmd:"" help:"Fill an empty cluster from a backup, or bring some points back into a live one."`
	Standby   standbyCommand   `cmd:"" help:"Have a cluster at a second site follow another's backups, or promote it."`

	// Trying and measuring.
	Demo  demoCommand  `cmd:"" help:"Start a cluster with made-up wind turbines, and serve their charts."`
	Bench benchCommand `cmd:"" help:"Measure dashboards and writes on a made-up fleet, and check the answers."`
}

// environment lets SHARDLINE_SOME_FLAG stand for --some-flag, so a flag that commands share must mean the same to all.
var environment = kong.DefaultEnvars("SHARDLINE")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commands{},
		kong.Name("shardline"),
		kong.Description("A distributed time-series store that returns exact chart samples."),
		environment, durations,
		kong.BindTo(ctx, (*context.Context)(nil)))
	cli, err := parser.Parse(respelled(os.Args[1:]))
	parser.FatalIfErrorf(err)
	cli.FatalIfErrorf(cli.Run())
}

// respelled takes `help COMMAND` for `COMMAND --help`, and `--version` for `version`.
func respelled(args []string) []string {
	switch {
	case len(args) > 0 && args[0] == "help":
		return append(args[1:], "--help")
	case len(args) > 0 && args[0] == "--version":
		return []string{"version"}
	}
	return args
}
