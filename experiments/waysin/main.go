// Command waysin measures what a fleet costs a cluster, by each way in. It works with any release's program.
//
// Each sender has one connection and some devices, and sends their points once a period. The cost is the CPU time of all nodes
// from the end of the warm-up until a last seal has ended. Some series are then read back and compared bit for bit.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/tools/fleet"
)

var (
	binary   = flag.String("binary", "shardline", "the nodes' program")
	victoria = flag.String("victoria", "", "measure this VictoriaMetrics program in place of the nodes")
	cpus     = flag.String("cpus", "", "run the nodes on these, as for taskset")
	nodes    = flag.Int("nodes", 3, "in the cluster")
	groups   = flag.Int("groups", 0, "home groups, if not as many as usual")
	history  = flag.Duration("backfill", 0, "load so much history as fast as it is taken, in place of live points")
	order    = flag.String("order", "oldest", "of a backfill, as for shardline bench --lines")
	gateways = flag.Int("gateways", 0, "send live points through only so many nodes")
	cores    = flag.Int("cores", 2, "of each node")
	memory   = flag.String("memory", "4GiB", "of each node")
	kind     = flag.String("fleet", "mixed", "as for shardline bench")
	seed     = flag.Uint64("seed", 1, "of the fleet")
	devices  = flag.Int("devices", 3000, "in the fleet")
	each     = flag.Int("each", 1, "devices of one sender")
	format   = flag.String("format", "lines", "lines, gzip, remote1, remote2 or arrow")
	every    = flag.Duration("every", time.Second, "a sender's period")
	secure   = flag.Bool("tls", false, "use HTTPS")
	named    = flag.Bool("named", false, "give each sender a named token for its own devices, in place of the shared one")
	spare    = flag.Int("spare-tokens", 0, "make so many more named tokens, which nobody uses")
	warmUp   = flag.Duration("warm-up", 10*time.Second, "time before measuring")
	duration = flag.Duration("duration", 30*time.Second, "time to measure")
	steady   = flag.Bool("steady", false, "seal at the end of the warm-up, so that the last seal has no point that defined its series")
	seals    = flag.Duration("reseal", 0, "also seal so often while measuring")
	even     = flag.Bool("even", false, "have no quarter of the senders be due at the same moment")
	pause    = flag.Duration("pause", 0, "stop all nodes for so long after the warm-up")
)

const sealTime = 3 * time.Second

func main() {
	if flag.Parse(); *victoria != "" {
		*nodes = 1
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	turbines, err := fleet.New(*kind, *devices, *seed)
	if err != nil {
		return err
	}
	if *live > 0 {
		return liveWeek(ctx, turbines)
	}
	c, err := startCluster(ctx)
	defer c.stop()
	if err != nil {
		return err
	}
	if *history > 0 {
		return backfill(ctx, c, turbines)
	}
	senders, err := newSenders(ctx, c, turbines)
	if err != nil {
		return err
	}
	began := time.Now().Truncate(time.Second).Add(time.Second)
	from, until := began.Add(*warmUp), began.Add(*warmUp+*duration)
	var all sync.WaitGroup
	for _, s := range senders {
		all.Go(func() { s.run(ctx, began, from, until) })
	}
	late := startReplay(ctx, senders, began, from, until)
	time.Sleep(time.Until(from) - sealTime)
	if *steady {
		if err := c.seal(ctx); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(from))
	before, written := c.cpu(), c.written()
	if *pause > 0 {
		c.signal(syscall.SIGSTOP)
		time.Sleep(*pause)
		c.signal(syscall.SIGCONT)
	}
	for next := from; *seals > 0 && next.Add(*seals).Compare(until) <= 0; next = next.Add(*seals) {
		time.Sleep(time.Until(next))
		if err := c.seal(ctx); err != nil {
			return err
		}
	}
	all.Wait()
	late.all.Wait()
	unsealed := c.cpu() - before
	if err := c.seal(ctx); err != nil {
		return err
	}
	report(senders, unsealed, c.cpu()-before, from.Add(*pause))
	fmt.Printf("the largest node had %d MiB; all wrote %d MB\n", c.peakMemory()>>20, (c.written()-written)/1e6)
	return errors.Join(late.report(ctx, c, unsealed), checkSenders(ctx, c, senders))
}

func report(senders []*sender, unsealed, cpu time.Duration, resumed time.Time) {
	var (
		waits            []time.Duration
		points, failures int
		behind           time.Duration
	)
	for _, s := range senders {
		waits, points, failures = append(waits, s.waits...), points+s.points, failures+s.failures
		behind = max(behind, s.behindAt.Sub(resumed))
	}
	slices.Sort(waits)
	fmt.Printf("%s of %d points: %.3f million points a CPU-second, %d ns a point (%d before the last seal); p50 %.1f ms, p99 %.1f ms, longest %.1f ms; %d tries failed; %.0f stored a second\n",
		*format, points/len(waits), float64(points)/cpu.Seconds()/1e6, int(cpu)/points, int(unsealed)/points,
		waits[len(waits)/2].Seconds()*1e3, waits[len(waits)*99/100].Seconds()*1e3, waits[len(waits)-1].Seconds()*1e3,
		failures, float64(len(waits))/duration.Seconds())
	if *pause > 0 {
		fmt.Printf("a sender was last behind %.1f s after the pause\n", behind.Seconds())
	}
}
