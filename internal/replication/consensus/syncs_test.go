package consensus

import (
	"testing"
	"time"
)

func TestASlowSyncIsMeasuredByTheSmallerWrites(t *testing.T) {
	const ms = time.Millisecond
	var s syncs
	for i, write := range []struct {
		took  time.Duration
		bytes int64
		want  time.Duration
	}{
		{300 * ms, 0, 0}, // chance
		{300 * ms, 0, 300 * ms},
		{300 * ms, 100_000, 300 * ms},
		{900 * ms, 0, 300 * ms},
		{200 * ms, 0, 200 * ms},
		{900 * ms, 5_000_000, 0}, // a saturated disk
		{900 * ms, 5_000_000, 0},
		{300 * ms, 0, 0},
		{300 * ms, 0, 300 * ms},
		{5 * ms, 0, 0},
	} {
		s.note(write.took, write.bytes, 0)
		if got := s.slow(0); got != write.want {
			t.Errorf("after write %d, syncs take %v, want %v", i, got, write.want)
		}
	}
}
