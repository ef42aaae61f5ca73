package holder

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// maxMappings stays well under Linux's default limit of 65,530 for a process.
const maxMappings = 20_000

// mapping is an open file. Its copy counts as one user for as long as it points to it.
type mapping struct {
	file   *slice.File
	data   []byte
	mapped bool // else data is on the heap
	users  int
}

// Read calls f with the open files, fetching from their holders any that are not here. The files, and
// runs taken from them, are valid only inside f and only on its goroutine. If f fails with
// slice.ErrDamaged, or a mapped page cannot be read, Read returns an error and the bad copy is replaced.
func (s *Store) Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	held := make([]*mapping, len(refs))
	files := make([]*slice.File, len(refs))
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, m := range held {
			m.release()
		}
	}()
	s.mu.Lock()
	for i := range refs {
		if c := s.copies[refs[i].ID]; c != nil && c.mapping != nil && !c.damaged {
			held[i] = c.mapping
			c.mapping.users++
		}
	}
	s.mu.Unlock()
	for i := range refs {
		if held[i] == nil {
			var err error
			if held[i], err = s.open(ctx, &refs[i]); err != nil {
				return err
			}
		}
		files[i] = held[i].file
	}
	err := catchFault(func() error { return f(files) })
	if errors.Is(err, slice.ErrDamaged) {
		s.suspect(refs)
	}
	return err
}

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

// open returns a mapping that the caller must release.
func (s *Store) open(ctx context.Context, ref *cluster.FileRef) (*mapping, error) {
	if !s.Has(ref.ID) && s.stalled() { // another holder will answer sooner
		return nil, cluster.Errorf(cluster.Unavailable, "slice %v is not here, and the disk has stalled", ref.ID)
	}
	var err error
	for range 2 { // the first try may discover that the copy is bad
		fetchErr := s.fetchForRead(ctx, ref)
		s.mu.Lock()
		c := s.copies[ref.ID]
		s.mu.Unlock()
		if c == nil {
			return nil, errors.Join(fetchErr, fmt.Errorf("slice %v is missing", ref.ID))
		}
		// Where no better copy is to be had, a damaged one still serves the parts whose checksums hold.
		var m *mapping
		if m, err = s.mapFile(c, ref); err == nil {
			return s.keep(c, m), nil
		}
		s.verify(ctx, c, 0)
	}
	return nil, fmt.Errorf("open slice %v: %w", ref.ID, err)
}

func (s *Store) mapFile(c *localCopy, ref *cluster.FileRef) (*mapping, error) {
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != ref.Size || c.checksum != ref.Checksum {
		return nil, fmt.Errorf("%w: it has %d bytes and is named for checksum %x, want %d and %x",
			slice.ErrDamaged, info.Size(), c.checksum, ref.Size, ref.Checksum)
	}
	m := &mapping{users: 1, mapped: file.Fd() != vfs.InvalidFd}
	if m.mapped {
		if m.data, err = unix.Mmap(int(file.Fd()), 0, int(ref.Size), unix.PROT_READ, unix.MAP_SHARED); err != nil {
			return nil, err
		}
		_ = unix.Madvise(m.data, unix.MADV_RANDOM) // a chart reads few of a file's pages
	} else {
		m.data = make([]byte, ref.Size)
		if _, err := file.ReadAt(m.data, 0); err != nil {
			return nil, err
		}
	}
	err = catchFault(func() (err error) {
		m.file, err = slice.Open(m.data)
		return err
	})
	if err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}

// keep lets later reads share m.
func (s *Store) keep(c *localCopy, m *mapping) *mapping {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[c.id] != c || c.mapping != nil || c.damaged {
		return m
	}
	c.mapping = m
	m.users++
	s.mapped = append(s.mapped, c)
	if len(s.mapped) > maxMappings {
		s.mapped = slices.DeleteFunc(s.mapped, func(c *localCopy) bool { return c.mapping == nil })
		for len(s.mapped) > maxMappings*9/10 {
			s.mapped[0].unmap()
			s.mapped = s.mapped[1:]
		}
	}
	return m
}

func (c *localCopy) unmap() {
	c.mapping.release()
	c.mapping = nil
}

func (m *mapping) release() {
	if m == nil {
		return
	}
	if m.users--; m.users == 0 && m.mapped {
		_ = unix.Munmap(m.data)
	}
}
