package space

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

const (
	// A disk is looked at often enough that it cannot pass a line unseen at fillRate.
	fillRate          = 1 << 30 // bytes a second
	soonest, latest   = 20 * time.Millisecond, time.Second
	reportEvery       = time.Second
	reportLife        = 5 * time.Second
	reportCallTimeout = time.Second
)

// Config is what a Watch runs on.
type Config struct {
	Runtime  sched.Runtime
	Net      rpc.Network
	Log      *slog.Logger
	Disk     *Disk
	Topology func() *cluster.Topology
	Groups   func() []cluster.GroupID // those that have files on this node
}

// Watch knows which disks are short of space, among those that this node's groups write to. A node whose disk is
// short tells the replicas of the groups that use it. While all have plenty, nothing is sent.
type Watch struct {
	cfg  Config
	own  atomic.Uint32 // a Level
	some atomic.Bool   // short is not empty

	mu    locks.Mutex[Watch]
	short map[cluster.NodeID]heard
}

type heard struct {
	Report
	at time.Duration
}

// NewWatch returns a Watch, which works while Run runs.
func NewWatch(cfg Config) *Watch {
	w := &Watch{cfg: cfg, short: map[cluster.NodeID]heard{}}
	reportMethod.Handle(cfg.Net, func(_ context.Context, r *Report) (*rpc.Empty, error) {
		w.hear(*r)
		return &rpc.Empty{}, nil
	})
	AskMethod.Handle(cfg.Net, func(context.Context, *rpc.Empty) (*Report, error) {
		u := cfg.Disk.Usage()
		return &Report{cfg.Net.Self(), u.Level(), u.Free, u.Spare(), u.Reserve}, nil
	})
	return w
}

// Disk returns this node's disk.
func (w *Watch) Disk() *Disk { return w.cfg.Disk }

// Level returns the level of this node's disk at the last look.
func (w *Watch) Level() Level { return Level(w.own.Load()) }

// Run watches until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	rt := w.cfg.Runtime
	for reportAt := rt.Now(); ctx.Err() == nil; {
		u := w.cfg.Disk.Usage()
		report := Report{w.cfg.Net.Self(), u.Level(), u.Free, u.Spare(), u.Reserve}
		before := Level(w.own.Swap(uint32(report.Level)))
		w.hear(report)
		if report.Level > before || report.Level > Plenty && rt.Now() >= reportAt || report.Level < before {
			reportAt = rt.Now() + reportEvery
			w.tell(ctx, report)
		}
		if report.Level != before {
			w.cfg.Log.Warn([]string{"the disk has space again", "the disk is short of space: backfill waits", "the disk is down to its reserve"}[report.Level],
				"free_bytes", u.Free, "reserve_bytes", u.fullLine())
		}
		seconds := float64(u.Spare()-u.Reserve) / fillRate
		_ = sched.Sleep(ctx, rt, min(max(time.Duration(min(seconds, latest.Seconds())*float64(time.Second)), soonest), sched.Beat(rt, latest)))
	}
}

func (w *Watch) hear(r Report) {
	now := w.cfg.Runtime.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.short[r.Node] = heard{r, now}
	maps.DeleteFunc(w.short, func(_ cluster.NodeID, h heard) bool { return h.Level == Plenty || now-h.at > reportLife })
	w.some.Store(len(w.short) > 0)
}

func (w *Watch) tell(ctx context.Context, r Report) {
	var nodes []cluster.NodeID
	stored := w.cfg.Groups()
	for g, group := range w.cfg.Topology().Groups {
		if members := group.Members(); slices.Contains(members, r.Node) || slices.Contains(stored, cluster.GroupID(g)) {
			nodes = append(nodes, members...)
		}
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node == r.Node {
			continue
		}
		w.cfg.Runtime.Go(func() {
			ctx, cancel := w.cfg.Runtime.WithTimeout(ctx, reportCallTimeout)
			defer cancel()
			_, _ = reportMethod.Call(ctx, w.cfg.Net, node, &r) // the next report makes up for a lost one
		})
	}
}

// Short returns the disks that are Tight or Full, by node.
func (w *Watch) Short() []Report {
	if !w.some.Load() {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	reports := make([]Report, 0, len(w.short))
	for _, node := range slices.Sorted(maps.Keys(w.short)) {
		reports = append(reports, w.short[node].Report)
	}
	return reports
}

// Check fails, naming a disk, unless a majority of the nodes have more space than the level. One node that is short
// stops nothing, as one that is down would not: it takes fewer files, and its log stays within the reserve.
func (w *Watch) Check(nodes []cluster.NodeID, level Level) error {
	short := slices.DeleteFunc(w.Short(), func(r Report) bool { return r.Level < level || !slices.Contains(nodes, r.Node) })
	if len(short) == 0 || len(nodes)-len(short) > len(nodes)/2 {
		return nil
	}
	return w.Refusal(short[0])
}

// CheckReserve is Check for what expiry waits for, which may take a third of the reserve. Reports are up to a second old, so
// this node's own disk must have that space, and a group's head must be sealed before it takes more than a sliver of it.
func (w *Watch) CheckReserve(nodes []cluster.NodeID, headBytes int64) error {
	spent := slices.DeleteFunc(w.Short(), func(r Report) bool {
		return r.Level < Full || !slices.Contains(nodes, r.Node) || r.Spare > -r.Reserve/3 && headBytes < r.Reserve/16
	})
	isOwn := func(r Report) bool { return r.Node == w.cfg.Net.Self() }
	if len(spent) == 0 || len(nodes)-len(spent) > len(nodes)/2 && !slices.ContainsFunc(spent, isOwn) {
		return nil
	}
	return w.Refusal(spent[0])
}

// Refusal names a disk that is short of space.
func (w *Watch) Refusal(r Report) error {
	return nearlyFull(w.cfg.Topology().Node(r.Node).Name, r.Free)
}
