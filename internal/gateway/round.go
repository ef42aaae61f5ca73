package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
)

// exchange is what the tasks of a round mean. Only the query's goroutine calls it.
type exchange interface {
	// request encodes a request for some tasks.
	request(tasks []int32) (method string, body []byte)
	// accept takes a task's result.
	accept(task int32, data []byte) error
	// withdraw is called when a task has nowhere left to go. It reports whether the task will be planned anew.
	withdraw(task int32) bool
}

// replanner is an exchange that can plan single tasks again. Where any other is overtaken, its whole round fails.
type replanner interface {
	isStale(task int32) bool
	replan(task int32, denied bool)
}

// runRound has workers do the tasks. After an error that isTimeout, those that are not done were out of reach.
func (q *query) runRound(ctx context.Context, e exchange, tasks []scatter.Task) error {
	calls := &workerCalls{q: q, exchange: e, tasks: tasks, fates: make([]taskFate, len(tasks))}
	if q.repeatable {
		calls.replanner, _ = e.(replanner)
	}
	err := q.nodes.Run(ctx, calls, tasks)
	if calls.moved {
		if ctx.Err() != nil {
			return unavailable(errReplicasMoved.Error()+", and no time was left to ask the new ones", q.wholeScope())
		}
		return errReplicasMoved
	}
	if len(calls.apart) > 0 && (err == nil || isTimeout(err)) {
		return cmp.Or[error](q.awaitPoints(ctx, q.groupsOn(calls.apart)), errWaited)
	}
	q.storeLost = q.far && isTimeout(err)
	if late, ok := errors.AsType[*scatter.TimeoutError](err); ok && !q.far &&
		late.LastFailure == nil && len(q.gw.peers.Silent(late.Needed)) == 0 && !q.permit.Hindered() && !q.gw.wasAway() {
		return cmp.Or(q.onlySlow(late), err)
	}
	return err
}

// onlySlow explains a timeout in which every node answered, if other queries' work or this one's does.
func (q *query) onlySlow(late *scatter.TimeoutError) error {
	switch {
	case q.cost.Cores > q.timeout() && slices.Contains([]class{foldClass, aggregateClass, statesClass}, q.class): // which can be asked for in pages
		return cluster.Errorf(cluster.OverBudget, "the request needs about %v of a core, and did not finish within its timeout of %v; "+
			"give it a longer timeout, or ask for a shorter range or fewer series", q.cost.Cores.Round(time.Millisecond), q.timeout())
	case late.Queued > q.timeout()/4 || q.permit.Crowded():
		return cluster.Errorf(cluster.Overloaded, "the nodes that have the data were too busy to finish within the timeout; try again shortly")
	}
	return nil
}

func isTimeout(err error) bool {
	_, ok := errors.AsType[*scatter.TimeoutError](err)
	return ok
}

// explain returns the message of a round that timed out, with the nodes that it was waiting for.
func (q *query) explain(err error) string {
	timeout, _ := errors.AsType[*scatter.TimeoutError](err)
	return err.Error() + q.gw.peers.Advice(q.topo, timeout.Needed)
}

// workerCalls carries an exchange over the node's wire.Endpoint.
type workerCalls struct {
	q         *query
	exchange  exchange
	replanner replanner // may be nil
	tasks     []scatter.Task
	moved     bool // a task was dropped, as its replicas had moved
	overdrawn bool // the replies have used up the budget
	fates     []taskFate
	apart     [][]cluster.NodeID // the nodes of each task that was dropped, as it was denied its copies
}

type taskFate struct{ sent, denied bool }

func (w *workerCalls) Withdraw(task int32) bool {
	t, denied := &w.tasks[task], w.fates[task].denied
	if w.replanner != nil {
		if !t.Running() && (denied || w.replanner.isStale(task)) {
			w.replanner.replan(task, denied)
			return true
		}
		return w.exchange.withdraw(task)
	}
	if w.moved || w.exchange.withdraw(task) {
		return true
	}
	if denied && !t.Running() {
		w.apart = append(w.apart, t.Nodes)
		return true
	}
	w.moved = w.q.repeatable && !t.Running() && w.q.replicasMoved(t.Nodes)
	return w.moved
}

