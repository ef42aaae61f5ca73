package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitStalls makes the kernel give up on data that stays unacknowledged for stallTimeout.
func limitStalls(_, _ string, c syscall.RawConn) error {
	var set error
	err := c.Control(func(fd uintptr) {
		set = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	})
	if errors.Is(set, unix.ENOPROTOOPT) { // as in some sandboxes
		set = nil
	}
	return errors.Join(err, set)
}
