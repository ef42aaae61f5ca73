package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/load"
	"github.com/shardline/shardline/check/rig"
)

type localCmd struct {
	rig.Options
	Fault     []string      `help:"The faults to cause, in turn (default: all that are possible here)."`
	Rounds    int           `default:"1" help:"Times to go through the faults. Later rounds shuffle them."`
	Calm      time.Duration `default:"2s" help:"Time between faults."`
	Seed      uint64        `default:"1" help:"Chooses the nodes to harm. The requests and their timing differ from run to run."`
	Rate      int           `default:"100" help:"Writes a second."`
	RowRate   int           `default:"33" help:"Further writes a second, to devices of many fields."`
	Rules     bool          `help:"Also store statistics and episodes, and compare them with their points at the end."`
	SlowNodes bool          `help:"Do not judge waits and failed requests, as for nodes that were built with the race detector."`
}

func (c *localCmd) path() string { return filepath.Join(c.Dir, "history.jsonl.zst") }

func (c *localCmd) Run(ctx context.Context) error {
	if c.Long && c.Slice < 24*time.Hour {
		// Their windows would fill the index, and the model of the long series knows no refusal but a conflict.
		return errors.New("--long needs a --slice of 24h or more")
	}
	if c.Rules && c.From+c.Previous != "" {
		return errors.New("--rules needs a cluster that begins on this release")
	}
	if c.Fault != nil {
		c.Direct = slices.ContainsFunc(c.Fault, rig.IsOverload)
		if i := slices.IndexFunc(c.Fault, func(name string) bool { return !slices.Contains(c.Faults(), name) }); i >= 0 {
			return fmt.Errorf("fault %s is not possible here; these are: %v", c.Fault[i], c.Faults())
		}
		return errors.Join(c.record(ctx), (&verifyCmd{History: c.path(), FaultsUnknown: c.SlowNodes}).Run())
	}
	// Overloads and cuts need different clusters.
	if err := os.Mkdir(c.Dir, 0o700); err != nil {
		return err
	}
	overloads, others := *c, *c
	others.Dir, others.Fault = filepath.Join(c.Dir, "faults"), c.Faults()
	others.CoreEach = false
	overloads.Dir, overloads.From, overloads.Direct = filepath.Join(c.Dir, "overloads"), "", true
	overloads.Long, overloads.Cold, overloads.Wide, overloads.Rules, overloads.RowRate = false, false, false, false, 0
	overloads.Fault = slices.DeleteFunc(overloads.Faults(), func(name string) bool { return !rig.IsOverload(name) })
	if len(overloads.Fault) == 0 {
		return others.Run(ctx)
	}
	err := overloads.Run(ctx)
	if !c.CoreEach && c.CoreEachFits() {
		overloads.Dir, overloads.CoreEach = filepath.Join(c.Dir, "overloads-core-each"), true
		err = errors.Join(err, overloads.Run(ctx))
	}
	return errors.Join(err, others.Run(ctx))
}

// record runs a cluster under load and faults.
func (c *localCmd) record(ctx context.Context) (err error) {
	if err := os.Mkdir(c.Dir, 0o700); err != nil {
		return err
	}
	record, err := history.Create(c.path())
	if err != nil {
		return err
	}
	if slices.Contains(c.Fault, "dead") {
		c.DeadAfter = 30 * time.Second
	}
	var cluster rig.Cluster
	defer func() { err = errors.Join(err, cluster.Stop(), record.Close()) }()
	if err := cluster.Start(ctx, c.Options, record); err != nil {
		return err
	}
	loading, stop := context.WithCancel(ctx)
	defer stop()
	harmed := make(chan error, 1)
	go func() {
		defer stop()
		harmed <- c.harm(ctx, &cluster)
	}()
	cluster.Client.RowRate, cluster.Client.Rules = c.RowRate, c.Rules
	l := load.Run(loading, cluster.Client, c.Rate)
	if err := <-harmed; err != nil {
		return err
	}
	if err := finish(ctx, l); err != nil {
		return err
	}
	return errors.Join(c.tellSources(ctx, &cluster), cluster.Inspect(ctx))
}

// tellSources says how much of the answers came from stored levels and from the disks, and how many writes took a hub.
func (c *localCmd) tellSources(ctx context.Context, cluster *rig.Cluster) error {
	if c.Long && cluster.Client.Grid.Load() {
		for _, source := range []string{"levels", "both", "slices"} {
			lines, err := cluster.Total(ctx, fmt.Sprintf("shardline_query_series_total{source=%q}", source))
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, lines, "series were answered by", source, "since the nodes last started")
		}
	}
	if c.Wide {
		parts, err := cluster.Total(ctx, "shardline_hub_parts_total")
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, parts, "parts were stored by way of hubs since the nodes last started")
	}
	if !c.Cold {
		return nil
	}
	reads, err := cluster.Total(ctx, "shardline_slice_reads_total")
	fmt.Fprintln(os.Stderr, reads, "reads have missed the cache since the nodes last started")
	if err == nil && reads == 0 {
		return errors.New("the nodes read nothing from their disks")
	}
	return err
}

func (c *localCmd) harm(ctx context.Context, cluster *rig.Cluster) error {
	const warmUp = 4 * time.Second // until there are slices to damage
	random, names := rand.New(rand.NewPCG(c.Seed, 0)), c.Fault
	time.Sleep(warmUp)
	for range c.Rounds {
		for _, name := range names {
			fmt.Fprintln(os.Stderr, time.Now().UTC().Format(time.TimeOnly), name)
			if err := cluster.Inflict(ctx, name, random); err != nil {
				return err
			}
			time.Sleep(c.Calm)
		}
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	return nil
}
