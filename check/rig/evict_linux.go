package rig

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// evict drops a running node's slice files from the page cache, as a history larger than memory does.
func (n *node) evict(pid int) error {
	if err := unmap(pid); err != nil {
		return err
	}
	paths, _ := n.files(sliceFiles)
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			_ = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()) // the disk may be failing
		}
	}
	return nil
}

// unmap pages out the slice files that a process has mapped, which fadvise would pass over. It takes root.
func unmap(pid int) error {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil //nolint:nilerr // it has ended
	}
	defer unix.Close(process) //nolint:errcheck // nothing was written
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err != nil || !strings.HasSuffix(line, ".slice\n") {
			continue
		}
		span := [2]uintptr{from, to - from}
		_, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&span)), 1, unix.MADV_PAGEOUT, 0, 0)
		if errno == unix.EPERM || errno == unix.ENOSYS {
			return fmt.Errorf("page out a node's files: %w", errno)
		}
	}
	return nil
}
