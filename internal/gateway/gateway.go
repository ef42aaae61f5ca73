// Package gateway answers charts, listings and exports: it plans them, and has each step done where the points lie.
//
// A query reads a cut (snapshot.go), waits for its turn (admit.go), asks a replica of each home group where its
// series' points are (resolve.go), reserves memory (budget.go), splits each series into pieces (plan.go) and runs
// package stitch's jobs on them (jobs.go). Package worker is the other side of those calls.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/labels"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// Control is what a Gateway needs of a control.Client.
type Control interface {
	Topology() *cluster.Topology
	ReadCut(ctx context.Context) (cluster.Cut, error)
	KnownCut() cluster.Cut
	Labeled() cluster.Cut
}

// Home is what a Gateway needs of a home.Service and of a leaders.Client.
type Home interface {
	Labels(group cluster.GroupID, index uint64, limit int) (hashes []uint32, floor uint64, _ error)
	SealGroup(ctx context.Context, group cluster.GroupID, index uint64) error
	Hold(ctx context.Context, cut cluster.Cut) error
	KeepHolding(ctx context.Context, cut cluster.Cut, fresh bool) error
}

// Config is what a Gateway runs on.
type Config struct {
	// Used, if set, is told the time that a client's queries have taken on the workers' cores and disks.
	Used func(client string, cores, disk time.Duration)
	// Starting, if set, reports whether this node has only just come to serve. It must not wait.
	Starting func() bool
	// Alerts, if set, returns the names that may have episodes, and whether those are surely all. It must not wait.
	Alerts func() (all []selector.Alert, complete bool)

	Runtime     sched.Runtime
	Net         rpc.Network
	Control     Control
	Home        Home
	Endpoint    *wire.Endpoint
	Caches      cache.Caches
	Metrics     prometheus.Registerer
	MemoryBytes int64        // what all queries together may hold on this node
	Spare       tuning.Spare // see memory.Share
	Cores       int
	Turns       *gate.Cores // on this node's cores, which its worker takes too; may be nil
	Scatter     *scatter.Dispatcher
}

// Gateway answers charts, listings and exports. Its errors are *cluster.Error.
type Gateway struct {
	cfg                 Config
	rt                  sched.Runtime
	metrics             *metrics
	peers               *liveness.Table
	labels              *labels.Directory
	costs               *costs
	tabs                tabs
	limiter, farLimiter *limiter.Limiter
	queries             atomic.Int64                    // open at this gateway
	rounds              [admission.Classes]atomic.Int64 // of the latest query of each class

	readingCut atomic.Int64 // queries
	cutlessAt  atomic.Int64 // the time since which those have got no cut
	scoutings  atomic.Int64 // since it last fetched lists of its own
}

const (
	// maxQueries bounds the requests that are open at one gateway, and so every queue.
	maxQueries = 8192
)

// New returns a Gateway.
func New(cfg Config) *Gateway {
	cfg.Cores = cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0))
	gw := &Gateway{cfg: cfg, rt: cfg.Runtime, peers: cfg.Scatter.Peers, costs: newCosts(), tabs: tabs{byID: map[uint64]*tab{}}}
	wire.CreditMethod.Handle(cfg.Net, gw.serveCredit)
	gw.limiter, gw.farLimiter = gw.newLimiter(cfg.MemoryBytes), gw.newLimiter(cfg.MemoryBytes/farShare)
	gw.metrics = newMetrics(cfg.Metrics, gw)
	gw.labels = labels.New(labels.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Endpoint: cfg.Endpoint, Topology: cfg.Control.Topology,
		Local: cfg.Home.Labels, Rank: gw.peers.Rank,
	})
	return gw
}

// query is one request at its gateway. It is for one goroutine.
type query struct {
	gw    *Gateway
	scope *chart.Scope
	spec  stitch.Spec
	topo  *cluster.Topology
	cut   cluster.Cut

	generation uint64            // of the snapshot: see cluster.Placement
	metadata   *cluster.Metadata // of the snapshot; set by openSnapshot
	version    cluster.Version   // likewise; see has

	client  string
	packed  bool     // lines may stay encoded
	holding *holding // nil unless it is a refresh
	class   class
	limit   int    // of a listing
	detail  string // of a fold: what else decides its cost
	began   time.Duration
	nodes   *scatter.Session

	readable *selector.Set // nil for all; see narrow
	member   access.Member
	words    *lexicon

	withNamesakes bool // see hideNamesakes

	kind   uint64
	cost   admission.Cost // as far as it is known
	permit *limiter.Permit
	far    bool // that is of the limiter for offloaded slices
	// What it has taken so far.
	used, diskUsed time.Duration
	traffic        *traffic
	longestCall    chart.Call
	told           struct{ cores, disk time.Duration } // to Config.Used

	nextDoubt time.Duration    // see askHolders
	unchecked []cluster.Gap    // see noteUnchecked
	itemized  bool             // that has all, as the query failed in its jobs
	resolved  []*groupPlan     // those with series, in the latest resolve
	storeLost bool             // a round has waited in vain for offloaded slices, so all count as out of reach
	report    *holderReport    // of their files; nil until the query is in trouble
	replies   [][]byte         // which its jobs refer to
	arena     *arena           // nil unless it is a chart
	pieces    []piece          // scratch
	segments  []stitch.Segment // likewise
	tab       wire.Tab         // of the call that is being encoded
	mentions  int              // counts the work requests that it has encoded

	asked      chart.Grid // the range before widen
	onlyPriced bool       // its plans are not going to be used
	neighbours bool
	spared     bool   // its scans, and their strings, take the values that retention has spared
	sides      []side // where those lie

	homes  [][]series.Series // if not nil, what byHome returns
	billed int64             // for the plans that it is working on, which new ones must fit beside
	owed   int64             // what its unfinished series have yet to move, while it samples them

	leftAtStart int64 // of the bytes that it may move, when its unfinished work began
	restarts    int   // of all or a part of it
	waits       int   // see awaitPoints

	repeatable bool // serve runs it, and can start it again. Only such a query has a budget for what it moves
	// sealsUnfit says that its plan had no room for the runs of seals after the snapshot.
	sealsUnfit bool
	// fetchSealed has points that were sealed after the snapshot planned as unsealed ones.
	fetchSealed bool
}

