//go:build linux

package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
)

// cpu is in milliseconds.
func (s *site) cpu(node int) float64 {
	var used unix.Timespec
	must(unix.ClockGettime(int32(^s.host.Nodes()[node].PID<<3|2), &used)) // as clock_getcpuclockid does
	return float64(used.Nano()) / 1e6
}

// cold opens large farms' boards for the first time. The nodes may share one disk, so what counts is the busiest one's reads.
func (s *site) cold() {
	c := s.connect(0, *nodes, time.Minute)
	var all, busiest, took []float64
	for farm := 0; farm < min(*farms, 64); farm += 16 {
		var series []int
		for _, turbine := range s.turbines[farm] {
			series = append(series, turbine**fields)
		}
		gained, began := s.metric("shardline_slice_reads_total").watch(), time.Now()
		get(c.Chart(ctx, s.request(series, false, 0)))
		took = append(took, float64(time.Since(began).Milliseconds()))
		reads := gained()
		all, busiest = append(all, sum(reads)), append(busiest, slices.Max(reads))
	}
	report("cold", "reads %v, on the busiest node %v, ms %v", all, busiest, took)
}

// boards gives the CPU of all nodes less what they use when idle just before and after, with three dashboards at a time through six gateways.
func (s *site) boards() {
	const inFlight, idleTime = 3, 4 * time.Second
	idle := func() float64 {
		idled, began := figure(s.cpu).watch(), time.Now()
		time.Sleep(idleTime)
		return sum(idled()) / time.Since(began).Seconds()
	}
	c, random := s.connect(0, max(1, *nodes/6), time.Minute), rand.New(rand.NewPCG(*seed, 2))
	for _, grid := range []bool{false, true} {
		count := *boards * map[bool]int{false: 1, true: 10}[grid]
		for pass := range map[bool]int{false: 1, true: 4}[grid] { // lines are kept from the second look, for each start
			all := slices.Collect(slices.Chunk(random.Perm(s.count()), boardLines))
			must(sched.Each(sched.Real, len(all), 2*inFlight, func(i int) error {
				get(c.Chart(ctx, s.request(all[i], grid, time.Duration(pass%2)*1439*time.Minute))).Release()
				return nil
			}))
		}
		var (
			idles   = []float64{idle()}
			results []string
			digest  atomic.Uint64
		)
		for _, kind := range []string{"1 farm", "20 farms", "any"} {
			var requests atomic.Int64
			used, began := figure(s.cpu).watch(), time.Now()
			must(sched.Each(sched.Real, count, inFlight, func(i int) error {
				answer := get(c.Chart(ctx, s.board(kind, grid, rand.New(rand.NewPCG(*seed, uint64(i))))))
				defer answer.Release()
				if i < inFlight {
					s.check(answer)
				}
				digest.Add(digestOf(answer))
				requests.Add(answer.Cost.Requests)
				return nil
			}))
			gross, seconds := sum(used())/float64(count), time.Since(began).Seconds()/float64(count)
			idles = append(idles, idle())
			ms := gross - sum(idles[len(idles)-2:])/2*seconds
			results = append(results, fmt.Sprintf("%s %.1f ms of %.1f, %.1f calls", kind, ms, gross, float64(requests.Load())/float64(count)))
		}
		report(map[bool]string{false: "lttb", true: "grid"}[grid], "%s; idle %.0f ms/s; digest %08x", strings.Join(results, "; "), idles, uint32(digest.Load()))
	}
}

// repair watches the loss of a node, which is about to come. A node's pace bounds a repair, so what counts is the share of
// the busiest sender and taker.
func (s *site) repair() {
	before := diskBytes(s.status())
	time.Sleep(deadAfter - 2*time.Second)
	sent, victim := s.metric("shardline_peer_sent_bytes_total").watch(), -1
	s.await(func(st *admin.Status) bool {
		victim = slices.IndexFunc(st.Nodes, func(n admin.NodeStatus) bool { return n.State == "dead" })
		return victim >= 0
	})
	began := time.Now()
	s.await(func(st *admin.Status) bool { return len(st.Problems) == 1 })
	took, lost := time.Since(began), before[victim]
	var taken []float64
	for node, bytes := range diskBytes(s.status()) {
		if bytes-before[node] > lost/1000 {
			taken = append(taken, bytes-before[node])
		}
	}
	report("repair", "%.0f MiB in %.1f s; busiest sender %.0f%% of that; %d takers, the busiest %.0f%%",
		lost/(1<<20), took.Seconds(), 100*slices.Max(sent())/lost, len(taken), 100*slices.Max(taken)/lost)
}

// turnOn changes the label, while one client writes and another asks for one board again and again. Neither repeats a request.
func (s *site) turnOn() {
	c := s.connect(1, *nodes, -1)
	req := s.board("any", false, rand.New(rand.NewPCG(*seed, 3)))
	want, began := digestOf(get(c.Chart(ctx, req))), time.Now()
	size, used := s.stored(), s.metric("process_cpu_seconds_total").watch()
	get(s.operator(0).Placement(ctx, &admin.PlacementChange{Label: *placeBy}))
	requests := []func() error{
		func() error {
			answer, err := c.Chart(ctx, req)
			if err == nil && digestOf(answer) != want {
				log.Panic("an answer has changed")
			}
			return err
		},
		func() error {
			var points []client.Points
			for _, name := range req.Series {
				points = append(points, client.Points{Series: name, T: []int64{time.Now().UnixNano()}, V: []float64{1}})
			}
			_, err := c.WriteBulk(ctx, points)
			return err
		},
	}
	var (
		done    atomic.Bool
		clients sync.WaitGroup
		results = make([]string, len(requests))
	)
	for i, request := range requests {
		clients.Go(func() {
			var waits []time.Duration
			failed := 0
			for ; !done.Load(); time.Sleep(200 * time.Millisecond) {
				asked := time.Now()
				if err := request(); err != nil {
					failed++
					log.Print(err)
				}
				waits = append(waits, time.Since(asked))
			}
			slices.Sort(waits)
			results[i] = fmt.Sprintf("%d of %d failed, median %d ms, slowest %d", failed, len(waits), waits[len(waits)/2].Milliseconds(), slices.Max(waits).Milliseconds())
		})
	}
	peak := size
	s.await(func(st *admin.Status) bool {
		time.Sleep(time.Second)
		peak = max(peak, s.stored())
		return st.Placement.WaitingGroups == 0
	})
	done.Store(true)
	clients.Wait()
	report("turn on", "%.0f s; charts: %s; writes: %s", time.Since(began).Seconds(), results[0], results[1])
	peak = max(peak, s.settle(true))
	report("turn on", "%.0f CPU-s until at rest; the disks held up to %.2f times their data", sum(used()), peak/size)
}
