package offload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
)

// recheckPatience is how long a status waits to learn that damaged objects have been mended.
const recheckPatience = 250 * time.Millisecond

// sum adds up the answers that come, and returns the first failure.
func (s *Service) sum(n int, ask func(i int) (*Progress, error)) (*Progress, error) {
	parts, total := make([]*Progress, n), new(Progress)
	err := sched.Each(s.Runtime, n, askWidth, func(i int) error {
		part, err := ask(i)
		if err == nil {
			parts[i] = part
		}
		return err
	})
	for _, part := range parts {
		total.add(cmp.Or(part, new(Progress)))
	}
	return total, err
}

// Progress asks all groups. Beside an error, it returns the sum of those that have answered. It counts no leftovers on the nodes.
func (s *Service) Progress(ctx context.Context) (*Progress, error) {
	version := s.Control.Topology().Version
	return s.sum(s.Control.Homes().Count, func(i int) (*Progress, error) {
		group := cluster.GroupID(i)
		return route.Call(ctx, s.Control.Router(), group, progressMethod, &progressRequest{group, version})
	})
}

func (s *Service) serveProgress(ctx context.Context, req *progressRequest) (*Progress, error) {
	g, err := s.Home.LedNow(ctx, req.Group)
	if err == nil && s.Control.Topology().Version < req.Version {
		_, err = s.Control.ReadCut(ctx)
	}
	if err != nil {
		return nil, err
	}
	p := new(Progress)
	if g.Transferring() { // asked first, so that a job which ends meanwhile is seen by its files
		p.Leftovers++
	}
	now := s.now(ctx)
	t, files := s.Control.Topology(), g.State().FilesOf(cluster.SliceFile)
	p.count(t, files, now)
	o := t.Offload.Without(0)
	if leaving := len(o.Without(o.To).Stores) > 0; leaving && p.DueFiles+p.RecalledFiles == 0 && !g.MovesLast() {
		p.Leftovers++ // an heir would still look in the store that is being left
	}
	if p.DueFiles+p.RecalledFiles+p.Leftovers == 0 {
		p.Moved = []groupMark{markOf(t, req.Group, files, now)}
	}
	if trouble := s.moverOf(req.Group).trouble.Load(); trouble != nil && p.DueFiles+p.RecalledFiles > 0 {
		p.Troubles = []string{fmt.Sprintf("group %d cannot move its slices: %s", req.Group, *trouble)}
	}
	return p, nil
}

// Caches sums up those of the nodes that answer, and says which of those cannot read the store.
func (s *Service) Caches(ctx context.Context) *Progress {
	nodes := s.liveHolders()
	p, _ := s.sum(len(nodes), func(i int) (*Progress, error) { return call(ctx, s, nodes[i].ID, cacheMethod, &rpc.Empty{}) })
	p.Troubles = slices.Compact(slices.Sorted(slices.Values(p.Troubles))) // several may have found the same damage
	return p
}

func (s *Service) serveCache(ctx context.Context, _ *rpc.Empty) (*Progress, error) {
	p := new(Progress)
	p.CacheBytes, p.CacheHits, p.CacheMisses = s.Remote.Cache()
	if err := s.Remote.Check(ctx); err != nil {
		p.Troubles = []string{fmt.Sprintf("%s could not read offloaded slices lately: %v", s.Control.Topology().Name(s.Net.Self()), err)}
	}
	brief, cancel := s.Runtime.WithTimeout(ctx, recheckPatience)
	defer cancel()
	s.Remote.Recheck(brief)
	p.Troubles = append(p.Troubles, s.lastSweeps().troubles...)
	if lost := s.lostKeys(); len(lost) > 0 {
		p.Troubles = append(p.Troubles, fmt.Sprintf("the offload store has lost, damaged or archived %d objects, such as %s", len(lost), lost[0]))
	}
	return p, nil
}

