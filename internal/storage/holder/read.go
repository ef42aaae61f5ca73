package holder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/paged"
)

// mapping is an open file. Its copy counts as one user for as long as it points to it.
type mapping struct {
	pages *paged.File
	file  atomic.Pointer[slice.File] // with no source; nil until it is read as a slice
	used  bool                       // since the last sweep
}

// Read is ReadFor a chore.
func (s *Store) Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	return s.ReadFor(ctx, paged.Chore{Born: s.cfg.Runtime.Now()}, refs, f)
}

// ReadFor calls f with the open files, fetching from their holders any that are not here. The files, and
// runs taken from them, are valid only inside f and only on its goroutine, which is parked while they
// wait for the disk. If f fails because a copy is damaged or unreadable, that copy is replaced.
func (s *Store) ReadFor(ctx context.Context, task paged.Task, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	files := make([]*slice.File, len(refs))
	return s.withFiles(ctx, task, refs, (*heldFile).openSlice, func(held []heldFile) error {
		for i := range held {
			files[i] = &held[i].slice
		}
		return f(files)
	})
}

// ReadSummary fills dst from an offset of any file, which is cached as a summary. It fetches and parks as ReadFor does.
// It checks none of the bytes, so a caller that finds them wrong must Doubt the file.
func (s *Store) ReadSummary(ctx context.Context, task paged.Task, ref *cluster.FileRef, dst []byte, offset int64) error {
	if offset < 0 || offset > ref.Size-int64(len(dst)) {
		return fmt.Errorf("%w: %d bytes at offset %d are not among its %d", slice.ErrDamaged, len(dst), offset, ref.Size)
	}
	return s.withFiles(ctx, task, []cluster.FileRef{*ref}, func(*heldFile) error { return nil }, func(held []heldFile) error {
		for from, n := int(offset), 0; n < len(dst); {
			b, err := held[0].view.Read(from+n, from+len(dst), 0, slice.Summary)
			if err != nil {
				return err
			}
			n += copy(dst[n:], b)
		}
		return nil
	})
}

// heldFile is one reader's use of a file.
type heldFile struct {
	*mapping
	view  paged.View
	slice slice.File
}

func (h *heldFile) openSlice() error {
	known := h.file.Load()
	if known == nil {
		file, err := slice.OpenFrom(&h.view, len(h.pages.Data))
		if err != nil {
			return err
		}
		known = new(file.With(nil))
		h.file.Store(known)
	}
	h.slice = known.With(&h.view)
	return nil
}

// withFiles calls f once prepare has accepted each file.
func (s *Store) withFiles(ctx context.Context, task paged.Task, refs []cluster.FileRef, prepare func(*heldFile) error, f func([]heldFile) error) error {
	held := make([]heldFile, len(refs))
	session := s.pager.Begin(ctx, task)
	defer func() {
		session.End()
		for i := range held {
			held[i].release()
		}
	}()
	s.mu.Lock()
	for i := range refs {
		if c := s.copies[refs[i].ID]; c != nil && c.mapping != nil && !c.damaged {
			held[i].mapping, c.mapping.used = c.mapping, true
			c.mapping.pages.Retain()
		}
	}
	s.sweep()
	s.mu.Unlock()
	for i := range refs {
		h := &held[i]
		use := func() error {
			h.view = session.View(h.pages)
			return catchFault(func() error { return prepare(h) })
		}
		if h.mapping != nil && use() == nil {
			continue
		}
		if _, chore := task.(paged.Chore); !chore && s.awaitsRepair(&refs[i]) {
			return cluster.Errorf(cluster.Unavailable, "slice %v has yet to be copied to this node", refs[i].ID)
		}
		if err := s.open(ctx, session, &refs[i], h, use); err != nil {
			return err
		}
	}
	err := catchFault(func() error { return f(held) })
	if isDamage(err) {
		s.suspect(refs)
	}
	return err
}

// awaitsRepair reports whether this node should hold a large file, and has no copy. A query is then quicker at another
// holder. Were queries to fetch such files, a node that had lost its disk would pull all of them at once.
func (s *Store) awaitsRepair(ref *cluster.FileRef) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies[ref.ID] == nil && ref.Size > chunkBytes && len(ref.Holders) > 1 && slices.Contains(ref.Holders, s.cfg.Net.Self())
}

