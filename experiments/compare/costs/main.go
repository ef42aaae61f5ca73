// Command costs compares Shardline's dashboards with each other: by shape of signal, by method, as
// one request or many, and warm or cold.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

type command struct {
	rig.Flags `embed:""`
	Only      []string `default:"methods,panels,small,cold,shapes" enum:"methods,panels,small,cold,shapes" help:"What to measure."`
	Shapes    []string `help:"The shapes to compare with the walk (default: all)."`
	Keep      bool     `help:"Keep those shapes' data. 90 days of random bits take over 40 GB."`

	rows []*row
}

func main() {
	rig.Main("Measure what each kind of dashboard costs, beside lttb on the noisy walk.", &command{})
}

// variant is a change to the plain dashboard.
type variant struct {
	name   string
	change func(*bench.Options)
}

// row is a variant's timing at one range.
type row struct {
	name  string
	class bench.Class
	rig.Timing
}

func unchanged(*bench.Options) {}

func (c *command) wants(part string) bool { return slices.Contains(c.Only, part) }

func (c *command) Run(ctx context.Context) error {
	fmt.Print("Median (lowest-highest) of the rounds.\n\n| Dashboard | Class | Wall ms | CPU ms | CPU over the walk's |\n|---|---|---|---|---|\n")
	notes, err := c.measureWalk(ctx)
	if len(c.Shapes) == 0 {
		c.Shapes = fleet.Shapes()[1:]
	}
	for _, shape := range c.Shapes {
		if err == nil && c.wants("shapes") && shape != "walk" {
			var note string
			note, err = c.measureShape(ctx, shape)
			if err == nil {
				notes = append(notes, note)
			}
		}
	}
	fmt.Println()
	for _, note := range notes {
		fmt.Println("-", note)
	}
	return err
}

func (c *command) measureWalk(ctx context.Context) (notes []string, err error) {
	walk, err := c.Start(ctx, "walk")
	if err != nil {
		return nil, err
	}
	defer walk.Close()
	variants := []variant{{"walk", unchanged}}
	if c.wants("methods") {
		for _, method := range []chart.Method{chart.LTTBTime, chart.M4} {
			variants = append(variants, variant{"walk, " + string(method), func(o *bench.Options) { o.Method = method }})
		}
	}
	if c.wants("panels") {
		variants = append(variants, variant{"walk, 20 panels", func(o *bench.Options) { o.Panels = 20 }})
	}
	for _, class := range c.Classes() {
		if err := c.compare(ctx, walk, class, variants); err != nil {
			return nil, err
		}
	}
	if c.wants("small") {
		small := bench.Class{Range: bench.Length(time.Hour), Series: 1, Weight: 1}
		if err := c.compare(ctx, walk, small, variants[:1]); err != nil {
			return nil, err
		}
	}
	note, err := c.describe(walk)
	if err != nil || !c.wants("cold") {
		return []string{note}, err
	}
	cold, err := c.measureCold(ctx, walk)
	return []string{note, cold}, err
}

func (c *command) measureShape(ctx context.Context, shape string) (note string, err error) {
	cluster, err := c.Start(ctx, shape)
	if err != nil {
		return "", err
	}
	for _, class := range c.Classes() {
		if err == nil {
			err = c.compare(ctx, cluster, class, []variant{{shape, unchanged}})
		}
	}
	if err == nil {
		note, err = c.describe(cluster)
	}
	cluster.Close()
	if err == nil && !c.Keep {
		err = os.RemoveAll(cluster.Dir)
	}
	return note, err
}

// compare measures the variants in turn, and prints each beside the first that was ever measured for the class.
func (c *command) compare(ctx context.Context, cluster *rig.Cluster, class bench.Class, variants []variant) error {
	for _, v := range variants {
		c.rows = append(c.rows, &row{name: v.name, class: class})
	}
	rows := c.rows[len(c.rows)-len(variants):]
	for range c.Rounds {
		for i, v := range variants {
			windows, err := cluster.Measure(ctx, class, v.change)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", v.name, class, err)
			}
			rows[i].Add(windows[0])
		}
	}
	plain := c.rows[slices.IndexFunc(c.rows, func(r *row) bool { return r.class == class })]
	for _, r := range rows {
		fmt.Printf("| %s | %s | %s | %s | %.2f |\n", r.name, class, r.Wall, r.CPU, r.CPU.Median()/plain.CPU.Median())
	}
	return nil
}

func (c *command) describe(cluster *rig.Cluster) (string, error) {
	f := cluster.Options.Fleet
	size, err := cluster.BytesPerCopy()
	points := float64(f.Devices()) * f.DeviceRate() * time.Duration(c.History).Seconds()
	return fmt.Sprintf("%s: %.3f bytes a point a copy, logs included; %d series checked, all exact", f.Name(), size/points, cluster.Checked), err
}

// measureCold charts the whole history, so the bytes of one copy are the bytes of the dashboard's series.
func (c *command) measureCold(ctx context.Context, walk *rig.Cluster) (string, error) {
	class := bench.Class{Range: c.History, Series: rig.Series, Weight: 1}
	windows, err := walk.Measure(ctx, class, func(o *bench.Options) { o.Cold = c.Rounds })
	if err != nil {
		return "", fmt.Errorf("cold: %w", err)
	}
	var timing rig.Timing
	for _, w := range windows {
		timing.Add(w)
	}
	size, err := walk.BytesPerCopy()
	return fmt.Sprintf("cold %s: %s ms wall, %s ms CPU; read %s MB, which is %.0f%% of the series' %.0f MB",
		class, timing.Wall, timing.CPU, timing.ReadMB, timing.ReadMB.Median()*1e6/size*100, size/1e6), err
}
