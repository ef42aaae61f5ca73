//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	day  = bench.Length(24 * time.Hour)
	year = 365 * day

	forGood = 24 * time.Hour
	// faultAfter puts a fault, and the end of one, into the burst with which a period begins.
	faultAfter = time.Second
	burstLasts = 5 * time.Second
	// postedClass is of the few charts that check the posted points.
	postedClass = "2m"
	users       = 700
)

// target is a full load, the cores that are to bear it, and the p99 that it allows.
type target struct {
	cores, turbines, rate, burst float64
	burstAtSite                  float64
	sensors                      int // of a turbine that posts, at 1 Hz, unless it has the fleet's own
	zones                        int // or 0 if each node is a failure domain
	decades                      bool
	placeBy, periods             string
	dashboards, posts            allowance
}

// allowance is a p99 in milliseconds.
type allowance struct{ healthy, inFault int }

var (
	lean = target{
		cores: 32, turbines: 40_000, rate: 70, burst: 700,
		periods:    "healthy,paused,woken,replay,killed,dead,restarted",
		dashboards: allowance{400, 700}, posts: allowance{100, 500},
	}
	large = target{
		cores: 144, turbines: 50_000, sensors: 200, rate: 300, burst: 2000, burstAtSite: 0.75, zones: 3, placeBy: "site", decades: true,
		periods:    "healthy,paused,woken,replay,zone-lost,dead,dead,dead",
		dashboards: allowance{500, 1000}, posts: allowance{150, 1000},
	}
)

func (j *Job) target() target {
	if j.Size == "large" {
		return large
	}
	t := lean
	if j.Size == "host" {
		t.dashboards = allowance{150, 300}
	}
	return t
}

// Job is what all machines of a run agree on.
type Job struct {
	Size     string        `default:"auto" enum:"auto,small,host,lean,large" help:"large: 18 nodes of 8 cores in three zones, with ten million series. lean: 8 nodes of 4 cores. host: 6 of 4, for 32 cores in all. small: 4 of 1, for 6 in all. Flags below change it."`
	Nodes    int           `help:"Number of nodes."`
	Cores    int           `help:"Cores of each node."`
	Share    float64       `help:"Share of the full load (default: in proportion to the nodes' cores)."`
	Turbines int           `help:"Turbines that have a history, which the dashboards chart."`
	History  bench.Length  `help:"Length of that history."`
	Period   time.Duration `default:"32s" help:"Length of a period, which is a multiple of 4 s. Each begins with a burst."`
	Periods  []string      `placeholder:"NAME[*TIMES]" help:"The periods after the warm-up: healthy, grid, slow, two-slow, starved, paused, woken, killed, dead, restarted, zone-lost, replay, seal, every-second or all-paused. healthy*2 has twice the dashboards."`
	Checks   int           `default:"1" help:"Dashboards that each generator checks, for each class and period."`
}

