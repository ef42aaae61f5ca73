package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/bench"
)

// A rollup is what ClickHouse's users would build for such charts: each step's extremes. It is made once, fully merged
// and with plain columns, which is the best case for a materialized view. Its granules are about as long as a chart.
const (
	rollupTable = `CREATE OR REPLACE TABLE rollup_%d ENGINE = MergeTree ORDER BY (series, cell) SETTINGS index_granularity = 1024, min_compress_block_size = 8192 AS
SELECT series, intDiv(toUnixTimestamp64Nano(ts), %[1]d) AS cell,
	argMin(ts, value) AS min_t, min(value) AS min_v, argMax(ts, value) AS max_t, max(value) AS max_v,
	min(ts) AS first_t, argMin(value, ts) AS first_v, max(ts) AS last_t, argMax(value, ts) AS last_v
FROM points GROUP BY series, cell`
	lowAndHigh = "min_t, min_v, max_t, max_v"
	allFour    = lowAndHigh + ", first_t, first_v, last_t, last_v"
)

// rollupQuery reads some columns of a rollup, for the range that the grid gives.
func rollupQuery(columns string) func(start, end int64) string {
	return func(start, end int64) string {
		g, _ := chart.GridOf(chart.M4, start, end, points) // which fails only for one column
		step := int64(g.Step)
		return fmt.Sprintf("%s FROM rollup_%d WHERE cell >= %d AND cell < %d", columns, step, g.Start/step, g.End/step)
	}
}

// gridRow is one way to draw a range.
type gridRow struct {
	name   string
	plans  []plan // of ClickHouse, or else
	method chart.Method
	times  []rig.Timing
}

// compareGrid times charts on the grid beside ClickHouse's LTTB of the raw points, and beside its rollups.
func (c *command) compareGrid(ctx context.Context, ours *rig.Cluster, theirs *engine) error {
	fmt.Println("| Range | Chart | Wall ms | CPU ms |\n|---|---|---|---|")
	for _, class := range c.Classes() {
		if time.Duration(class.Range) < 24*time.Hour { // no step that short is stored
			continue
		}
		g, _ := chart.GridOf(chart.M4, 0, int64(class.Range), points)
		for _, statement := range []string{rollupTable, "OPTIMIZE TABLE rollup_%d FINAL"} {
			if _, err := theirs.run("TSV", fmt.Sprintf(statement, g.Step)); err != nil {
				return err
			}
		}
		rollups := func(columns string) []plan {
			return []plan{{pieces: 1, settings: oneThread, read: rollupQuery(columns)}, {pieces: parallel, settings: oneThread, read: rollupQuery(columns)}}
		}
		rows := []gridRow{
			{name: "ClickHouse, LTTB of raw points", plans: plansFor(class)},
			{name: "ClickHouse, rollup of lowest and highest", plans: rollups(lowAndHigh)},
			{name: "ClickHouse, rollup of all four", plans: rollups(allFour)},
			{name: "Shardline, lttb-time on the grid", method: chart.LTTBTime},
			{name: "Shardline, m4 on the grid", method: chart.M4},
		}
		for round := range c.Rounds {
			fmt.Fprintf(os.Stderr, "round %d of %d: %s\n", round+1, c.Rounds, class)
			for i := range rows {
				if err := c.measureRow(ctx, &rows[i], class, ours, theirs); err != nil {
					return err
				}
			}
		}
		for _, row := range rows {
			cheapest := rig.Timing{CPU: rig.Rounds{math.Inf(1)}}
			for _, t := range row.times {
				if t.CPU.Median() < cheapest.CPU.Median() {
					cheapest = t
				}
			}
			fmt.Printf("| %s | %s | %s | %s |\n", class.Range, row.name, cheapest.Wall, cheapest.CPU)
		}
	}
	fmt.Printf("\nClickHouse's rows are of its cheapest plan. %d of Shardline's series were checked against the reference, and all were exact.\n", ours.Checked)
	return nil
}

func (c *command) measureRow(ctx context.Context, row *gridRow, class bench.Class, ours *rig.Cluster, theirs *engine) error {
	if row.times == nil {
		row.times = make([]rig.Timing, max(1, len(row.plans)))
	}
	if row.plans != nil {
		return c.measurePlans(row.times, row.plans, class, ours, theirs)
	}
	windows, err := ours.Measure(ctx, class, func(o *bench.Options) { o.Grid, o.Method = true, row.method })
	if err == nil {
		row.times[0].Add(windows[0])
	}
	return err
}
