// Offload measures dashboards of history that lies in an object store. It loads a fleet, offloads all of it to a MinIO
// server behind a proxy with the latency of S3, and prints each class of dashboard with its requests and bytes.
// No dashboard meets a window that was read since the nodes were last restarted, so nothing of the store is cached.
//
//	go run -C experiments ./offload --binary PROGRAM --dir DIR
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/storage/store/s3test"
	"github.com/shardline/shardline/internal/tools/fleet"
)

type flags struct {
	Binary string        `required:"" type:"existingfile"`
	Dir    string        `required:"" type:"path" help:"Holds the cluster and the store. If it has them from a run with the same fleet, only the dashboards are measured."`
	Fleet  string        `default:"scada"`
	Series int           `default:"200"`
	Every  int           `default:"1" help:"Take one in so many of the fleet's series, so that a few stand for all."`
	Days   int           `default:"91"`
	Until  int           `default:"2870" help:"The week at which the history ends, counted from 1970. The older it is, the wider are its spans."`
	Thin   int           `default:"1" help:"Keep one point in so many, so that years fit."`
	Seed   uint64        `default:"1"`
	Nodes  int           `default:"3"`
	Memory int64         `default:"4096" help:"MiB for each node."`
	Boards int           `default:"100" help:"Dashboards of each class."`
	For    time.Duration `default:"1m" help:"Or as many as fit in this time, and at least three."`
	Early  bool          `help:"Offload during the load, so that the nodes never hold all of it. Their disks before are then not measured."`
	Local  bool          `help:"Do not offload, and measure the same dashboards from the nodes' disks."`
	Recent bool          `help:"Also load the last day, and time its dashboards before and after offloading."`
	Check  int           `default:"200" help:"How many series of each dashboard to hold to the reference."`
	Class  []string      `help:"Measure only the classes whose names begin with one of these."`
}

const (
	day        = 24 * time.Hour
	week       = 7 * day
	adminToken = "the-benchmark-of-offloading"
)

type bench struct {
	flags
	fleet  *fleet.Fleet
	store  *s3test.Proxy
	nodes  *local.Cluster
	client *client.Client
}

func main() {
	var b bench
	k := kong.Parse(&b.flags)
	k.FatalIfErrorf(b.run(context.Background()))
}

func (b *bench) run(ctx context.Context) error {
	one, err := fleet.New(b.Fleet, 1, b.Seed)
	if err != nil {
		return err
	}
	b.fleet, _ = fleet.New(b.Fleet, (b.Series*b.Every+one.Fields()-1)/one.Fields(), b.Seed) // as above
	at, stop, err := s3test.MinIO.Run(ctx, filepath.Join(b.Dir, "store"))
	if err != nil {
		return err
	}
	defer stop()
	b.store = s3test.NewProxy(at)
	defer b.store.Close()
	for _, setting := range b.store.Environment() {
		name, value, _ := strings.Cut(setting, "=")
		_ = os.Setenv(name, value) // the names are valid
	}
	if err := b.start(ctx); err != nil {
		return err
	}
	defer b.stop()
	done := filepath.Join(b.Dir, "offloaded") // its time is the end of the recent day
	info, err := os.Stat(done)
	if err != nil {
		now := time.Now()
		if err := b.prepare(ctx, now); err != nil {
			return err
		}
		return errors.Join(os.WriteFile(done, nil, 0o600), os.Chtimes(done, now, now), b.measure(ctx))
	}
	if err := b.settle(ctx); err != nil {
		return err
	}
	recent, err := b.recent(ctx, info.ModTime())
	fmt.Println("Recent dashboards, median and p99:", recent)
	return errors.Join(err, b.measure(ctx))
}

func (b *bench) start(ctx context.Context) error {
	nodes, err := local.Start(ctx, local.Options{
		Binary: b.Binary, Nodes: b.Nodes, Dir: filepath.Join(b.Dir, "cluster"), Memory: b.Memory << 20, Slice: week,
		Args: []string{"--write-token", adminToken}, Token: adminToken,
	})
	if err != nil {
		return err
	}
	b.nodes = nodes
	b.client, err = client.New(client.Config{URLs: nodes.URLs(), Token: adminToken, RetryFor: 5 * time.Minute})
	return err
}

func (b *bench) stop() {
	b.client.Close()
	b.nodes.Stop()
}

