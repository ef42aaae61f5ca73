// Package backup makes, checks, prunes and restores backups of a whole cluster.
//
// The node that is asked runs an action, and remembers nothing: if it fails, another can be asked, and finds in the
// store or in the groups what has been done. Group leaders describe and restore their groups, and files move between
// the store and the nodes that hold them.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
	"github.com/shardline/shardline/internal/storage/store"
)

// Config is what a Service runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	Peers   *liveness.Table
	Control *control.Client
	Home    *home.Service
	Leaders *leaders.Client
	Files   *holder.Store
	Spool   Spool
	Log     *slog.Logger
	Metrics prometheus.Registerer

	Background  *pace.Budget
	BufferBytes int64 // for the files that are on their way

	Open       func(backups.Location) (store.Store, error)
	Write      func(context.Context, state.Writer, []batch.Part) ([]batch.Outcome, error)
	CheckPlace func(ctx context.Context, url string, in store.Store) error // fails if backups there would be lost with the offload store
	HasPoints  func(context.Context) (bool, error)
	Export     func(context.Context, cluster.Cut, uint64, *chart.Scope, func(series.Series, []int64, []float64) error) error // at a cut and its generation
	Getenv     func(string) string                                                                                           // has the credentials of a standby
	Stalled    func() bool                                                                                                   // the node is stuck, or its disk ends no read

	// AnnounceRules comes before some changes of the registry, so that all groups tell what clients send from the results of their rules.
	AnnounceRules func(context.Context, []*registry.Put) error

	// These tell the cluster from a copy of it elsewhere. Site may be nil.
	Site  func() uint64
	Seeds []string
}

// filesAtOnce is how many files a node has the memory to move at once. Each takes up to 2 MiB, and a backup and a
// restore may run together.
func filesAtOnce(bufferBytes int64) int { return int(min(max(4, bufferBytes/(4<<20)), mostStreams)) }

// Service is one node's part in backups.
type Service struct {
	Config
	// These bound the memory that all actions together take.
	describing, uploading, accepting, pulling, rewriting sched.Semaphore
	fromStore, fromPeers                                 *streams

	sentBytes, readBytes, compared, copied prometheus.Counter

	mu         locks.Mutex[Service]
	stores     map[ticket]store.Store
	rottenTill map[string]time.Duration // by URL: see noteRot
	plans      map[string]*plan
	running    map[state.Writer]int // the restores that were asked of this node
	readers    []reader
}

// New returns a Service that answers other nodes.
func New(cfg Config) *Service {
	files := filesAtOnce(cfg.BufferBytes)
	s := &Service{
		Config:     cfg,
		describing: sched.NewSemaphore(2), uploading: sched.NewSemaphore(files),
		accepting: sched.NewSemaphore(files / 2), pulling: sched.NewSemaphore(files / 2), rewriting: sched.NewSemaphore(cfg.Home.Tuning.BulkJobs),
		fromStore: newStreams(cfg.Runtime), fromPeers: newStreams(cfg.Runtime),
		stores: map[ticket]store.Store{}, rottenTill: map[string]time.Duration{}, plans: map[string]*plan{}, running: map[state.Writer]int{},
	}
	cfg.Spool.clear()
	s.registerMetrics()
	s.serveAsStandby()
	readersMethod.Handle(cfg.Net, s.serveReaders)
	checkMethod.Handle(cfg.Net, func(ctx context.Context, t *ticket) (*rpc.Empty, error) {
		_, err := s.storeOf(ctx, t)
		return &rpc.Empty{}, err
	})
	describeMethod.Handle(cfg.Net, unlessStalled(s, asLeader(s.serveDescribe)))
	prepareMethod.Handle(cfg.Net, asLeader(s.servePrepare))
	stepMethod.Handle(cfg.Net, unlessStalled(s, asLeader(s.serveStep)))
	leaders.RunningMethod.Handle(cfg.Net, s.serveRunning)
	uploadMethod.Handle(cfg.Net, unlessStalled(s, s.serveUpload))
	loadMethod.Handle(cfg.Net, unlessStalled(s, s.serveLoad))
	return s
}

func (s *Service) registerMetrics() {
	with := promauto.With(s.Metrics)
	s.sentBytes = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_backup_sent_bytes_total", Help: "Bytes of slice files that this node has put in stores of backups.",
	})
	s.readBytes = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_backup_read_bytes_total", Help: "Bytes of slice files that this node has read from stores of backups.",
	})
	gauge := func(name, help string, of func(*cluster.Topology) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(of(s.Control.Topology())) })
	}
	gauge("shardline_backup_last_success_timestamp_seconds", "When the cluster's latest whole backup took its snapshot, or 0.",
		func(t *cluster.Topology) int64 { return t.LastBackup })
	gauge("shardline_retention_suspended_rules", "Retention rules that a restore or an override has left suspended.",
		func(t *cluster.Topology) int64 { return int64(len(t.Suspended)) })
	gauge("shardline_restore_unfinished", "1 while the cluster has only part of a backup.", func(t *cluster.Topology) int64 {
		if t.Restore.Unfinished {
			return 1
		}
		return 0
	})
}

