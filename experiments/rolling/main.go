// Command rolling measures what a rolling restart adds to the waits of posts and dashboards. Requests come at a
// fixed rate, through the Go client, and each wait counts from when its request was due.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/node/local"
)

type command struct {
	Binary  string        `required:"" type:"existingfile" help:"The shardline program to measure."`
	Nodes   int           `default:"6"`
	Posts   int           `default:"2000" help:"Turbines, each of which posts 60 sensors every second."`
	Boards  int           `default:"20" help:"Dashboards a second, of 180 series."`
	Between time.Duration `default:"5s" help:"The pause after each node is ready again."`
}

func main() { rig.Main("Measure waits during a rolling restart.", &command{}) }

// waits are those of one kind of request, by phase.
type waits struct {
	mu     sync.Mutex
	all    map[string][]time.Duration
	failed int
}

func (w *waits) offer(ctx context.Context, rate int, phase *atomic.Value, request func(i int) error) {
	var running sync.WaitGroup
	defer running.Wait()
	for i, began := 0, time.Now(); ctx.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		name, _ := phase.Load().(string)
		running.Go(func() {
			err := request(i)
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.all[name] = append(w.all[name], time.Since(due)); err != nil {
				w.failed++
			}
		})
	}
}

func (w *waits) print(kind string) {
	fmt.Printf("%s, %d failed; p99 and slowest in ms:", kind, w.failed)
	for _, phase := range []string{"calm", "stop", "start"} {
		all := slices.Sorted(slices.Values(w.all[phase]))
		fmt.Printf("  %s %d %d", phase, percentile.Of(all, 99).Milliseconds(), slices.Max(all).Milliseconds())
	}
	fmt.Println()
}

func (c *command) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "rolling")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	nodes, err := local.Start(ctx, local.Options{Binary: c.Binary, Nodes: c.Nodes, Dir: dir})
	if err != nil {
		return err
	}
	defer nodes.Stop()
	api, err := client.New(client.Config{URLs: nodes.URLs()})
	if err != nil {
		return err
	}
	defer api.Close()

	var phase atomic.Value
	phase.Store("warm-up")
	posts, boards := waits{all: map[string][]time.Duration{}}, waits{all: map[string][]time.Duration{}}
	loading, stop := context.WithCancel(ctx)
	defer stop()
	var load sync.WaitGroup
	load.Go(func() { posts.offer(loading, c.Posts, &phase, func(i int) error { return post(ctx, api, i%c.Posts) }) })
	load.Go(func() { boards.offer(loading, c.Boards, &phase, func(int) error { return board(ctx, api, c.Posts) }) })
	err = c.roll(ctx, nodes, &phase)
	stop()
	load.Wait()
	if err == nil {
		boards.print("dashboards")
		posts.print("posts")
	}
	return err
}

func (c *command) roll(ctx context.Context, nodes *local.Cluster, phase *atomic.Value) error {
	time.Sleep(c.Between)
	phase.Store("calm")
	time.Sleep(3 * c.Between)
	for i := range c.Nodes {
		phase.Store("stop")
		nodes.StopNode(i)
		time.Sleep(time.Second)
		phase.Store("start")
		if err := nodes.StartNode(i); err != nil {
			return err
		}
		if err := nodes.WaitReady(ctx, i); err != nil {
			return err
		}
		time.Sleep(c.Between)
	}
	return nil
}

func post(ctx context.Context, api *client.Client, turbine int) error {
	line := fmt.Appendf(nil, "scada,turbine=T%d ", turbine)
	for sensor := range 60 {
		line = fmt.Appendf(line, "s%d=%.2f,", sensor, 100*rand.Float64())
	}
	_, err := api.Write(ctx, fmt.Appendf(line[:len(line)-1], " %d\n", time.Now().UnixNano()), client.WriteOptions{})
	return err
}

func board(ctx context.Context, api *client.Client, turbines int) error {
	selector := fmt.Sprintf(`{turbine=~"T%d|T%d|T%d"}`, rand.IntN(turbines), rand.IntN(turbines), rand.IntN(turbines))
	_, err := api.Chart(ctx, &client.ChartRequest{Scope: client.Scope{Selectors: []string{selector}, Start: "now-1h", End: "now"}, Discard: true})
	return err
}
