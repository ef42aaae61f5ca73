package gateway

import (
	"testing"
	"time"
)

func TestAnAnswerSaysWhereItWaited(t *testing.T) {
	w := newWorld(8, 3, 4)
	w.addWalks("cold", 1, 1, 100, 0)
	for _, n := range w.nodes {
		n.diskWait = time.Second
	}
	w.run(t, func() {
		if cost, _ := w.nodes[0].mustChart(request("cold", 10)); cost.Admitting > 0 || cost.Longest.Node == "" || cost.Longest.Took != time.Second {
			w.Failf("it cost %+v", cost)
		}
	})
}
