// Package rig holds what the comparisons share: their flags, and a cluster of six nodes with a fixed
// history, which later runs reuse.
package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// The size of the cluster and of a dashboard.
const (
	Nodes  = 6
	Copies = 3
	Series = 200
)

// End is where the history ends.
var End = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Setup is the flags of every comparison.
type Setup struct {
	Dir    string `required:"" type:"path" help:"Where to keep the data."`
	Rounds int    `default:"3" help:"How often to take each measurement, in turn with the others."`
	Port   int    `help:"The nodes' first port (default: any that are free)."`
	Memory int64  `placeholder:"GIB" help:"Each node's memory in GiB, of which an eighth holds copies of popular series (default: a share of the machine's)."`
	Binary string `type:"existingfile" help:"The shardline program to measure (default: build this checkout)."`
}

// StartNodes starts or reopens a cluster in dir.
func (s *Setup) StartNodes(ctx context.Context, nodes int, dir string) (*bench.Target, error) {
	if s.Binary == "" {
		s.Binary = filepath.Join(s.Dir, "shardline")
		if err := local.Build(ctx, s.Binary); err != nil {
			return nil, err
		}
	}
	return bench.Start(ctx, local.Options{Binary: s.Binary, Nodes: nodes, Dir: dir, Port: s.Port, Memory: s.Memory << 30})
}

// Validate is called by the flag parser.
func (s *Setup) Validate() error {
	if s.Rounds < 1 {
		return errors.New("--rounds must be positive")
	}
	return nil
}

// Flags are the flags of the comparisons of dashboards.
type Flags struct {
	Setup    `embed:""`
	Devices  int            `help:"How many devices to load (default: the fewest that fill a dashboard)."`
	History  bench.Length   `default:"90d" help:"How much history to load."`
	Ranges   []bench.Length `default:"1h,1d,7d,90d" help:"The dashboards' ranges. Those longer than the history are left out."`
	Duration time.Duration  `default:"3s" help:"How long each measurement lasts."`
}

// Main parses the command line into a command, and calls its Run method.
func Main(description string, command any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(command, kong.Description(description), kong.BindTo(ctx, (*context.Context)(nil)))
	cli.FatalIfErrorf(cli.Run())
}

// Classes returns a full dashboard for each range.
func (f *Flags) Classes() []bench.Class {
	var classes []bench.Class
	for _, length := range f.Ranges {
		if length > 0 && length <= f.History {
			classes = append(classes, bench.Class{Range: length, Series: Series, Weight: 1})
		}
	}
	return classes
}

// Cluster is a running cluster that holds one shape of signal.
type Cluster struct {
	*bench.Target
	// Options measures one dashboard at a time on the loaded history.
	Options bench.Options
	Dir     string
	// Checked counts the series that were found equal to the reference.
	Checked int
}

