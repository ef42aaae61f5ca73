package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

const usualRounds = 4

func (q *query) asking() limiter.Request {
	q.cost.Transit = usualRounds * q.gw.peers.Transit()
	return limiter.Request{Client: q.client, Cost: q.cost, Kind: q.kind, Began: q.began, Timeout: q.timeout()}
}

// headStart is added to a query's age on the cores and disks. A modest client goes before a flood there too.
func (q *query) headStart() time.Duration {
	if q.permit.Modest() {
		return tuning.HeadStart
	}
	return 0
}

// queue returns how long a query of some class would now wait at the nodes, in all its rounds.
func (gw *Gateway) queue(class admission.Class) time.Duration {
	return gw.peers.Queue(uint8(class), int(cmp.Or(gw.rounds[class].Load(), usualRounds)))
}

// patience is limiter.Limiter.Patience: what its work, and the nodes' links and queues, explain.
func (gw *Gateway) patience(cost admission.Cost) time.Duration {
	return gw.peers.PerCore(cost.Cores) + cost.Disk + 4*gw.peers.Lag() + 16*gw.peers.Backlog() + gw.queue(cost.Class())
}

// wasAway reports whether this node has just been paused or started. Its clients' requests then come all at once.
func (gw *Gateway) wasAway() bool {
	return gw.peers.Woken() || gw.cfg.Starting != nil && gw.cfg.Starting()
}

// lacksControl reports whether queries wait for a control group that is known to have no quorum. Their own waits show that
// only after a short timeout has had others refused, and never while this node's cores are full.
func (gw *Gateway) lacksControl() bool {
	if gw.readingCut.Load() == 0 {
		return false
	}
	replicas := gw.cfg.Control.Topology().Control.Replicas
	return 2*gw.peers.DownAmong(replicas) >= len(replicas)
}

func (gw *Gateway) countNodes() int {
	if topo := gw.cfg.Control.Topology(); topo != nil {
		return len(topo.Nodes)
	}
	return 1
}

// newLimiter returns one whose queries may hold so much memory.
func (gw *Gateway) newLimiter(bytes int64) *limiter.Limiter {
	l := limiter.New(gw.rt, time.Duration(gw.cfg.Cores)*tuning.OpeningLimit, memory.Share{Most: bytes, Spare: gw.cfg.Spare})
	l.Queue, l.Patience = gw.queue, gw.patience
	l.Outage = func() bool { return gw.wasAway() || gw.lacksControl() }
	l.Gateways = gw.countNodes
	l.Starved = func() time.Duration { return (usualRounds + 1) * gw.peers.OwnDelay() } // one for the cut
	return l
}

// admit waits for the query's turn and opens its snapshot, or refuses it.
//
// A flood would spend the cluster on planning queries only to refuse them. So a query queues before it sends any
// message, at the cost that requests like it have had.
func (q *query) admit(ctx context.Context) error {
	q.kind = kindOf(q)
	if q.mayBeFar() {
		q.kind = ^q.kind
		q.far = q.gw.costs.far(q.kind)
	}
	q.cost = q.gw.costs.recall(q.kind)
	if q.cost.Bytes == 0 && q.draws() {
		q.cost.Bytes = q.drawnBytes()
	}
	if err := q.enter(ctx, q.asking()); err != nil {
		return q.unlessControlIsLost(ctx, err)
	}
	defer q.permit.Moves()
	return q.openSnapshot(ctx)
}

// unlessControlIsLost holds back a refusal for overload while the queries before this one have long waited for a cut. Only
// the control group's answer tells a queue from an outage, before pings have. Where messages are late, a flood would wait with it.
func (q *query) unlessControlIsLost(ctx context.Context, refusal error) error {
	waited := q.gw.rt.Now() - time.Duration(q.gw.cutlessAt.Load())
	if !cluster.Is(refusal, cluster.Overloaded) || q.gw.readingCut.Load() == 0 || waited < min(q.timeout()/tuning.WaitShare/2, tuning.StuckAfter) {
		return refusal
	}
	if peers := q.gw.peers; peers.Starved() || peers.Lag() > tuning.PingPatience {
		return refusal
	}
	_, _, err := q.readCut(ctx)
	return cmp.Or(err, refusal)
}

func (q *query) enter(ctx context.Context, req limiter.Request) (err error) {
	defer q.admitted(q.gw.rt.Now())
	q.permit, err = q.limiter().Enter(ctx, req)
	return q.refusal(err)
}

