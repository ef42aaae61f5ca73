package transport

import (
	"context"
	"sync"
	"time"
)

// lookoutPeriod is how late a handler may learn that its caller has left.
const lookoutPeriod = 10 * time.Millisecond

// lookout notices callers that hang up. That takes a goroutine in a read, which would double the cost of a
// short call. So only the calls that are running when a shared timer fires get one.
type lookout struct {
	mu        sync.Mutex
	unwatched map[*running]struct{}
	armed     bool
}

// running is a call that a handler is answering.
type running struct {
	conn    *conn
	cancel  context.CancelFunc
	watched chan struct{}
}

func (l *lookout) begin(c *conn, cancel context.CancelFunc) *running {
	call := &running{conn: c, cancel: cancel}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unwatched == nil {
		l.unwatched = map[*running]struct{}{}
	}
	l.unwatched[call] = struct{}{}
	if !l.armed {
		l.armed = true
		time.AfterFunc(lookoutPeriod, l.watch)
	}
	return call
}

// end returns nil, or a channel that is closed when the connection may be read again: once the next
// request has begun to arrive, or the caller has left.
func (l *lookout) end(call *running) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.unwatched, call)
	return call.watched
}

func (l *lookout) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for call := range l.unwatched {
		call.watched = make(chan struct{})
		go func() {
			defer close(call.watched)
			if _, err := call.conn.r.Peek(1); err != nil {
				call.cancel()
			}
		}()
	}
	clear(l.unwatched)
	l.armed = false
}
