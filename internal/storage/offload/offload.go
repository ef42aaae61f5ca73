// Package offload keeps the slices of old windows in an object store, and not on the nodes' disks.
//
// Each group's leader has its slices uploaded or brought back, and logs that. The leader of the first group also deletes
// the objects that no group needs. Package remote reads the objects, and package repair removes the nodes' copies.
// docs/internals/offloading.md has the rules, and why they lose nothing.
package offload

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/store"
)

// Config is what a Service runs on.
type Config struct {
	Runtime    sched.Runtime
	Net        rpc.Network
	Peers      *liveness.Table
	Control    *control.Client
	Home       *home.Service
	Files      *holder.Store
	Remote     *remote.Client
	Background *pace.Budget
	Log        *slog.Logger
	Metrics    prometheus.Registerer

	Open        func(backups.Location) (store.Store, error)
	StoreFS     vfs.FS // has the stores that are directories
	Dir         string // the node's own
	HasBackups  func(context.Context, store.Store) bool
	FindBackups func(context.Context, store.Store) string // at any depth

	// These tell the cluster from a copy of it elsewhere. Site may be nil.
	Site  func() uint64
	Seeds []string
}

const (
	lookEvery = time.Second
	// briefly bounds a call that moves little.
	briefly = 20 * time.Second
	// askWidth is how many nodes or groups are asked at once.
	askWidth = 64
)

// Service is one node's part in offloading.
type Service struct {
	Config
	uploading sched.Semaphore
	disowned  atomic.Bool // the sweeper here has found that the cluster does not own a store
	found     atomic.Pointer[findings]
	blanks    *blanks
	clock     atomic.Pointer[clockCheck]

	mu     locks.Mutex[Service]
	movers map[cluster.GroupID]*mover
}

// New returns a Service that answers other nodes.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, uploading: sched.NewSemaphore(mostUploads), blanks: newBlanks(), movers: map[cluster.GroupID]*mover{}}
	uploadMethod.Handle(cfg.Net, s.serveUpload)
	probeMethod.Handle(cfg.Net, s.serveProbe)
	leftoversMethod.Handle(cfg.Net, s.serveLeftovers)
	markedMethod.Handle(cfg.Net, s.serveMarked)
	cacheMethod.Handle(cfg.Net, s.serveCache)
	progressMethod.Handle(cfg.Net, s.serveProgress)
	unneededMethod.Handle(cfg.Net, s.serveUnneeded)
	namedMethod.Handle(cfg.Net, s.serveNamed)
	judgeMethod.Handle(cfg.Net, s.serveJudge)
	s.registerMetrics()
	return s
}

// Run moves the slices of the groups that this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var watched chan struct{} // closed when the watch for damage has ended; nil until the cluster offloads
	for sched.Sleep(ctx, s.Runtime, sched.Beat(s.Runtime, lookEvery)) == nil {
		if s.Control.Topology().Offload == nil {
			continue
		}
		if watched == nil {
			watched = make(chan struct{})
			s.Runtime.Go(func() {
				defer close(watched)
				s.watchDamage(ctx)
			})
		}
		for _, g := range s.Home.Led() {
			s.moverOf(g.ID()).start(ctx, g)
		}
	}
	if watched != nil {
		_ = s.Runtime.Wait(context.WithoutCancel(ctx), watched, sched.Forever)
	}
}

func (s *Service) moverOf(group cluster.GroupID) *mover {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.movers[group] == nil {
		s.movers[group] = &mover{Service: s}
	}
	return s.movers[group]
}

// call gives up when the node is gone.
func call[Req, Reply any, PReq rpc.Message[Req], PReply rpc.Message[Reply]](ctx context.Context, s *Service,
	node cluster.NodeID, method rpc.Method[Req, Reply, PReq, PReply], req *Req,
) (*Reply, error) {
	watched, stop := s.Peers.While(ctx, node)
	defer stop()
	reply, err := method.Call(watched, s.Net, node, req)
	if err == nil {
		return reply, nil
	}
	name := s.Control.Topology().Name(node)
	if watched.Err() != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "%s has not answered", name)
	}
	return nil, cluster.Errorf(cluster.AsError(err).Code, "%s: %v", name, err)
}
