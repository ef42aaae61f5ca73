package socket

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// PeerHasLeft reports whether the client of a request that came through Limit has closed its connection. The request's
// context tells that too, but only some time later.
func PeerHasLeft(request context.Context) (left bool) {
	tcp := connOf(request)
	if tcp == nil {
		return false
	}
	return tcp.raw.Control(func(fd uintptr) { left = hasLeft(int(fd)) }) != nil || left
}

func hasLeft(fd int) bool {
	asked := []unix.PollFd{{Fd: int32(fd), Events: pollPeerClosed}}
	for _, err := unix.Poll(asked, 0); errors.Is(err, unix.EINTR); _, err = unix.Poll(asked, 0) {
	}
	return asked[0].Revents&(pollPeerClosed|unix.POLLHUP|unix.POLLERR) != 0
}

// Age returns how long ago the latest bytes of a request that came through Limit reached this machine. That counts the
// time in which the process was paused. It may be up to 20 ms too much, and is zero if the system does not tell.
func Age(request context.Context) (age time.Duration) {
	if tcp := connOf(request); tcp != nil {
		c := request.Value(connKey{}).(*counted)
		_ = tcp.raw.Control(func(fd uintptr) { age = sinceLastData(int(fd)) }) // fails only on a closed connection
		if arrived := c.arrived.Load(); arrived != 0 {
			age = max(age, clock()-time.Duration(arrived))
		}
	}
	return age
}

// Silence returns how long the client of a request has sent nothing. It reports false unless that came through Limit.
func Silence(request context.Context) (silence time.Duration, known bool) {
	c, known := request.Value(connKey{}).(*counted)
	if known {
		c.ask(func(fd int) bool { silence = sinceLastData(fd); return true })
		silence = max(silence, clock()-time.Duration(c.heard.Load()))
	}
	return silence, known
}

func connOf(request context.Context) (tcp *Conn) {
	if c, ok := request.Value(connKey{}).(*counted); ok {
		tcp, _ = c.Conn.(*Conn)
	}
	return tcp
}
