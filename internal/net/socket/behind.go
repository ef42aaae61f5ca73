package socket

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"slices"
	"time"
)

// A sender that never reads would not hear that its connection was closed with posts unread. So an answer closes a
// connection only if no post lies behind its request. Where the connection must end all the same, those posts are counted.

var (
	postStart = []byte("POST ")
	postLine  = regexp.MustCompile(`POST \S+ HTTP/1\.[01]\r?\n`)
)

// hasUnread reports whether a socket has received more than the line breaks that may follow a post.
func hasUnread(fd int) bool {
	var next [strayBreaks + 1]byte
	n := peek(fd, next[:])
	return n > 0 && len(bytes.TrimLeft(next[:n], "\r\n")) > 0
}

// ask returns what f says of the descriptor, or false if that is closed. A direct connection needs its mutex.
func (c *counted) ask(f func(fd int) bool) (answer bool) {
	switch conn := c.Conn.(type) {
	case *parked:
		return conn.fd >= 0 && f(conn.fd)
	case *Conn:
		_ = conn.raw.Control(func(fd uintptr) { answer = f(int(fd)) })
	}
	return answer
}

// hasMore reports whether a request may lie behind the one that awaits its answer. It needs d.mu.
func (d *direct) hasMore() bool {
	return len(d.data) > 0 || d.base.intake.raw != nil && !d.base.intake.isEmpty() || d.base.ask(hasUnread)
}

// expectMore is hasMore for a connection that net/http has. Drain then waits for that request too.
func (c *counted) expectMore() bool {
	more := c.ask(hasUnread) || c.postFollows.Load()
	if !more {
		c.begin()
	} else if c.begun.Swap(false) {
		c.listener.unread.Add(1)
	}
	return more
}

// countUnserved tells of the posts that a sender has left, in what has been read of a connection and in the rest.
func (c *counted) countUnserved(read []byte, rest net.Conn) {
	if !c.hasPosted.Swap(false) || c.listener.unserved == nil || !c.ask(hasLeft) {
		return
	}
	if p, ok := c.Conn.(*parked); ok {
		p.drained, p.stirred = false, true
	}
	_ = rest.SetReadDeadline(time.Time{}) // no read waits, as the peer has left
	unread, _ := io.ReadAll(rest)
	if posts := len(postLine.FindAllIndex(slices.Concat(read, unread), -1)); posts > 0 {
		go c.listener.unserved(c.remote, posts)
	}
}
