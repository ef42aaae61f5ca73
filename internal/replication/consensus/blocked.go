package consensus

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Deposing a leader for its link takes over 2 s, and a caller must know sooner that it waits in no queue. So it exchanges
// an echo with the leader itself. That echo is overdue after overdueAfter and overdueFactor times what a witness's takes.
const (
	overdueAfter  = 200 * time.Millisecond
	overdueFactor = 4
)

// Blocked reports whether an echo from a node is overdue. It does not wait, but sends that echo if none is under way to any
// node. So ask again while calls hang.
func (h *Host) Blocked(node cluster.NodeID) bool {
	d := &h.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	if node != h.self && h.rt.Now() >= d.nextLook {
		d.nextLook = never
		h.spawn(func() {
			h.lookInto(node)
			d.mu.Lock()
			defer d.mu.Unlock()
			d.blocked, d.nextLook = 0, h.rt.Now()+echoPause
		})
	}
	return d.blocked == node
}

// lookInto returns once the echo has come or is given up.
func (h *Host) lookInto(node cluster.NodeID) {
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	h.spawn(func() {
		defer stop()
		h.Echoes(ctx, node, echoLimit)
	})
	for sched.Sleep(ctx, h.rt, overdueAfter) == nil {
		asked := h.rt.Now()
		if h.witnessed(ctx, node) && sched.Sleep(ctx, h.rt, (overdueFactor-1)*(h.rt.Now()-asked)) == nil {
			h.doubts.mu.Lock()
			h.doubts.blocked = node
			h.doubts.mu.Unlock()
			_ = h.rt.Wait(ctx, nil, sched.Forever)
		}
	}
}
