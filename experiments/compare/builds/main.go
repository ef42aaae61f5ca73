//go:build linux

// Command builds compares the CPU time of a dashboard between builds of Shardline. All their clusters run at once, and
// answer the same requests in short turns, so that whatever else the machine does weighs on each alike.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

type command struct {
	Binaries  []string          `arg:"" type:"existingfile" help:"The shardline programs. Each keeps its data in a folder of its own name, and is compared with the first."`
	Dir       string            `required:"" type:"path" help:"Where to keep the data."`
	Fleet     string            `default:"scada" help:"The fleet, or a shape."`
	Devices   int               `default:"4" help:"How many devices to load."`
	History   bench.Length      `default:"90d" help:"How much history to load."`
	Ranges    []bench.Length    `default:"1h,1d,7d,30d,90d" help:"The dashboards' ranges."`
	Series    int               `default:"200" help:"The most series in a dashboard."`
	Methods   []string          `default:"lttb" help:"The dashboards' methods."`
	Grid      bool              `help:"Ask for charts on the grid, which need --methods lttb-time or m4."`
	Functions []client.Function `help:"Ask for these aggregates of each series, in place of charts."`
	Windows   int               `default:"1440" help:"About how many windows an aggregate has."`
	Cache     string            `placeholder:"SIZE" help:"Bound each node's cache, so that charts come from the disk (default: everything is cached)."`
	Nodes     int               `default:"6" help:"The nodes of each cluster."`
	Pin       []int             `placeholder:"CPU" help:"Give each node one core: the first node of each cluster the first of these, and so on."`
	Memory    int64             `default:"8" placeholder:"GIB" help:"Each node's memory in GiB."`
	Port      int               `help:"The first port of all (default: any that are free)."`
	AtOnce    int               `default:"1" help:"How many dashboards are open at once."`
	Turn      int               `default:"6" help:"How many a cluster answers before the next has its turn."`
	WarmUp    int               `default:"100" help:"How many dashboards of each range come before those that count."`
	Count     int               `default:"60" help:"How many dashboards make a round."`
	Rounds    int               `default:"5" help:"How many rounds to measure."`

	fleet   *fleet.Fleet
	method  string
	length  bench.Length
	checked atomic.Int64
}

func main() {
	rig.Main("Compare what a dashboard costs in several builds.", &command{})
}

func (c *command) Run(ctx context.Context) (err error) {
	if len(c.Pin) > 0 && len(c.Pin) != c.Nodes || min(c.AtOnce, c.Turn, c.Count, c.Rounds, c.Windows) < 1 {
		return errors.New("--pin needs a core for each node, and the counts must be positive")
	}
	c.fleet, err = fleet.New(c.Fleet, c.Devices, bench.DefaultOptions().Seed)
	if err != nil {
		return err
	}
	builds, err := c.startAll(ctx)
	defer func() {
		for _, b := range builds {
			b.Close()
		}
	}()
	if err != nil {
		return err
	}
	fmt.Print("Median (lowest-highest) of the rounds.\n\n| Chart | Build | CPU ms | Percent of the first's | Wall ms | Rounds | Calls | KB moved | Reads | MB read |\n|---|---|---|---|---|---|---|---|---|---|\n")
	for _, c.method = range c.Methods {
		for _, c.length = range c.Ranges {
			if err := errors.Join(c.compare(ctx, builds), c.check(ctx, builds)); err != nil {
				return fmt.Errorf("%s: %w", c.length, err)
			}
		}
	}
	fmt.Printf("\n%d series were checked, and all were right.\n", c.checked.Load())
	return nil
}

func (c *command) compare(ctx context.Context, builds []*build) error {
	if _, err := c.round(ctx, builds, c.WarmUp); err != nil {
		return err
	}
	rows := make([]struct {
		cpu, percent, wall rig.Rounds
		all                spent
	}, len(builds))
	for range c.Rounds {
		round, err := c.round(ctx, builds, c.Count)
		if err != nil {
			return err
		}
		for i, s := range round {
			r := &rows[i]
			r.cpu, r.wall = append(r.cpu, s.each(s.cpu.Microseconds())/1e3), append(r.wall, s.each(s.wall.Microseconds())/1e3)
			r.percent = append(r.percent, 100*s.cpu.Seconds()/round[0].cpu.Seconds())
			r.all.add(s)
		}
	}
	kind := c.method
	if c.Functions != nil {
		kind = fmt.Sprint(c.Functions)
	}
	for i, r := range rows {
		fmt.Printf("| %s %s | %s | %s | %s | %.1f | %.1f | %.1f | %.0f | %.0f | %.1f |\n", kind, c.length, filepath.Base(c.Binaries[i]), r.cpu, r.percent, r.wall.Median(),
			r.all.each(r.all.rounds), r.all.each(r.all.calls), r.all.each(r.all.moved)/1e3, r.all.each(r.all.reads), r.all.each(r.all.read)/1e6)
	}
	return nil
}

// round has each build answer the same dashboards.
func (c *command) round(ctx context.Context, builds []*build, count int) ([]spent, error) {
	round := make([]spent, len(builds))
	for ; count > 0; count -= c.Turn {
		requests := make([]client.ChartRequest, min(count, c.Turn))
		for k := range requests {
			requests[k] = c.request()
		}
		for _, i := range rand.Perm(len(builds)) {
			s, err := builds[i].answer(ctx, c.ask, requests, c.AtOnce)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", c.Binaries[i], err)
			}
			round[i].add(s)
		}
	}
	return round, nil
}
