// Command ingest measures points per CPU-second: against VictoriaMetrics, in each order of backfill, and in bulk.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// series is how many there are, but for live posts. A collector's request has one point of each.
const series = 12_000

type command struct {
	rig.Setup `embed:""`
	Peer      string        `default:"victoria-metrics" help:"The VictoriaMetrics program."`
	History   bench.Length  `default:"2h" help:"How much data to send by line protocol: 54 million points an hour."`
	Workers   int           `default:"8" help:"Requests in flight."`
	Turbines  int           `default:"4000" help:"How many turbines post, at 75 points a second each."`
	Duration  time.Duration `default:"5m" help:"For how long they post."`
	Only      []string      `default:"peer,backfill,bulk,posts,threaded" enum:"peer,backfill,bulk,posts,threaded" help:"What to measure."`
}

func main() { rig.Main("Measure ingest in points per CPU-second of all nodes.", &command{}) }

// trial is one way to fill an empty system.
type trial struct {
	nodes   int // 0 for the peer
	fleet   string
	devices int
	order   bench.Order // "" for bulk, or for live posts
	posts   bool

	perCPU, perSecond, p99 rig.Rounds
}

func (c *command) trials() []*trial {
	var trials []*trial
	add := func(part string, t trial) {
		if slices.Contains(c.Only, part) {
			trials = append(trials, &t)
		}
	}
	for _, nodes := range []int{0, 1, rig.Copies} {
		add("peer", trial{nodes: nodes, fleet: "wide", devices: series / 60, order: bench.Oldest})
		add("peer", trial{nodes: nodes, fleet: "thin", devices: series, order: bench.Oldest})
	}
	for _, nodes := range []int{0, 1, rig.Copies} {
		add("posts", trial{nodes: nodes, fleet: "mixed", devices: c.Turbines, posts: true})
	}
	for _, order := range []bench.Order{bench.Oldest, bench.Threaded} {
		add("threaded", trial{nodes: rig.Copies, fleet: "mixed", devices: series / 60, posts: true, order: order})
	}
	for _, order := range []bench.Order{bench.Newest, bench.Shuffled, bench.Threaded} {
		add("backfill", trial{nodes: rig.Copies, fleet: "wide", devices: series / 60, order: order})
	}
	for _, nodes := range []int{1, rig.Copies} {
		add("bulk", trial{nodes: nodes, fleet: "walk", devices: rig.Series})
	}
	return trials
}

func (c *command) Run(ctx context.Context) error {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	trials := c.trials()
	for round := range c.Rounds {
		for _, t := range trials {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, c.Rounds, t)
			if err := c.measure(ctx, t); err != nil {
				return fmt.Errorf("%s: %w", t, err)
			}
		}
	}
	fmt.Print("Median (lowest-highest) of the rounds.\n\n| Trial | M points per CPU-s | M points/s | Acknowledgement p99, ms |\n|---|---|---|---|\n")
	for _, t := range trials {
		p99 := ""
		if t.order != "" || t.posts {
			p99 = t.p99.String()
		}
		fmt.Printf("| %s | %s | %s | %s |\n", t, t.perCPU, t.perSecond, p99)
	}
	return nil
}

func (t *trial) String() string {
	system := map[int]string{0: "VictoriaMetrics", 1: "Shardline, 1 node", rig.Copies: "Shardline, 3 copies"}[t.nodes]
	if t.posts {
		return fmt.Sprintf("%s, posts, %s", system, cmp.Or(t.order, "live"))
	}
	if t.order == "" {
		return system + ", bulk"
	}
	return fmt.Sprintf("%s, %d-field lines, %s", system, series/t.devices, t.order)
}

// measure counts all CPU time until the system is idle again, so sealing and merging are included.
func (c *command) measure(ctx context.Context, t *trial) (err error) {
	o := bench.DefaultOptions()
	o.History, o.Lines, o.Workers, o.LoadOnly, o.NoSeal = c.History, t.order, c.Workers, true, t.nodes == 0
	switch {
	case t.posts && t.order == "":
		o.Traffic, o.History, o.LoadOnly, o.Rate, o.WarmUp, o.Duration = bench.Posts, 0, false, 0, 15*time.Second, c.Duration
	case t.posts:
		o.Traffic, o.Workers = bench.Posts, 8*c.Workers
	case t.order == "":
		o.History = bench.Length(21 * 24 * time.Hour)
	}
	o.Fleet, err = fleet.New(t.fleet, t.devices, o.Seed)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(c.Dir, "ingest-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	target, stop, err := c.start(ctx, t.nodes, dir)
	if err != nil {
		return err
	}
	defer stop()
	report, err := bench.Run(ctx, target, o)
	if err == nil {
		err = report.Err()
	}
	if err != nil {
		return err
	}
	afterwards, err := target.WaitIdle(ctx)
	w := report.Windows[0]
	t.perCPU = append(t.perCPU, float64(w.Points)/1e6/(w.Usage.CPUSeconds+afterwards))
	t.perSecond, t.p99 = append(t.perSecond, float64(w.Points)/1e6/w.Seconds), append(t.p99, w.Writes.P99)
	return err
}

func (c *command) start(ctx context.Context, nodes int, dir string) (target *bench.Target, stop func(), err error) {
	if nodes > 0 {
		target, err = c.StartNodes(ctx, nodes, dir)
		return target, target.Close, err
	}
	peer, err := rig.StartVictoria(ctx, c.Peer, dir, c.Port)
	if err != nil {
		return nil, nil, err
	}
	return peer.Target, peer.Stop, nil
}
