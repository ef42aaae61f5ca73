package scatter

import (
	"testing"
	"time"
)

func TestCongestionIgnoresAFewUnluckyCallsOfMany(t *testing.T) {
	for _, c := range []struct {
		calls, slow int
		want        time.Duration
	}{{0, 0, 0}, {1, 1, time.Second}, {7, 1, time.Second}, {46, 13, 0}, {46, 14, time.Second}} {
		queued := make([]time.Duration, c.calls)
		for i := range c.slow {
			queued[i] = time.Second
		}
		if got := congestion(queued); got != c.want {
			t.Errorf("%d slow calls of %d: got %v, want %v", c.slow, c.calls, got, c.want)
		}
	}
}