// Start starts the cluster for a shape, and loads what it lacks.
func (f *Flags) Start(ctx context.Context, shape string) (*Cluster, error) {
	one, err := fleet.New(shape, 1, 0)
	if err != nil {
		return nil, err
	}
	devices := max(f.Devices, (Series+one.Fields()-1)/one.Fields())
	c := &Cluster{Options: bench.DefaultOptions(), Dir: filepath.Join(f.Dir, fmt.Sprintf("%s-%d-%s", shape, devices, f.History))}
	o := &c.Options
	o.History, o.End, o.Serial, o.Duration, o.WarmUp, o.Checks, o.Uniform = f.History, End, true, f.Duration, f.Duration/3, 1, true
	o.Fleet, err = fleet.New(shape, devices, o.Seed)
	if err != nil {
		return nil, err
	}
	c.Target, err = f.StartNodes(ctx, Nodes, c.Dir)
	if err != nil {
		return nil, err
	}
	load := c.Options
	load.LoadOnly, load.Progress = true, bench.ProgressBar("loading "+shape)
	used := c.Meter(ctx)
	loaded, err := bench.Run(ctx, c.Target, load)
	if err == nil {
		err = WaitFinished(ctx, c.Target)
	}
	if err == nil && len(loaded.Windows) > 0 && loaded.Windows[0].Points > 0 {
		fmt.Printf("Shardline loaded three copies of %d points in %.0f CPU-seconds, merges and summaries included.\n", loaded.Windows[0].Points, used().CPUSeconds)
	}
	o.NoLoad = true
	if err == nil {
		err = c.warm(ctx, f)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// WaitFinished waits until the files have their tiers and side files, and the nodes are idle.
func WaitFinished(ctx context.Context, c *bench.Target) error {
	node := admin.Client{URL: c.Local.URLs()[0]}
	for {
		if _, err := c.WaitIdle(ctx); err != nil {
			return err
		}
		if status, err := node.Status(ctx); err != nil || status.UnfinishedBytes+status.UnsummedFiles == 0 {
			return err
		}
	}
}

// warm opens dashboards until the nodes have stopped reading and growing, since they fill their caches only so, whether from
// the disk or from the page cache. By m4, a week takes all of its leaves. Releases before 0.4.0 use the page cache.
func (c *Cluster) warm(ctx context.Context, f *Flags) error {
	const mostPasses, fewBytes = 90, 8 << 20
	if err := c.Warm(); err != nil {
		return err
	}
	week := bench.Class{Range: min(f.History, bench.Length(7*24*time.Hour)), Series: Series, Weight: 1}
	var largest int64
	for i, class := range append([]bench.Class{week}, f.Classes()...) {
		for pass, taken := 0, int64(fewBytes); pass < mostPasses && taken >= fewBytes; pass++ {
			before := c.bytesRead()
			windows, err := c.Measure(ctx, class, func(o *bench.Options) {
				o.Duration, o.WarmUp, o.Checks = time.Second, 0, 0
				if i == 0 {
					o.Method = chart.M4
				}
			})
			if err != nil {
				return err
			}
			grown := max(0, int64(windows[0].Usage.ResidentBytes)-largest)
			taken, largest = c.bytesRead()-before+grown, largest+grown
		}
	}
	return nil
}

// bytesRead is zero where the system does not tell.
func (c *Cluster) bytesRead() (total int64) {
	for _, node := range c.Local.Nodes() {
		reads, _ := bench.ReadsOf(c.Dir, node.PID)
		total += reads.Bytes
	}
	return total
}

// Measure runs one class, and returns its windows. A wrong answer or a failed request is an error.
func (c *Cluster) Measure(ctx context.Context, class bench.Class, change func(*bench.Options)) ([]bench.Phase, error) {
	o := c.Options
	o.Classes = []bench.Class{class}
	change(&o)
	report, err := bench.Run(ctx, c.Target, o)
	if err != nil {
		return nil, err
	}
	if err := report.Err(); err != nil {
		report.Print(os.Stderr)
		return nil, err
	}
	c.Checked += report.Checks.Exact
	return report.Windows, nil
}

// BytesPerCopy returns the size of all the nodes' files, logs included, for one copy of the data.
func (c *Cluster) BytesPerCopy() (float64, error) {
	size, err := c.DiskBytes()
	return float64(size) / Copies, err
}

// Timing is the measurements of one kind of dashboard, one for each round. Times are in milliseconds, and only
// cold dashboards have reads.
type Timing struct{ Wall, CPU, ReadMB, Reads Rounds }

// Add adds a round.
func (t *Timing) Add(w bench.Phase) {
	t.Wall, t.CPU = append(t.Wall, w.Dashboards.P50), append(t.CPU, w.CPUPerDashboard*1000)
	t.ReadMB, t.Reads = append(t.ReadMB, w.ReadBytesPerDashboard/1e6), append(t.Reads, w.ReadsPerDashboard)
}

// Rounds is one figure from each round.
type Rounds []float64

// Median returns the middle figure.
func (r Rounds) Median() float64 {
	sorted := slices.Sorted(slices.Values(r))
	return (sorted[len(r)/2] + sorted[(len(r)-1)/2]) / 2
}

// String gives the median, and the lowest and highest.
func (r Rounds) String() string {
	digits := 1
	if r.Median() < 10 {
		digits = 2
	}
	return fmt.Sprintf("%.[1]*[2]f (%.[1]*[3]f-%.[1]*[4]f)", digits, r.Median(), slices.Min(r), slices.Max(r))
}
