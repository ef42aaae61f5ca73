package liveness

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Deposing a leader for its link can take over 2 s, and a caller must know sooner that it waits in no queue. So it exchanges
// an echo with the leader itself. That echo is overdue after overdueAfter and overdueFactor times what a witness's takes.
const (
	overdueAfter  = 200 * time.Millisecond
	overdueFactor = 4
)

// Blocked reports whether an echo from a node is overdue. It does not wait, but sends that echo if none is under way to any
// node. So ask again while calls hang.
func (t *Table) Blocked(node cluster.NodeID) bool {
	d := &t.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	if node != t.Self() && t.rt.Now() >= d.nextLook {
		d.nextLook = never
		t.replicas.Go(func() {
			t.lookInto(node)
			d.mu.Lock()
			defer d.mu.Unlock()
			d.blocked, d.nextLook = 0, t.rt.Now()+echoPause
		})
	}
	return d.blocked == node
}

// lookInto returns once the echo has come or is given up.
func (t *Table) lookInto(node cluster.NodeID) {
	ctx, stop := context.WithCancel(t.replicas.Ctx)
	defer stop()
	t.replicas.Go(func() {
		defer stop()
		t.Echoes(ctx, node, echoLimit)
	})
	for sched.Sleep(ctx, t.rt, overdueAfter) == nil {
		took := t.timeCourse(ctx, t.witness(node), fullCourse[:1])
		if took != never && sched.Sleep(ctx, t.rt, (overdueFactor-1)*took) == nil {
			t.doubts.mu.Lock()
			t.doubts.blocked = node
			t.doubts.mu.Unlock()
			_ = t.rt.Wait(ctx, nil, sched.Forever)
		}
	}
}
