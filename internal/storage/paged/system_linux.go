package paged

import (
	"bytes"
	"errors"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/buffers"
)

// residency sets the lowest bit of a byte for each page of b that is in the page cache.
func residency(b, cached []byte) (ok bool) {
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(unsafe.Pointer(&cached[0])))
	return errno == 0
}

// populate reads mapped pages in one request, and maps them.
func populate(b []byte) error {
	_ = unix.Madvise(b, unix.MADV_WILLNEED) // else each page is a request of its own
	err := unix.Madvise(b, unix.MADV_POPULATE_READ)
	if err == nil || errors.Is(err, unix.EFAULT) || errors.Is(err, unix.EHWPOISON) {
		return err
	}
	return errNoPopulate // as before Linux 5.14
}

// evictions returns a number that changes when the kernel takes pages from the page cache, in any cgroup. Pages
// that it takes for being idle are not counted, and show as faults.
func evictions() uint64 {
	buffer := buffers.Get(16 << 10)
	defer buffers.Put(buffer)
	_, text, _ := bytes.Cut(readCounters(buffer), []byte("\npgsteal_file "))
	text, _, _ = bytes.Cut(text, []byte("\n"))
	count, _ := strconv.ParseUint(string(text), 10, 64)
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return count + uint64(usage.Majflt)
}

// counters stays open. It is negative if the system has none.
var counters = sync.OnceValue(func() int {
	fd, _ := unix.Open("/proc/vmstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return fd
})

// readCounters makes raw calls, as they never wait, and any other would set the runtime's monitor thread polling.
func readCounters(buffer []byte) []byte {
	size := 0
	for size < len(buffer) {
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(counters()), uintptr(unsafe.Pointer(&buffer[size])), uintptr(len(buffer)-size), uintptr(size), 0, 0)
		if errno != 0 || n == 0 {
			break
		}
		size += int(n)
	}
	return buffer[:size]
}

// forget drops a part of a file from the page cache, except the pages that are mapped.
func forget(fd uintptr, offset, length int64) {
	_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED)
}

// readOnlyWhatIsAsked turns off read-ahead, which may be megabytes that pass the queue.
func readOnlyWhatIsAsked(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) }
