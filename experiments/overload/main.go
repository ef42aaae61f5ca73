//go:build linux

// Overload floods a cluster of real processes on this host, pauses it, and prints a verdict on each promise of docs/internals/load.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
)

// setup is a cluster and its load.
type setup struct {
	nodes, gateways     int
	pinned              bool // each node has a core of its own
	memoryMiB, cacheMiB int64
	fleet               string
	devices             int
	history             string
	large, small        string  // the class that floods, and the one beside it
	smallRate           float64 // dashboards a second
	writers             int     // of 60 fields each
	rows                []string
}

var setups = map[string]setup{
	"memory": {
		nodes: 3, gateways: 3, pinned: true, memoryMiB: 1024, fleet: "scada", devices: 4, history: "1d",
		large: "1dx200", small: "1hx12", smallRate: 10, writers: 40, rows: []string{"burst", "floods", "client", "pause"},
	},
	"disk": {
		nodes: 48, gateways: 48, memoryMiB: 1024, cacheMiB: 24, fleet: "mixed", devices: 16, history: "7d",
		large: "7dx200u", small: "1h:35,1d:45", smallRate: 28, writers: 40, rows: []string{"burst", "floods", "client", "pause"},
	},
	"thousand": {
		nodes: 1000, gateways: 50, memoryMiB: 256, fleet: "scada", devices: 40, history: "1d",
		large: "1hx200,1dx200", small: "1hx12", smallRate: 10, writers: 2000, rows: []string{"pause", "floods"},
	},
}

type command struct {
	Setup  string `arg:"" enum:"memory,disk,thousand" help:"memory, disk or thousand."`
	Binary string `required:"" type:"existingfile" help:"The shardline program to measure."`
	Dir    string `required:"" type:"path" help:"Where to keep the data, which later runs of the same release reuse, and each load's requests."`
	Port   int    `help:"The nodes' first port (default: any that are free)."`

	Rows     []string      `enum:"none,burst,floods,client,pause" help:"What to measure beside the capacity: none, burst, floods, client or pause (default: all that the set-up promises)."`
	LoadOnly bool          `help:"Stop after loading."`
	Capacity float64       `help:"Take this for the capacity, in dashboards a second, and do not measure it."`
	Guess    float64       `default:"20" help:"The rate at which the search for the capacity begins."`
	Rates    []float64     `help:"Rates to hold for a step each before that search, to compare what they cost."`
	Step     time.Duration `default:"10s" help:"For how long a rate must hold to count as the capacity."`
	Flood    time.Duration `default:"1m" help:"Length of each flood."`
	Factors  []float64     `default:"1.5,3,10" help:"The floods, in times the capacity."`

	Trace   bool `help:"After a flood or a pause, say what the control leader, the gateways and the other nodes were doing."`
	Backlog bool `help:"Have each writer wait for its answers, and send all that it has missed, a second at a time."`

	Nodes     int   `help:"Have so many nodes instead."`
	Gateways  int   `help:"Use so many of them as gateways instead."`
	Groups    int   `help:"Have so many groups, and not as many as suit the nodes."`
	Devices   int   `help:"Load so many devices instead."`
	Writers   int   `help:"Have so many devices write instead."`
	Cache     int64 `placeholder:"MIB" help:"Give each node this much cache instead."`
	PageCache bool  `help:"For releases before 0.4.0, which have no --cache: evict each node's files from the page cache beyond twice that size."`
	OwnCores  int   `default:"2" help:"Cores to keep for the load's generator. The nodes get the others that this program may use."`

	Save    string `type:"path" help:"Write the capacity and the bursts' losses to this file."`
	Against string `type:"existingfile" help:"Hold them to those that another release saved."`
}

// baseline is what one release is held to by another.
type baseline struct {
	Capacity float64
	Lost     map[string]int // by burst
}

func main() {
	rig.Main("Measures a cluster under overload, with open-loop load and no retries.", &command{})
}

func (c *command) Run(ctx context.Context) error {
	t := trial{command: c, own: baseline{Capacity: c.Capacity, Lost: map[string]int{}}}
	if c.Against != "" {
		saved, err := os.ReadFile(c.Against)
		if err = errors.Join(err, json.Unmarshal(saved, &t.other)); err != nil {
			return err
		}
	}
	var err error
	if t.cluster, err = c.start(ctx); err != nil {
		return err
	}
	defer t.Close()
	if c.LoadOnly {
		return nil
	}
	if err := t.run(ctx); err != nil {
		return err
	}
	fmt.Println(t.misses, "missed")
	if c.Save == "" {
		return nil
	}
	saved, err := json.Marshal(t.own)
	return errors.Join(err, os.WriteFile(c.Save, saved, 0o600))
}

func length(text string) (l bench.Length) {
	if err := l.UnmarshalText([]byte(text)); err != nil {
		panic(err) // in setups
	}
	return l
}
