package bench

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// Options says what to measure. The tags make its fields the flags of the bench command.
type Options struct {
	Fleet *fleet.Fleet `kong:"-"`
	// Progress, if set, is told the share of the history that is loaded, from several goroutines.
	Progress func(share float64) `kong:"-"`
	// Announce, if set, is told each stage as it begins.
	Announce func(stage string) `kong:"-"`

	Seed     uint64        `group:"Data" default:"1" env:"-" help:"Seed of the fleet. Keep one seed for each cluster."`
	History  Length        `group:"Data" default:"1d" help:"How much history to load and to chart, such as 90d. With 0 the fleet starts empty."`
	End      time.Time     `group:"Data" help:"End the history at this RFC 3339 time instead of now, with no live writes."`
	Slice    time.Duration `group:"Data" default:"168h" help:"The cluster's slice length."`
	Part     Part          `group:"Data" placeholder:"I/N" help:"Write only the Ith of N shares of the devices, counting from 0."`
	Workers  int           `group:"Data" help:"Requests in flight while loading (default: half the cores)."`
	Lines    Order         `group:"Data" enum:",oldest,newest,shuffled,threaded,jumbled" default:"" placeholder:"ORDER" help:"Load by line protocol instead of in bulk: oldest, newest, shuffled or threaded, all thin in time; or jumbled, which shuffles stretches of one device each."`
	LoadOnly bool          `group:"Data" help:"Stop after loading."`
	NoLoad   bool          `group:"Data" help:"Trust that the history is loaded. Needs --end."`
	NoSeal   bool          `group:"Data" help:"Do not seal after loading."`

	NoWrites    bool          `group:"Live writes" help:"Send no live writes."`
	Traffic     Traffic       `group:"Live writes" default:"collectors" enum:"collectors,posts" help:"collectors send many devices at once. With posts each device sends its own small requests: a quarter on the same tick, and some twice or late."`
	WriteEvery  time.Duration `group:"Live writes" help:"How often each device reports (default: 1s, or 4s for posts)."`
	BatchPoints int           `group:"Live writes" default:"12000" help:"Points in a line protocol request, if the fleet has that many."`

	Rate        float64       `group:"Dashboards" default:"70" help:"Dashboards a second, opened at random moments. 0 measures only writes."`
	Classes     []Class       `group:"Dashboards" name:"class" placeholder:"RANGE[xSERIES[u]][:WEIGHT]" help:"The mix (default: 1h:35,1d:45,7d:10,30d:4,90d:3,90dx200:3, cut to the history). With u the series are unrelated, and go in one request."`
	Method      chart.Method  `group:"Dashboards" default:"lttb" enum:"lttb,lttb-time,m4" help:"lttb, lttb-time or m4."`
	Grid        bool          `group:"Dashboards" help:"Ask for charts on the grid, as the page does: by m4 if that is the method, or else by lttb-time."`
	Gaps        bool          `group:"Dashboards" help:"Also ask for the gaps that are wider than one point, as the page does."`
	Uniform     bool          `group:"Dashboards" help:"Make every board as likely as any other."`
	Points      int           `group:"Dashboards" default:"1500" help:"Points in each chart."`
	JSON        bool          `group:"Dashboards" name:"json-answers" help:"Ask for JSON instead of the compact encoding."`
	Arrow       bool          `group:"Dashboards" name:"arrow-answers" help:"Ask for Arrow instead."`
	Panels      int           `group:"Dashboards" default:"1" help:"Send each dashboard as this many requests at once."`
	PanelSeries int           `group:"Dashboards" help:"Send it as requests of at most this many series instead."`
	Burst       int           `group:"Dashboards" help:"Open this many more dashboards at the start of each healthy or faulty window."`
	BurstWithin time.Duration `group:"Dashboards" default:"5s" help:"How long a burst lasts."`
	BurstAtSite float64       `group:"Dashboards" placeholder:"SHARE" help:"This share of a burst shows only the first site."`
	Clients     int           `group:"Dashboards" help:"Send each dashboard in the name of one of this many clients (default: one, known by its address)."`
	NoRetry     bool          `group:"Dashboards" help:"Send each dashboard and live write once, to a random node, so that every refusal counts as an error."`
	Checks      int           `group:"Dashboards" default:"2" help:"Dashboards to check for each class and window."`
	CheckSeries int           `group:"Dashboards" default:"2" help:"Series of a checked dashboard to hold to the reference."`

	Boards       int           `group:"Live boards" help:"Keep this many distinct boards open beside those, by lttb-time or m4, and refresh them."`
	RefreshEvery time.Duration `group:"Live boards" default:"10s" help:"How often each is refreshed."`

	StartAt    time.Time     `group:"Schedule" help:"Begin the warm-up at this RFC 3339 time, to line up several generators."`
	WarmUp     time.Duration `group:"Schedule" default:"5s" help:"Time under load before measuring."`
	Duration   time.Duration `group:"Schedule" default:"30s" help:"Length of a healthy window."`
	Windows    int           `group:"Schedule" default:"1" help:"Number of healthy windows. With --step-up, more than one is the number of steps, however they go."`
	Faults     []Fault       `group:"Schedule" name:"fault" placeholder:"ACTION:NODE" help:"After the healthy windows, pause or kill the busiest node, each node, or one by number. \"external\" is a window for a fault made by other means."`
	FaultFor   time.Duration `group:"Schedule" default:"10s" help:"How long each fault lasts."`
	RecoverFor time.Duration `group:"Schedule" default:"5s" help:"Least length of the window after each fault."`
	StepUp     float64       `group:"Schedule" placeholder:"FACTOR" help:"Multiply the rate by this after each window, until a class's p99 reaches 1 s or a dashboard fails."`
	Steps      []Step        `group:"Schedule" name:"step" placeholder:"RATE:DURATION" help:"Have a window at each of these rates in turn, with no pause between them."`
	Serial     bool          `group:"Schedule" help:"Open one dashboard at a time, in a window for each class."`
	Cold       int           `group:"Schedule" placeholder:"N" help:"Open N dashboards of each class, each after a restart with the nodes' files out of the page cache."`
}