var sizes = map[string]Job{
	"large": {Nodes: 18, Cores: 8, Turbines: 120, History: 30 * day},
	"lean":  {Nodes: 8, Cores: 4, Turbines: 16, History: 90 * day},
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
	j.Share = cmp.Or(j.Share, float64(j.Nodes*j.Cores)/j.target().cores)
	if len(j.Periods) == 0 {
		j.Periods = strings.Split(j.target().periods, ",")
	}
	if j.Nodes < 2 || j.Cores < 1 || j.Share <= 0 || j.Turbines < 4 || j.History < day || j.Period < 8*time.Second || j.Period%(4*time.Second) != 0 {
		return errors.New("the job needs at least 2 nodes of a core, some load, 4 turbines with a day of history, and a period of 8s, 12s, 16s or so on")
	}
	for _, name := range j.Periods {
		if _, err := j.period(name, 0); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) scaled(n float64) int { return int(math.Round(n * j.Share)) }

func (j *Job) String() string {
	return fmt.Sprintf("%d nodes of %d cores; %d turbines post; %.0f dashboards/s and %d more each %s, of %d turbines over %s",
		j.Nodes, j.Cores, j.scaled(j.target().turbines), j.target().rate*j.Share, j.scaled(j.target().burst), j.Period, j.Turbines, j.History)
}

// script takes a job that is complete.
func (j *Job) script(start time.Time) *bench.Script {
	s := &bench.Script{Start: start, Periods: []bench.Period{{Name: "warm-up", Length: max(2*j.Period, 24*time.Second), PostEvery: 4 * time.Second, Load: 1}}}
	for _, name := range j.Periods {
		p, _ := j.period(name, len(s.Periods)%j.Nodes) // complete has checked it
		s.Periods = append(s.Periods, p)
	}
	// A node is down for good, unless a later period brings it back.
	for i := range s.Periods {
		p, until := &s.Periods[i], map[string]string{"paused": "woken", "killed": "restarted"}[kindOf(s.Periods[i])]
		if later := slices.IndexFunc(s.Periods[i:], func(q bench.Period) bool { return kindOf(q) == until }); later > 0 {
			p.DownFor = s.Begins(i + later).Sub(s.Begins(i))
		}
	}
	return s
}

func kindOf(p bench.Period) string {
	kind, _, _ := strings.Cut(p.Name, "*")
	return kind
}

// in returns the p99 that is allowed in a period.
func (a allowance) in(p bench.Period) int {
	if slices.Contains([]string{"paused", "woken", "killed", "dead", "restarted", "zone-lost"}, kindOf(p)) {
		return a.inFault
	}
	return a.healthy
}

// period returns the period of a name, in which any fault of one node hits the victim.
func (j *Job) period(name string, victim int) (p bench.Period, err error) {
	p = bench.Period{Name: name, Length: j.Period, PostEvery: 4 * time.Second, Load: 1, DownAfter: faultAfter, DownFor: forGood}
	if _, times, found := strings.Cut(name, "*"); found {
		if p.Load, err = strconv.ParseFloat(times, 64); err != nil || p.Load < 0 {
			return p, fmt.Errorf("period %q does not end in a factor", name)
		}
	}
	switch kindOf(p) {
	case "healthy", "starved", "woken", "dead", "restarted":
	case "slow", "two-slow":
		if j.Cores < 2 {
			return p, fmt.Errorf("period %q needs nodes of two cores or more", name)
		}
	case "grid":
		p.Grid = true
	case "paused":
		p.Down, p.Length = []int{victim}, min(j.Period, 24*time.Second) // so it wakes before it counts as dead
	case "killed":
		p.Down, p.Killed = []int{victim}, true
	case "zone-lost":
		for node := 0; node < j.Nodes; node += cmp.Or(j.target().zones, j.Nodes) {
			p.Down = append(p.Down, node)
		}
	case "replay":
		p.Outage = 24 * time.Hour
	case "seal":
		p.Seal = true
	case "every-second":
		p.PostEvery = time.Second
	case "all-paused":
		p.DownFor = 10 * time.Second
		p.Length = p.DownAfter + p.DownFor + max(j.Period*3/2, backlogTarget+4*time.Second) + time.Second
		for node := range j.Nodes {
			p.Down = append(p.Down, node)
		}
	default:
		return p, fmt.Errorf("there is no period %q", name)
	}
	return p, nil
}

// archive is a fleet with a history, and its dashboards, whose weights are in percent of all.
type archive struct {
	fleet   string
	devices int
	history bench.Length
	classes []bench.Class
}

func (j *Job) archives() []archive {
	recent := archive{"mix", j.Turbines, j.History, []bench.Class{
		{Range: day / 24, Weight: 35}, {Range: day, Weight: 45}, {Range: 7 * day, Weight: 10}, {Range: 30 * day, Weight: 4},
		{Range: 90 * day, Weight: 3}, {Range: 90 * day, Series: 200, Weight: 3},
	}}
	for i := range recent.classes {
		recent.classes[i].Range = min(recent.classes[i].Range, j.History)
	}
	if !j.target().decades {
		return []archive{recent}
	}
	recent.classes[1].Weight -= 6
	devices := max(10, j.Turbines/3)
	return []archive{
		recent,
		{"uneven", devices, 3 * year, []bench.Class{{Range: year, Weight: 3}, {Range: 3 * year, Series: 200, Weight: 1}}},
		{"tenminute", devices, 20 * year, []bench.Class{{Range: 5 * year, Weight: 1}, {Range: 20 * year, Series: 200, Weight: 1}}},
	}
}

// classes names those of all dashboards, each once.
func (j *Job) classes() (names []string) {
	for _, a := range j.archives() {
		for _, c := range a.classes {
			if !slices.Contains(names, c.String()) {
				names = append(names, c.String())
			}
		}
	}
	return names
}

// viewing returns the options of a generator of an archive's dashboards.
func (j *Job) viewing(a archive, part bench.Part) (o bench.Options, err error) {
	o = bench.DefaultOptions()
	o.Fleet, err = fleet.New(a.fleet, a.devices, o.Seed)
	o.Part, o.History, o.Classes, o.Checks, o.CheckSeries = part, a.history, a.classes, j.Checks, 2
	o.JSON, o.Clients = true, max(1, users/part.Of)
	share := 0.0
	for _, c := range a.classes {
		share += j.Share * float64(c.Weight) / 100 / float64(part.Of)
	}
	o.Rate, o.Burst, o.BurstWithin, o.BurstAtSite = j.target().rate*share, int(math.Round(j.target().burst*share)), burstLasts, j.target().burstAtSite
	return o, err
}

// posting returns the options of a generator of posts.
func (j *Job) posting(part bench.Part) (o bench.Options, err error) {
	o = bench.DefaultOptions()
	o.Fleet, err = fleet.New("lines", j.scaled(j.target().turbines), o.Seed)
	if n := j.target().sensors; err == nil && n > 0 {
		o.Fleet = o.Fleet.Widened(n)
	}
	o.Part, o.History, o.Uniform, o.Checks, o.CheckSeries = part, 0, true, 2*j.Checks, 20
	o.Traffic, o.Rate, o.Classes = bench.Posts, 2/float64(part.Of), make([]bench.Class, 1)
	return o, errors.Join(err, o.Classes[0].UnmarshalText([]byte(postedClass)))
}
