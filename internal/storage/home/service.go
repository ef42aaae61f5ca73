// Package home runs the home groups, each the authority on a set of devices: their series, their unsealed
// points and the list of their slice files. Package state holds what they replicate; this one does their I/O.
package home

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/upkeep"
)

// Config is what a Service runs on.
type Config struct {
	Runtime   sched.Runtime
	Net       rpc.Network
	Host      *consensus.Host
	Control   *control.Client
	Router    *route.Router
	Store     *holder.Store
	Space     *space.Watch
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	HeadBytes int64        // for unsealed points, over all replicas; with their indexes, twice that
	Spare     tuning.Spare // may be nil
	Cores     int
	Turns     *gate.Cores // on those; may be nil
	Tuning    Tuning
	Uptimes   Uptimes

	Background *pace.Budget
	// WatchRules has a group log the present rules, whose statistics hold expiry back.
	WatchRules func(context.Context, Watcher) error
}

// Tuning lets a simulation reach every path with little data and time. Zero fields take the defaults.
type Tuning struct {
	SealPoints   int64         // a head this large is sealed, unless its series have few points each
	SealAge      time.Duration // so is a head this old
	BulkPoints   int           // a part this large, in long columns, goes straight into files
	FilePoints   int           // a file ends after this many points
	QuietAfter   time.Duration // an old window that has not changed for this long is compacted in full
	FloorDelay   time.Duration // how long an index stays readable after a cut has passed it
	BulkJobs     int           // how many bulk parts a node builds at once
	HubParts     int           // a request with so many small parts for one block of groups sends them by way of a hub
	DeleteSeries int           // about how many series one entry of a delete has

	RecentSpan    time.Duration // the runs of slices this recent stay in memory, if they fit
	ManifestBytes int64         // about how much memory one manifest frees
}

// Files are built in memory, so a small node makes smaller ones, and fewer at once.
func (t Tuning) withDefaults(headBytes int64, cores int) Tuning {
	return Tuning{
		SealPoints:    cmp.Or(t.SealPoints, 512<<10),
		SealAge:       cmp.Or(t.SealAge, 10*time.Minute),
		BulkPoints:    cmp.Or(t.BulkPoints, 32<<10),
		FilePoints:    cmp.Or(t.FilePoints, int(min(16<<20, max(1<<20, headBytes/64)))),
		QuietAfter:    cmp.Or(t.QuietAfter, 5*time.Second),
		FloorDelay:    cmp.Or(t.FloorDelay, chart.MaxTimeout+chart.SnapshotLife+5*time.Second),
		HubParts:      cmp.Or(t.HubParts, 8),
		DeleteSeries:  cmp.Or(t.DeleteSeries, 1024),
		RecentSpan:    cmp.Or(t.RecentSpan, 92*24*time.Hour),
		ManifestBytes: cmp.Or(t.ManifestBytes, 256<<10),
		BulkJobs:      cmp.Or(t.BulkJobs, max(2, min(cores, int(headBytes>>26)))),
	}
}

// Service is a node's replicas of home groups.
type Service struct {
	Config
	metrics   metrics
	bundles   bundleCount
	building  sched.Slots
	sealing   sched.Slots
	deleting  sched.Slots
	counting  sched.Semaphore // the offloaded points of deletes
	copying   sched.Slots
	taking    sched.Semaphore
	heads     memory.Share // for announceLoan alone
	times     fileTimes
	manifests manifestCaches
	wake      sched.Signal // some replica's head wants sealing
	upkeep    *upkeep.Node
	unsettled atomic.Pointer[unsettled]
	layout    atomic.Pointer[placement.Layout]

	processClock func() uint64 // see moment

	admitting locks.Mutex[spread] // see admitFar

	mu       locks.RWMutex[Service]
	replicas map[cluster.GroupID]*replica
}

