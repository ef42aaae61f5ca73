package bench

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// evict drops one file from the page cache.
func evict(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil { // dirty pages would stay
		return err
	}
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// ReadsOf returns what some processes have read from storage, read-ahead included. Requests are counted for the
// whole disk that holds dir, or not at all if the kernel does not list it.
func ReadsOf(dir string, pids ...int) (r DiskReads, err error) {
	for _, pid := range pids {
		counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
		if err != nil {
			return r, err
		}
		var n int64
		_, after, _ := strings.Cut(string(counters), "\nread_bytes:")
		_, err = fmt.Sscan(after, &n)
		if err != nil {
			return r, err
		}
		r.Bytes += n
	}
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return r, err
	}
	if counters, missing := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev))); missing == nil {
		_, err = fmt.Sscan(string(counters), &r.Requests)
	}
	return r, err
}
