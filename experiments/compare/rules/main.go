// Command rules measures what alerts and statistics add to a fleet's live load, on Shardline and on VictoriaMetrics with vmalert.
// Alerts watch 25 of each device's 60 fields, and three statistics are stored of all.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	window          = 30 * time.Second
	alertFor        = 20 * time.Second
	alerts, inputs  = 5, 5
	fields, highest = 60, 63 // about 3% of the devices pass that in any alert
)

type command struct {
	rig.Setup `embed:""`
	Devices   int           `default:"2500" help:"Devices, of 60 fields at 1.25 Hz."`
	Every     time.Duration `default:"1m" help:"The statistics' window, and how long each half of a run lasts."`
	Rate      float64       `help:"Dashboards a second, on Shardline."`
	Systems   []string      `default:"shardline,victoria" enum:"shardline,victoria" help:"What to measure."`
}

func main() { rig.Main("Measure what rules cost, beside vmalert.", &command{}) }

// system is a running store.
type system interface {
	target() *bench.Target
	url() string
	apply(ctx context.Context, notify string) error
	// extra returns the CPU time and memory of processes that the target does not count.
	extra() (cpuSeconds, residentBytes float64)
	// lag returns how long the statistics have been due, if it can tell.
	lag(ctx context.Context) time.Duration
	// stored returns the number of series of statistics.
	stored(ctx context.Context) (int, error)
	stop()
}

func (c *command) Run(ctx context.Context) error {
	fmt.Println("| System | Cores without | With | MiB without | With | p99 without, ms | With | Slowest alert, s | Statistics' lag, s | Their series |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|")
	for range c.Rounds {
		for _, name := range c.Systems {
			if err := c.measure(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// measure runs the load without rules, applies them, lets one window pass, and runs it as long again.
func (c *command) measure(ctx context.Context, name string) (err error) {
	dir, err := os.MkdirTemp(c.Dir, "rules-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	o, half := bench.DefaultOptions(), int(c.Every/window)
	o.History, o.Rate, o.WarmUp, o.Duration, o.Windows = 0, 0, window/2, window, 2*half+1
	if o.Fleet, err = fleet.New("wide", c.Devices, o.Seed); err != nil {
		return err
	}
	start := c.startVictoria
	if name == "shardline" {
		if start = c.startShardline; c.Rate > 0 {
			o.History, o.Rate = bench.Length(2*time.Minute), c.Rate
		}
	}
	s, err := start(ctx, dir)
	if err != nil {
		return err
	}
	defer s.stop()
	p := &probes{began: map[int]time.Time{}}
	manager := httptest.NewServer(p)
	defer manager.Close()
	probing, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	var (
		windows              int
		applyErr             error
		extraCPU, extraBytes float64
	)
	o.Announce = func(stage string) {
		if stage == "check" {
			cpu, bytes := s.extra()
			extraCPU, extraBytes = cpu-extraCPU, bytes
			stopProbes()
		} else if !strings.HasPrefix(stage, "healthy") {
			return
		} else if windows++; windows == half+1 {
			applyErr = s.apply(ctx, manager.URL)
		} else if windows == half+2 {
			extraCPU, _ = s.extra()
			go p.run(probing, s)
		}
	}
	report, err := bench.Run(ctx, s.target(), o)
	if err != nil {
		return err
	}
	stored, err := s.stored(ctx)
	if err = errors.Join(err, applyErr, report.Err()); err != nil {
		return err
	}
	without, with := sum(report.Windows[:half], 0, 0), sum(report.Windows[half+1:], extraCPU, extraBytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Printf("| %s | %.3f | %.3f | %.0f | %.0f | %.0f | %.0f | %.1f, of %d | %.0f | %d |\n", name, without.cores, with.cores, without.mib, with.mib,
		without.p99, with.p99, p.slowest.Seconds(), p.opened, p.lag.Seconds(), stored)
	return nil
}

// figures are of half a run. Its p99 is the worst window's.
type figures struct{ cores, mib, p99 float64 }

func sum(windows []bench.Phase, cpu, bytes float64) (f figures) {
	var seconds float64
	for _, w := range windows {
		cpu, seconds = cpu+w.Usage.CPUSeconds, seconds+w.Seconds
		f.mib, f.p99 = (w.Usage.ResidentBytes+bytes)/(1<<20), max(f.p99, w.Dashboards.P99)
	}
	f.cores = cpu / seconds
	return f
}

// probes are devices that turn hot one after another, and the Alertmanager that hears of them.
type probes struct {
	mu           sync.Mutex
	began        map[int]time.Time // of those that it has yet to hear of
	opened       int
	slowest, lag time.Duration
}

func (p *probes) run(ctx context.Context, s system) {
	const secondsApart, most = 3, 200
	for second := 0; sched.Sleep(ctx, sched.Real, time.Second) == nil; second++ {
		now, lines := time.Now(), ""
		for id := range min(most, second/secondsApart+1) {
			lines += fmt.Sprintf("wide,probe=%d value_1=99,value_2=0,value_3=0,value_4=0,value_5=0 %d\n", id, now.UnixNano())
		}
		if resp, err := http.Post(s.url()+"/write", "text/plain", strings.NewReader(lines)); err == nil {
			_ = resp.Body.Close()
		}
		lag := s.lag(ctx)
		p.mu.Lock()
		if p.lag = max(p.lag, lag); second%secondsApart == 0 {
			p.began[second/secondsApart] = now
		}
		p.mu.Unlock()
	}
}

var probeLabel = regexp.MustCompile(`"probe":"(\d+)"`)

func (p *probes) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, match := range probeLabel.FindAllSubmatch(body, -1) {
		id, _ := strconv.Atoi(string(match[1]))
		if began, waits := p.began[id]; waits {
			p.opened, p.slowest = p.opened+1, max(p.slowest, time.Since(began)-alertFor)
			delete(p.began, id)
		}
	}
}

// condition is that of one alert, with each field and the word between them spelt for a system.
func condition(alert int, prefix, or string) string {
	var terms []string
	for i := range inputs {
		terms = append(terms, fmt.Sprintf("%svalue_%d > %d", prefix, alert*inputs+i+1, highest))
	}
	return strings.Join(terms, or)
}
