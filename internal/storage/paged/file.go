package paged

import (
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/slice"
)

// span is the bytes [from, to) of a file, in whole pages.
type span struct{ from, to int }

func (s span) len() int        { return s.to - s.from }
func (s span) has(at int) bool { return s.from <= at && at < s.to }

// with returns the least span that has both.
func (s span) with(o span) span { return span{min(s.from, o.from), max(s.to, o.to)} }

// File is what the cache has of one file. It is safe for concurrent use.
type File struct {
	pager  *Pager
	path   string
	size   int
	remote Remote // nil for a file on the disk
	users  atomic.Int32

	mu    locks.Mutex[File]
	index []indexed // ascending, and none overlap
}

type indexed struct {
	span
	extent *extent
}

// Open does no I/O. Whatever is at the path must have the same bytes until the caller has released the file.
func (p *Pager) Open(path string, size int64) *File {
	f := &File{pager: p, path: path, size: int(size)}
	f.users.Store(1)
	return f
}

// Size returns the size that the file was opened with.
func (f *File) Size() int { return f.size }

// Retain adds a user.
func (f *File) Retain() { f.users.Add(1) }

// Shared reports whether the file has more than one user.
func (f *File) Shared() bool { return f.users.Load() > 1 }

// Release forgets the file's bytes and closes it, once it has no user.
func (f *File) Release() {
	if f.users.Add(-1) == 0 {
		f.forget(f.spanOf(0, f.size))
		f.pager.disk.close(f)
	}
}

// spanOf returns the pages of the bytes [from, to), as far as the file has them.
func (f *File) spanOf(from, to int) span {
	return span{from &^ (pageBytes - 1), (min(to, f.size) + pageBytes - 1) &^ (pageBytes - 1)}
}

// after returns the place in the index of the first extent that ends after an offset.
func (f *File) after(offset int) int {
	low, high := 0, len(f.index)
	for low < high {
		if middle := int(uint(low+high) / 2); f.index[middle].to <= offset {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// pin returns the extent that has a byte, which the caller must unpin. Otherwise it returns the read that is bringing it, if any.
func (f *File) pin(offset int) (*extent, *read) {
	f.mu.Lock()
	defer f.mu.Unlock()
	k := f.after(offset)
	if k == len(f.index) || offset < f.index[k].from {
		return nil, nil
	}
	e := f.index[k].extent
	if e.loading != nil {
		return nil, e.loading
	}
	e.pins.Add(1)
	if !e.used.Load() {
		e.used.Store(true)
	}
	return e, nil
}

// absent returns the pages from the first that is neither cached nor being read to the last.
func (f *File) absent(s span) span {
	f.mu.Lock()
	defer f.mu.Unlock()
	for k := f.after(s.from); s.len() > 0 && k < len(f.index) && f.index[k].from <= s.from; k++ {
		s.from = min(f.index[k].to, s.to)
	}
	if s.len() > 0 {
		for k := f.after(s.to - 1); k < len(f.index) && f.index[k].has(s.to-1); k-- {
			s.to = f.index[k].from
			if k == 0 {
				break
			}
		}
	}
	return s
}

// claim gives a read pinned extents for its pages that are absent. They replace any that lie between those.
func (f *File) claim(r *read) (pieces []*extent) {
	c := &f.pager.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	s := f.absent(r.span)
	var entries []indexed
	for at := s.from; at < s.to; {
		e := c.take(s.to - at)
		e.from, e.kind, e.loading = at, r.kind, r
		e.pins.Store(1)
		e.small, e.unusedFor = r.kind == slice.Summary && s.len() < leastPiece, 0
		e.used.Store(false)
		e.early.Store(r.early)
		pieces, entries, at = append(pieces, e), append(entries, indexed{e.span(), e}), at+len(e.data)
		c.held[r.kind].Add(int64(len(e.data)))
	}
	if len(pieces) > 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, e := range pieces {
			e.file = f
		}
		at := f.remove(s)
		f.index = slices.Insert(f.index, at, entries...)
	}
	return pieces
}

// publish ends the loading of claimed extents. They stay pinned.
func (f *File) publish(pieces []*extent) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range pieces {
		e.loading = nil
	}
}

func (f *File) forget(s span) {
	f.pager.cache.mu.Lock()
	defer f.pager.cache.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.remove(s)
}

// remove makes holes of the extents that overlap a span, and returns their place in the index. Those that are pinned
// keep their bytes until they are not. The caller has both locks.
func (f *File) remove(s span) int {
	first := f.after(s.from)
	end := first
	for ; end < len(f.index) && f.index[end].from < s.to; end++ {
		e := f.index[end].extent
		e.file = nil
		f.pager.cache.stays.drop(e)
		f.pager.cache.held[e.kind].Add(-int64(len(e.data)))
	}
	f.index = slices.Delete(f.index, first, end)
	return first
}
