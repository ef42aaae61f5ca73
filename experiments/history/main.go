// History measures what a long history costs a node: its heap, its restart, and the CPU of warm dashboards. It loads
// the same fleet with 90 days and with many years, for each program in turn. It needs Linux.
package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

type flags struct {
	Binary   []string      `required:"" help:"The programs to compare."`
	Dir      string        `required:"" help:"Holds each cluster in turn."`
	Weeks    []int         `default:"13,1044" help:"The lengths of history. Ratios are to the first."`
	Devices  int           `default:"150"`
	Fields   int           `default:"60"`
	Regular  bool          `help:"All series have the same times, which takes least memory. By default each has its own."`
	Nodes    int           `default:"1"`
	Groups   int           `help:"By default, as many as a new cluster gets. A large cluster has about 9,000 series in each."`
	Memory   int64         `default:"4096" help:"MiB for each node."`
	Rest     time.Duration `default:"3m" help:"From the load to the first measure. Replaced slices stay for over a minute."`
	Restarts int           `default:"5"`
	Boards   int           `default:"300" help:"Dashboards of 200 series in each measure of CPU. Those of all of history are a tenth as many, and have 60 series."`
}

const (
	week       = 7 * 24 * time.Hour
	adminToken = "the-benchmark-of-a-long-history"
)

// result has the figures of the first node, but CPU is that of all.
type result struct {
	heapMiB, restartedHeapMiB, chartedHeapMiB float64
	restart                                   time.Duration
	recentCPU, gridCPU, wholeCPU              time.Duration
}

func main() {
	var f flags
	k := kong.Parse(&f)
	k.FatalIfErrorf(run(context.Background(), &f))
}

func run(ctx context.Context, f *flags) error {
	fmt.Println("| Program | Weeks | Heap, MiB | After a restart | After all charts | Restart | CPU of a board: 90 days | On the grid | All of history |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	for _, binary := range f.Binary {
		var first *result
		for _, weeks := range f.Weeks {
			r, err := measure(ctx, f, binary, weeks)
			if err != nil {
				return fmt.Errorf("%s with %d weeks: %w", binary, weeks, err)
			}
			if first == nil {
				first = r
			}
			fmt.Printf("| %s | %d | %.1f (%.2fx) | %.1f (%.2fx) | %.1f | %v (%.2fx) | %v | %v | %v |\n", filepath.Base(binary), weeks,
				r.heapMiB, r.heapMiB/first.heapMiB, r.restartedHeapMiB, r.restartedHeapMiB/first.restartedHeapMiB, r.chartedHeapMiB,
				r.restart.Round(time.Millisecond), r.restart.Seconds()/first.restart.Seconds(), r.recentCPU, r.gridCPU, r.wholeCPU)
		}
	}
	return nil
}

func measure(ctx context.Context, f *flags, binary string, weeks int) (r *result, err error) {
	if err := os.MkdirAll(f.Dir, 0o750); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(f.Dir, "history")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	nodes, err := local.Start(ctx, local.Options{
		Binary: binary, Nodes: f.Nodes, Dir: dir, Memory: f.Memory << 20, Slice: week, Groups: f.Groups,
		Args: []string{"--write-token", adminToken}, Token: adminToken,
	})
	if err != nil {
		return nil, err
	}
	defer nodes.Stop()
	c, err := client.New(client.Config{URLs: nodes.URLs(), Token: adminToken, RetryFor: 5 * time.Minute})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	b := &bench{flags: f, nodes: nodes, client: c, end: time.Now().Truncate(time.Hour), weeks: weeks}
	if err := b.load(ctx); err != nil {
		return nil, err
	}
	time.Sleep(f.Rest)
	return b.measure(ctx)
}
