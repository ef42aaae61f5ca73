package paged

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readAt fills buffers in one request.
func readAt(file vfs.File, buffers [][]byte, offset int) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return readAndCopy(file, buffers, offset)
	}
	for {
		if n, err := unix.Preadv(int(file.Fd()), buffers, int64(offset)); !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}

// inPageCache reports whether all of some bytes are there. It starts no read, and before Linux 6.5 it knows of none.
func inPageCache(file vfs.File, offset, length int) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	page := unix.Getpagesize()
	wanted := (offset+length-1)/page - offset/page + 1
	// On a busy machine the kernel's count now and then passes over a large page, so a short one must be seen twice.
	for last := 0; ; {
		found := cachedPages(file, offset, length)
		if found >= wanted || found <= last {
			return found >= wanted
		}
		last = found
	}
}

func cachedPages(file vfs.File, offset, length int) int {
	var found unix.Cachestat_t
	asked := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, file.Fd(), uintptr(unsafe.Pointer(&asked)), uintptr(unsafe.Pointer(&found)), 0, 0, 0) //nolint:gosec // as unix.Cachestat
	if errno != 0 {
		return 0
	}
	return int(found.Cache)
}

// readIfCached returns how many bytes it could read with no wait for the disk. Neither this nor inPageCache tells Go of its
// system call, which would wake the runtime's monitor and have it poll every 20 us for a while.
func readIfCached(file vfs.File, buffers [][]byte, offset int) int {
	if file.Fd() == vfs.InvalidFd {
		return 0
	}
	var few [4]unix.Iovec
	vectors := few[:0]
	for _, b := range buffers {
		vectors = append(vectors, unix.Iovec{Base: &b[0]})
		vectors[len(vectors)-1].SetLen(len(b))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, file.Fd(), uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)), uintptr(offset), 0, unix.RWF_NOWAIT) //nolint:gosec // as unix.Preadv2
	if errno != 0 {
		return 0
	}
	return int(n)
}

// useHugePages makes memory cheaper to touch first, to read into and to search.
func useHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// forget drops a part of a file from the page cache.
func forget(file vfs.File, offset, length int64) { advise(file, offset, length, unix.FADV_DONTNEED) }

// readOnlyWhatIsAsked turns off read-ahead, which may be megabytes that pass the queue.
func readOnlyWhatIsAsked(file vfs.File) { advise(file, 0, 0, unix.FADV_RANDOM) }

func advise(file vfs.File, offset, length int64, advice int) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), offset, length, advice)
	}
}
