package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/query/wire"
)

type noGroups struct{ exchange }

func (noGroups) request([]int32) (string, []byte) {
	body, _ := new(wire.ResolveRequest).MarshalMsg(nil)
	return wire.ResolveMethod, body
}

// A call that was given up may still run while its query is overwritten for a new start.
func TestACallInFlightReadsNothingOfItsQuery(t *testing.T) {
	w := newWorld(1, 3, 1)
	w.run(t, func() {
		q := &query{gw: w.nodes[0].gateway, topo: w.topo, scope: new(chart.Scope), traffic: new(traffic)}
		call := (&workerCalls{q: q, exchange: noGroups{}}).Request(w.nodes[1].id, nil)
		*q = query{}
		w.nodes[0].do(func() {
			if _, err := call(asAdmin); err != nil {
				w.Failf("%v", err)
			}
		})
	})
}
