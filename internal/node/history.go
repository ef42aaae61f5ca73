package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
)

const (
	// listenFor is how long a node that seems to be alone waits to be called before it believes its disk. Idle nodes
	// send two pulses in that time.
	listenFor = 1500 * time.Millisecond
	// cutCheckEvery is how often leaders are compared with the cut.
	cutCheckEvery = time.Second
)

// outlook is what a node knows of how old its topology is. A sole voter has no peer to tell it that its disk is old, so it
// goes by this.
type outlook struct {
	listenUntil atomic.Int64  // a time.Duration
	highest     atomic.Uint32 // the greatest ID of a node that has called
	noted       atomic.Uint32 // the same, once that has been acted on
}

// unsure is consensus.Config.Unsure.
func (n *Node) unsure(group cluster.GroupID) bool {
	n.mu.Lock()
	followed := n.followed
	n.mu.Unlock()
	if t := n.Control.Topology(); followed < t.Version || int(n.outlook.highest.Load()) > len(t.Nodes) {
		return true
	}
	if group == cluster.ControlGroup {
		return n.cfg.Runtime.Now() < time.Duration(n.outlook.listenUntil.Load())
	}
	return !n.Control.InContact() || n.Host.Status(cluster.ControlGroup).Unproven
}

// noteCaller runs before each call and message is handled. A node that the topology lacks shows that it is old.
func (n *Node) noteCaller(from cluster.NodeID) {
	if uint32(from) <= n.outlook.noted.Load() {
		return
	}
	raise(&n.outlook.highest, uint32(from))
	if n.opened.Load() && int(from) > len(n.Control.Topology().Nodes) && n.rulesAlone() {
		n.Host.Doubt()
	}
	raise(&n.outlook.noted, uint32(from))
}

func raise(v *atomic.Uint32, to uint32) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}

// rulesAlone reports whether no topology can be committed but by this node.
func (n *Node) rulesAlone() bool {
	voters := n.Host.Status(cluster.ControlGroup).Voters
	return len(voters) == 1 && voters[0] == n.cfg.Net.Self()
}

// attentive is a network that tells a node who calls it.
type attentive struct {
	rpc.Network
	note func(from cluster.NodeID)
}

func (a attentive) Handle(method string, h rpc.Handler) {
	a.Network.Handle(method, func(ctx context.Context, from cluster.NodeID, request []byte) ([]byte, error) {
		a.note(from)
		return h(ctx, from, request)
	})
}

func (a attentive) Receive(lane string, f func(cluster.NodeID, []byte)) {
	a.Network.Receive(lane, func(from cluster.NodeID, message []byte) {
		a.note(from)
		f(from, message)
	})
}

// checkTopologies doubts a node that rules alone, and yet learns a topology that it has not committed, until ctx ends.
func (n *Node) checkTopologies(ctx context.Context) {
	for ctx.Err() == nil {
		t, changed := n.Control.Watch()
		if n.rulesAlone() && n.service.Lags(t) {
			n.Host.Doubt()
		}
		_ = n.cfg.Runtime.Wait(ctx, changed, sched.Forever)
	}
}

// checkCuts has a leader stand aside if a cut names entries that it lacks, until ctx ends.
func (n *Node) checkCuts(ctx context.Context) {
	rt := n.cfg.Runtime
	for sched.Sleep(ctx, rt, sched.Beat(rt, cutCheckEvery)) == nil {
		for g, index := range n.Control.KnownCut() {
			if group := cluster.GroupID(g); n.leadsWithout(ctx, group, index) {
				n.Host.Diverge(group, fmt.Sprintf("the cut, which has entry %d", index))
			}
		}
	}
}

// leadsWithout reports whether this node leads a group, and yet lacks an entry that was committed before the call.
func (n *Node) leadsWithout(ctx context.Context, group cluster.GroupID, index uint64) bool {
	lacks := func() bool {
		s := n.Host.Status(group)
		return s.Leading && s.Applied < index
	}
	if !lacks() {
		return false
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, cutCheckEvery)
	defer cancel()
	return n.Host.ReadBarrier(ctx, group) == nil && lacks() // or it may just have been deposed
}

// historyTroubles is what the cluster's status says of a replica that is out of its group's history.
func (n *Node) historyTroubles(group cluster.GroupID) []string {
	switch s, name := n.Host.Status(group), consensus.GroupName(group); {
	case s.Diverged != "":
		return []string{fmt.Sprintf("has a replica of %s that serves nothing, as its history contradicts %s", name, s.Diverged)}
	case s.Superseded && s.Leader == 0:
		return []string{fmt.Sprintf("has a replica of %s that an override has stopped; if none is running, run it again", name)}
	}
	return nil
}
