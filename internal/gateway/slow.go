package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// slowQuery is how long an answer may take before the log says why.
	slowQuery  = time.Second
	slowLogGap = 2 * time.Second
)

// callTimes is where a call spent its time on a node.
type callTimes struct {
	node                     cluster.NodeID
	tasks                    int
	took, waited, used, disk time.Duration
}

// logIfSlow is for a query that has its answer.
func (q *query) logIfSlow() {
	gw, now, c := q.gw, q.gw.rt.Now(), q.longestCall
	next := gw.nextSlowLog.Load()
	if now-q.began < slowQuery || int64(now) < next || !gw.nextSlowLog.CompareAndSwap(next, int64(now+slowLogGap)) {
		return
	}
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	gw.cfg.Log.Info("a query was slow", "took", ms(now-q.began), "admission", ms(q.admitting), "cores", ms(q.used), "disks", ms(q.diskUsed),
		"rounds", q.nodes.Rounds, "hedges", q.nodes.Hedges, "longest_call", ms(c.took), "call_node", q.topo.Name(c.node), "call_tasks", c.tasks,
		"call_queued", ms(c.waited), "call_cores", ms(c.used), "call_disk", ms(c.disk))
}
