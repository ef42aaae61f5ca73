package paged

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readAt fills buffers in one request. The file should have size bytes for them.
func readAt(file vfs.File, buffers [][]byte, offset, size int) (int, error) {
	if file.Fd() == vfs.InvalidFd {
		return readAndCopy(file, buffers, offset)
	}
	if a := processAsync(); a != nil && a.read(file.Fd(), buffers, offset) >= size {
		return size, nil
	}
	for {
		if n, err := unix.Preadv(int(file.Fd()), buffers, int64(offset)); !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}

// inPageCache reports whether all of some bytes are there. It starts no read, and before Linux 6.5 it knows of none.
func inPageCache(file vfs.File, offset, length int) bool {
	var found unix.Cachestat_t
	page := unix.Getpagesize()
	return file.Fd() != vfs.InvalidFd &&
		unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &found, 0) == nil &&
		int(found.Cache) > (offset+length-1)/page-offset/page
}

// readIfCached returns how many bytes it could read with no wait for the disk.
func readIfCached(file vfs.File, buffers [][]byte, offset int) int {
	if file.Fd() == vfs.InvalidFd {
		return 0
	}
	n, _ := unix.Preadv2(int(file.Fd()), buffers, int64(offset), unix.RWF_NOWAIT)
	return n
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
