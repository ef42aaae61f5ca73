package paged

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/uncached"
)

// disk reads files through a bounded number of descriptors.
type disk struct {
	fs      vfs.FS
	refuses atomic.Bool // direct reads

	mu      locks.Mutex[disk]
	handles *simplelru.LRU[handleKey, *handle]
}

type handleKey struct {
	file   *File
	direct bool
}

// handle is a descriptor. The list of them counts as one user.
type handle struct {
	users  atomic.Int32
	opened sync.Once
	ready  atomic.Bool // file is set
	file   vfs.File
	fd     uintptr
	err    error
}

func newDisk(fs vfs.FS) *disk {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	d := &disk{fs: fs}
	// It fails only for a size of zero.
	d.handles, _ = simplelru.NewLRU(int(min(limit.Cur/16+1, 4096)), func(_ handleKey, h *handle) { h.release() })
	return d
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 && h.file != nil {
		_ = h.file.Close() // nothing was written
	}
}

// use calls f with the file's descriptor.
func (d *disk) use(key handleKey, f func(vfs.File) error) error {
	h, err := d.open(key)
	if err != nil {
		return err
	}
	defer h.release()
	return f(h.file)
}

// open returns a descriptor, which the caller must release. It is opened once however many readers come.
func (d *disk) open(key handleKey) (*handle, error) {
	d.mu.Lock()
	h, ok := d.handles.Get(key)
	if !ok {
		h = new(handle)
		h.users.Store(1)
		d.handles.Add(key, h)
	}
	h.users.Add(1)
	d.mu.Unlock()
	h.opened.Do(func() {
		file, err := d.fs.Open(key.file.path)
		if h.err = err; err == nil {
			h.file, h.fd = file, file.Fd()
			readOnlyWhatIsAsked(file)
			uncached.Bypass(file, key.direct)
			h.ready.Store(true)
		}
	})
	if h.err != nil {
		h.release()
		d.close(key.file)
		return nil, h.err
	}
	return h, nil
}

func (d *disk) close(f *File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.handles.Remove(handleKey{f, false})
	d.handles.Remove(handleKey{f, true})
}

// find returns a descriptor that is open already, which the caller must release, or nil.
func (d *disk) find(key handleKey) *handle {
	d.mu.Lock()
	defer d.mu.Unlock()
	h, ok := d.handles.Get(key)
	if !ok || !h.ready.Load() {
		return nil
	}
	h.users.Add(1)
	return h
}

func (d *disk) isOpen(key handleKey) bool {
	h := d.find(key)
	if h != nil {
		h.release()
	}
	return h != nil
}

// read puts size bytes from an offset into buffers, past the page cache if it may and can.
func (d *disk) read(f *File, buffers [][]byte, from, size int, direct bool) error {
	read := func(file vfs.File) error {
		n, err := readAt(file, buffers, from)
		if n >= size {
			return nil
		}
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	if direct && !d.refuses.Load() {
		// A file system may accept the flag and then refuse the read, as one with blocks larger than a page does.
		if err := d.use(handleKey{f, true}, read); !errors.Is(err, syscall.EINVAL) {
			return err
		}
		d.refuses.Store(true)
	}
	return d.use(handleKey{f, false}, read)
}

// readAndCopy is readAt for any file.
func readAndCopy(file vfs.File, pieces [][]byte, offset int) (int, error) {
	return readJoined(pieces, func(whole []byte) (int, error) { return file.ReadAt(whole, int64(offset)) })
}

// readJoined fills several pieces by one call of read.
func readJoined(pieces [][]byte, read func(whole []byte) (int, error)) (int, error) {
	if len(pieces) == 1 {
		return read(pieces[0])
	}
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	whole := buffers.Get(size)[:size]
	defer buffers.Put(whole)
	n, err := read(whole)
	for rest := whole[:n]; len(rest) > 0; pieces = pieces[1:] {
		rest = rest[copy(pieces[0], rest):]
	}
	return n, err
}
