// Package node assembles one node from a clock, a network and a disk. It opens no socket, so that a
// simulation can run it; package server puts it in a process.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/api/activity"
	"github.com/shardline/shardline/internal/backup"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/query/worker"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/rules"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/offload"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/sides"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/store"
)

// The directories inside a node's own.
const (
	LogDir    = "log"
	SliceDir  = "slices"
	SideDir   = "sides"
	spoolDir  = "restoring"
	uptimeDir = "uptimes"
)

// StopGrace is how long requests in progress get when a node stops or is removed.
const StopGrace = 3 * time.Second

// ErrRemoved is what Run returns when the node is no longer a member.
var ErrRemoved = errors.New("this node was removed from its cluster; empty its directory to join as a new one")

// Config is what a Node runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	FS      vfs.FS
	Dir     string
	// BackupFS, if set, has the directories that backups and offloaded slices go to, in place of FS.
	BackupFS vfs.FS
	// Getenv, if set, has the endpoint and credentials for offloading, and those of Alertmanagers. WrapOffloadStore lets a simulation add faults.
	Getenv           func(string) string
	WrapOffloadStore func(store.Store) store.Store

	// PostAlerts, if set, is rules.Config.Post.
	PostAlerts func(ctx context.Context, url string, body []byte) error

	Log     *slog.Logger
	Metrics prometheus.Registerer
	Bug     func(err error, stack []byte) // see worker.Config

	// Topology is any committed layout of the cluster. The disk's copy is used if it is newer.
	Topology *cluster.Topology
	// Create says that Topology is the first of a new cluster, and that this node has yet to store its
	// groups' first states. It has no effect once the disk has a topology.
	Create bool
	// Self is how the node can be reached now. If it has no Addr, the topology's entry stays as it is.
	Self cluster.Node
	// SilentSeeds, if set, returns the seeds whose topologies the node has yet to hear. The control group's only voter waits for them.
	SilentSeeds func() []string
	// Site, if set, returns the process's site. That is 1 until the cluster has moved as a whole, and a copy of it has another.
	Site func() uint64
	// Seeds are the names by which the process found its cluster.
	Seeds []string
	// Uptime, if set, is home.Uptimes.Read.
	Uptime func() (string, time.Duration)

	Memory       tuning.Shares
	DiskReserve  int64 // zero is the default
	OffloadCache int64 // bytes of disk; zero is the default
	Cores        int
	DeadAfter    time.Duration // zero is control.DefaultDeadAfter
	LogTuning    consensus.Tuning
	HomeTuning   home.Tuning
	Levels       levels.Rule
	SurplusDelay time.Duration // see repair.Config
}

// Node is the parts of one node, which work while Run runs.
type Node struct {
	Turns      *gate.Cores // on the cores
	Background *pace.Budget
	Host       *consensus.Host
	Control    *control.Client
	Store      *holder.Store
	Space      *space.Watch
	Home       *home.Service
	Leaders    *leaders.Client
	Sides      *sides.Store
	Writer     *write.Client
	Repair     *repair.Auditor
	Query      *gateway.Gateway
	Activity   *activity.Tracker
	Backups    *backup.Service
	Rules      *rules.Service

	cfg        Config
	opened     atomic.Bool // Host and Control are set
	overridden atomic.Bool // since the node opened, so the operator has said that the silent nodes are lost
	lostEnd    atomic.Bool // see raftlog.CutAheadFile
	service    *control.Service
	remote     *remote.Client
	offload    *offload.Service
	changing   sched.Semaphore // held while replicas are started, removed or overridden
	overseeing sched.Semaphore // held while this node runs an override
	standing   standing
	stopping   atomic.Bool // see serveMisses

	overridingTill atomic.Int64 // a time.Duration; see standingReply
	crowning       crowning

	mu       locks.Mutex[Node]
	replicas []cluster.GroupID // those that are started
	followed uint64            // the version of the topology that replicas follows
}

// homeGroups is this node's replicas, and the way to all groups' leaders.
type homeGroups struct {
	*home.Service
	*leaders.Client
}

