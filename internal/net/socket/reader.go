package socket

import (
	"context"
	"errors"
	"os"
	"time"
)

// Pace is the least that a peer must read: so many bytes for each such time that writes wait for it.
type Pace struct {
	Bytes  int
	Within time.Duration
}

// looksPerPace is how often a blocked write tries again. The kernel wakes a writer only when a third of its buffer is
// free, which takes a slow reader minutes, but it accepts bytes as soon as there is any room.
const looksPerPace = 60

// RequirePace makes writes to the client of a request fail only once it falls below the pace, which replaces their
// deadline. Any goroutine may call it. It reports false for a request that did not come through Limit.
func RequirePace(request context.Context, pace *Pace) bool {
	c, ok := request.Value(connKey{}).(*counted)
	if !ok {
		return false
	}
	if _, ok = c.Conn.(*Conn); ok {
		c.pace.Store(pace)
	}
	return ok
}

// SetWriteDeadline replaces the pace.
func (c *counted) SetWriteDeadline(t time.Time) error {
	c.pace.Store(nil)
	return c.Conn.SetWriteDeadline(t)
}

func (c *counted) writeAtPace(p []byte) (int, error) {
	pace := c.pace.Load()
	if pace == nil {
		return c.Conn.Write(p)
	}
	n, err := c.Conn.(*Conn).Offer(p)
	c.progress.add(n, 0, pace)
	if err != nil || n == len(p) {
		return n, err
	}
	// Setting a deadline fails only on a closed connection, which the next write reports.
	defer func() { _ = c.Conn.SetWriteDeadline(time.Time{}) }()
	for {
		began := time.Now()
		_ = c.Conn.SetWriteDeadline(began.Add(pace.Within / looksPerPace))
		more, err := c.Conn.Write(p[n:])
		n, pace = n+more, c.pace.Load()
		if pace == nil || !c.progress.add(more, time.Since(began), pace) || !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

// progress is what has happened since a reader last kept its pace. net/http writes from one goroutine at a time.
type progress struct {
	bytes  int
	waited time.Duration
}

// add reports whether the reader may still keep the pace.
func (p *progress) add(bytes int, waited time.Duration, pace *Pace) bool {
	p.bytes, p.waited = p.bytes+bytes, p.waited+waited
	if p.bytes >= pace.Bytes {
		*p = progress{}
	}
	return p.waited < pace.Within
}
