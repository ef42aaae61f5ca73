//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// board returns a request for 200 turbines, over nearly all of history.
func (s *site) board(kind string, grid bool, random *rand.Rand) *client.ChartRequest {
	var turbines []int
	switch kind {
	case "popular":
		turbines = s.turbines[0]
	case "1 farm":
		turbines = s.turbines[16*random.IntN((*farms+15)/16)]
	case "20 farms":
		for _, farm := range random.Perm(*farms)[:20] {
			for _, i := range random.Perm(len(s.turbines[farm]))[:10] {
				turbines = append(turbines, s.turbines[farm][i])
			}
		}
	default:
		turbines = random.Perm(len(s.farmOf))[:boardLines]
	}
	return s.request(turbines, grid, time.Duration(random.IntN(1440))*time.Minute)
}

func (s *site) request(turbines []int, grid bool, late time.Duration) *client.ChartRequest {
	req := &client.ChartRequest{Scope: client.Scope{Start: client.At(end.AddDate(0, 0, -*days).Add(late)), End: client.At(end)}, Grid: grid}
	if grid {
		req.Method = client.LTTBTime
	}
	for _, turbine := range turbines {
		req.Series = append(req.Series, s.name(turbine))
	}
	return req
}

// check compares a classic chart's first line with the reference, and adds all its lines to a digest.
func (s *site) check(c *client.Chart, digest *xxhash.Digest) {
	if line := c.Lines[0]; c.Step == 0 {
		t, v := s.points(get(strconv.Atoi(line.Labels["turbine"])))
		if t, v = reference.Chart(chart.LTTB, t, v, c.Start, c.End, 1500); !slices.Equal(t, line.T) || !slices.Equal(v, line.V) {
			log.Panicf("the chart of %v is wrong", line.Series)
		}
	}
	addTo(digest, c)
}

func addTo(digest *xxhash.Digest, c *client.Chart) uint64 {
	for _, line := range c.Lines {
		must(binary.Write(digest, binary.LittleEndian, line.T))
		must(binary.Write(digest, binary.LittleEndian, line.V))
	}
	return digest.Sum64()
}

// gain returns how much a figure of each node rises during f.
func gain(figure func(node int) float64, f func()) []float64 {
	gains := make([]float64, *nodes)
	for i := range gains {
		gains[i] = -figure(i)
	}
	f()
	for i := range gains {
		gains[i] += figure(i)
	}
	return gains
}

// cpu is in milliseconds.
func (s *site) cpu(node int) float64 {
	var used unix.Timespec
	must(unix.ClockGettime(int32(^s.Nodes()[node].PID<<3|2), &used)) // as clock_getcpuclockid does
	return float64(used.Nano()) / 1e6
}

func (s *site) metric(name string) func(node int) float64 {
	return func(node int) (total float64) {
		reply, err := http.Get(s.URLs()[node] + "/metrics")
		must(err)
		defer reply.Body.Close()
		for line := range strings.Lines(string(get(io.ReadAll(reply.Body)))) {
			if fields := strings.Fields(line); strings.HasPrefix(line, name) {
				total += get(strconv.ParseFloat(fields[len(fields)-1], 64))
			}
		}
		return total
	}
}

// cold opens four large farms' boards for the first time. The nodes share one disk here, so what counts is the busiest one's reads.
func (s *site) cold() {
	c := s.connect(1)
	var all, busiest, took []float64
	for farm := 0; farm < min(*farms, 64); farm += 16 {
		reads := gain(s.metric("shardline_slice_reads_total"), func() {
			began := time.Now()
			get(c.Chart(ctx, s.request(s.turbines[farm], false, 0)))
			took = append(took, float64(time.Since(began).Milliseconds()))
		})
		all, busiest = append(all, sum(reads)), append(busiest, slices.Max(reads))
	}
	s.report("cold", fmt.Sprintf("reads %v, on the busiest node %v, ms %v", all, busiest, took))
}

// boards gives the CPU of all nodes less what they use when idle, with one dashboard at a time through six gateways.
func (s *site) boards() {
	c, random, digest := s.connect(6), rand.New(rand.NewPCG(*seed, 2)), xxhash.New()
	for _, grid := range []bool{false, true} {
		for some := range slices.Chunk(random.Perm(len(s.farmOf)), boardLines) {
			get(c.Chart(ctx, s.request(some, grid, 0)))
		}
	}
	for _, grid := range []bool{false, true} {
		var results []string
		for _, kind := range []string{"1 farm", "20 farms", "any"} {
			var (
				charts []*client.Chart
				calls  int64
			)
			idle, began := sum(gain(s.cpu, func() { time.Sleep(time.Second) })), time.Now()
			used := sum(gain(s.cpu, func() {
				for range *boards {
					charts = append(charts, get(c.Chart(ctx, s.board(kind, grid, random))))
				}
			}))
			used -= idle * time.Since(began).Seconds()
			for _, one := range charts {
				s.check(one, digest)
				calls += one.Cost.Requests
			}
			results = append(results, fmt.Sprintf("%s %.1f ms, %d calls", kind, used/float64(*boards), calls/int64(*boards)))
		}
		s.report(map[bool]string{false: "lttb", true: "grid"}[grid], fmt.Sprintf("%s; digest %08x", strings.Join(results, "; "), uint32(digest.Sum64())))
	}
}