// Open reads the node's directory. Run must follow, as it closes what Open opened.
func Open(cfg Config) (*Node, error) {
	cfg.Self.Newest, cfg.Net = cmp.Or(cfg.Self.Newest, cluster.NewestVersion), rpc.Metered{Network: cfg.Net}
	create, err := cfg.prepareDir()
	if err != nil {
		return nil, err
	}
	n := &Node{changing: sched.NewSemaphore(1), overseeing: sched.NewSemaphore(1)}
	n.cfg = cfg
	n.Turns = gate.NewCores(cfg.Runtime, cmp.Or(cfg.Cores, runtime.GOMAXPROCS(0)))
	n.Turns.Brake = cfg.Memory.Brake
	disk := space.NewDisk(cfg.FS, cfg.Dir, cfg.Topology.Node(cfg.Net.Self()).Name, cfg.DiskReserve, cfg.Metrics)
	n.Space = space.NewWatch(space.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Log: cfg.Log, Disk: disk,
		Topology: func() *cluster.Topology { return n.Control.Topology() },
		Groups:   func() []cluster.GroupID { return n.Store.Users() },
	})
	if usage := disk.Usage(); cfg.LogTuning.SegmentBytes == 0 && usage.Reserve < 256<<20 {
		cfg.LogTuning.SegmentBytes = max(usage.Reserve/16, 64<<10) // the log gives back space a segment at a time
	}
	endpoint := wire.NewEndpoint(cfg.Runtime, cfg.Net)
	n.Background = pace.New(cfg.Runtime, func() bool { return endpoint.Load().Work > 0 }, cfg.Metrics) // with queries that wait for the disk
	n.Background.Served, n.Background.Yield = endpoint.ServedWithin, n.Turns.Yield
	peers := liveness.New(liveness.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Log: cfg.Log, Cores: cfg.Cores, Load: endpoint.Load,
		Disk: func() time.Duration {
			if !n.opened.Load() {
				return 0
			}
			return n.Host.DiskLag()
		},
		Halted: func(id cluster.NodeID) bool { return id == cfg.Net.Self() && n.opened.Load() && n.Host.Halted(id) },
		Woken:  func() bool { return n.opened.Load() && n.Host.Woken() },
		Topology: func() *cluster.Topology {
			if !n.opened.Load() {
				return nil
			}
			return n.Control.Topology()
		},
	})
	dispatcher := scatter.New(cfg.Runtime, peers)
	n.remote = n.newRemote(disk)
	n.Store, err = holder.Open(holder.Config{
		Scatter: dispatcher, Runtime: cfg.Runtime, Net: cfg.Net, FS: cfg.FS, Dir: cfg.path(SliceDir), Space: disk, Log: cfg.Log, Metrics: cfg.Metrics,
		Turns: n.Turns, Background: n.Background, Remote: n.remote,
	})
	if err != nil {
		return nil, fmt.Errorf("open the slices: %w", err)
	}
	if cfg.Memory.Lend != nil {
		cfg.Memory.Lend(n.Store.Pager())
	}
	n.Host, err = consensus.Open(consensus.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, FS: cfg.FS, Dir: cfg.path(LogDir), Log: cfg.Log, Metrics: cfg.Metrics, Tuning: cfg.LogTuning,
		DiskShort: func() bool { return n.Space.Level() > space.Plenty }, Turns: n.Turns, Unsure: n.unsure, Committed: n.leastLogEnd, Peers: peers,
		Reign: func(g cluster.GroupID) uint64 {
			if !n.opened.Load() {
				return 0
			}
			return n.Control.Topology().Reign(g).Term
		},
		Prompt: func() bool { return n.opened.Load() && n.Control.IsTickShort() },
		ReusesLog: func() bool {
			return cfg.Topology.Has(cluster.Version7) || n.opened.Load() && n.Control.Topology().Has(cluster.Version7)
		},
		OnlyCopy: cfg.onlyCopy(), MayBeAlone: cfg.mayBeAlone(), OtherWrites: n.Store.Writes,
	})
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	if create {
		if err := n.create(); err != nil {
			closed, cancel := context.WithCancel(context.Background())
			cancel()
			_ = n.Host.Run(closed) // closes the log
			return nil, err
		}
	}
	n.Control = control.NewClient(control.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Peers: peers, Host: n.Host, Log: cfg.Log, Metrics: cfg.Metrics,
		Topology: cfg.Topology, Self: cfg.Self, DeadAfter: cfg.DeadAfter,
		Cores: cfg.Cores, QueriesWait: n.Turns.QueriesWait, QueriesRun: n.Turns.QueriesRun,
	})
	n.recallLostEnd()
	n.opened.Store(true)
	n.service = control.NewService(n.Control)
	router := n.Control.Router()
	n.Home = home.New(home.Config{
		Turns: n.Turns, Runtime: cfg.Runtime, Net: router.Network(), Host: n.Host, Control: n.Control, Router: router, Store: n.Store, Space: n.Space,
		Log: cfg.Log, Metrics: cfg.Metrics, HeadBytes: cfg.Memory.Heads, Cores: cfg.Cores, Tuning: cfg.HomeTuning, Background: n.Background,
		Spare:      cfg.Memory.Spare,
		WatchRules: func(ctx context.Context, w home.Watcher) error { return n.Rules.Watch(ctx, w) },
		Uptimes:    home.Uptimes{Read: cfg.Uptime, FS: cfg.FS, Dir: cfg.path(uptimeDir)},
	})
	n.Leaders = &leaders.Client{Runtime: cfg.Runtime, Control: n.Control, Router: router, Log: cfg.Log, FloorDelay: n.Home.Tuning.FloorDelay}
	n.Leaders.Serve(router.Network())
	n.Writer = write.New(write.Config{
		Runtime: cfg.Runtime, Net: router.Network(), Router: router, Control: n.Control, Metrics: cfg.Metrics,
		BulkPoints: n.Home.Tuning.BulkPoints, HubParts: n.Home.Tuning.HubParts,
	})
	n.Repair = repair.New(repair.Config{
		Runtime: cfg.Runtime, Net: router.Network(), Host: n.Host, Control: n.Control, Store: n.Store,
		Log: cfg.Log, Metrics: cfg.Metrics, SurplusDelay: cfg.SurplusDelay,
	})
	router.ReportTroubles(func(g cluster.GroupID) []string { return append(n.troubles(g), n.historyTroubles(g)...) })
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_replicas_differing", Help: "Replicas on this node whose state was not their leader's at the last audit, or whose history contradicts their group's.",
	}, n.countDiffering)
	n.Sides, err = sides.Open(sides.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, FS: cfg.FS, Dir: cfg.path(SideDir), Log: cfg.Log, Metrics: cfg.Metrics, Topology: n.Control.Topology,
		Home: n.Home, Slices: n.Store, Pager: n.Store.Pager(), Disk: disk, Peers: peers, Background: n.Background, Cores: cfg.Cores, Rule: cfg.Levels,
		Lull: n.Home.Tuning.QuietAfter * 3 / 2, // by then its last merges have begun
	})
	if err != nil {
		return nil, fmt.Errorf("open the side files: %w", err)
	}
	caches := cache.New(cfg.Runtime, cfg.Net, n.Background, cfg.Memory.Copies)
	worker.New(worker.Config{
		Runtime: cfg.Runtime, Net: cfg.Net, Endpoint: endpoint, Topology: n.Control.Topology, Home: n.Home, Store: n.Store, Sides: n.Sides,
		Caches: caches, Metrics: cfg.Metrics, Cores: cfg.Cores, Tasks: int(cfg.Memory.Tasks / worker.TaskBytes), Scans: cfg.Memory.Scans,
		Turns: n.Turns, Bug: cfg.Bug, Peers: peers,
	})
	n.Activity = activity.NewTracker(cfg.Runtime)
	n.Query = gateway.New(gateway.Config{
		Used: func(client string, cores, disk time.Duration) {
			n.Activity.Count(client, activity.Usage{Cores: cores, Disk: disk})
		},
		Runtime: cfg.Runtime, Net: cfg.Net, Endpoint: endpoint, Control: n.Control, Home: homeGroups{n.Home, n.Leaders}, Caches: caches,
		Metrics: cfg.Metrics, MemoryBytes: cfg.Memory.Queries, Cores: cfg.Cores,
		Turns: n.Turns, Scatter: dispatcher, Spare: cfg.Memory.Spare, Starting: n.Control.Starting,
		Alerts: func() ([]selector.Alert, bool) { return n.Rules.KnownAlerts() },
	})
	n.Backups, n.offload = n.newBackups(peers, disk), n.newOffload(peers)
	n.Rules = rules.New(rules.Config{
		Runtime: cfg.Runtime, Log: cfg.Log, Metrics: cfg.Metrics, Cores: cfg.Cores, Post: cfg.PostAlerts, Logins: cfg.getenv(rules.LoginsVariable), Bug: cfg.Bug,
		Control: n.Control, Leaders: n.Leaders, Home: n.Home, Query: n.Query, Writer: n.Writer, Replace: n.Replace,
	})
	n.Leaders.LeaveBehind = n.Rules.LeaveBehind
	methodActivity.Handle(cfg.Net, n.serveActivity)
	n.handleOverrides()
	return n, nil
}

