package socket

import (
	"context"

	"golang.org/x/sys/unix"
)

// Descriptors returns how many files and connections the process may have open.
func Descriptors() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Go has raised it as far as it goes
	return int(min(limit.Cur, 1<<24))
}

// BorrowDescriptor counts a file that a request opens as one of its listener's connections, until free is called.
// It returns nil if those are getting scarce. A request that did not come through Limit has no such bound.
func BorrowDescriptor(request context.Context) (free func()) {
	c, ok := request.Value(connKey{}).(*counted)
	if !ok {
		return func() {}
	}
	if place := c.listener.places.borrow(c.listener.kept); place != nil {
		return place.Free
	}
	return nil
}
