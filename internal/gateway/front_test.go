package gateway

import (
	"context"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// frontedWorld returns a cluster with one group of fronts, and a gateway that is none of them.
func frontedWorld(seed uint64) (w *world, gateway *testNode, fronts []*testNode) {
	w = newWorld(seed, mostNodesUnscouted+1, 8)
	for _, n := range w.nodes {
		if slices.Contains(w.topo.Groups[0].Replicas, n.id) {
			fronts = append(fronts, n)
		} else if gateway == nil {
			gateway = n
		}
	}
	return w, gateway, fronts
}

// counted makes the fronts count the charts that they are passed.
func counted(fronts []*testNode) *int {
	calls := new(int)
	for _, n := range fronts {
		n.gateway.cfg.Endpoint.Handle(wire.ChartMethod, func(ctx context.Context, data []byte) (*wire.Reply, error) {
			*calls++
			return n.gateway.serveChart(ctx, data)
		})
	}
	return calls
}

func TestOnlyQuietGatewaysPassChartsOn(t *testing.T) {
	w, gateway, fronts := frontedWorld(1)
	w.addWalks("a", 5, 3, 100, 10)
	passed := counted(fronts)
	w.run(t, func() {
		ask := func(n *testNode, every time.Duration, want int) {
			for i := range 40 {
				if i == 20 {
					*passed = 0
				}
				n.mustChart(request("a", 10))
				w.Main().Sleep(every)
			}
			if *passed != want {
				w.Failf("with a chart every %v, node %d passed on %d of the last 20, want %d", every, n.id, *passed, want)
			}
		}
		ask(gateway, 100*time.Millisecond, 0)
		ask(gateway, 2*time.Second, 20)
		ask(fronts[0], 2*time.Second, 0)
	})
}

func TestChartsEqualReferenceWhileAFrontFails(t *testing.T) {
	for seed := range uint64(60) {
		w, gateway, fronts := frontedWorld(seed)
		w.addAwkward("a")
		err := w.Run(func() {
			w.Main().Go(func() {
				w.Main().Sleep(w.Between(0, 5*time.Millisecond))
				w.breakNode(fronts[w.rng.IntN(len(fronts))])
			})
			for range 6 {
				req := awkward.Request(w.rng, w.stored[0].t)
				req.Selectors, req.Exact = []string{"a"}, []series.Series{{Name: "absent"}}
				gateway.mustChart(req)
			}
			for _, n := range w.nodes {
				n.process.Resume()
			}
			w.net.Heal()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestGatewayDoesWhatItsFrontsDoNot(t *testing.T) {
	for _, result := range []wire.Result{{}, {Err: cluster.Errorf(cluster.Overloaded, "busy")}} {
		w, gateway, fronts := frontedWorld(1)
		w.addWalks("a", 5, 3, 100, 10)
		for _, n := range fronts {
			n.gateway.cfg.Endpoint.Handle(wire.ChartMethod, func(context.Context, []byte) (*wire.Reply, error) {
				return &wire.Reply{Results: []wire.Result{result}}, nil
			})
		}
		w.run(t, func() {
			if _, took := gateway.mustChart(request("a", 10)); took > 200*time.Millisecond {
				w.Failf("after %+v it took %v", result, took)
			}
		})
	}
}

func TestFrontNamesWhatIsUnreachable(t *testing.T) {
	w, gateway, fronts := frontedWorld(1)
	w.addWalks("a", 1, 3, 100, 10)
	w.lost[w.stored[0].view.Runs[0].File.ID] = true
	w.run(t, func() {
		_, _, direct := fronts[0].chart(request("a", 10))
		_, _, passed := gateway.chart(request("a", 10))
		if !cluster.Is(direct, cluster.Unavailable) || passed == nil ||
			!reflect.DeepEqual(cluster.AsError(passed).Unreachable, cluster.AsError(direct).Unreachable) {
			w.Failf("got %#v, want the ranges of %#v", passed, direct)
		}
	})
}

func TestAnswerTravelsWhole(t *testing.T) {
	zero := math.Copysign(0, -1)
	sent := wire.ChartReply{Answer: chart.Answer{Snapshot: "s", Start: 1, End: 2, Neighbours: true, Lines: []chart.Line{
		{T: []int64{1}, V: []float64{zero}, Before: &chart.Point{}, Patch: &chart.Patch{}, Key: 7},
		{Packed: []byte{0}, Gaps: []chart.Gap{{AfterT: 3}}},
	}}}
	var got wire.ChartReply
	if _, err := got.UnmarshalMsg(wire.Encode(&sent)); err != nil || !reflect.DeepEqual(got, sent) || !math.Signbit(got.Answer.Lines[0].V[0]) {
		t.Fatalf("got %+v and %v, want %+v", got, err, sent)
	}
}
