package uncached

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Bypass has reads and writes pass the page cache by, or not. While they do, their buffers, offsets and lengths must be aligned.
func Bypass(file vfs.File, on bool) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return
	}
	flags &^= unix.O_DIRECT
	if on {
		flags |= unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) // a file system that cannot do it says so here
}
