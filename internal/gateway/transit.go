package gateway

import (
	"slices"
	"time"
)

const transitMemory = 2 * time.Second

// transits are the times that the latest calls spent on their way, handshakes included.
//
// When most calls are slow, the machines are busy, and a second copy of a call only makes them busier. A
// gateway that sees one query in ten seconds has no pings to tell it that, but it has that query's other calls.
type transits struct {
	latest [15]time.Duration
	count  int
	median time.Duration
	at     time.Duration
}

func (t *transits) add(transit, now time.Duration) {
	if now-t.at > transitMemory {
		t.count = 0
	}
	t.latest[t.count%len(t.latest)] = transit
	t.count++
	sorted, n := t.latest, min(t.count, len(t.latest))
	slices.Sort(sorted[:n])
	t.median, t.at = sorted[(n-1)/2], now
}

// usual returns their median, or zero if they are old.
func (t *transits) usual(now time.Duration) time.Duration {
	if now-t.at > transitMemory {
		return 0
	}
	return t.median
}
