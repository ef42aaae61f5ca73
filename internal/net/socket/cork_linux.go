package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setCork makes a raw call, as sinceLastData does. Failing costs only time.
func setCork(fd uintptr, on int) {
	value := int32(on)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_CORK, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
