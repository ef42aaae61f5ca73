package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestTheLogSaysWhereASlowQueryWaited(t *testing.T) {
	w := newWorld(8, 3, 4)
	w.addWalks("cold", 1, 1, 100, 0)
	var log strings.Builder
	w.nodes[0].gateway.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
	for _, n := range w.nodes {
		n.diskWait = 1500 * time.Millisecond
	}
	w.run(t, func() {
		w.release(&crowd{req: request("cold", 10), count: 2, every: time.Millisecond, gateways: w.nodes[:1]})
	})
	if text := log.String(); strings.Count(text, "a query was slow") != 1 || !strings.Contains(text, "longest_call=1.5") {
		t.Errorf("the log has %q", text)
	}
}
