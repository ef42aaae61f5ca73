//go:build linux

package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/control"
)

// load is a span of time in which all generators open one kind of board.
type load struct {
	kind         string
	grid         bool
	paused, warm bool // one node of the popular farm; to warm up
	from, to     time.Time
}

func (l load) String() string {
	return map[bool]string{false: "lttb, ", true: "grid, "}[l.grid] + l.kind + map[bool]string{true: ", one paused"}[l.paused]
}

// schedule follows from the flags, so every machine knows it.
func schedule(start time.Time) (loads []load, over time.Time) {
	const between = 3 * time.Second
	add := func(l load, lasts time.Duration) {
		l.from, l.to = start, start.Add(lasts)
		loads, start = append(loads, l), l.to.Add(between)
	}
	for _, grid := range []bool{false, true} {
		if wanted("capacity") {
			add(load{kind: "farms", grid: grid, warm: true}, *warmUp/map[bool]time.Duration{false: 1, true: 4}[grid])
			add(load{kind: "farms", grid: grid}, *period)
			add(load{kind: "mixed", grid: grid}, *period)
		}
		if wanted("popular") {
			add(load{kind: "popular", grid: grid}, *period)
			add(load{kind: "popular", grid: grid, paused: true}, *period)
		}
	}
	return loads, start
}

// suffer pauses and kills a node on schedule, if it is the preferred leader of the popular farm's first turbine.
func (s *site) suffer(start time.Time, nodeDir string, signal func(os.Signal) error) {
	self, t, err := control.LoadTopology(vfs.Default, filepath.Join(nodeDir, control.TopologyFile))
	must(err)
	victim := self == t.Group(t.Homes().Of(series.NewDevice(s.name(0).Labels))).Replicas[0]
	loads, over := schedule(start)
	for _, l := range loads {
		if victim && l.paused {
			time.Sleep(time.Until(l.from.Add(*period / 4)))
			must(signal(syscall.SIGSTOP))
			time.Sleep(min(*period/2, deadAfter/2))
			must(signal(syscall.SIGCONT))
		}
	}
	if time.Sleep(time.Until(over)); victim && wanted("repair") {
		must(signal(syscall.SIGKILL))
	}
}

// A tally is these sums, and then the number of answers in each step of waiting.
const (
	failed = iota
	lines
	calls
	checked
	waits
	waitSteps, waitStep = 256, 1.05
)

type tally [waits + waitSteps]float64

// percentile is in milliseconds, and rounded up to a step.
func (t *tally) percentile(share float64) float64 {
	left, step := share*sum(t[waits:]), 0
	for ; left > t[waits+step]; step++ {
		left -= t[waits+step]
	}
	return math.Pow(waitStep, float64(step))
}

func (s *site) generate(start time.Time) {
	c := s.connect(s.generator, s.generators, -1)
	loads, _ := schedule(start)
	for _, l := range loads {
		time.Sleep(time.Until(l.from))
		if s.generator > 0 {
			t := s.rush(c, l)
			s.tell(fmt.Sprint("tally", l.from.Unix()), int64(s.generator*len(t)), t[:]...)
			continue
		}
		cpu, used := s.metric("process_cpu_seconds_total").watch(), make(chan []float64, 1)
		time.AfterFunc(time.Until(l.to), func() { used <- cpu() })
		if t := s.rush(c, l); !l.warm {
			s.reportLoad(l, t, <-used)
		}
	}
	if s.generator == 0 && wanted("repair") {
		s.repair()
	}
	if s.generator == 0 && s.host == nil {
		s.tell("ended", start.UnixNano(), 1)
	}
}

func (s *site) reportLoad(l load, t *tally, used []float64) {
	if s.generators > 1 {
		for i, v := range s.hear(fmt.Sprint("tally", l.from.Unix()), 0, (s.generators-1)*len(t)).V {
			t[i%len(t)] += v
		}
	}
	answers, full := sum(t[waits:]), period.Seconds()*float64(*cores)/100
	report(l.String(), "%.0f/s, %.0f lines/s, p50 %.0f ms, p99 %.0f, %.0f failed, %.0f checked; %.1f calls, %.1f ms of CPU; nodes %.0f%% busy, at most %.0f%%",
		answers/period.Seconds(), t[lines]/period.Seconds(), t.percentile(0.5), t.percentile(0.99), t[failed], t[checked],
		t[calls]/answers, 1e3*sum(used)/answers, sum(used)/float64(*nodes)/full, slices.Max(used)/full)
}

// rush opens the popular farm's boards at a fixed rate, and any others as fast as they are answered.
func (s *site) rush(c *client.Client, l load) *tally {
	const checks = 4
	var (
		t       tally
		kept    []*client.Chart
		mu      sync.Mutex
		viewers sync.WaitGroup
	)
	open := func(random *rand.Rand, due time.Time) {
		req := s.board(l.kind, l.grid, random)
		mu.Lock()
		if req.Discard = l.warm || t[checked] >= checks*float64(due.Sub(l.from))/float64(*period); !req.Discard {
			t[checked]++
		}
		mu.Unlock()
		answer, err := c.Chart(ctx, req)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			if t[failed]++; t[failed] == 1 {
				log.Printf("%v: %.200v", l, err)
			}
			return
		}
		if !req.Discard {
			kept = append(kept, answer)
		}
		if l.kind == "popular" || time.Now().Before(l.to) {
			t[lines], t[calls] = t[lines]+float64(len(req.Series)), t[calls]+float64(answer.Cost.Requests)
			t[waits+min(waitSteps-1, int(math.Ceil(math.Log(max(1, time.Since(due).Seconds()*1e3))/math.Log(waitStep))))]++
		}
	}
	share := float64(*nodes**cores) / float64(s.generators)
	dice := func(i int) *rand.Rand {
		return rand.New(rand.NewPCG(*seed+uint64(l.from.Unix()), uint64(i*s.generators+s.generator)))
	}
	if l.kind == "popular" {
		for i, due, gaps := 1, l.from, dice(0); due.Before(l.to); i++ {
			time.Sleep(time.Until(due))
			at := due
			viewers.Go(func() { open(dice(i), at) })
			due = due.Add(time.Duration(gaps.ExpFloat64() / (*rate * share) * float64(time.Second)))
		}
	} else {
		for i := range int(math.Ceil(float64(*crowd) * share)) {
			viewers.Go(func() {
				for random := dice(i); time.Now().Before(l.to); {
					open(random, time.Now())
				}
			})
		}
	}
	viewers.Wait()
	for _, answer := range kept {
		s.check(answer)
	}
	t[checked] = float64(len(kept))
	return &t
}
