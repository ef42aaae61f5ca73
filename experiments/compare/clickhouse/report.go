package main

import (
	"fmt"
	"math"
	"runtime"

	"github.com/shardline/shardline/experiments/compare/rig"
)

func (c *command) report(all []*results, ours *rig.Cluster, theirs *engine) error {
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
	head, rule := "| Range | System | Wall ms | CPU ms | Wall, times less | CPU, times less |", "|---|---|---|---|---|---|"
	if c.Cold {
		head, rule = head+" MB read | Reads |", rule+"---|---|"
	}
	fmt.Println(head + "\n" + rule)
	for _, r := range all {
		for i, p := range r.plans {
			c.printRow(r, "ClickHouse, "+p.name, r.theirs[i])
		}
		c.printRow(r, "Plain scan, JSON", r.scan)
		c.printRow(r, "Shardline, compact", r.compact)
		c.printRow(r, "Shardline, Arrow", r.arrow)
		c.printRow(r, "Shardline, JSON", r.json)
	}
	fmt.Printf("\nBytes a point on disk, of %.0f points: ClickHouse %.3f; Shardline %.3f a copy, logs included (%.2f times as many).\n",
		rows, theirBytes/rows, ourBytes/rows, ourBytes/theirBytes)
	fmt.Printf("%d of Shardline's series were checked against the reference, and all were exact.\n", ours.Checked)
	return nil
}

// printRow sets a timing, if it was taken, beside ClickHouse's fastest plan and its cheapest.
func (c *command) printRow(r *results, name string, t rig.Timing) {
	if len(t.CPU) == 0 {
		return
	}
	wall, cpu := math.Inf(1), math.Inf(1)
	for _, plan := range r.theirs {
		wall, cpu = min(wall, plan.Wall.Median()), min(cpu, plan.CPU.Median())
	}
	fmt.Printf("| %s | %s | %s | %s | %.1f | %.1f |", r.class.Range, name, t.Wall, t.CPU, wall/t.Wall.Median(), cpu/t.CPU.Median())
	if c.Cold {
		fmt.Printf(" %.0f | %.0f |", t.ReadMB.Median(), t.Reads.Median())
	}
	fmt.Println()
}
