package scatter

import (
	"testing"
	"time"
)

func TestAFewUnluckyCallsOfManyCountOnlyPastAJam(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		calls, slow int
		wait, want  time.Duration
	}{{0, 0, 0, 0}, {1, 1, 200 * ms, 200 * ms}, {7, 1, 200 * ms, 200 * ms}, {46, 13, 200 * ms, 0}, {46, 14, 200 * ms, 200 * ms}, {46, 1, 1000 * ms, 700 * ms}} {
		queued := make([]time.Duration, c.calls)
		for i := range c.slow {
			queued[i] = c.wait
		}
		if got := new(waits).add(queued); got != c.want {
			t.Errorf("%d calls of %d wait %v: got %v, want %v", c.slow, c.calls, c.wait, got, c.want)
		}
	}
}