func (cfg *Config) path(name string) string { return cfg.FS.PathJoin(cfg.Dir, name) }

// prepareDir makes the directories and settles the topology. It reports whether groups must be created.
func (cfg *Config) prepareDir() (create bool, err error) {
	self, saved, err := control.LoadTopology(cfg.FS, cfg.path(control.TopologyFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		create = cfg.Create
	case errors.Is(err, control.ErrDamaged):
		cfg.Log.Warn("replacing a damaged file", "error", err)
	case err != nil:
		return false, err
	case self != cfg.Net.Self() || saved.ClusterID != cfg.Topology.ClusterID:
		return false, fmt.Errorf("%s belongs to the node with ID %d in cluster %x, not to that with ID %d in cluster %x",
			cfg.Dir, self, saved.ClusterID, cfg.Net.Self(), cfg.Topology.ClusterID)
	default:
		if saved.Version > cfg.Topology.Version {
			cfg.Topology = saved
		}
		if err := cfg.requireLog(); err != nil {
			return false, err
		}
	}
	if err := cfg.checkVersion(cfg.Topology); err != nil {
		return false, err
	}
	if create { // an interrupted creation has started no replica, so its log holds no promise
		if err := raftlog.Discard(cfg.FS, cfg.path(LogDir)); err != nil {
			return false, err
		}
	}
	return create, errors.Join(durable.MkdirAll(cfg.FS, cfg.path(LogDir)), durable.MkdirAll(cfg.FS, cfg.path(SliceDir)))
}

// create stores the first state of this node's groups. Saving the topology marks that as done.
func (n *Node) create() error {
	t := n.cfg.Topology
	for _, id := range t.GroupIDs() {
		var snapshot []byte
		if voters := t.Group(id).Replicas; slices.Contains(voters, n.cfg.Net.Self()) {
			if id == cluster.ControlGroup {
				snapshot = control.FirstSnapshot(t)
			}
			if err := n.Host.Create(id, voters, snapshot); err != nil {
				return fmt.Errorf("create group %d: %w", id, err)
			}
		}
	}
	return n.save(t)
}

func (n *Node) save(t *cluster.Topology) error {
	return control.SaveTopology(n.cfg.FS, n.cfg.path(control.TopologyFile), n.cfg.Net.Self(), t)
}

// Run runs the node until ctx ends, its disk fails or it is removed. The directory may then be opened again.
func (n *Node) Run(ctx context.Context) error {
	running, stop := context.WithCancel(route.Unawaited(ctx))
	defer stop()
	endless := func(run func(context.Context)) func(context.Context) error {
		return func(ctx context.Context) error { run(ctx); return nil }
	}
	parts := []func(context.Context) error{
		n.Host.Run, n.followTopology, endless(n.Control.Run), endless(n.service.Run), endless(n.Store.Run), endless(n.Home.Run),
		endless(n.Repair.Run), endless(n.Repair.Balance), endless(n.Space.Run), endless(n.Sides.Run), endless(n.Query.Run),
		endless(n.remote.Run), endless(n.offload.Run), endless(n.offload.Watch), endless(n.offload.Sweep), endless(n.Backups.Follow),
		endless(n.checkCuts), endless(n.watchStanding), endless(n.watchSupply),
		endless(n.watchLeaderless), endless(n.regroup), endless(n.Rules.Run),
	}
	return sched.Each(n.cfg.Runtime, len(parts), len(parts), func(i int) error {
		err := parts[i](running)
		if err == nil || running.Err() != nil {
			return nil
		}
		stop()
		return err
	})
}