// DefaultOptions returns the defaults of the flags.
func DefaultOptions() Options {
	var o Options
	if err := kong.ApplyDefaults(&o); err != nil {
		panic(err) // a bad tag
	}
	return o
}

// live reports whether points keep coming during the run.
func (o *Options) live() bool { return o.End.IsZero() && !o.NoWrites && o.Cold == 0 }

// Complete fills in the defaults that depend on other options, and refuses contradictions.
func (o *Options) Complete() error {
	if o.Workers <= 0 {
		o.Workers = max(2, runtime.GOMAXPROCS(0)/2)
	}
	if o.Grid && o.Method == chart.LTTB {
		o.Method = chart.LTTBTime
	}
	if o.WriteEvery == 0 {
		o.WriteEvery = time.Second
		if o.Traffic == Posts {
			o.WriteEvery = 4 * time.Second
		}
	}
	if len(o.Classes) == 0 {
		o.Classes = usualClasses(o.History, widest(o.Fleet, maxWidth))
	}
	for _, c := range o.Classes {
		if o.History > 0 && c.Range > o.History {
			return fmt.Errorf("class %s is longer than --history %s", c, o.History)
		}
		if c.Series > o.Fleet.Len() || c.Series > 0 && !c.Unrelated && widest(o.Fleet, c.Series) < c.Series {
			return fmt.Errorf("class %s does not fit %d devices of %d fields", c, o.Fleet.Devices(), o.Fleet.Fields())
		}
	}
	oneAtATime := o.Serial || o.Cold > 0
	switch {
	case min(o.Slice, o.WriteEvery, o.Duration, o.FaultFor) <= 0 || min(o.BatchPoints, o.Points, o.Panels) <= 0:
		return errors.New("--slice, --write-every, --duration, --fault-for, --batch-points, --points and --panels must be positive")
	case o.PanelSeries < 0 || o.PanelSeries > 0 && o.Panels > 1:
		return errors.New("--panel-series must be positive, and does not go with --panels")
	case o.Points < o.Method.MinPoints():
		return fmt.Errorf("%s needs --points of at least %d", o.Method, o.Method.MinPoints())
	case o.Rate < 0 || o.Burst > 0 && o.BurstWithin < 0:
		return errors.New("--rate and --burst-within cannot be negative")
	case o.StepUp != 0 && (o.StepUp <= 1 || o.Rate == 0):
		return errors.New("--step-up needs a factor above 1, and a --rate to start from")
	case oneAtATime && (o.StepUp != 0 || o.Burst > 0) || len(o.Faults) > 0 && (oneAtATime || o.StepUp != 0):
		return errors.New("--serial, --cold, --step-up and --fault are separate kinds of run, and only the last two take --burst")
	case len(o.Steps) > 0 && (oneAtATime || o.StepUp != 0 || o.Burst > 0 || len(o.Faults) > 0):
		return errors.New("--step takes none of --serial, --cold, --step-up, --burst and --fault")
	case o.Boards > 0 && (!o.live() || o.RefreshEvery <= 0):
		return errors.New("--boards needs live writes, and a positive --refresh-every")
	case o.NoLoad && o.End.IsZero():
		return errors.New("--no-load needs --end, to say what is loaded")
	case o.History == 0 && (!o.live() || o.LoadOnly):
		return errors.New("with --history 0 there is no data but the live writes")
	case o.History == 0 && o.Part.Of > 1 && o.StartAt.IsZero():
		return errors.New("with --history 0, --part needs --start-at, so that all series begin together")
	case o.Part.devices(o.Fleet).len() == 0:
		return fmt.Errorf("part %d/%d has none of the fleet's %d devices", o.Part.Index, o.Part.Of, o.Fleet.Devices())
	}
	return nil
}