// popular keeps a crowd of dashboards in flight, half of them of one farm. It then pauses the busiest node that is no gateway.
func (s *site) popular() {
	const gateways, lasts = 16, 6 * time.Second
	c := s.connect(gateways)
	rush := func() (result string) {
		var (
			mu    sync.Mutex
			waits []time.Duration
		)
		began := time.Now()
		must(sched.Each(sched.Real, *crowd, *crowd, func(i int) error {
			for random := rand.New(rand.NewPCG(*seed, uint64(i))); time.Since(began) < lasts; {
				req, asked := s.board([]string{"popular", "20 farms"}[random.IntN(2)], false, random), time.Now()
				get(c.Chart(ctx, req)).Release()
				mu.Lock()
				waits = append(waits, time.Since(asked))
				mu.Unlock()
			}
			return nil
		}))
		slices.Sort(waits)
		return fmt.Sprintf("%.1f/s, p99 %d ms", float64(len(waits))/time.Since(began).Seconds(), waits[len(waits)*99/100].Milliseconds())
	}
	var result string
	used := gain(s.cpu, func() { result = rush() })
	result += fmt.Sprintf(", busiest node %.1f%% of the CPU", 100*slices.Max(used)/sum(used))
	if *nodes > gateways {
		for i := range gateways {
			used[i**nodes/gateways] = 0
		}
		victim := slices.Index(used, slices.Max(used))
		must(s.Signal(victim, syscall.SIGSTOP))
		result += "; with one paused " + rush()
		must(s.Signal(victim, syscall.SIGCONT))
	}
	s.report("popular", result)
}

func (s *site) sliceBytes(node int) (total float64) {
	for _, path := range get(filepath.Glob(filepath.Join(s.Nodes()[node].Dir, "slices", "*.slice"))) {
		if info, err := os.Stat(path); err == nil {
			total += float64(info.Size())
		}
	}
	return total
}

func (s *site) await(so func(*admin.Status) bool) {
	for !so(get(s.Admin(0).Status(ctx))) {
		time.Sleep(100 * time.Millisecond)
	}
}

// repair loses a node for good. A node's pace bounds a repair, so what counts is the share of the busiest sender and taker.
func (s *site) repair() {
	victim := *nodes - int(*seed)*7%(*nodes-1)
	if victim == *nodes {
		victim--
	}
	s.await(atRest)
	lost := s.sliceBytes(victim)
	s.KillNode(victim)
	time.Sleep(deadAfter - time.Second)
	sentBy := func(node int) float64 {
		if node == victim || node == 0 { // that one is asked for the status
			return 0
		}
		return s.metric("shardline_peer_sent_bytes_total")(node)
	}
	var (
		taken []float64
		took  time.Duration
	)
	sent := gain(sentBy, func() {
		taken = gain(s.sliceBytes, func() {
			s.await(func(st *admin.Status) bool {
				return slices.ContainsFunc(st.Nodes, func(n admin.NodeStatus) bool { return n.State == "dead" })
			})
			began := time.Now()
			s.await(func(st *admin.Status) bool { return len(st.Problems) == 1 })
			took = time.Since(began)
		})
	})
	takers := len(slices.DeleteFunc(slices.Clone(taken), func(bytes float64) bool { return bytes <= 0 }))
	s.report("repair", fmt.Sprintf("%.0f MiB in %.1f s; busiest sender %.0f%% of that; %d takers, the busiest %.0f%%",
		lost/(1<<20), took.Seconds(), 100*slices.Max(sent)/lost, takers, 100*slices.Max(taken)/lost))
}

// turnOn changes the label, while one client writes and another asks for one board again and again. Neither repeats a request.
func (s *site) turnOn() string {
	c := get(client.New(client.Config{URLs: s.URLs()[1:2], RetryFor: -1}))
	req := s.board("any", false, rand.New(rand.NewPCG(*seed, 3)))
	want, began := addTo(xxhash.New(), get(c.Chart(ctx, req))), time.Now()
	get(s.Admin(0).Placement(ctx, &admin.PlacementChange{Label: *placeBy}))
	requests := []func() error{
		func() error {
			answer, err := c.Chart(ctx, req)
			if err == nil && addTo(xxhash.New(), answer) != want {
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
	for get(s.Admin(0).Placement(ctx, nil)).WaitingGroups > 0 {
		time.Sleep(200 * time.Millisecond)
	}
	done.Store(true)
	clients.Wait()
	return fmt.Sprintf("%.0f s; charts: %s; writes: %s", time.Since(began).Seconds(), results[0], results[1])
}
