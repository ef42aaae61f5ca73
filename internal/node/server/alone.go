package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// awaitSeed holds back a node whose disk says that it is the whole cluster, while its seeds name others and none of those
// answers. A cluster is created only if all its seeds answer, so such seeds mean that it has grown, and the disk may be old.
// It returns the newest topology that it has seen, which the node must know before it runs, as the seed may not answer twice.
func (l *lobby) awaitSeed(ctx context.Context, m membership) (*cluster.Topology, error) {
	if m.create || len(m.topology.Nodes) > 1 {
		return m.topology, nil
	}
	var logged time.Time
	for pause := 100 * time.Millisecond; ; pause = min(pause*2, maxHelloPause) {
		var silent []string
		for g := range l.greetAll(ctx, false) {
			switch {
			case g.err != nil:
				silent = append(silent, g.addr)
			case g.Process != l.process && (g.ClusterID == 0 || g.ClusterID == m.topology.ClusterID):
				return cmp.Or(g.topology, m.topology), nil
			}
		}
		if len(silent) == 0 {
			return m.topology, nil
		}
		reason := fmt.Sprintf("this node's disk says that it is alone, but may be old, so it waits for a seed to answer: %s; "+
			"if the cluster has only this node, take those out of --seed", strings.Join(silent, ", "))
		l.refuse(reason)
		if time.Since(logged) > waitLogPause {
			logged = time.Now()
			l.cfg.Log.Warn(reason)
		}
		if err := sched.Sleep(ctx, sched.Real, pause); err != nil {
			return nil, err
		}
	}
}

// awaitPeers pauses a node that keeps its damaged files for want of a peer's word. Its peers may be others by now, or
// elsewhere, so the next try starts from what the seeds and its callers know.
func (l *lobby) awaitPeers(ctx context.Context, reason error) error {
	l.refuse(reason.Error())
	l.cfg.Log.Error("the node waits for its peers", "error", reason)
	m := *l.member.Load()
	l.consultSeeds(ctx, m.topology, func(t *cluster.Topology) {
		if t.Version > m.topology.Version && len(t.Nodes) >= len(m.topology.Nodes) {
			m.topology = t
		}
	}, l.strangers()...)
	l.member.Store(&m)
	return sched.Sleep(ctx, sched.Real, time.Second)
}

// strangers returns the addresses of the members that have called from where the topology has none.
func (l *lobby) strangers() (addrs []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, v := range l.moved {
		addrs = append(addrs, v.node.Addr)
	}
	return addrs
}
