package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const supplyEvery = 100 * time.Millisecond

var errUnsupplied = errors.New("replicas or slices have yet to be copied to this node or its failure domain, or from it")

// watchSupply finds out, after the node's start and after each absence, when no group owes it or its domain a copy any more.
func (n *Node) watchSupply(ctx context.Context) {
	rt, s := n.cfg.Runtime, &n.standing
	var (
		supplied []cluster.GroupID
		since    uint64
		pause    time.Duration
	)
	for ; ctx.Err() == nil; _ = sched.Sleep(ctx, rt, sched.Beat(rt, pause)) {
		s.mu.Lock()
		returns, done, away := s.returns, s.suppliedAfter > s.returns, s.away
		s.mu.Unlock()
		if returns != since {
			supplied, since = nil, returns
		}
		if pause = standingEvery; done {
			continue
		}
		if away || !n.Control.InContact() || n.countsAsDead() {
			pause = supplyEvery
			continue
		}
		supplied = append(supplied, n.Repair.Supplied(ctx, n.groupsBut(supplied))...)
		if len(n.groupsBut(supplied)) == 0 {
			s.mu.Lock()
			s.suppliedAfter = returns + 1
			s.mu.Unlock()
		}
	}
}

func (n *Node) groupsBut(some []cluster.GroupID) (rest []cluster.GroupID) {
	for g := range cluster.GroupID(n.Control.Homes().Count) {
		if !slices.Contains(some, g) {
			rest = append(rest, g)
		}
	}
	return rest
}

func (n *Node) countsAsDead() bool {
	return n.Control.Topology().Node(n.cfg.Net.Self()).State == cluster.Dead
}
