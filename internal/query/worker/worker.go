// Package worker does the steps of queries on the node that has their points.
package worker

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/paged"
)

// Home is what a Worker needs of a home.Service.
type Home interface {
	Read(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection) (*home.Reading, error)
	ReadOnCore(ctx context.Context, group cluster.GroupID, index uint64, sel *home.Selection,
		offCore func(context.Context, func() error) error) (*home.Reading, error)
	Count(ctx context.Context, group cluster.GroupID, index uint64, ids []uint32, first, last int64) ([]int64, error)
}

// Store is what a Worker needs of a holder.Store.
type Store interface {
	ReadFor(ctx context.Context, task paged.Task, refs []cluster.FileRef, f func(files []*slice.File) error) error
	Backlog() time.Duration
	Cold() bool
	Has(id cluster.FileID) bool
}

// Config is what a Worker runs on.
type Config struct {
	Runtime  sched.Runtime
	Net      rpc.Network
	Endpoint *wire.Endpoint
	Topology func() *cluster.Topology
	Home     Home
	Store    Store
	Sides    Sides // may be nil
	Caches   cache.Caches
	Peers    *liveness.Table
	Metrics  prometheus.Registerer
	Cores    int
	Turns    *gate.Cores // on those, if the worker shares them
	// Tasks is how many may be open at once: on a core, or parked with their scratch memory until the disk answers.
	Tasks int
	// Bug, if set, is told of a panic in a task, which then fails only that task.
	Bug   func(err error, stack []byte)
	Scans int // groups whose series may be listed at once, as each takes memory
}

// Worker answers gateways from the replicas and files on its node.
type Worker struct {
	cfg   Config
	rt    sched.Runtime
	cores *gate.Cores
	open  *gate.Gate // of tasks
	far   *gate.Gate // of those that read offloaded slices, so that a slow store holds up no others
	scans *gate.Gate

	lenders              *scatter.Dispatcher // so that loans take no hedges from the gateway
	resumed, borrowCalls prometheus.Counter
}

// New returns a Worker that answers all nodes.
func New(cfg Config) *Worker {
	cfg.Cores = cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0))
	cfg.Tasks = min(max(cfg.Tasks, 4*cfg.Cores), 32*cfg.Cores)
	w := &Worker{cfg: cfg, rt: cfg.Runtime, cores: cmp.Or(cfg.Turns, gate.NewCores(cfg.Runtime, cfg.Cores)), open: gate.New(cfg.Runtime, int64(cfg.Tasks))}
	w.far = gate.New(cfg.Runtime, int64(cfg.Tasks))
	w.scans = gate.New(cfg.Runtime, int64(cmp.Or(cfg.Scans, cfg.Cores)))
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_query_waiting_for_cores", Help: "Parts of queries that wait for a core on this node.",
	}, func() float64 {
		_, unopened := w.open.State()
		return float64(w.cores.Waiters() + unopened)
	})
	w.lenders = scatter.New(cfg.Runtime, cfg.Peers)
	w.resumed = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardline_query_lines_resumed_total", Help: "Lines of the grid that this replica drew on from one that it had kept.",
	})
	w.borrowCalls = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardline_query_borrowing_calls_total", Help: "Calls in which this replica asked holders for runs that have no levels.",
	})
	cfg.Endpoint.Measure(w.queues)
	cfg.Caches.Runs.Cold = cfg.Store.Cold
	cfg.Endpoint.Handle(wire.ResolveMethod, w.serveResolve)
	cfg.Endpoint.Handle(wire.WorkMethod, w.serveWork)
	cfg.Endpoint.Handle(wire.LendMethod, w.serveLend)
	cfg.Endpoint.Handle(wire.FoldMethod, w.serveFold)
	cfg.Endpoint.Handle(wire.ScanMethod, w.serveScan)
	wire.CopyMethod.Handle(cfg.Net, w.serveCopy)
	wire.HasMethod.Handle(cfg.Net, w.serveHas)
	return w
}

// queues returns the work that waits for cores and for the disk. Only open tasks can ask for reads, so most of a long
// queue for the disk is of tasks.
func (w *Worker) queues() liveness.Load {
	load := liveness.Load{Work: w.cores.Wait() * time.Duration(w.cfg.Cores), Disk: w.cfg.Store.Backlog(), Cold: w.cfg.Store.Cold()}
	load.Classes, load.Cores, load.Stolen = w.cores.Common(), uint16(min(w.cfg.Cores, math.MaxUint16)), w.cores.Stolen()
	if w.diskBound() {
		load.Disk, load.Classes = load.Disk+w.open.Wait(), w.open.Common()
	}
	return load
}

// diskBound reports whether the open tasks wait more for the disk than for cores.
func (w *Worker) diskBound() bool { return w.cfg.Store.Backlog() > w.cores.Wait() }

// Idle reports whether the worker holds nothing for any query.
func (w *Worker) Idle() bool {
	return w.cores.Idle() && w.open.Idle() && w.far.Idle() && w.cfg.Endpoint.Backlog.Load() == 0
}
