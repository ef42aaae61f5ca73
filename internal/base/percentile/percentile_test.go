package percentile

import (
	"testing"
	"time"
)

func TestOf(t *testing.T) {
	for _, c := range []struct{ count, percent, want int }{
		{0, 99, 0}, {1, 50, 1}, {2, 50, 2}, {3, 50, 2}, {100, 99, 100}, {101, 99, 100}, {1000, 99, 991}, {1000, 100, 1000},
	} {
		waits := make([]time.Duration, c.count)
		for i := range waits {
			waits[i] = time.Duration(i + 1)
		}
		if got := Of(waits, c.percent); int(got) != c.want {
			t.Errorf("p%d of 1 to %d is %d, want %d", c.percent, c.count, got, c.want)
		}
	}
}
