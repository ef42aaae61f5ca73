//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// load is a full load, and the cores that are to bear it.
type load struct {
	cores, turbines, rate, burst float64
	burstAtSite                  float64
	sensors                      int // of a turbine that posts, unless it has the fleet's own
	zones                        int // or 0 if each node is a failure domain
	placeBy, periods             string
}

func (j *Job) full() load {
	if j.Size == "next" {
		return load{cores: 144, turbines: 50_000, rate: 300, burst: 2000, burstAtSite: 0.75, sensors: 200, zones: 3, placeBy: "site", periods: "healthy,grid,zone-lost,grid-zone-lost"}
	}
	return load{cores: 32, turbines: 40_000, rate: 70, burst: 700, periods: usualPeriods}
}

const (
	day          = bench.Length(24 * time.Hour)
	usualPeriods = "posts-alone,healthy,one-paused,grid,grid-one-paused,every-second,all-paused"
	forGood      = 24 * time.Hour
	// postedClass is of the few charts that check the posted points.
	postedClass = "2m"
)

// Job is what all machines of a run agree on.
type Job struct {
	Size     string        `default:"auto" enum:"auto,small,host,full,next" help:"next: 18 nodes of 8 cores in three zones, with ten million series. full: 8 nodes of 4 cores. host: 6 of 4, for 32 cores in all. small: 4 of 1, for 6 in all. Flags below change it."`
	Nodes    int           `help:"Number of nodes."`
	Cores    int           `help:"Cores of each node."`
	Share    float64       `help:"Share of the full load (default: in proportion to the nodes' cores)."`
	Turbines int           `help:"Turbines that have a history, which the dashboards chart."`
	History  bench.Length  `help:"Length of that history."`
	Period   time.Duration `default:"32s" help:"Length of a period, which is a multiple of 4 s. Each begins with a burst."`
	Periods  []string      `enum:"${periods},seal,zone-lost,grid-zone-lost" help:"The periods after the warm-up, which may repeat."`
	Checks   int           `default:"1" help:"Dashboards that each generator checks, for each class and period."`
}

var sizes = map[string]Job{
	"next":  {Nodes: 18, Cores: 8, Turbines: 120, History: 30 * day},
	"full":  {Nodes: 8, Cores: 4, Turbines: 8, History: 90 * day},
	"host":  {Nodes: 6, Cores: 4, Turbines: 4, History: 90 * day},
	"small": {Nodes: 4, Cores: 1, Turbines: 4, History: 10 * day},
}

// complete fills in what the flags left to the size.
func (j *Job) complete(auto string) error {
	if j.Size == "auto" {
		j.Size = auto
	}
	size := sizes[j.Size]
	j.Nodes, j.Cores = cmp.Or(j.Nodes, size.Nodes), cmp.Or(j.Cores, size.Cores)
	j.Turbines, j.History = cmp.Or(j.Turbines, size.Turbines), cmp.Or(j.History, size.History)
	j.Share = cmp.Or(j.Share, float64(j.Nodes*j.Cores)/j.full().cores)
	if len(j.Periods) == 0 {
		j.Periods = strings.Split(j.full().periods, ",")
	}
	if j.Nodes < 2 || j.Cores < 1 || j.Share <= 0 || j.Turbines < 4 || j.History < day || j.Period < 8*time.Second || j.Period%(4*time.Second) != 0 {
		return errors.New("the job needs at least 2 nodes of a core, some load, 4 turbines with a day of history, and a period of 8s, 12s, 16s or so on")
	}
	return nil
}

func (j *Job) scaled(n float64) int { return int(math.Round(n * j.Share)) }

func (j *Job) String() string {
	return fmt.Sprintf("%d nodes of %d cores; %d turbines post; %.0f dashboards/s and %d more each %s, of %d turbines over %s",
		j.Nodes, j.Cores, j.scaled(j.full().turbines), j.full().rate*j.Share, j.scaled(j.full().burst), j.Period, j.Turbines, j.History)
}

func (j *Job) script(start time.Time) *bench.Script {
	s := &bench.Script{Start: start}
	for _, name := range append([]string{"warm-up"}, j.Periods...) {
		p := bench.Period{Name: name, Length: j.Period, PostEvery: 4 * time.Second, PauseAfter: time.Second, Grid: strings.HasPrefix(name, "grid")}
		switch name {
		case "warm-up":
			p.Length = max(j.Period, 24*time.Second)
		case "one-paused", "grid-one-paused":
			p.Paused, p.PauseFor = []int{len(s.Periods) % j.Nodes}, min(20*time.Second, j.Period*5/8)
		case "zone-lost", "grid-zone-lost":
			for node := 0; node < j.Nodes; node += cmp.Or(j.full().zones, j.Nodes) {
				p.Paused = append(p.Paused, node)
			}
			if p.PauseFor = forGood; s.Periods[len(s.Periods)-1].PauseFor == forGood {
				p.PauseAfter = 0
			}
		case "seal":
			p.Seal = true
		case "every-second":
			p.PostEvery = time.Second
		case "posts-alone":
			p.Quiet, p.Length = true, 8*time.Second
		case "all-paused":
			p.PauseFor = 10 * time.Second
			p.Length = p.PauseAfter + p.PauseFor + max(j.Period*3/2, backlogTarget+4*time.Second) + time.Second
			for node := range j.Nodes {
				p.Paused = append(p.Paused, node)
			}
		}
		s.Periods = append(s.Periods, p)
	}
	return s
}

// widest is the class of the widest and longest dashboards.
func (j *Job) widest() bench.Class {
	return bench.Class{Range: min(j.History, 90*day), Series: 200, Weight: 3}
}

// viewing returns the options of a generator of dashboards.
func (j *Job) viewing(part bench.Part) (o bench.Options, err error) {
	o = bench.DefaultOptions()
	o.Fleet, err = fleet.New("scada", j.Turbines, o.Seed)
	o.Part, o.History, o.Uniform, o.Checks, o.CheckSeries = part, j.History, true, j.Checks, 1
	o.Rate, o.Burst = j.full().rate*j.Share/float64(part.Of), j.scaled(j.full().burst/float64(part.Of))
	o.BurstAtSite = j.full().burstAtSite
	for _, c := range []bench.Class{{Range: day / 24, Weight: 35}, {Range: day, Weight: 45}, {Range: 7 * day, Weight: 10}, {Range: 30 * day, Weight: 4}, {Range: 90 * day, Weight: 3}, j.widest()} {
		c.Range = min(c.Range, j.History)
		o.Classes = append(o.Classes, c)
	}
	return o, err
}

// posting returns the options of a generator of posts.
func (j *Job) posting(part bench.Part) (o bench.Options, err error) {
	o = bench.DefaultOptions()
	o.Fleet, err = fleet.New("mixed", j.scaled(j.full().turbines), o.Seed)
	if n := j.full().sensors; err == nil && n > 0 {
		o.Fleet = o.Fleet.Widened(n)
	}
	o.Part, o.History, o.Uniform, o.Checks, o.CheckSeries = part, 0, true, 2*j.Checks, 20
	o.Traffic, o.Rate, o.Classes = bench.Posts, 2/float64(part.Of), make([]bench.Class, 1)
	return o, errors.Join(err, o.Classes[0].UnmarshalText([]byte(postedClass)))
}
