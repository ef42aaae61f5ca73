package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// longestTick is the coarsest that Linux counts a socket's times in.
const longestTick = 10 * time.Millisecond

// sinceLastData makes a raw call, as an ordinary one has Go's monitor poll for a millisecond.
func sinceLastData(fd int) time.Duration {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return time.Duration(info.Last_data_recv)*time.Millisecond + longestTick
}
