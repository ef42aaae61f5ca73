package holder

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A check reads a whole copy, and compares it with the checksum in its name. A store checks and syncs each file that it
// finds at its start with a new stamp. It also checks those that another node will count on.
const (
	checkWidth = 4
	checkRetry = time.Second
	// longestOutage is how long after one copy's read error the whole disk may be failing, and yet come back.
	longestOutage = 30 * time.Second
	// checkBytesPerSecond is above the budget's own rate, since a check uses no link.
	checkBytesPerSecond = 1 << 30
	leastCheckRead      = 4 << 10
	mostCheckRead       = 256 << 10
)

// occasion is why a copy is checked, which sets the pace.
type occasion int

const (
	atOnce occasion = iota
	inQueue
	inScrub
)

// Unchecked counts the copies that have yet to be read since they changed, or since another was found damaged.
func (s *Store) Unchecked() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unchecked
}

// Findings counts the times that a copy was found damaged. It rises before Unchecked falls.
func (s *Store) Findings() uint64 { return s.findings.Load() }

// enqueue has a copy checked soon. It needs s.mu.
func (s *Store) enqueue(c *localCopy) {
	if c.queued == nil {
		c.queued, s.queue = make(chan struct{}), append(s.queue, c)
		s.enqueued.Notify()
	}
}

// runChecks works through the queue until ctx ends.
func (s *Store) runChecks(ctx context.Context) {
	_ = sched.Each(s.cfg.Runtime, checkWidth, checkWidth, func(int) error {
		for s.cfg.Runtime.Wait(ctx, s.enqueued, sched.Forever) == nil && ctx.Err() == nil {
			s.checkNext(ctx)
		}
		return nil
	})
}

func (s *Store) checkNext(ctx context.Context) {
	s.mu.Lock()
	if len(s.queue) == 0 {
		s.queue = nil
		s.mu.Unlock()
		return
	}
	c := s.queue[0]
	s.queue = s.queue[1:]
	s.enqueued.Notify()
	s.mu.Unlock()
	for s.verify(ctx, c, inQueue) != nil && sched.Sleep(ctx, s.cfg.Runtime, checkRetry) == nil {
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(c.queued)
	c.queued = nil
	if !c.checked && s.copies[c.id] == c { // it has come under doubt just now
		s.enqueue(c)
	}
}

// doubtAll has every sound copy checked anew. Damage seldom comes alone. It needs s.mu.
func (s *Store) doubtAll() {
	for _, c := range slices.SortedFunc(maps.Values(s.copies), compareCopies) {
		if c.checked && !c.damaged {
			c.checked = false
			s.unchecked++
			s.enqueue(c)
		}
	}
}

// hasSoundCopy reports whether a sound copy of the file is here, and durable. It checks one that is unchecked.
func (s *Store) hasSoundCopy(ctx context.Context, ref *cluster.FileRef) bool {
	s.mu.Lock()
	c := s.copies[ref.ID]
	sound, checked := c.serves(ref), c != nil && c.checked
	s.mu.Unlock()
	return sound && (checked || s.verify(ctx, c, atOnce) == nil && s.holds(ref))
}

// suspect finds out in the background which of the files made a read fail.
func (s *Store) suspect(refs []cluster.FileRef) {
	for _, ref := range refs {
		release := s.tryClaim(ref.ID)
		if release == nil {
			continue
		}
		s.cfg.Runtime.Go(func() {
			defer release()
			s.mu.Lock()
			c := s.copies[ref.ID]
			if c != nil {
				c.uncache()
			}
			s.mu.Unlock()
			if c != nil {
				_ = s.verify(context.Background(), c, atOnce)
			}
		})
	}
}

// verify checks a copy, and marks it if it is damaged. It stays on disk until a good one replaces it, or until the
// scrub, which has a pace, finds that the error has passed. An error means that nothing was learnt.
func (s *Store) verify(ctx context.Context, c *localCopy, why occasion) error {
	began := s.cfg.Runtime.Now()
	moot := func() bool { return s.copies[c.id] != c || c.damaged && why != inScrub }
	s.mu.Lock()
	needless, synced := moot(), c.stamp.hash
	if !c.checked || c.damaged {
		synced = 0
	}
	s.mu.Unlock()
	if needless || ctx.Err() != nil {
		return ctx.Err()
	}
	got, err := s.readWhole(ctx, c, synced, why)
	if err != nil && (ctx.Err() != nil || durable.Scarce(err)) {
		return err
	}
	damaged := err != nil || got.checksum != c.checksum
	s.mu.Lock()
	defer s.mu.Unlock()
	if moot() {
		return nil
	}
	if why == inQueue && durable.Unreadable(err) && began < s.outageTil {
		return err
	}
	switch {
	case damaged && !c.damaged:
		c.uncache()
		s.damagedFiles.Inc()
		s.findings.Add(1)
		s.found.Notify()
		s.cfg.Log.Error("slice file is damaged", "path", s.path(c), "checksum", got.checksum, "want", c.checksum, "error", err)
	case c.damaged && !damaged:
		s.cfg.Log.Info("slice file can be read again", "path", s.path(c))
	}
	wasTrusted := c.checked && !c.damaged
	if !c.checked {
		s.unchecked--
	}
	if wasTrusted == damaged || !damaged && c.stamp.hash != got.stamp {
		s.changes++
	}
	if !damaged {
		c.size, c.stamp.hash = got.size, got.stamp
	}
	c.damaged, c.checked, c.checkedAt = damaged, true, began
	if damaged && wasTrusted {
		if err != nil {
			s.outageTil = s.cfg.Runtime.Now() + longestOutage
		}
		s.doubtAll()
	}
	return nil
}

// contents is what a check has found.
type contents struct {
	checksum, stamp uint64
	size            int64
}

// readWhole also syncs the file, unless it still has the stamp with which it was synced.
func (s *Store) readWhole(ctx context.Context, c *localCopy, synced uint64, why occasion) (got contents, err error) {
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return got, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat() // first, so that a write during the check spoils the stamp
	if err != nil {
		return got, err
	}
	if got.stamp = stampOf(c.checksum, info); got.stamp != synced {
		if err := file.Sync(); err != nil {
			return got, err
		}
	}
	hash := xxhash.New()
	buf := make([]byte, min(max(info.Size()+1, leastCheckRead), mostCheckRead))
	for end := false; !end; {
		began := s.cfg.Runtime.Now()
		n, err := s.pager.ReadOnce(ctx, file, buf, got.size)
		if end = errors.Is(err, io.EOF); err != nil && !end {
			return got, err
		}
		_, _ = hash.Write(buf[:n])
		got.size += int64(n)
		if err := s.payForRead(ctx, why, int64(n), s.cfg.Runtime.Now()-began); err != nil {
			return got, err
		}
	}
	got.checksum = hash.Sum64()
	return got, nil
}

func (s *Store) payForRead(ctx context.Context, why occasion, bytes int64, took time.Duration) error {
	switch why {
	case inScrub:
		return s.cfg.Background.Spend(ctx, pace.Scrub, pace.Step{Bytes: max(bytes, leastScrubRead), Rate: s.scrubRate.Load()})
	case inQueue:
		return s.cfg.Background.Spend(ctx, pace.Check, pace.Step{Bytes: bytes, Device: took / checkWidth, Rate: checkBytesPerSecond})
	default:
		return nil
	}
}
