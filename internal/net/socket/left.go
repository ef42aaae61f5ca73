package socket

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
)

// PeerHasLeft reports whether the client of a request that came through Limit has closed its connection. The request's
// context tells that too, but only some time later.
func PeerHasLeft(request context.Context) (left bool) {
	c, ok := request.Value(connKey{}).(*counted)
	if !ok {
		return false
	}
	tcp, ok := c.Conn.(*Conn)
	if !ok {
		return false
	}
	err := tcp.raw.Control(func(fd uintptr) {
		asked := []unix.PollFd{{Fd: int32(fd), Events: pollPeerClosed}}
		for _, err := unix.Poll(asked, 0); errors.Is(err, unix.EINTR); _, err = unix.Poll(asked, 0) {
		}
		left = asked[0].Revents&(pollPeerClosed|unix.POLLHUP|unix.POLLERR) != 0
	})
	return left || err != nil
}
