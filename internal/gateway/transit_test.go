package gateway

import (
	"testing"
	"time"
)

func TestUsualTransitIgnoresStragglersAndOldCalls(t *testing.T) {
	var ts transits
	now := time.Minute
	for _, transit := range []time.Duration{2, 1000, 3, 1, 1000} {
		ts.add(transit, now)
	}
	if got := ts.usual(now); got != 3 {
		t.Errorf("with two stragglers, got %d, want 3", got)
	}
	for range len(ts.latest)/2 + 1 {
		ts.add(500, now)
	}
	if got := ts.usual(now); got != 500 {
		t.Errorf("once most calls are slow, got %d, want 500", got)
	}
	now += transitMemory + 1
	if got := ts.usual(now); got != 0 {
		t.Errorf("after a rest, got %d, want 0", got)
	}
	if ts.add(7, now); ts.usual(now) != 7 {
		t.Errorf("old calls count again: got %d, want 7", ts.usual(now))
	}
}
