package holder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/paged"
)

// cached is what is in memory of a copy. The copy counts as one user of the pages for as long as it points to it.
type cached struct {
	pages *paged.File
	file  atomic.Pointer[slice.File] // with no source; nil until its footer has been read
}

// heldFile is one reader's use of a copy.
type heldFile struct {
	*cached
	view   paged.View
	slice  slice.File
	remote bool
}

// reading is the memory of one call of ReadFor.
type reading struct {
	session paged.Session
	held    []heldFile
	files   []*slice.File
}

var readings = sync.Pool{New: func() any { return new(reading) }}

func (r *reading) end() {
	const mostKept = 64
	r.session.End()
	for i := range r.held {
		r.held[i].release()
	}
	if len(r.held) <= mostKept {
		clear(r.held)
		*r = reading{held: r.held[:0], files: r.files[:0]}
		readings.Put(r)
	}
}

// Read is ReadFor a chore.
func (s *Store) Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	return s.ReadFor(ctx, paged.Chore{Born: s.cfg.Runtime.Now()}, refs, f)
}

// ReadFor calls f with the open files, fetching from their holders any that are not here. The files, and
// runs taken from them, are valid only inside f and only on its goroutine, which is parked while they
// wait for the disk. If f fails because a copy is damaged or unreadable, that copy is replaced.
func (s *Store) ReadFor(ctx context.Context, task paged.Task, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	if cluster.AnyOffloaded(refs) {
		locks.CheckNoSlotHeld()
	}
	r := readings.Get().(*reading)
	defer r.end()
	r.session, r.held, r.files = *s.pager.Begin(ctx, task), slices.Grow(r.held, len(refs))[:len(refs)], slices.Grow(r.files, len(refs))[:len(refs)]
	session, held, files := &r.session, r.held, r.files
	s.mu.Lock()
	for i := range refs {
		if c := s.copies[refs[i].ID]; c != nil && !c.damaged {
			held[i].cached, _ = s.retain(c, &refs[i]) // open meets the error again
		}
		if held[i].cached == nil && refs[i].Offloaded() {
			held[i].cached, held[i].remote = s.retainRemote(&refs[i]), true
		}
	}
	s.mu.Unlock()
	for i := range held {
		if h := &held[i]; h.cached != nil {
			h.view = session.View(h.pages)
			if h.file.Load() == nil {
				slice.OpenAhead(&h.view, h.pages.Size())
			}
		}
	}
	for i := range held {
		h := &held[i]
		files[i] = &h.slice
		if h.cached != nil && h.file.Load() != nil {
			_ = h.openSlice(&refs[i]) // it reads nothing
			continue
		}
		if h.remote {
			if err := h.openSlice(&refs[i]); err != nil {
				return fmt.Errorf("open slice %v: %w", refs[i].ID, err)
			}
			continue
		}
		if _, chore := task.(paged.Chore); !chore && s.awaitsRepair(&refs[i]) {
			return cluster.Errorf(cluster.Unavailable, "slice %v has yet to be copied to this node", refs[i].ID)
		}
		if err := s.open(ctx, session, &refs[i], h); err != nil {
			return err
		}
	}
	err := f(files)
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

// Pager returns the node's cache of files, and its queue for the disk.
func (s *Store) Pager() *paged.Pager { return s.pager }

// Backlog returns how long the disk needs for the reads that wait.
func (s *Store) Backlog() time.Duration { return s.pager.Backlog() }

// Cold reports whether the node is short of cache.
func (s *Store) Cold() bool { return s.pager.Cold() }

// open has h read the footer of a copy, which it fetches if it must.
func (s *Store) open(ctx context.Context, session *paged.Session, ref *cluster.FileRef, h *heldFile) error {
	if !s.holds(ref) && s.stalled() { // another holder will answer sooner
		return cluster.Errorf(cluster.Unavailable, "slice %v is not here, and the disk has stalled", ref.ID)
	}
	var err error
	for range 2 { // the first try may discover that the copy is bad
		fetchErr := s.fetchForRead(ctx, ref)
		s.mu.Lock()
		c := s.copies[ref.ID]
		if c != nil && h.cached == nil {
			// Where no better copy is to be had, a damaged one still serves the parts whose checksums hold.
			if h.cached, err = s.retain(c, ref); err == nil {
				h.view = session.View(h.pages)
			}
		}
		s.mu.Unlock()
		if c == nil {
			return errors.Join(fetchErr, fmt.Errorf("slice %v is missing", ref.ID))
		}
		if h.cached != nil {
			err = h.openSlice(ref)
		}
		if !isDamage(err) {
			break
		}
		h.release()
		s.mu.Lock()
		c.uncache()
		s.mu.Unlock()
		_ = s.verify(ctx, c, atOnce)
	}
	if err != nil {
		return fmt.Errorf("open slice %v: %w", ref.ID, err)
	}
	return nil
}

// retain returns what is cached of a copy, which the caller must release. The caller has s.mu.
func (s *Store) retain(c *localCopy, ref *cluster.FileRef) (*cached, error) {
	if !c.is(ref) {
		return nil, fmt.Errorf("%w: it has %d bytes and is named for checksum %x, want %d and %x",
			slice.ErrDamaged, c.size, c.checksum, ref.Size, ref.Checksum)
	}
	if c.damaged || !s.pager.Keeps() { // nothing is kept of it
		return &cached{pages: s.pager.Open(s.path(c), c.size)}, nil
	}
	if c.cached == nil {
		c.cached = &cached{pages: s.pager.Open(s.path(c), c.size)}
	}
	c.cached.pages.Retain()
	return c.cached, nil
}

func (h *heldFile) openSlice(ref *cluster.FileRef) error {
	known := h.file.Load()
	if known == nil {
		file, err := slice.OpenFrom(&h.view, h.pages.Size())
		if err == nil {
			err = file.CheckSalt(ref.Salt)
		}
		if err != nil {
			return err
		}
		known = new(file.With(nil))
		h.file.Store(known)
	}
	h.slice = known.With(&h.view)
	return nil
}

func (h *heldFile) release() {
	if h.cached != nil {
		h.slice.Recycle()
		h.pages.Release()
		h.cached = nil
	}
}

func (c *localCopy) uncache() {
	if c.cached != nil {
		c.cached.pages.Release()
		c.cached = nil
	}
}

// ReadsStalled reports whether the disk has ended none of its reads for long.
func (s *Store) ReadsStalled() bool { return s.pager.Stalled() }
