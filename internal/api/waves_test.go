package api

import (
	"testing"
	"time"
)

func TestRetryAfterGrowsOnlyWhileACrowdIsRefused(t *testing.T) {
	var (
		w   waves
		now time.Duration
	)
	for _, c := range []struct {
		name                     string
		seconds, refused, stored int
		want                     uint64
	}{
		{"a few", 20, 50, 0, 1},
		{"a small part", 20, 200, 1000, 1},
		{"a crowd", 20, 1000, 1000, longestRetryAfter},
		{"long after it", 20, 0, 1000, 1},
	} {
		for range c.seconds {
			w.stored.Add(int64(c.stored))
			for i := range c.refused {
				w.refuse(now + time.Second*time.Duration(i)/time.Duration(c.refused))
			}
			now += time.Second
		}
		if _, got := w.refuse(now - 1); got != c.want {
			t.Errorf("%s: the longest wait is %d s, want %d", c.name, got, c.want)
		}
	}
}
