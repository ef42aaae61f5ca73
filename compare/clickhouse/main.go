// Command clickhouse times the same dashboards on ClickHouse and on Shardline, turn by turn.
package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/shardline/shardline/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
)

type command struct {
	rig.Flags  `embed:""`
	Aggregates bool   `help:"Time aggregates of the whole history instead, also on VictoriaMetrics."`
	Victoria   string `default:"victoria-metrics" help:"The VictoriaMetrics program."`
}

func main() {
	rig.Main("Time 200 series of 1,500 points on ClickHouse and on Shardline. Needs Node.js and npm.", &command{})
}

// results is the timings for one range.
type results struct {
	class                bench.Class
	plans                []plan
	theirs               []rig.Timing // for each plan
	compact, arrow, json rig.Timing
}

func (c *command) Run(ctx context.Context) error {
	ours, err := c.Start(ctx, "walk")
	if err != nil {
		return err
	}
	defer ours.Close()
	theirs, err := startEngine(ctx, filepath.Join(c.Dir, "clickhouse"))
	if err != nil {
		return err
	}
	defer theirs.Close()
	fmt.Fprintln(os.Stderr, "loading ClickHouse")
	if err := theirs.load(ours.Options.Fleet, c.first(), rig.End.UnixNano()); err != nil {
		return err
	}
	if _, err := theirs.run("TSV", "SELECT sum(series), sum(toUnixTimestamp64Nano(ts)), sum(value) FROM points"); err != nil {
		return fmt.Errorf("warm the page cache: %w", err)
	}
	if c.Aggregates {
		return c.compareAggregates(ctx, ours, theirs)
	}
	var all []*results
	for _, class := range c.Classes() {
		plans := plansFor(class)
		all = append(all, &results{class: class, plans: plans, theirs: make([]rig.Timing, len(plans))})
	}
	for round := range c.Rounds {
		for _, r := range all {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, c.Rounds, r.class)
			if err := c.measure(ctx, r, ours, theirs); err != nil {
				return err
			}
		}
	}
	return report(all, ours, theirs)
}

func (c *command) first() int64 { return rig.End.UnixNano() - int64(c.History) }

func (c *command) measure(ctx context.Context, r *results, ours *rig.Cluster, theirs *engine) error {
	for i, p := range r.plans {
		if _, _, err := c.timePlan(theirs, p, r.class, ours.Options.WarmUp); err != nil {
			return err
		}
		wall, cpu, err := c.timePlan(theirs, p, r.class, c.Duration)
		if err != nil {
			return err
		}
		r.theirs[i].Wall, r.theirs[i].CPU = append(r.theirs[i].Wall, wall), append(r.theirs[i].CPU, cpu)
	}
	for _, timing := range []*rig.Timing{&r.compact, &r.arrow, &r.json} {
		windows, err := ours.Measure(ctx, r.class, func(o *bench.Options) { o.JSON, o.Arrow = timing == &r.json, timing == &r.arrow })
		if err != nil {
			return err
		}
		timing.Add(windows[0])
	}
	return nil
}

// timePlan returns the median wall time and the mean CPU time of a dashboard, in milliseconds.
func (c *command) timePlan(e *engine, p plan, class bench.Class, length time.Duration) (wall, cpu float64, err error) {
	var walls rig.Rounds
	for began := time.Now(); len(walls) == 0 || time.Since(began) < length; {
		o, err := e.run("Native", p.queries(class.DrawRange(c.first(), rig.End.UnixNano()))...)
		if err != nil {
			return 0, 0, err
		}
		if want := int64(rig.Series * points * 16); o.Bytes < want && time.Duration(class.Range) >= time.Hour {
			return 0, 0, fmt.Errorf("ClickHouse answered with %d bytes, want at least %d", o.Bytes, want)
		}
		walls, cpu = append(walls, o.Wall*1000), cpu+o.CPU*1000
	}
	return walls.Median(), cpu / float64(len(walls)), nil
}

func report(all []*results, ours *rig.Cluster, theirs *engine) error {
	var version string
	var rows, theirBytes float64
	if err := theirs.scan("SELECT version(), sum(rows), sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'points'",
		&version, &rows, &theirBytes); err != nil {
		return err
	}
	ourBytes, err := ours.BytesPerCopy()
	if err != nil {
		return err
	}
	fmt.Printf("ClickHouse %s against %d Shardline nodes, on %d cores. Median (lowest-highest) of the rounds.\n\n", version, rig.Nodes, runtime.NumCPU())
	fmt.Println("| Range | System | Wall ms | CPU ms | Wall, times less | CPU, times less |\n|---|---|---|---|---|---|")
	for _, r := range all {
		row := func(name string, t rig.Timing) {
			fmt.Printf("| %s | %s | %s | %s | %.1f | %.1f |\n", r.class.Range, name, t.Wall, t.CPU,
				r.theirs[0].Wall.Median()/t.Wall.Median(), r.theirs[0].CPU.Median()/t.CPU.Median())
		}
		for i, p := range r.plans {
			row("ClickHouse, "+p.name, r.theirs[i])
		}
		row("Shardline, compact", r.compact)
		row("Shardline, Arrow", r.arrow)
		row("Shardline, JSON", r.json)
	}
	fmt.Printf("\nBytes a point on disk, of %.0f points: ClickHouse %.3f; Shardline %.3f a copy, logs included (%.2f times as many).\n",
		rows, theirBytes/rows, ourBytes/rows, ourBytes/theirBytes)
	fmt.Printf("%d of Shardline's series were checked against the reference, and all were exact.\n", ours.Checked)
	return nil
}