// New returns a Service that answers other nodes.
func New(cfg Config) *Service {
	cfg.Tuning = cfg.Tuning.withDefaults(cfg.HeadBytes, cfg.Cores)
	cfg.Store.Detour = func(group cluster.GroupID) rpc.Network { // a leader may keep its lead while it reaches no holder
		if int(group) >= len(cfg.Control.Topology().Groups) { // this node has yet to hear of a split
			group = cluster.ControlGroup
		}
		return cfg.Router.AnyPath(group)
	}
	s := &Service{
		Config:    cfg,
		building:  sched.NewSlots(cfg.Tuning.BulkJobs),
		sealing:   sched.NewSlots(max(1, cfg.Cores/2)),
		deleting:  sched.NewSlots(deleteBatches),
		counting:  sched.NewSemaphore(deleteBatches),
		heads:     memory.Share{Most: 2 * cfg.HeadBytes, Spare: cfg.Spare},
		times:     newFileTimes(cfg.HeadBytes),
		copying:   sched.NewSlots(1),
		manifests: manifestCaches{requests: newManifestCache(cfg.HeadBytes)},
		wake:      sched.NewSignal(),
		replicas:  map[cluster.GroupID]*replica{},
	}
	s.upkeep = &upkeep.Node{
		Runtime: s.Runtime, Log: s.Log, Background: s.Background, Space: s.Space, Layout: s.currentLayout, Present: s.present, Wake: s.wake,
		Cores: s.Cores, FilePoints: s.Tuning.FilePoints, QuietAfter: s.Tuning.QuietAfter, SealAge: s.Tuning.SealAge,
	}
	s.processClock = sync.OnceValue(cfg.Runtime.Rand)
	s.metrics.init(s)
	cfg.Net.Handle(WriteMethod, s.serveWrite)
	cfg.Net.Handle(BundleMethod, s.serveBundle)
	leaders.SealMethod.Handle(cfg.Net, s.serveSeal)
	leaders.HoldMethod.Handle(cfg.Net, s.serveHold)
	leaders.RetentionMethod.Handle(cfg.Net, s.serveRetention)
	leaders.BestowMethod.Handle(cfg.Net, s.serveBestow)
	leaders.WaitingMethod.Handle(cfg.Net, s.serveWaiting)
	leaders.SparedMethod.Handle(cfg.Net, s.serveSpared)
	leaders.LostMethod.Handle(cfg.Net, s.serveLost)
	leaders.DeleteMethod.Handle(cfg.Net, s.serveDelete)
	StageMethod.Handle(cfg.Net, s.serveStage)
	ReplaceMethod.Handle(cfg.Net, s.serveReplace)
	leaders.ClaimMethod.Handle(cfg.Net, s.serveClaim)
	leaders.MirrorMethod.Handle(cfg.Net, s.serveMirror)
	leaders.PutMethod.Handle(cfg.Net, s.servePut)
	leaders.ScanMethod.Handle(cfg.Net, s.serveScan)
	leaders.FenceMethod.Handle(cfg.Net, s.serveFence)
	leaders.PositionMethod.Handle(cfg.Net, s.servePosition)
	leaders.SummaryMethod.Handle(cfg.Net, s.serveSummary)
	control.IndexMethod.Handle(cfg.Net, s.serveIndexes)
	repair.InventoryMethod.Handle(cfg.Net, s.serveInventory)
	repair.HoldersMethod.Handle(cfg.Net, s.serveHolders)
	repair.ReleaseMethod.Handle(cfg.Net, s.serveRelease)
	repair.WeighMethod.Handle(cfg.Net, s.serveWeights)
	s.initTransfers()
	agesMethod.Handle(cfg.Net, s.serveAges)
	clockMethod.Handle(cfg.Net, s.serveClock)
	runsMethod.Handle(cfg.Net, s.serveRuns)
	copiesMethod.Handle(cfg.Net, s.serveCopies)
	return s
}

// patrolEvery is how often a node looks at its replicas for work that time alone brings about.
const patrolEvery = 500 * time.Millisecond

// Run seals, compacts, expires and moves files until ctx ends. The node must know its topology.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		replicas := s.allReplicas()
		s.promiseSpace(replicas)
		s.announceLoan(replicas)
		s.manifests.tidy(s.Runtime.Now())
		for _, r := range replicas {
			r.patrol(ctx)
		}
		s.noteUnsettled()
		_ = s.Runtime.Wait(ctx, s.wake, sched.Beat(s.Runtime, patrolEvery))
	}
}

// AddReplica returns the empty state of a new local replica, to be started on the consensus.Host.
func (s *Service) AddReplica(group cluster.GroupID) consensus.StateMachine {
	r := newReplica(s, group)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replicas[group] = r
	s.announceShare()
	return r.state
}

// RemoveReplica forgets a local replica.
func (s *Service) RemoveReplica(group cluster.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.replicas, group)
	s.announceShare()
}

func (s *Service) allReplicas() []*replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.replicas), func(a, b *replica) int { return cmp.Compare(a.group, b.group) })
}

func (s *Service) replica(group cluster.GroupID) *replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.replicas[group]
}

// leader returns the local replica if it leads its group.
func (s *Service) leader(group cluster.GroupID) (*replica, error) {
	r, status := s.replica(group), s.Host.Status(group)
	if r == nil || !status.Leading {
		return nil, cluster.NotLeading(group, status.Leader)
	}
	// The status is read again, as the cut may have moved since.
	if cut := s.Control.KnownCut(); int(group) < len(cut) && cut[group] > status.Commit && cut[group] > s.Host.Status(group).Commit {
		return nil, cluster.NotLeading(group, 0) // it has been deposed, or has another history
	}
	return r, nil
}

// leaderAt is leader, but returns only once the replica has applied an index.
func (s *Service) leaderAt(ctx context.Context, group cluster.GroupID, index uint64) (*replica, error) {
	r, err := s.leader(group)
	if err == nil {
		err = s.Host.WaitApplied(ctx, group, index)
	}
	return r, err
}
