package holder

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// twiceFor is about how long a merged point is on the disk twice: until the floor and the copy for an heir have passed its old file.
const twiceFor = 100 * time.Second

// merged is a file that a merge has lately put here.
type merged struct {
	at    time.Duration
	bytes int64
}

// noteMerged adds one, and returns the bytes of all.
func (s *Store) noteMerged(bytes int64) (sum int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.cfg.Runtime.Now()
	s.merged = slices.DeleteFunc(s.merged, func(m merged) bool { return now-m.at > twiceFor })
	if n := len(s.merged); n == 0 || now-s.merged[n-1].at > time.Second {
		s.merged = append(s.merged, merged{at: now})
	}
	s.merged[len(s.merged)-1].bytes += bytes
	for _, m := range s.merged {
		sum += m.bytes
	}
	return sum
}

// checkMergeSpace fails unless a merge would leave writes as much of the disk as recent merges have taken. It comes before the
// work, since the files of a merge that fails halfway take space too.
func (s *Store) checkMergeSpace(inputs []cluster.FileRef) error {
	bytes := s.noteMerged(0)
	for _, ref := range inputs {
		bytes += ref.Size
	}
	return s.cfg.Space.Check(bytes, space.Merge)
}
