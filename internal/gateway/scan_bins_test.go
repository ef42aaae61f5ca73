package gateway

import (
	"context"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim/derived"
)

func TestBinsHaveDecimalEdgesAtEitherVersion(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		w := newWorld(1, 3, 2)
		if !upgraded {
			w.topo.ClusterVersion = cluster.Version5
		}
		var times []int64
		var tenths []float64
		for k := range 321 {
			times, tenths = append(times, int64(k)), append(tenths, float64(k-160)/10)
		}
		w.addField("wind", 0, times, tenths, func(i int) int { return []int{0, 1, 2, -1}[i/100] }, func(int) []cluster.NodeID { return w.someNodes() })
		err := w.Run(func() {
			q := &derived.Question{Kind: derived.Bins, Stored: true, Devices: everyDevice, End: 1000, Fields: [3]string{"wind", "", "wind"}}
			for _, q.Width = range []float64{0.1, 0.3, 0.5, 1.0 / 3, 1e-9} {
				w.nodes[0].checkDerived(q)
			}
			if q.Width = 1e-17; upgraded {
				w.nodes[0].checkDerived(q)
				return
			}
			w.nodes[0].do(func() {
				if _, err := q.Ask(context.Background(), w.nodes[0].gateway, "", chart.MaxTimeout); err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
					w.Failf("bins that an older node cannot find gave %v", err)
				}
			})
		})
		if err != nil {
			t.Errorf("upgraded %t: %v", upgraded, err)
		}
	}
}
