package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// leaderPatience is how long a read waits for the leader before it also asks the replicas, beyond twice the usual
// time. If a busy leader's every read did that, it would have twice the calls.
const leaderPatience, mostReadTime = 20 * time.Millisecond, 250 * time.Millisecond

const spareFor = time.Second

// read asks the leader, and a majority if the leader is slow. So a paused leader delays no chart, unless
// it left an entry half committed, which only its successor can decide: see consensus.Host.WaitDecided.
func (c *Client) read(ctx context.Context, _ []struct{}) (cluster.Cut, error) {
	if c.router.InCrowd(ctx) {
		return c.ask(ctx, methodRead, request{})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, usual := c.cfg.Runtime.Now(), time.Duration(c.readTime.Load())
	// In a large cluster, a leader that has just been beaten is left alone for a while. It may have all nodes to answer.
	leaderAfter, othersAfter := time.Duration(0), leaderPatience+2*usual
	if began < time.Duration(c.sparingTill.Load()) {
		leaderAfter, othersAfter = othersAfter+mostReadTime, 0
	}
	fallback := make(chan *news, 1)
	c.cfg.Runtime.Go(func() {
		if sched.Sleep(ctx, c.cfg.Runtime, othersAfter) == nil {
			c.askReplicas(ctx, func(n *news) { fallback <- n; cancel() })
		}
	})
	if leaderAfter > 0 {
		_ = sched.Sleep(ctx, c.cfg.Runtime, leaderAfter)
	}
	cut, err := c.ask(ctx, methodRead, request{})
	select {
	case n := <-fallback:
		if leaderAfter == 0 && c.Topology().IsLarge() {
			c.sparingTill.Store(int64(c.cfg.Runtime.Now() + spareFor))
		}
		c.majorityReads.Inc()
		return n.Cut, c.hear(n)
	default:
		if c.sparingTill.Store(0); err == nil && leaderAfter == 0 {
			c.readTime.Store(int64(usual + (min(c.cfg.Runtime.Now()-began, mostReadTime)-usual)/8))
		}
		return cut, err
	}
}

// askReplicas calls found at most once.
func (c *Client) askReplicas(ctx context.Context, found func(*news)) {
	var (
		mu      sync.Mutex
		answers = map[cluster.NodeID]*testimony{}
		done    bool
	)
	t := c.Topology()
	for _, node := range t.Control.Members() {
		if t.IsLarge() && len(t.Control.Replicas) == placement.ControlVoters && node == c.router.Leader(cluster.ControlGroup) {
			continue
		}
		c.cfg.Runtime.Go(func() {
			answer, err := methodTestify.Call(ctx, c.cfg.Net, node, &request{Version: t.Version})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[node] = answer
			if n := agreed(answers); n != nil && !done {
				done = true
				found(n)
			}
		})
	}
}

// agreed returns a state that has every entry committed before the replicas were asked, or nil.
//
// Take the answer that has applied the most. Were the entry after that committed, a majority of that answer's
// voters would have had it. Each that answers has applied its whole log, so none of them had it: and if they are a
// majority too, it was not committed. The state is itself a committed one, so all reads see one chain of cuts.
func agreed(answers map[cluster.NodeID]*testimony) *news {
	var latest *testimony
	for _, node := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[node]; latest == nil || a.Applied > latest.Applied {
			latest = a
		}
	}
	answered := 0
	for _, voter := range latest.Voters {
		if answers[voter] != nil {
			answered++
		}
	}
	if answered <= len(latest.Voters)/2 {
		return nil
	}
	return &latest.News
}

// testify answers once this replica has applied all that its log held when it was asked.
func (s *Service) testify(ctx context.Context, req *request) (*testimony, error) {
	host := s.cfg.Host
	// Until it has caught up, its disk may lack an entry that it once acknowledged.
	if !host.Status(cluster.ControlGroup).CaughtUp {
		return nil, cluster.Errorf(cluster.Unavailable, "it has not caught up with the control group")
	}
	_, end := host.LogEnd(cluster.ControlGroup)
	if err := host.WaitDecided(ctx, cluster.ControlGroup, end); err != nil {
		return nil, err
	}
	status := host.Status(cluster.ControlGroup)
	if end == 0 || !status.CaughtUp {
		return nil, cluster.Errorf(cluster.Unavailable, "its replica of the control group has stopped")
	}
	return &testimony{Applied: status.Applied, Voters: status.Voters, News: *s.state.news(req.Version, 0)}, nil
}
