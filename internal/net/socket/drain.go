package socket

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Drain closes a listener from Limit once no connection waits to be accepted, and returns when each accepted one has begun its
// first request. It comes before a server's Shutdown, which drops both kinds unread: a sender that has left would never know.
// It reports false if some still waited when ctx ended.
func Drain(ctx context.Context, listener net.Listener) (accepted bool) {
	l := listener.(*limited)
	await := func(done func() bool) {
		for !done() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	await(func() bool { accepted = !holdBacklog(l.Listener); return accepted })
	_ = l.Listener.Close() // the server then closes l, after the connection that it may be accepting
	select {
	case <-l.closed:
	case <-ctx.Done():
	}
	await(func() bool { return l.unread.Load() == 0 })
	return accepted
}

// holdBacklog reports whether connections wait to be accepted, and if so keeps more from joining them.
func holdBacklog(l net.Listener) (waiting bool) {
	conn, ok := l.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		if waiting = n != 0; waiting { // an interrupted poll is repeated too
			ignoreNewConnections(int(fd))
		}
	}) == nil && waiting
}

// begin notes that the connection's first request has been read, or never will be.
func (c *counted) begin() {
	if !c.begun.Swap(true) {
		c.listener.unread.Add(-1)
	}
}
