package server

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
)

const (
	joinTimeout  = 10 * time.Second
	waitLogPause = 10 * time.Second
)

// find returns the process's membership. With none on disk it asks the seeds until one has a cluster.
func (l *lobby) find(ctx context.Context) (membership, error) {
	logged := time.Now()
	for pause := 100 * time.Millisecond; l.member.Load() == nil; pause = min(pause*2, maxHelloPause) {
		l.mu.Lock()
		lead := l.lead
		l.mu.Unlock()
		var failure error
		for g := range l.greetAll(ctx, false, lead) {
			if g.err == nil && g.topology != nil {
				g.err = l.join(ctx, g.addr, g.topology)
				if g.err == nil {
					break
				}
			}
			if g.err != nil {
				failure = g.err
			}
		}
		if l.member.Load() != nil {
			break
		}
		if time.Since(logged) > waitLogPause {
			logged = time.Now()
			l.cfg.Log.Warn("waiting for a cluster at the seeds, or for `shardline create`", "seeds", l.cfg.Seeds, "error", failure)
		}
		_ = sched.Real.Wait(ctx, l.wake, pause)
		if ctx.Err() != nil {
			return membership{}, ctx.Err()
		}
	}
	return *l.member.Load(), nil
}

// join takes up a membership of the cluster that the member at addr has shown.
func (l *lobby) join(ctx context.Context, addr string, t *cluster.Topology) error {
	l.planning.Lock()
	defer l.planning.Unlock()
	if l.member.Load() != nil {
		return nil
	}
	if id, first, err := control.LoadTopology(vfs.Default, l.path(planFile)); err == nil && first.ClusterID == t.ClusterID {
		l.member.Store(&membership{id: id, topology: first, create: true})
		return nil
	}
	known, ok := t.Named(l.self.Name)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		w, err := methodJoin.Call(ctx, l.transport.At(addr), 0, &l.self)
		if err == nil {
			t, err = cluster.DecodeTopology(w.Topology)
		}
		if err != nil {
			return fmt.Errorf("join through %s: %w", addr, err)
		}
		known, ok = t.Named(l.self.Name)
		if !ok {
			return fmt.Errorf("%s was removed as it joined", l.self.Name)
		}
	}
	// This process takes the place of a node that lost its disk. Two with one ID could vote twice.
	if known.Addr != l.self.Addr {
		if g := l.greet(ctx, known.Addr, false); g.err == nil && g.Name == l.self.Name && g.ClusterID == t.ClusterID {
			return fmt.Errorf("another node, at %s, has the name %s", known.Addr, known.Name)
		}
	}
	l.member.Store(&membership{id: known.ID, topology: t})
	return nil
}

// admit adds a new node to this node's cluster.
func (l *lobby) admit(ctx context.Context, newcomer *cluster.Node) (*welcome, error) {
	n := l.node.Load()
	if n == nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the node is not running")
	}
	err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
		control.Join(t, *newcomer)
		return nil
	})
	return &welcome{Topology: n.Control.Topology().Encode()}, err
}
