package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/check/rig"
	"github.com/shardline/shardline/check/soak"
	"github.com/shardline/shardline/check/verify"
)

const (
	// hang is how long after the end of a round's load its commands may still run.
	hang = 5 * time.Minute
	// settle lets the snapshots that need a round's files expire, and the files go.
	settle = 45 * time.Second
)

// benches are what bench does in each round: it backfills, and then opens dashboards beside live writes.
var benches = []string{
	"--fleet fast --devices 8 --history 6h --lines oldest --class 1h,6h --rate 10",
	"--fleet scada --devices 4 --history 12h --class 1h,12h --traffic posts --rate 10 --grid",
	"--fleet plant --devices 2 --history 12h --lines jumbled --class 1h,12h --rate 5 --method m4 --boards 10",
}

type soakCmd struct {
	Binary string        `required:"" type:"existingfile" help:"The shardline program, built with the tag checked."`
	Dir    string        `required:"" type:"path" help:"A new directory for the nodes and their logs."`
	Nodes  int           `default:"5" help:"Number of nodes."`
	Port   int           `help:"The first of 3 ports a node (default: free ones)."`
	Slice  time.Duration `default:"10m" help:"The cluster's slice length."`
	For    time.Duration `default:"2h" help:"How long to begin new rounds."`
	Round  time.Duration `default:"4m" help:"How long the load of a round lasts."`
	Rate   int           `default:"40" help:"Recorded writes a second."`
}

func (c *soakCmd) Run(ctx context.Context) (err error) {
	opts := rig.Options{Binary: c.Binary, Dir: c.Dir, Nodes: c.Nodes, Port: c.Port, Slice: c.Slice, TLS: true, Memory: 1024, Direct: true}
	if !opts.Checked() {
		return errors.New("build the program with -tags checked")
	}
	if err := os.Mkdir(c.Dir, 0o700); err != nil {
		return err
	}
	var cluster rig.Cluster
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := cluster.Start(ctx, opts, nil); err != nil {
		return err
	}
	var rounds []soak.Round
	for began := time.Now(); ctx.Err() == nil && (time.Since(began) < c.For || len(rounds) < soak.FewestRounds); {
		floors, failed := watch(ctx, &cluster, func() error { return c.round(ctx, &cluster, len(rounds)+1) })
		rounds = append(rounds, floors)
		fmt.Printf("%s round %d: %v\n", time.Now().UTC().Format(time.TimeOnly), len(rounds), floors)
		if failed != nil {
			fmt.Printf("BROKEN: %v\n", failed)
			err = errBroken
		}
	}
	for _, leak := range soak.Leaks(rounds) {
		fmt.Printf("BROKEN: %s\n", leak)
		err = errBroken
	}
	for node := 0; errors.Is(err, errBroken) && node < len(rounds[0]); node++ { // the lines above have only the highest node's
		for i, floors := range rounds {
			fmt.Printf("node %d, round %d: %v\n", node, i+1, floors[node:min(node+1, len(floors))])
		}
	}
	return errors.Join(err, ctx.Err(), cluster.Inspect(ctx))
}

// watch reads the nodes' gauges while a round runs.
func watch(ctx context.Context, cluster *rig.Cluster, round func() error) (floors soak.Round, err error) {
	done := make(chan error, 1)
	go func() { done <- round() }()
	for {
		reading, cancel := context.WithTimeout(ctx, recovery)
		readings, failed := cluster.Gauges(reading)
		cancel()
		if failed != nil {
			return floors, errors.Join(failed, <-done)
		}
		floors.Add(readings)
		select {
		case err := <-done:
			return floors, err
		case <-time.After(2 * time.Second):
		}
	}
}

// round runs all kinds of work at once, and then deletes what they stored, so that every round is alike.
func (c *soakCmd) round(ctx context.Context, cluster *rig.Cluster, number int) error {
	ctx, cancel := context.WithTimeout(ctx, c.Round+hang)
	defer cancel()
	loading, stop := context.WithTimeout(ctx, c.Round)
	defer stop()
	errs := make([]error, len(benches)+3)
	var jobs sync.WaitGroup
	for i, flags := range benches {
		args := fmt.Sprintf("bench %s --seed %d --slice %v --duration %v --workers 1 --no-seal", flags, number, c.Slice, c.Round/2)
		jobs.Go(func() { errs[i] = cluster.Operate(ctx, strings.Fields(args)...) })
	}
	jobs.Go(func() { errs[len(benches)] = c.backUpWhile(ctx, loading, cluster) })
	jobs.Go(func() { errs[len(benches)+1] = c.checkWhile(ctx, loading, cluster.Client, number) })
	jobs.Wait()
	errs[len(benches)+2] = cluster.Operate(ctx, "admin", "delete", `{__name__!=""}`, "--yes")
	time.Sleep(settle)
	return errors.Join(errs...)
}

func (c *soakCmd) backUpWhile(ctx, loading context.Context, cluster *rig.Cluster) error {
	store := "file://" + filepath.Join(c.Dir, "backups")
	for {
		for _, args := range [][]string{{"create"}, {"verify"}, {"prune", "--keep", "1", "--yes"}} {
			if err := cluster.Operate(ctx, append([]string{"backup", "--to", store}, args...)...); err != nil {
				return err
			}
		}
		select {
		case <-loading.Done():
			return nil
		case <-time.After(c.Round / 8):
		}
	}
}

// checkWhile runs the history check's load. It keeps the record only if a promise was broken.
func (c *soakCmd) checkWhile(ctx, loading context.Context, client *load.Client, number int) (err error) {
	path := filepath.Join(c.Dir, fmt.Sprintf("history-%d.jsonl.zst", number))
	if client.Record, err = history.Create(path); err != nil {
		return err
	}
	if err := errors.Join(finish(ctx, load.Run(loading, client, c.Rate)), client.Record.Close()); err != nil {
		return err
	}
	h, err := history.Read(path)
	if err != nil {
		return err
	}
	if report := verify.History(h, true); !report.Passed() {
		return fmt.Errorf("%s:\n%v", path, report)
	}
	return os.Remove(path)
}
