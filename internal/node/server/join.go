package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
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
		var failure, refusal error
		for g := range l.greetAll(ctx, false, append(l.found.peers(), lead)...) {
			if g.err == nil && g.topology != nil {
				g.err = l.join(ctx, g.addr, g.topology)
				if g.err == nil {
					break
				}
			}
			if errors.Is(g.err, errWrongDirectory) {
				refusal = g.err
			} else if g.err != nil {
				failure = g.err
			}
		}
		if l.member.Load() != nil {
			break
		}
		if refusal != nil {
			return membership{}, refusal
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
		return l.become(membership{id: id, topology: first, create: true})
	}
	id, err := l.found.member(t, l.cfg.Name, l.self.Addr)
	if err != nil {
		return err
	}
	if id == 0 {
		return l.joinAsNew(ctx, addr, t)
	}
	// The topology is slow to learn that a member has moved and left this address free.
	if l.cfg.Name == "" && l.found.runs == nil {
		if at := l.inquire(ctx, t, id, roster.Run{}, roster.Run{}).holder; at != "" {
			return fmt.Errorf("%s has moved from this address to %s", t.Name(id), at)
		}
	}
	return l.become(membership{id: id, topology: t})
}

// joinAsNew has the member at addr add this process. Two that ask under one name get one ID, and only one keeps it.
func (l *lobby) joinAsNew(ctx context.Context, addr string, t *cluster.Topology) error {
	self := l.self
	self.Name = freeName(t, self.Name)
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	w, err := methodJoin.Call(ctx, l.transport.At(addr), 0, &self)
	if err == nil {
		t, err = cluster.DecodeTopology(w.Topology)
	}
	if err != nil {
		return fmt.Errorf("join through %s: %w", addr, err)
	}
	known, ok := t.Named(self.Name)
	if !ok {
		return fmt.Errorf("%s was removed as it joined", self.Name)
	}
	if l.cfg.Name == "" && known.Addr != self.Addr {
		return fmt.Errorf("another node, at %s, has the name %s", known.Addr, known.Name)
	}
	return l.become(membership{id: known.ID, topology: t})
}

// freeName numbers a name that a member has, as one does that began at the same address.
func freeName(t *cluster.Topology, base string) string {
	for name, n := base, 2; ; name, n = fmt.Sprint(base, "-", n), n+1 {
		if _, taken := t.Named(name); !taken {
			return name
		}
	}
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
