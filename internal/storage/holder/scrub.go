package holder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	scrubBytesPerSecond = 8 << 20
	leastScrubRead      = 32 << 10 // a shorter one costs as much
	// The scrub rests for scrubRest between passes, and for scrubRestFactor times as long as a pass took.
	scrubRest       = 20 * time.Second
	scrubRestFactor = 4
	// cursorFile names a file that the scrub has lately checked, so that a restart goes on from there.
	cursorFile   = "scrubbed"
	cursorFormat = "%d-%d-%d\n"
	cursorEvery  = 10 * time.Second
)

// Run scrubs the files until ctx ends, and then closes them.
func (s *Store) Run(ctx context.Context) {
	rt := s.cfg.Runtime
	for rest := scrubRest; sched.Sleep(ctx, rt, rest) == nil; {
		began := rt.Now()
		s.scrub(ctx)
		rest = scrubRest + scrubRestFactor*(rt.Now()-began)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copies {
		c.uncache()
	}
}

// scrub checks each file once, beginning after the cursor.
func (s *Store) scrub(ctx context.Context) {
	cursor, savedAt := s.readCursor(), s.cfg.Runtime.Now()
	all := s.sortedCopies()
	next := sort.Search(len(all), func(i int) bool { return cluster.CompareFileIDs(all[i].id, cursor) > 0 })
	for _, c := range slices.Concat(all[next:], all[:next]) {
		s.verify(ctx, c, true)
		if ctx.Err() != nil {
			return
		}
		if now := s.cfg.Runtime.Now(); now-savedAt >= cursorEvery {
			savedAt = now
			s.writeCursor(c.id)
		}
	}
}

// readCursor returns any ID if the cursor is lost or damaged, as every place is a fair start.
func (s *Store) readCursor() (id cluster.FileID) {
	file, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, cursorFile))
	if err != nil {
		return id
	}
	defer func() { _ = file.Close() }()
	_, _ = fmt.Fscanf(file, cursorFormat, &id.Group, &id.Job, &id.Seq)
	return id
}

func (s *Store) writeCursor(id cluster.FileID) {
	err := durable.WriteFile(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, cursorFile), fmt.Appendf(nil, cursorFormat, id.Group, id.Job, id.Seq))
	if err != nil {
		s.cfg.Log.Warn("the scrub cannot save its place", "error", err)
	}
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
				s.verify(context.Background(), c, false)
			}
		})
	}
}

// verify reads a whole copy, and marks it if it is damaged. It stays on disk until a good one replaces it, or
// until the scrub, which has a pace, finds that the error has passed.
func (s *Store) verify(ctx context.Context, c *localCopy, scrubbing bool) {
	s.mu.Lock()
	known := c.damaged
	s.mu.Unlock()
	if known && !scrubbing || ctx.Err() != nil {
		return
	}
	sum, err := s.checksum(ctx, c, scrubbing)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return // other errors, such as too many open files, say nothing about the copy
	}
	damaged := err != nil || sum != c.checksum
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[c.id] != c || c.damaged == damaged {
		return
	}
	c.damaged = damaged
	if !damaged {
		s.cfg.Log.Info("slice file can be read again", "path", s.path(c))
		return
	}
	c.uncache()
	s.damagedFiles.Inc()
	s.damage.Notify()
	s.cfg.Log.Error("slice file is damaged", "path", s.path(c), "checksum", sum, "want", c.checksum, "error", err)
}

func (s *Store) checksum(ctx context.Context, c *localCopy, scrubbing bool) (uint64, error) {
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	hash := xxhash.New()
	buf := make([]byte, min(c.size+1, 256<<10))
	for offset := int64(0); ; offset += int64(len(buf)) {
		n, err := s.pager.ReadOnce(ctx, file, buf, offset)
		_, _ = hash.Write(buf[:n])
		end := errors.Is(err, io.EOF)
		if err != nil && !end {
			return 0, err
		}
		if scrubbing {
			if err := s.cfg.Background.Spend(ctx, pace.Scrub, pace.Step{Bytes: max(int64(n), leastScrubRead), Rate: scrubBytesPerSecond}); err != nil {
				return 0, err
			}
		}
		if end {
			return hash.Sum64(), nil
		}
	}
}