// points returns those of a series in [start, end). It thins each window by itself, so that any range agrees with the load.
func (b *bench) points(series int, start, end int64) (t []int64, v []float64) {
	if series *= b.Every; b.Thin == 1 {
		return b.fleet.Append(nil, nil, series, start, end)
	}
	var allT []int64
	var allV []float64
	for from := start - start%int64(week); from < end; from += int64(week) {
		allT, allV = b.fleet.Append(allT[:0], allV[:0], series, from, min(from+int64(week), end))
		for i := 0; i < len(allT); i += b.Thin {
			if allT[i] >= start {
				t, v = append(t, allT[i]), append(v, allV[i])
			}
		}
	}
	return t, v
}

func (b *bench) historyEnd() time.Time { return time.Unix(0, 0).Add(time.Duration(b.Until) * week) }

func (b *bench) historyStart() time.Time { return b.historyEnd().Add(-time.Duration(b.Days) * day) }

func (b *bench) load(ctx context.Context, start, end time.Time) error {
	const together = 4 // series in a request
	for from := start; from.Before(end); from = from.Add(week) {
		err := sched.Each(sched.Real, (b.Series+together-1)/together, 48, func(request int) error {
			var batch []client.Points
			for i := request * together; i < min((request+1)*together, b.Series); i++ {
				if t, v := b.points(i, from.UnixNano(), min(from.Add(week).UnixNano(), end.UnixNano())); len(t) > 0 {
					batch = append(batch, client.Points{Series: b.series(i), T: t, V: v})
				}
			}
			_, err := b.client.WriteBulk(ctx, batch)
			return err
		})
		if err != nil {
			return err
		}
	}
	return b.client.Seal(ctx)
}

// prepare loads the history and a recent day, and compares the disks and that day's dashboards before and after offloading.
func (b *bench) prepare(ctx context.Context, now time.Time) error {
	if b.Early {
		if err := b.offload(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(b.load(ctx, b.historyStart(), b.historyEnd()), b.settle(ctx)); err != nil {
		return err
	}
	if b.Local {
		return nil
	}
	before := b.sizes()
	if b.Recent {
		if err := errors.Join(b.load(ctx, now.Add(-day), now), b.settle(ctx)); err != nil {
			return err
		}
	}
	withRecent := b.sizes()
	recentBefore, err := b.recent(ctx, now)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := b.offload(ctx, "--wait"); err != nil {
		return err
	}
	took := time.Since(began)
	if err := b.settle(ctx); err != nil {
		return err
	}
	after := b.sizes()
	recentAfter, err := b.recent(ctx, now)
	fmt.Printf("Offloading took %v.\n\n| MB of the history, on all nodes | Before | After |\n|---|---|---|\n", took.Round(time.Second))
	for _, kind := range []string{".slice", ".side", ".overview", ".almanac", ".manifest", ".cache", "all"} {
		fmt.Printf("| %s | %.1f | %.1f |\n", kind, before[kind], after[kind]-withRecent[kind]+before[kind])
	}
	fmt.Printf("| in the store | | %.1f |\n| Recent dashboards, median and p99 | %s | %s |\n\n", after["store"], recentBefore, recentAfter)
	return err
}

func (b *bench) offload(ctx context.Context, more ...string) error {
	args := []string{"admin", "offload", "--to", b.store.URL, "--after", "14d", "--delete-after", "1m", "--url", b.nodes.URLs()[0], "--token", adminToken}
	if out, err := exec.CommandContext(ctx, b.Binary, append(args, more...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// settle waits until all files are finished and summed up, and those that they replaced are gone.
func (b *bench) settle(ctx context.Context) error {
	for calm := 0; calm < 12; calm++ {
		time.Sleep(time.Second)
		status, err := b.nodes.Admin(0).Status(ctx)
		if err != nil {
			return err
		}
		var live int64
		for _, g := range status.Replicas {
			live += g.FileBytes
		}
		if status.Offload != nil {
			live -= status.Offload.Bytes
		}
		if status.UnfinishedBytes+status.UnsummedFiles > 0 || b.sizes()[".slice"] > 1.001*float64(live)*float64(min(b.Nodes, 3))/1e6 {
			calm = 0
		}
	}
	return nil
}

// sizes returns the megabytes of the nodes' files, by suffix and in all, and of the store.
func (b *bench) sizes() map[string]float64 {
	sizes := map[string]float64{}
	walk := func(dir string, count func(path string, size float64)) {
		_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { // files come and go
			if err == nil && !info.IsDir() {
				count(path, float64(info.Size())/1e6)
			}
			return nil
		})
	}
	for _, n := range b.nodes.Nodes() {
		walk(n.Dir, func(path string, size float64) {
			sizes[filepath.Ext(path)] += size
			sizes["all"] += size
		})
	}
	walk(filepath.Join(b.Dir, "store"), func(_ string, size float64) { sizes["store"] += size })
	return sizes
}
