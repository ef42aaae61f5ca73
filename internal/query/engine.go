// Package query answers chart requests: it plans at the gateway, and does each step where the points lie.
//
// A query reads a cut (snapshot.go), waits for its turn (admit.go, window.go), asks a replica of each home group
// where its series' points are (resolve.go, describe.go), reserves memory (budget.go, gate.go), cuts each series
// into pieces (plan.go) and runs package stitch's jobs on them (jobs.go, work.go). Every exchange is a round of at most one
// request to a node, which moves to other copies when a node fails or lags (round.go, peers.go).
package query

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// Control is what an Engine needs of a control.Client.
type Control interface {
	Topology() *cluster.Topology
	ReadCut(ctx context.Context) (cluster.Cut, error)
	KnownCut() cluster.Cut
	Labeled() cluster.Cut
}

// Home is what an Engine needs of a home.Service.
type Home interface {
	Read(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection) (*home.Reading, error)
	Labels(group cluster.GroupID, index uint64, limit int) ([]uint32, error)
	Hold(ctx context.Context, cut cluster.Cut) error
}

// Store is what an Engine needs of a holder.Store.
type Store interface {
	Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error
	Has(id cluster.FileID) bool
}

// Config is what an Engine runs on.
type Config struct {
	Runtime     sched.Runtime
	Net         rpc.Network
	Control     Control
	Home        Home
	Store       Store
	Log         *slog.Logger
	Metrics     prometheus.Registerer
	MemoryBytes int64 // what all queries together may hold on this node, with the copies of popular runs
	Cores       int
	// Silent, if set, reports nodes that have stopped sending heartbeats, before any query has to find out.
	Silent func(cluster.NodeID) bool
}

// Engine is a node's gateway and its worker for other gateways. Its errors are *cluster.Error.
type Engine struct {
	cfg      Config
	rt       sched.Runtime
	metrics  *metrics
	peers    *peers
	labels   directory
	copies   *copies
	heads    *heads
	parsed   *lru.Cache[string, series.Selector]
	classes  *lru.Cache[uint64, class] // by query.kind
	handlers map[string]handler
	windows  [sending]*window // as a gateway, by class
	memory   *gate            // as a gateway, in bytes
	cores    *gate            // as a worker
	queries  atomic.Int64     // open at this gateway
	backlog  atomic.Int64     // the work that this worker has taken and not finished

	outageTil atomic.Int64 // a time.Duration; see noteOutage
}

const (
	// maxQueries bounds the requests that are open at one gateway, and so every queue.
	maxQueries = 8192
	// Dashboards ask for the same selectors again and again, so the short ones are kept parsed.
	parsedSelectors, parsedLength = 2048, 512
)

// New returns an Engine that answers other nodes.
func New(cfg Config) *Engine {
	cfg.Cores = cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0))
	cfg.MemoryBytes = max(cfg.MemoryBytes, 2*chart.BudgetBytes)
	copyBytes := min(cfg.MemoryBytes*3/8, cfg.MemoryBytes-2*chart.BudgetBytes)
	cfg.MemoryBytes -= copyBytes
	e := &Engine{
		cfg:      cfg,
		rt:       cfg.Runtime,
		handlers: map[string]handler{},
		peers:    newPeers(cfg.Runtime, cfg.Net, cfg.Log),
		memory:   newMemoryGate(cfg.Runtime, cfg.MemoryBytes),
		copies:   newCopies(cfg.Net.Self(), copyBytes-copyBytes/8),
		heads:    newHeads(copyBytes / 8),
		cores:    newCoreGate(cfg.Runtime, cfg.Cores),
	}
	for c := range e.windows {
		e.windows[c] = newWindow(e.rt, class(c), cfg.Cores)
	}
	e.parsed, _ = lru.New[string, series.Selector](parsedSelectors) // fails only for a size of zero
	e.classes, _ = lru.New[uint64, class](maxQueries)
	e.metrics = newMetrics(cfg.Metrics, e)
	e.handle(resolveMethod, e.serveResolve)
	e.handle(workMethod, e.serveWork)
	e.handle(scoutMethod, e.serveScout)
	labelsMethod.Handle(cfg.Net, e.serveLabels)
	copyMethod.Handle(cfg.Net, e.serveCopy)
	hasMethod.Handle(cfg.Net, e.serveHas)
	return e
}

func (e *Engine) parse(text string) (series.Selector, error) {
	if selector, ok := e.parsed.Get(text); ok {
		return selector, nil
	}
	selector, err := series.ParseSelector(text)
	// A compiled expression can be far larger than its text.
	if err == nil && len(text) <= parsedLength && !strings.Contains(text[strings.IndexByte(text, '{')+1:], "{") {
		e.parsed.Add(text, selector)
	}
	return selector, err
}

// query is one request at its gateway. It is for one goroutine.
type query struct {
	*Engine
	scope  *chart.Scope
	spec   stitch.Spec
	topo   *cluster.Topology
	cut    cluster.Cut
	client string
	class  class
	place  *place // in its class's window
	began  time.Duration
	salt   uint64
	nodes  []nodeUse // by NodeID
	cost   chart.Cost

	resolved []*group  // those with series, in the latest resolve
	roll     *rollCall // of their files; nil until the query is in trouble
	replies  [][]byte  // which its jobs refer to
	mentions int       // counts the work requests that it has encoded
}

// begin checks a scope and counts the query as open. The caller must call end.
func (e *Engine) begin(scope *chart.Scope) (*query, error) {
	if scope.Start >= scope.End {
		return nil, cluster.Errorf(cluster.BadRequest, "start: must be before end")
	}
	if scope.Timeout < 0 || scope.Timeout > chart.MaxTimeout {
		return nil, cluster.Errorf(cluster.BadRequest, "timeout: must be positive and at most %v", chart.MaxTimeout)
	}
	for _, text := range scope.Selectors {
		if _, err := e.parse(text); err != nil {
			return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
		}
	}
	q := &query{
		Engine: e, scope: scope, spec: stitch.Spec{Start: scope.Start, End: scope.End},
		topo: e.cfg.Control.Topology(), client: scope.Client, began: e.rt.Now(), salt: e.rt.Rand(),
	}
	if q.topo == nil {
		return nil, unavailable("this node has not joined its cluster yet", q.wholeScope())
	}
	if e.queries.Add(1) > maxQueries {
		q.end()
		return nil, cluster.Errorf(cluster.Overloaded, "this node has %d queries open; try again shortly", maxQueries)
	}
	return q, nil
}

func (q *query) end() {
	q.leave()
	recycle(q.replies)
	q.queries.Add(-1)
}

func (q *query) timeout() time.Duration { return cmp.Or(q.scope.Timeout, chart.DefaultTimeout) }

func (q *query) ticket() ticket {
	return ticket{Client: q.client, Class: uint8(q.class), Age: q.rt.Now() - q.began}
}