// reserve is for an admitted query that has found out what it costs. If it has to wait long, it calls beforeWait first.
func (q *query) reserve(ctx context.Context, cost admission.Cost, beforeWait func()) error {
	runs := 0
	for _, g := range q.resolved {
		for i := range g.Series {
			runs += len(g.Series[i].Runs)
		}
	}
	entered := q.cost
	q.cost = q.gw.costs.correct(q.kind, cost, runs)
	if allDrawn(q.resolved) { // its work is done, so it does not queue again for that
		entered.Bytes = q.cost.Bytes
		q.cost = entered
	}
	q.nodes.Hardness = float64(q.cost.Cores) / float64(max(cost.Cores, 1))
	if far := q.isFar(); far != q.far {
		q.gw.costs.noteFar(q.kind, far)
		q.permit.Release()
		q.far = far
		q.permit = q.limiter().Pending(q.asking())
	}
	q.nodes.Far = q.far
	defer q.admitted(q.gw.rt.Now())
	return q.refusal(q.permit.Change(ctx, q.asking().Cost, beforeWait))
}

func (q *query) admitted(asked time.Duration) { q.nodes.Waits.Admission += q.gw.rt.Now() - asked }

func (q *query) refusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, limiter.ErrOverloaded) && q.gw.cfg.Spare.Exhausted():
		return memory.ErrExhausted
	case errors.Is(err, limiter.ErrOverloaded):
		return cluster.Errorf(cluster.Overloaded, "the cluster has too many queries of this size waiting; try again shortly")
	}
	return unavailable(err.Error(), q.wholeScope())
}

// handOver passes the query's permit on to its answer, which holds so much memory and takes about so long to encode.
// It returns the function to call once that is sent. Encoding costs as much as sampling, but a slow reader costs no core.
func (q *query) handOver(bytes int64, encoding time.Duration) (sent func()) {
	rt, permit, done := q.gw.rt, q.permit, sched.NewSignal()
	q.permit = nil
	q.learn()
	permit.Keep(bytes)
	rt.Go(func() {
		_ = rt.Wait(context.Background(), done, encoding)
		permit.Finish()
	})
	return func() {
		permit.Finish()
		permit.Release()
		done.Notify()
	}
}

// encoderTurns returns chart.Answer.OnCore. An encoder with a quick reader never blocks, so without turns a few large
// answers would keep all threads from other queries, and from the messages of writes. The turns have the class of
// the work that is left: in that of a long chart, each of an answer's dozens of chunks would wait for all shorter charts.
func (q *query) encoderTurns(points int) func(step func()) {
	return q.turns(min(q.cost.Class(), admission.Cost{Cores: time.Duration(points) * pointTime}.Class()))
}

// turns returns a function that runs a step of the gateway's own in a turn on a core, or nil if there are no turns.
func (q *query) turns(class admission.Class) func(step func()) {
	rt, cores, permit, born := q.gw.rt, q.gw.cfg.Turns, q.permit, q.began-q.headStart()
	if cores == nil {
		return nil
	}
	flow := admission.Flow{Client: q.client, Class: class}
	var lastTurn atomic.Int64 // steps that wait side by side count once
	return func(step func()) {
		asked := rt.Now()
		turn, _ := cores.Take(context.Background(), flow, born) // that context never ends
		defer turn.Leave()
		now := turn.Began
		if waited := now - max(asked, time.Duration(lastTurn.Swap(int64(now)))); waited > tuning.CallCost {
			permit.Queued(waited)
		}
		step()
	}
}

// learn is for a query that has done its work.
func (q *query) learn() {
	q.gw.rounds[q.cost.Class()].Store(int64(max(1, q.nodes.Rounds-1))) // the plan passes the queues
	if q.gw.peers.Starved() {                                          // time on a core was then mostly time in the kernel's queue
		q.used = min(q.used, q.cost.Cores)
	}
	if q.kind != 0 {
		q.gw.costs.learn(q.kind, q.used, q.diskUsed)
	}
}

// learnOverBudget is learn for a query that its plan has ended. The next one like it reserves the memory of that plan.
func (q *query) learnOverBudget() {
	const seriesBytes = 128 // on its worker, on the way and here
	cost := admission.Cost{Cores: requestTime}
	for _, g := range q.resolved {
		cost.Bytes = min(cost.Bytes+g.Bill.Series*seriesBytes, chart.BudgetBytes)
	}
	if q.kind != 0 {
		q.gw.costs.correct(q.kind, cost, 0)
	}
	q.learn()
}
