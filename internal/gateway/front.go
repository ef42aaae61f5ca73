package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
)

// A wide chart calls hundreds of nodes of a large cluster. A gateway that seldom has one would open a connection for
// nearly every call, and know nothing of who is slow or gone. So it passes its charts to a front, which gets those of
// many gateways and stays warm. A busy gateway is warm itself, so the fronts' load is bounded. Like the scouts, they
// are the replicas of the first few groups.
const (
	nodesPerFrontGroup = 64
	// A gateway is quiet while it has had fewer than quietCharts in about quietSpan.
	quietCharts, quietSpan = 10, 10 * time.Second
	// relayBytes is the largest chart that is passed on, and what its gateway reserves for the answer.
	relayBytes = 16 << 20
	// relayWork is enough for a wide chart, so that a second front is seldom asked for one.
	relayWork = 25 * time.Millisecond
)

var (
	errTooLarge = errors.New("the chart is too large to be passed on")
	errNoFront  = errors.New("no front took the chart")
)

// traffic counts a gateway's recent charts.
type traffic struct {
	mu     sync.Mutex
	recent float64
	at     time.Duration
}

// add counts one more, and reports whether the gateway is quiet.
func (t *traffic) add(now time.Duration) (quiet bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recent, t.at = t.recent*math.Exp(-float64(now-t.at)/float64(quietSpan))+1, now
	return t.recent < quietCharts
}

// fronts returns the nodes to which this one should pass the next chart, or nil.
func (gw *Gateway) fronts() []cluster.NodeID {
	topo, self := gw.cfg.Control.Topology(), gw.cfg.Net.Self()
	if topo == nil || len(topo.Nodes) <= mostNodesUnscouted {
		return nil
	}
	groups := topo.Groups[:min(len(topo.Nodes)/nodesPerFrontGroup, len(topo.Groups))]
	for i := range groups {
		if slices.Contains(groups[i].Replicas, self) {
			return nil
		}
	}
	if !gw.traffic.add(gw.rt.Now()) {
		return nil
	}
	return groups[int(self)%len(groups)].Replicas
}

// relay has one of the fronts answer a chart, or else answers it here in the time that is left.
func (gw *Gateway) relay(ctx context.Context, req *chart.Request, fronts []cluster.NodeID) (*chart.Answer, error) {
	q, err := gw.begin(&req.Scope)
	if err != nil {
		return nil, gw.metrics.failed(ctx, err)
	}
	r := &relaying{q: q, req: *req}
	err = r.run(ctx, fronts)
	q.end()
	switch {
	case errors.Is(err, errNoFront):
		return gw.chartHere(ctx, r.within(r.left()), chart.BudgetBytes)
	case err != nil:
		return nil, gw.metrics.failed(ctx, err)
	}
	return r.answer, nil
}

// relaying is the round that asks a front.
type relaying struct {
	q      *query
	req    chart.Request
	answer *chart.Answer
	bytes  int64
}

func (r *relaying) run(ctx context.Context, fronts []cluster.NodeID) error {
	q := r.q
	ctx, cancel := q.gw.rt.WithTimeout(ctx, q.timeout())
	defer cancel()
	q.cost = admission.Cost{Cores: time.Millisecond, Bytes: relayBytes}
	if err := q.enter(ctx, q.asking()); err != nil {
		return err
	}
	err := q.runRound(ctx, r, []scatter.Task{{Sites: scatter.AnyOf(fronts), Work: relayWork}})
	switch {
	case isTimeout(err):
		return unavailable(q.explain(err), q.wholeScope())
	case err != nil:
		return err
	case r.answer == nil:
		return errNoFront
	}
	own, cost := q.spent(), &r.answer.Cost
	cost.Rounds, cost.Requests, cost.Nodes = cost.Rounds+own.Rounds, cost.Requests+own.Requests, cost.Nodes+own.Nodes
	cost.Hedges, cost.MovedBytes = cost.Hedges+own.Hedges, cost.MovedBytes+own.MovedBytes
	r.answer.Release = sync.OnceFunc(q.handOver(r.bytes, 0))
	return nil
}

func (r *relaying) left() time.Duration {
	return max(1, r.q.timeout()-(r.q.gw.rt.Now()-r.q.began))
}

func (r *relaying) within(timeout time.Duration) *chart.Request {
	req := r.req
	req.Timeout = timeout
	return &req
}

// request leaves a front a little less time than there is, so that its list of unreachable ranges still arrives.
func (r *relaying) request([]int32) (string, []byte) {
	left := r.left()
	body, _ := r.within(left - left/16).MarshalMsg(nil) // generated code fails only on types that these messages lack
	return wire.ChartMethod, body
}

func (r *relaying) accept(_ int32, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	outcome := new(wire.ChartReply)
	if _, err := outcome.UnmarshalMsg(data); err != nil {
		return err
	}
	if outcome.Err != nil {
		return outcome.Err
	}
	r.answer, r.bytes = &outcome.Answer, min(relayBytes, 2*int64(len(data)))
	return nil
}

func (*relaying) withdraw(int32) bool { return true }

// serveChart is a front's side. Of its errors, only its own overload is a reason to ask another node.
func (gw *Gateway) serveChart(ctx context.Context, data []byte) (*wire.Reply, error) {
	var req chart.Request
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ChartMethod, err)
	}
	if err := check(&req); err != nil {
		return nil, err
	}
	answer, err := gw.chartHere(ctx, &req, relayBytes)
	var result wire.Result
	switch {
	case errors.Is(err, errTooLarge):
	case cluster.Is(err, cluster.Overloaded):
		result.Err = cluster.AsError(err)
	case err != nil:
		result.Data = wire.Encode(&wire.ChartReply{Err: cluster.AsError(err)})
	default:
		defer answer.Release()
		result.Data = wire.Encode(&wire.ChartReply{Answer: *answer})
	}
	return &wire.Reply{Results: []wire.Result{result}}, nil
}
