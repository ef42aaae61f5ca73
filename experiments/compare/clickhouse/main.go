// Command clickhouse times the same dashboards on ClickHouse and on Shardline, turn by turn.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

type command struct {
	rig.Flags  `embed:""`
	Fleet      string `default:"walk" help:"The kind of fleet, such as walk or mixed."`
	Cold       bool   `help:"Open each dashboard after a restart, with the files out of the page cache."`
	Scan       bool   `help:"Also time a plain floating-point scan of points in memory, which takes 16 bytes for each."`
	Grid       bool   `help:"Time charts on the grid instead, also beside rollups of extremes."`
	Aggregates bool   `help:"Time aggregates of the whole history instead, also on VictoriaMetrics."`
	Wide       bool   `help:"Only print the bytes of one device in a table with a column for each field."`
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
	scan                 rig.Timing
}

func (c *command) Run(ctx context.Context) error {
	if c.Wide {
		return c.sizeWideTable(ctx)
	}
	ours, err := c.Start(ctx, c.Fleet)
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
	if c.Grid {
		return c.compareGrid(ctx, ours, theirs)
	}
	var all []*results
	for _, class := range c.Classes() {
		plans := plansFor(class)
		all = append(all, &results{class: class, plans: plans, theirs: make([]rig.Timing, len(plans))})
	}
	measure := c.measure
	if c.Cold {
		measure = c.measureCold
	}
	var plain *plainStore
	if c.Scan {
		plain = newPlainStore(ours.Options.Fleet, c.first(), rig.End.UnixNano())
	}
	for round := range c.Rounds {
		for _, r := range all {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, c.Rounds, r.class)
			if err := measure(ctx, r, ours, theirs); err != nil {
				return err
			}
			if c.Scan {
				r.scan.Add(plain.measure(r.class, c.Duration))
			}
		}
	}
	return c.report(all, ours, theirs)
}

func (c *command) first() int64 { return rig.End.UnixNano() - int64(c.History) }

// measurePlans adds a round to the timing of each plan.
func (c *command) measurePlans(times []rig.Timing, plans []plan, class bench.Class, ours *rig.Cluster, theirs *engine) error {
	for i, p := range plans {
		if _, _, err := c.timePlan(theirs, ours.Options.Fleet, p, class, ours.Options.WarmUp); err != nil {
			return err
		}
		wall, cpu, err := c.timePlan(theirs, ours.Options.Fleet, p, class, c.Duration)
		if err != nil {
			return err
		}
		times[i].Wall, times[i].CPU = append(times[i].Wall, wall), append(times[i].CPU, cpu)
	}
	return nil
}

func (c *command) measure(ctx context.Context, r *results, ours *rig.Cluster, theirs *engine) error {
	if err := c.measurePlans(r.theirs, r.plans, r.class, ours, theirs); err != nil {
		return err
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

// measureCold opens one dashboard by each plan, and one on Shardline.
func (c *command) measureCold(ctx context.Context, r *results, ours *rig.Cluster, theirs *engine) error {
	for i, p := range r.plans {
		if err := theirs.chill(ctx); err != nil {
			return err
		}
		before, beforeErr := theirs.reads()
		wall, cpu, err := c.timePlan(theirs, ours.Options.Fleet, p, r.class, 0)
		after, afterErr := theirs.reads()
		if err := errors.Join(err, beforeErr, afterErr); err != nil {
			return err
		}
		t, read := &r.theirs[i], after.Since(before)
		t.Wall, t.CPU = append(t.Wall, wall), append(t.CPU, cpu)
		t.ReadMB, t.Reads = append(t.ReadMB, float64(read.Bytes)/1e6), append(t.Reads, float64(read.Requests))
	}
	windows, err := ours.Measure(ctx, r.class, func(o *bench.Options) { o.Serial, o.Cold = false, 1 })
	if err == nil {
		r.compact.Add(windows[0])
	}
	return err
}

// timePlan returns the median wall time and the mean CPU time of a dashboard, in milliseconds.
func (c *command) timePlan(e *engine, f *fleet.Fleet, p plan, class bench.Class, length time.Duration) (wall, cpu float64, err error) {
	var walls rig.Rounds
	for began := time.Now(); len(walls) == 0 || time.Since(began) < length; {
		start, end := class.DrawRange(c.first(), rig.End.UnixNano())
		o, err := e.run("Native", p.queries(bench.DrawSeries(f, rig.Series), start, end)...)
		if err != nil {
			return 0, 0, err
		}
		if want := int64(rig.Series * points * 16); o.Bytes < want/2 && time.Duration(class.Range) >= time.Hour {
			return 0, 0, fmt.Errorf("ClickHouse answered with %d bytes, want at least %d", o.Bytes, want)
		}
		walls, cpu = append(walls, o.Wall*1000), cpu+o.CPU*1000
	}
	return walls.Median(), cpu / float64(len(walls)), nil
}
