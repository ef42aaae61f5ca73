package main

import (
	"context"
	"flag"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/tools/fleet"
)

var chartEvery = flag.Int("chart-every", 0, "in -live, time dashboards after each so many seals, from the second day on")

const dashboardSeries, dashboardRepeats = 200, 4

// dashboard is one kind, and what it has cost the nodes.
type dashboard struct {
	span  time.Duration
	grid  bool
	cpu   time.Duration
	count int
}

// dashboards end at the present, so they meet the runs that merges have left.
type dashboards struct {
	kinds []dashboard
	names []string
	seals int
}

func newDashboards(turbines *fleet.Fleet) *dashboards {
	d := new(dashboards)
	for _, span := range []time.Duration{time.Hour, 24 * time.Hour, window} {
		d.kinds = append(d.kinds, dashboard{span: span}, dashboard{span: span, grid: true})
	}
	for number := range min(dashboardSeries, turbines.Len()) {
		d.names = append(d.names, turbines.Series(number).String())
	}
	return d
}

// afterSeal opens each kind, if that is due. The first of each warms the caches, and no two have the same range.
func (d *dashboards) afterSeal(ctx context.Context, c *cluster, start, now int64) error {
	d.seals++
	if *chartEvery == 0 || d.seals%*chartEvery != 0 || now-start < int64(24*time.Hour) {
		return nil
	}
	c.awaitRest(500 * time.Millisecond) // or else the first kind pays for the seal's last work
	for i := range d.kinds {
		kind := &d.kinds[i]
		for repeat := range 1 + dashboardRepeats {
			from := now - int64(kind.span) + int64(repeat)*int64(kind.span)/97
			request := map[string]any{"series": d.names, "start": from, "end": now, "timeout": "30s"}
			if kind.grid {
				request["method"], request["grid"] = "lttb-time", true
			}
			before := c.cpu()
			if err := c.call(ctx, "/api/v1/chart", request, nil); err != nil {
				return err
			}
			if repeat > 0 {
				kind.cpu, kind.count = kind.cpu+c.cpu()-before, kind.count+1
			}
		}
	}
	return nil
}

func (d *dashboards) report() {
	for _, kind := range d.kinds {
		if kind.count > 0 {
			fmt.Printf("dashboards of %v, grid %v: %.1f ms of CPU, the mean of %d\n",
				kind.span, kind.grid, kind.cpu.Seconds()*1000/float64(kind.count), kind.count)
		}
	}
}
