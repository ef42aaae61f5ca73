package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/repair"
)

// notifier tells holders to compare their disks with the manifest.
type notifier struct {
	chore
	pending []cluster.NodeID
}

func (r *replica) notifyDue() bool {
	n, topology := &r.notifier, r.svc.Control.Topology()
	n.pending = slices.Compact(slices.Sorted(slices.Values(append(n.pending, r.state.TakeUnnotified()...))))
	n.pending = slices.DeleteFunc(n.pending, func(node cluster.NodeID) bool {
		// A dead node's files move away, and it hears of that in its next regular audit.
		return int(node) <= len(topology.Nodes) && (topology.Nodes[node-1].State == cluster.Removed || topology.Nodes[node-1].State == cluster.Dead)
	})
	return len(n.pending) > 0
}

func (r *replica) notify(ctx context.Context) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	pending := r.notifier.pending
	_ = sched.Each(r.svc.Runtime, len(pending), len(pending), func(i int) error {
		if _, err := repair.AuditMethod.Call(ctx, r.svc.Net, pending[i], &repair.Group{ID: r.group}); err == nil {
			pending[i] = 0
		}
		return nil // a holder that is down is asked again, without complaint
	})
	r.notifier.pending = slices.DeleteFunc(pending, func(node cluster.NodeID) bool { return node == 0 })
	r.notifier.retryAt = r.svc.Runtime.Now() + patrolEvery
	return nil
}