func (w *workerCalls) Request(node cluster.NodeID, tasks []int32) func(context.Context) (*scatter.Reply, error) {
	q, gw, far := w.q, w.q.gw, w.q.far // the call may outlast its round, and so meet query.restart
	traffic := q.traffic
	tab, credit := traffic.openTab(node, min(len(w.tasks), len(q.topo.Nodes)))
	id := gw.tabs.add(tab)
	if q.repeatable {
		q.tab = wire.Tab{Gateway: uint32(gw.peers.Self()), ID: id, Credit: credit}
	}
	method, body := w.exchange.request(tasks)
	tab.keep(q.keptFromCopies())
	refusal := w.chargeRequest(node, tasks, int64(len(body)))
	return func(ctx context.Context) (*scatter.Reply, error) {
		defer gw.tabs.remove(id)
		if refusal != nil {
			tab.settle(0, 0)
			return &scatter.Reply{Relayed: true, Accept: func(int) error { return refusal }}, nil
		}
		reply, moved, err := gw.cfg.Endpoint.Call(ctx, node, method, body)
		if err != nil {
			tab.abandon()
			return nil, err
		}
		charged := int64(moved) - reply.Upkeep
		denied := tab.settle(int64(moved), charged)
		if len(reply.Results) != len(tasks) {
			return nil, fmt.Errorf("got %d results, want %d", len(reply.Results), len(tasks))
		}
		return &scatter.Reply{
			Report: &scatter.Report{Took: reply.Took, Waited: gw.waitOf(reply, far), Waits: reply.Waits(gw.peers.PerCore(reply.Used)), Load: reply.Load},
			Arrived: func() {
				q.replies = append(q.replies, reply.Buffers...)
				traffic.add(0, -charged*w.countDone(tasks)/int64(len(tasks)))
				w.overdrawn = q.repeatable && traffic.left() < 0
				q.used, q.diskUsed = q.used+reply.Used, q.diskUsed+reply.DiskUsed
				if reply.Took > q.longestCall.Took {
					q.longestCall = chart.Call{Node: q.topo.Name(node), Took: reply.Took, Queued: reply.Waited, Cores: reply.Used, Disk: reply.DiskUsed}
				}
			},
			Accept: func(k int) error {
				if w.overdrawn {
					return q.overdrawn()
				}
				if err := reply.Results[k].Err; err != nil {
					if err.Code == cluster.Unavailable || err.Code == cluster.Overloaded {
						w.fates[tasks[k]].denied = w.fates[tasks[k]].denied || denied
						return scatter.Refuse(err)
					}
					if err.Code == cluster.Overtaken && w.replanner != nil {
						w.replanner.replan(tasks[k], false)
						return nil
					}
					return err
				}
				if err := w.exchange.accept(tasks[k], reply.Results[k].Data); err != nil {
					return fmt.Errorf("the answer of %s: %w", q.topo.Name(node), err)
				}
				return nil
			},
		}, nil
	}
}

// chargeRequest counts one of so many bytes. If it returns an error, that must not be sent.
func (w *workerCalls) chargeRequest(node cluster.NodeID, tasks []int32, bytes int64) error {
	q, fresh := w.q, int64(0)
	for _, i := range tasks {
		if !w.fates[i].sent {
			w.fates[i].sent, fresh = true, fresh+1
		}
	}
	if node == q.gw.peers.Self() {
		return nil
	}
	charged := bytes * fresh / int64(max(1, len(tasks)))
	if q.repeatable && charged > q.traffic.left() {
		return q.overdrawn()
	}
	q.traffic.add(bytes, charged)
	return nil
}

// countDone returns how many of some tasks another call has answered.
func (w *workerCalls) countDone(tasks []int32) (done int64) {
	for _, i := range tasks {
		if w.tasks[i].Done() {
			done++
		}
	}
	return done
}

// waitOf returns how long a call waited behind others. For one that read from disk, that is all but its own work.
// A store's latency is no queue.
func (gw *Gateway) waitOf(r *wire.Reply, far bool) time.Duration {
	if r.DiskUsed == 0 || far {
		return r.Waited
	}
	return max(r.Waited, r.Took-r.DiskUsed-gw.peers.PerCore(r.Used))
}

// observer passes what a query's rounds meet on to its permit.
type observer struct{ q *query }

func (o observer) Queued(wait time.Duration) { o.q.permit.Queued(wait) }
func (o observer) Meets(wait time.Duration)  { o.q.permit.Meets(wait) }
func (o observer) Stalled()                  { o.q.permit.Stall() }
func (o observer) Crowded() bool             { return o.q.permit.Crowded() }
func (o observer) Moved(cause string)        { o.q.gw.metrics.hedges.WithLabelValues(cause).Inc() }