// serve runs a query that has one answer, within its timeout, and counts the outcome.
func serve[Answer any](ctx context.Context, gw *Gateway, scope *chart.Scope, run func(context.Context, *query) (*Answer, error)) (*Answer, error) {
	if err := refuseMarkers(scope); err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	q, err := gw.begin(ctx, scope)
	if err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	defer q.end()
	limited, cancel := gw.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	q.repeatable, q.leftAtStart = true, chart.BudgetBytes
	first := *q
	answer, err := run(limited, q)
	for errors.Is(err, errTwins) || cluster.Is(err, cluster.Overtaken) {
		if errors.Is(err, errTwins) {
			q.permit.Release()
		} else {
			q.restart(first)
		}
		answer, err = run(limited, q)
	}
	if err != nil {
		return nil, gw.metrics.failed(ctx, q.withUnchecked(q.alsoNamingControl(err)))
	}
	gw.metrics.answered(q)
	return answer, nil
}

// begin checks a scope and counts the query as open. The caller must call end.
func (gw *Gateway) begin(ctx context.Context, scope *chart.Scope) (*query, error) {
	if scope.Start >= scope.End {
		return nil, cluster.Errorf(cluster.BadRequest, "start: must be before end")
	}
	if scope.Timeout < 0 || scope.Timeout > chart.MaxTimeout {
		return nil, cluster.Errorf(cluster.BadRequest, "timeout: must be positive and at most %v", chart.MaxTimeout)
	}
	for _, text := range scope.Selectors {
		if _, err := selector.Parse(text); err != nil {
			return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
		}
	}
	caller, err := access.From(ctx)
	if err != nil {
		return nil, err
	}
	q := &query{
		gw: gw, scope: scope, readable: caller.Readable, member: caller.Member, spec: stitch.Spec{Start: scope.Start, End: scope.End},
		topo: gw.cfg.Control.Topology(), client: scope.Client, began: gw.rt.Now(), words: new(lexicon), traffic: new(traffic),
		withNamesakes: scope.Namesakes,
	}
	q.nodes = gw.cfg.Scatter.NewSession(observer{q})
	q.nodes.Patience = q.patienceWithCopies
	if q.topo == nil {
		return nil, unavailable("this node has not joined its cluster yet", q.wholeScope())
	}
	held := admission.Held(ctx)
	gw.limiter.Held(held)
	gw.farLimiter.Held(held)
	if gw.queries.Add(1) > maxQueries {
		q.end()
		return nil, cluster.Errorf(cluster.Overloaded, "this node has %d queries open; try again shortly", maxQueries)
	}
	return q, nil
}

// tellUsed passes on what the query has taken since the last call.
func (q *query) tellUsed() {
	if tell := q.gw.cfg.Used; tell != nil {
		tell(q.scope.Client, q.used-q.told.cores, q.diskUsed-q.told.disk)
	}
	q.told.cores, q.told.disk = q.used, q.diskUsed
}

func (q *query) end() {
	q.tellUsed()
	q.permit.Release()
	wire.Recycle(q.replies)
	q.gw.queries.Add(-1)
}

func (q *query) timeout() time.Duration { return cmp.Or(q.scope.Timeout, chart.DefaultTimeout) }

func (q *query) ticket() wire.Ticket {
	return wire.Ticket{
		Client: q.client, Class: uint8(q.cost.Class()), Age: q.gw.rt.Now() - q.began + q.headStart(), Twins: q.words.book.Twins(), Masks: true, Spare: q.spare(),
		Tab: q.tab,
	}
}

// spent returns the figures that an answer carries. They depend on which labels each group has, so a reader with a scope gets none.
func (q *query) spent() chart.Cost {
	if q.readable != nil {
		return chart.Cost{}
	}
	waits := q.nodes.Waits
	waits.Gateway = max(0, q.gw.rt.Now()-q.began-waits.Total())
	return chart.Cost{
		Rounds: q.nodes.Rounds, Requests: q.nodes.Calls, Nodes: q.nodes.Nodes, Hedges: q.nodes.Hedges,
		MovedBytes: q.traffic.total(), ReservedBytes: q.cost.Bytes, Waits: waits, Longest: q.longestCall,
	}
}
