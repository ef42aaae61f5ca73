package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// strangerLimit bounds a question to a stranger, and the pause before the next.
const strangerLimit = time.Second

// stranger is what is known of a caller that the topology lacks. It shows that the topology is old, unless it joined
// before an override whose survivors had not heard of it.
type stranger uint8

const (
	strangerNew       stranger = iota
	strangerHeeded             // the sole voters have been doubted
	strangerForgotten          // by an override
)

// noteCaller runs before each call and message is handled.
func (n *Node) noteCaller(from cluster.NodeID) {
	if n.opened.Load() && int(from) <= len(n.Control.Topology().Nodes) || n.outlook.inherited.Load() || n.leftOut(from) {
		return
	}
	if n.noteStranger(from, strangerNew) != strangerNew {
		return
	}
	if n.opened.Load() && n.rulesAlone() {
		n.cfg.Log.Warn("a node that the topology lacks has called, so this disk may be old; its groups wait to hear more from that node", "id", from)
		n.Host.Doubt()
	}
	n.noteStranger(from, strangerHeeded)
	n.outlook.called.Notify()
}

// leftOut reports whether a stranger is known, without asking it, to have joined before an override.
func (n *Node) leftOut(id cluster.NodeID) bool {
	return n.opened.Load() && n.cfg.JoinedBy != nil && n.Control.OverriddenSince(n.cfg.JoinedBy(id))
}

// noteStranger returns the most that is known of a stranger.
func (n *Node) noteStranger(id cluster.NodeID, known stranger) stranger {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.outlook.strangers[id] = max(n.outlook.strangers[id], known)
	return n.outlook.strangers[id]
}

// witnesses returns the callers that show the topology to be old.
func (n *Node) witnesses() []cluster.NodeID {
	if n.outlook.inherited.Load() {
		return nil
	}
	members := len(n.Control.Topology().Nodes)
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.outlook.strangers)), func(id cluster.NodeID) bool {
		return int(id) <= members || n.outlook.strangers[id] == strangerForgotten
	})
}

// checkStrangers finds out which of them an override has forgotten, until ctx ends.
func (n *Node) checkStrangers(ctx context.Context) {
	rt := n.cfg.Runtime
	for ctx.Err() == nil {
		ids, pause := n.witnesses(), sched.Forever
		if len(ids) > 0 {
			pause = strangerLimit
			_ = sched.Each(rt, len(ids), surveyWidth, func(i int) error {
				ctx, cancel := rt.WithTimeout(ctx, strangerLimit)
				defer cancel()
				if n.leftOut(ids[i]) || n.Control.Forgot(ctx, ids[i]) {
					n.cfg.Log.Info("an override has left out the node that called", "id", ids[i])
					n.noteStranger(ids[i], strangerForgotten)
				}
				return nil
			})
		}
		_ = rt.Wait(ctx, n.outlook.called, pause)
	}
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
