package holder

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// In an outage every dashboard fails again and again, so rereads get only so much of the disk.
const (
	rereadBytes  = 256 << 20
	rereadPeriod = 10 * time.Second
)

// rereads is what Reread has read in the period that ends at til.
type rereads struct {
	bytes int64
	til   time.Duration
}

// take reports whether the period has any bytes left.
func (r *rereads) take(now time.Duration, bytes int64) bool {
	if now >= r.til {
		*r = rereads{til: now + rereadPeriod}
	}
	if r.bytes >= rereadBytes {
		return false
	}
	r.bytes += bytes
	return true
}

// Reread checks the copies that have not been checked since a time, so that Has knows of their damage. It stops when
// ctx ends or its share of the disk is used up.
func (s *Store) Reread(ctx context.Context, ids []cluster.FileID, since time.Duration) {
	for _, id := range ids {
		if s.rereading.Acquire(ctx, s.cfg.Runtime) != nil {
			return
		}
		s.mu.Lock()
		c := s.copies[id]
		due := c != nil && !c.damaged && !c.checkedSince(since) && s.rereads.take(s.cfg.Runtime.Now(), max(c.size, leastScrubRead))
		s.mu.Unlock()
		if due {
			_ = s.verify(ctx, c, inQueue) // or nothing is learnt
		}
		s.rereading.Release()
	}
}
