package repair

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Notifier tells a group's holders to compare their disks with its manifest. Its methods are called one at a time.
type Notifier struct {
	Leader
	pending []cluster.NodeID
}

// Due reports whether any holder has yet to hear of a change.
func (n *Notifier) Due() bool {
	topology := n.Layout().Topology
	n.pending = slices.Compact(slices.Sorted(slices.Values(append(n.pending, n.State.TakeUnnotified()...))))
	n.pending = slices.DeleteFunc(n.pending, func(node cluster.NodeID) bool {
		// A dead node's files move away, and it hears of that in its next regular audit.
		return int(node) <= len(topology.Nodes) && (topology.Nodes[node-1].State == cluster.Removed || topology.Nodes[node-1].State == cluster.Dead)
	})
	return len(n.pending) > 0
}

// Notify calls those holders. One that is down stays due.
func (n *Notifier) Notify(ctx context.Context) {
	ctx, cancel := n.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = sched.Each(n.Runtime, len(n.pending), len(n.pending), func(i int) error {
		_, err := AuditMethod.Call(ctx, n.Net, n.pending[i], &Group{ID: n.Group})
		if err == nil {
			n.pending[i] = 0
		}
		return err
	})
	n.pending = slices.DeleteFunc(n.pending, func(node cluster.NodeID) bool { return node == 0 })
}
