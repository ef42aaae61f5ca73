package paged

import (
	"errors"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
)

const (
	wordPages = 32
	// tableWords is the words whose pages share one page of the kernel's page tables, which takes tableBytes.
	tableWords, tableBytes = 512 / wordPages, 4096
)

// MaxMappings stays under Linux's default limit of 65,530 for a process, at which the runtime could get no memory.
// Past half of it small files are copied instead.
const MaxMappings = 50_000

var errTooManyMappings = errors.New("too many files are being read at once")

var pageBits = uint(bits.TrailingZeros(uint(os.Getpagesize())))

// span is the pages [from, to) of a file.
type span struct{ from, to int }

func (s span) len() int             { return s.to - s.from }
func (s span) overlaps(o span) bool { return s.from < o.to && o.from < s.to }

// mask returns the span's bits in a word that it overlaps.
func (s span) mask(word int) uint64 {
	first := word * wordPages
	return 1<<uint(min(s.to-first, wordPages)) - 1<<uint(max(s.from-first, 0))
}

// File is an open file. It is safe for concurrent use.
type File struct {
	// Data may be touched where a View has it.
	Data []byte

	pager *Pager
	path  string
	pages int
	users atomic.Int32
	cost  atomic.Int64 // its share of Pager.tableBytes
	// known has a bit for each page that is in memory, and above every 32 the epoch in which that was so.
	known []atomic.Uint64

	// A file that cannot be mapped is copied to the heap, a page at a time.
	mu     sync.Mutex
	copied []bool // nil for a mapped file
}

// Open reads nothing. The caller must Release the file.
func (p *Pager) Open(path string) (*File, error) {
	file, err := p.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(info.Size())
	f := &File{pager: p, path: path, pages: (size + 1<<pageBits - 1) >> pageBits}
	if file.Fd() == vfs.InvalidFd || size <= leastCost && p.mappings.Load() >= MaxMappings/2 || size == 0 {
		f.Data, f.copied = make([]byte, size, size+vector.Overread), make([]bool, f.pages)
	} else if err := f.mapFrom(file, size); err != nil {
		return nil, err
	}
	f.known = make([]atomic.Uint64, f.pages/wordPages+1)
	f.users.Store(1)
	f.charge(int64(8 * len(f.known)))
	return f, nil
}

func (f *File) mapFrom(file vfs.File, size int) (err error) {
	err = errTooManyMappings
	if f.pager.mappings.Add(1) <= MaxMappings {
		f.Data, err = unix.Mmap(int(file.Fd()), 0, size+vector.Overread, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		f.pager.mappings.Add(-1)
		return err
	}
	_ = unix.Madvise(f.Data, unix.MADV_RANDOM) // the kernel is to read only what it is asked for
	f.Data = f.Data[:size]
	return nil
}

// Retain adds a user.
func (f *File) Retain() { f.users.Add(1) }

// Release closes the file once it has no user.
func (f *File) Release() {
	if f.users.Add(-1) > 0 {
		return
	}
	f.pager.tableBytes.Add(-f.cost.Load())
	if f.copied == nil {
		_ = unix.Munmap(f.Data[:cap(f.Data)])
		f.pager.mappings.Add(-1)
	}
}

func (f *File) charge(bytes int64) {
	f.cost.Add(bytes)
	f.pager.tableBytes.Add(bytes)
}

// spanOf returns the pages of the bytes [from, to), as far as the file has them.
func (f *File) spanOf(from, to int) span {
	return span{from >> (pageBits % 64), min((to-1)>>(pageBits%64)+1, f.pages)}
}

func (f *File) bytesOf(s span) []byte {
	return f.Data[s.from<<pageBits : min(s.to<<pageBits, len(f.Data))]
}

func (f *File) has(s span) bool {
	epoch := uint64(f.pager.epoch.Load())
	for w := s.from / wordPages; w*wordPages < s.to; w++ {
		if word := f.known[w].Load(); word>>wordPages != epoch || s.mask(w)&^word != 0 {
			return false
		}
	}
	return true
}

// mark notes that pages are in memory. Of two marks that race, one may be lost, which costs a system call.
func (f *File) mark(s span) {
	epoch := uint64(f.pager.epoch.Load())
	for w := s.from / wordPages; w*wordPages < s.to; w++ {
		word := f.known[w].Load()
		if word == 0 && !f.touchedNear(w) {
			f.charge(tableBytes)
		}
		if word>>wordPages != epoch {
			word = epoch << wordPages
		}
		f.known[w].Store(word | s.mask(w))
	}
}

func (f *File) touchedNear(word int) bool {
	first := word / tableWords * tableWords
	for w := first; w < min(first+tableWords, len(f.known)); w++ {
		if f.known[w].Load() != 0 {
			return true
		}
	}
	return false
}

// absent asks the kernel about at most longestRead bytes. It returns the pages from the first that is not
// in memory to the last, and marks those around them.
func (f *File) absent(s span) span {
	if f.has(s) {
		return span{}
	}
	var room [longestRead >> 12]byte
	cached := room[:s.len()]
	if f.copied != nil || !residency(f.bytesOf(s), cached) {
		return s
	}
	rest := s
	for rest.from < rest.to && cached[rest.from-s.from]&1 != 0 {
		rest.from++
	}
	for rest.from < rest.to && cached[rest.to-1-s.from]&1 != 0 {
		rest.to--
	}
	for _, present := range [2]span{{s.from, rest.from}, {rest.to, s.to}} {
		if present.len() > 0 {
			f.mark(present)
		}
	}
	return rest
}

// load waits for the disk.
func (f *File) load(s span) error {
	err := errNoPopulate
	if f.copied == nil {
		err = populate(f.bytesOf(s))
	}
	if err == errNoPopulate { //nolint:errorlint // it is never wrapped
		err = f.read(s)
	}
	if err == nil {
		f.mark(s)
	}
	return err
}

// read is the portable load. For a mapped file, all that it needs to do is fill the page cache.
func (f *File) read(s span) error {
	file, err := f.pager.fs.Open(f.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	size := len(f.bytesOf(s))
	buffer := buffers.Get(size)[:size]
	defer buffers.Put(buffer)
	if n, err := file.ReadAt(buffer, int64(s.from)<<pageBits); n < size {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for page := s.from; f.copied != nil && page < s.to; page++ {
		if !f.copied[page] {
			f.copied[page] = true
			copy(f.bytesOf(span{page, page + 1}), buffer[(page-s.from)<<pageBits:])
		}
	}
	return nil
}