// storeOf opens a ticket's store, and the first time makes sure that it is the one that the other nodes use.
func (s *Service) storeOf(ctx context.Context, t *ticket) (store.Store, error) {
	s.mu.Lock()
	known := s.stores[*t]
	s.mu.Unlock()
	if known != nil {
		return known, nil
	}
	opened, err := s.openStore(t.Store)
	if err != nil {
		return nil, err
	}
	name := s.Control.Topology().Node(s.Net.Self()).Name
	switch shared, err := archive.Sees(ctx, opened.Store, t.KnownKey); {
	case err != nil:
		return nil, cluster.Errorf(cluster.AsError(err).Code, "%s: %v", name, err) // a reply would drop a wrapper's words
	case !shared:
		return nil, cluster.Errorf(cluster.BadRequest, "%s does not share %s with the other nodes: it must be the same place on all of them", name, t.Store)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	const mostActions = 16
	if len(s.stores) >= mostActions {
		clear(s.stores)
	}
	s.stores[*t] = opened
	return opened, nil
}

// Do runs an action to its end, or until ctx ends, and calls report as it goes, from many goroutines. If it fails with
// cluster.Unavailable, another node may succeed.
func (s *Service) Do(ctx context.Context, req *backups.Request, report func(backups.Progress)) (*backups.Result, error) {
	return s.do(ctx, req, false, report)
}

func (s *Service) do(ctx context.Context, req *backups.Request, seeding bool, report func(backups.Progress)) (*backups.Result, error) {
	if req.BusyRate < 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "busy_rate is negative")
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	a := &action{Service: s, req: req, seeding: seeding, stop: stop, report: report, result: backups.Result{Backups: []backups.Summary{}}}
	a.ticket = ticket{Store: req.Store, BusyRate: cmp.Or(req.BusyRate, backups.DefaultBusyRate)}
	run := map[backups.Action]func(context.Context) error{
		backups.Create: a.create, backups.List: a.list, backups.Verify: a.verify, backups.Prune: a.prune, backups.Restore: a.restore,
	}[req.Action]
	switch {
	case run == nil:
		return nil, cluster.Errorf(cluster.BadRequest, "action is %.40q, want create, list, verify, prune or restore", req.Action)
	case req.Action == backups.Restore && req.Abandon:
		run = a.abandon
	default:
		opened, err := s.openStore(req.Store)
		if err != nil {
			return nil, err
		}
		a.store = patientStore{opened, a}
	}
	s.Runtime.Go(func() { a.stopWhenCutOff(ctx) })
	if err := run(ctx); err != nil {
		if !errors.Is(err, errDropped) { // which explains whatever has stopped the action
			err = cmp.Or(context.Cause(ctx), err)
		}
		if req.Action == backups.Restore && cluster.Is(err, cluster.SnapshotExpired) { // a delete took this node for dead
			err = cluster.Errorf(cluster.Unavailable, "%v", err)
		} else if a.changed && isFinal(err) { // it is too late to refuse
			err = cluster.Errorf(cluster.Overloaded, "%v", err)
		}
		return nil, err
	}
	return &a.result, nil
}

// action is one request, on the node that runs it.
type action struct {
	*Service
	req     *backups.Request
	store   store.Store
	place   archive.Place // of an action that changes the catalogue
	ticket  ticket
	stop    context.CancelCauseFunc // fails the action
	report  func(backups.Progress)
	seeding bool // it is the first restore of a standby
	changed bool // it may have changed the cluster or the store
	// bringsSuspended says that it restores grants of which some were suspended.
	bringsSuspended bool

	mu       locks.Mutex[action]
	progress backups.Progress
	result   backups.Result
	lacking  map[cluster.FileID]bool // what the steps of a restore have reported: see stepReply
	unlisted []bool                  // by group
}

// update changes the progress or the result.
func (a *action) update(change func(*backups.Progress, *backups.Result)) {
	a.mu.Lock()
	change(&a.progress, &a.result)
	progress := a.progress
	a.mu.Unlock()
	a.report(progress)
}

func (a *action) begin(phase string) {
	a.update(func(p *backups.Progress, _ *backups.Result) { p.Phase, p.Done, p.Total = phase, 0, 0 })
}

func (a *action) note(format string, args ...any) {
	a.update(func(_ *backups.Progress, r *backups.Result) { r.Notes = append(r.Notes, fmt.Sprintf(format, args...)) })
}

func (a *action) stopWhenCutOff(ctx context.Context) {
	for missed := 0; sched.Sleep(ctx, a.Runtime, time.Second) == nil; {
		missed++
		if a.Control.InContact() {
			missed = 0
		}
		if missed > 5 {
			a.stop(cluster.Errorf(cluster.Unavailable, "this node has lost touch with the control group"))
		}
	}
}