// Leftovers counts the copies that live nodes have yet to remove of offloaded windows, within the mark if there is one.
func (s *Service) Leftovers(ctx context.Context, within *Mark) (int64, error) {
	nodes := s.liveHolders()
	p, err := s.sum(len(nodes), func(i int) (*Progress, error) {
		if within != nil {
			return call(ctx, s, nodes[i].ID, markedMethod, within)
		}
		return call(ctx, s, nodes[i].ID, leftoversMethod, &rpc.Empty{})
	})
	return p.Leftovers, err
}

func (s *Service) liveHolders() []cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.Control.Topology().Nodes), func(n cluster.Node) bool { return s.Control.Down(n) || n.VoterOnly })
}

func (s *Service) serveLeftovers(ctx context.Context, _ *rpc.Empty) (*Progress, error) {
	return s.serveMarked(ctx, new(Mark))
}

func (s *Service) serveMarked(ctx context.Context, within *Mark) (*Progress, error) {
	count := s.Control.Homes().Count
	groups := slices.DeleteFunc(s.Files.Groups(), func(g cluster.GroupID) bool { return int(g) >= count })
	return s.sum(len(groups), func(i int) (*Progress, error) {
		has, _ := s.Files.List(groups[i])
		return route.Call(ctx, s.Control.Router(), groups[i], unneededMethod, &filesRequest{groups[i], slices.Concat(has.Sound, has.Damaged), within.of(groups[i])})
	})
}

func (s *Service) serveUnneeded(ctx context.Context, req *filesRequest) (*Progress, error) {
	g, err := s.Home.LedNow(ctx, req.Group)
	if err != nil {
		return nil, err
	}
	now := s.now(ctx)
	t, files := s.Control.Topology(), g.State().FilesOf(cluster.SliceFile)
	return &Progress{Leftovers: leftovers(t, files, req.Files, req.Within, now)}, nil
}

// Standing reads the ledger of the store in use. It fails if the cluster cannot upload there, and otherwise reports whether
// another cluster keeps it from deleting.
func (s *Service) Standing(ctx context.Context) (shared bool, _ error) {
	o := s.Control.Topology().Offload
	if o == nil || o.To == 0 {
		return false, nil
	}
	at, _ := o.Store(o.To)
	tt, err := s.titleOf(ctx, at.ID)
	switch {
	case err != nil && ctx.Err() != nil:
		return false, fmt.Errorf("the offload store %s has not answered in time", at.URL)
	case cluster.Is(err, cluster.BadRequest):
		return false, err
	case err != nil:
		return false, fmt.Errorf("the offload store %s cannot be read: %w", at.URL, err)
	case !tt.owned:
		return false, errNotOwner(at)
	}
	return tt.Shared, nil
}

// The gauges count the groups that this node leads, so that their sum over nodes counts each group once.
func (s *Service) registerMetrics() {
	gauge := func(name, help string, value func() float64) {
		promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "shardline_offload_" + name, Help: help}, value)
	}
	led := func(of func(*Progress) int64) func() float64 {
		return func() float64 {
			var p Progress
			if t := s.Control.Topology(); t.Offload != nil {
				for _, g := range s.Home.Led() {
					p.count(t, g.State().FilesOf(cluster.SliceFile), s.checkedNow())
				}
			}
			return float64(of(&p))
		}
	}
	gauge("stored_bytes", "Bytes of offloaded slices, in the groups that this node leads.", led(func(p *Progress) int64 { return p.Bytes }))
	gauge("due_bytes", "Bytes of their slices that have yet to go to the store, or to come back from it.",
		led(func(p *Progress) int64 { return p.DueBytes + p.RecalledBytes }))
	gauge("lost_objects", "Objects that this node has found lost or damaged, by a listing or by a read.", func() float64 { return float64(len(s.lostKeys())) })
	gauge("disowned", "1 on one node while the cluster may only read its offload store.", func() float64 {
		if s.disowned.Load() {
			return 1
		}
		return 0
	})
}
