package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim/derived"
)

func TestBinsHaveDecimalEdges(t *testing.T) {
	w := newWorld(1, 3, 2)
	var times []int64
	var tenths []float64
	for k := range 321 {
		times, tenths = append(times, int64(k)), append(tenths, float64(k-160)/10)
	}
	w.addField("wind", 0, times, tenths, func(i int) int { return []int{0, 1, 2, -1}[i/100] }, func(int) []cluster.NodeID { return w.someNodes() })
	w.run(t, func() {
		q := &derived.Question{Kind: derived.Bins, Stored: true, Devices: everyDevice, End: 1000, Fields: [3]string{"wind", "", "wind"}}
		for _, q.Width = range []float64{0.1, 0.3, 0.5, 1.0 / 3, 1e-9, 1e-17} {
			w.nodes[0].checkDerived(q)
		}
	})
}