func isDamage(err error) bool {
	return errors.Is(err, slice.ErrDamaged) || errors.Is(err, paged.ErrUnreadable)
}

// Backlog returns how long the disk needs for the reads that wait.
func (s *Store) Backlog() time.Duration { return s.pager.Backlog() }

// Cold reports whether the node is short of page cache.
func (s *Store) Cold() bool { return s.pager.Cold() }

// catchFault turns the signal from a mapped page that the disk cannot supply into an error.
func catchFault(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch r := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("%w: a page cannot be read", slice.ErrDamaged)
		default:
			panic(r)
		}
	}()
	return f()
}

// open gives h a mapping that use accepts. The caller must release it.
func (s *Store) open(ctx context.Context, session *paged.Session, ref *cluster.FileRef, h *heldFile, use func() error) error {
	if !s.Has(ref.ID) && s.stalled() { // another holder will answer sooner
		return cluster.Errorf(cluster.Unavailable, "slice %v is not here, and the disk has stalled", ref.ID)
	}
	var err error
	for range 2 { // the first try may discover that the copy is bad
		fetchErr := s.fetchForRead(ctx, ref)
		s.mu.Lock()
		c := s.copies[ref.ID]
		s.mu.Unlock()
		if c == nil {
			return errors.Join(fetchErr, fmt.Errorf("slice %v is missing", ref.ID))
		}
		// Where no better copy is to be had, a damaged one still serves the parts whose checksums hold.
		h.release()
		h.mapping, err = s.mapOnce(ctx, session, c, ref)
		if err == nil {
			err = use()
		}
		if err == nil {
			return nil
		}
		if !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
		s.verify(ctx, c, 0)
	}
	return fmt.Errorf("open slice %v: %w", ref.ID, err)
}

// mapOnce opens a copy, or waits for the reader that is opening it.
func (s *Store) mapOnce(ctx context.Context, session *paged.Session, c *localCopy, ref *cluster.FileRef) (*mapping, error) {
	s.mu.Lock()
	for c.opening != nil {
		opening := c.opening
		s.mu.Unlock()
		if err := session.Await(ctx, opening); err != nil {
			return nil, err
		}
		s.mu.Lock()
	}
	if m := c.mapping; m != nil {
		m.pages.Retain()
		s.mu.Unlock()
		return m, nil
	}
	c.opening = make(chan struct{})
	s.sweep()
	s.mu.Unlock()

	m, err := s.mapFile(c, ref)

	s.mu.Lock()
	defer s.mu.Unlock()
	close(c.opening)
	c.opening = nil
	if err == nil && s.copies[c.id] == c && !c.damaged {
		c.mapping = m
		m.pages.Retain()
		s.mapped = append(s.mapped, c)
	}
	return m, err
}

func (s *Store) mapFile(c *localCopy, ref *cluster.FileRef) (*mapping, error) {
	pages, err := s.pager.Open(s.path(c))
	if err != nil {
		return nil, err
	}
	if size := int64(len(pages.Data)); size != ref.Size || c.checksum != ref.Checksum {
		pages.Release()
		return nil, fmt.Errorf("%w: it has %d bytes and is named for checksum %x, want %d and %x",
			slice.ErrDamaged, size, c.checksum, ref.Size, ref.Checksum)
	}
	return &mapping{pages: pages, used: true}, nil
}

// sweep closes a few files if too many are open, or their page tables take too much memory. One that was used
// since its last turn gets another.
func (s *Store) sweep() {
	const most = 4 // as it is called for each file that is opened
	for closed := 0; closed < most && len(s.mapped) > 0; {
		if len(s.mapped) <= paged.MaxMappings/2 && (s.cfg.TableBytes == 0 || s.pager.TableBytes() <= s.cfg.TableBytes) {
			return
		}
		c := s.mapped[0]
		s.mapped = s.mapped[1:]
		switch {
		case c.mapping == nil:
		case c.mapping.used:
			c.mapping.used, s.mapped = false, append(s.mapped, c)
		default:
			c.unmap()
			closed++
		}
	}
}

func (c *localCopy) unmap() {
	c.mapping.release()
	c.mapping = nil
}

func (m *mapping) release() {
	if m != nil {
		m.pages.Release()
	}
}
