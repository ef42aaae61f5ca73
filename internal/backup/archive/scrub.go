package archive

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// ScrubPeriod is the longest that a backup shares an object which no backup has read.
const ScrubPeriod = 30 * 24 * time.Hour

// fallsDue reports whether an object is to be read in (after, until]. Its key gives it one moment in every ScrubPeriod,
// so the reads spread evenly over any schedule of backups, and nothing needs to be remembered.
func fallsDue(key string, after, until time.Time) bool {
	phase := time.Duration(xxhash.Sum64String(key) % uint64(ScrubPeriod))
	latest := until.Add(-phase).Truncate(ScrubPeriod).Add(phase)
	return latest.After(after)
}
