package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
)

// link is the calling side of the one connection that carries all calls to an endpoint.
type link struct {
	ready chan struct{} // closed when the dial has ended
	out   *outbox       // set before that, unless the dial failed

	mu      sync.Mutex
	calls   map[uint64]*call
	lastID  uint64
	failure error // once it is set, the link takes no more calls
}

// call waits for its reply. Until done is closed, only the link's reader may touch the rest.
type call struct {
	done  chan struct{}
	reply arrival
	err   error
}

// call sends a request at most once.
func (t *Transport) call(ctx context.Context, to endpoint, method string, request []byte) ([]byte, error) {
	if err := errors.Join(ctx.Err(), checkSize(method, request)); err != nil {
		return nil, err
	}
	c := &call{done: make(chan struct{})}
	l, id, err := t.begin(to, c)
	if err != nil {
		return nil, err
	}
	select {
	case <-l.ready:
	case <-ctx.Done():
		l.forget(id)
		return nil, ctx.Err()
	}
	if l.out != nil {
		l.out.post(kindRequest, id, method, request)
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		if l.forget(id) && l.out != nil && !l.out.withdraw(id) {
			l.out.post(kindCancel, id, "", nil)
		}
		return nil, ctx.Err()
	}
	switch {
	case c.err != nil:
		return nil, c.err
	case c.reply.kind == kindRefusal:
		return nil, decodeRefusal(c.reply.body)
	}
	return c.reply.body, nil
}

// begin enters a call in the endpoint's link, which it starts if there is none. A dial outlives the callers
// that leave: if handshakes took longer than callers wait, none would ever be finished.
func (t *Transport) begin(to endpoint, c *call) (l *link, id uint64, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l = t.links[to]
	if l == nil {
		l = &link{ready: make(chan struct{}), calls: map[uint64]*call{}}
		t.links[to] = l
		go t.connectLink(l, to)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure != nil {
		return nil, 0, l.failure
	}
	l.lastID++
	l.calls[l.lastID] = c
	return l, l.lastID, nil
}

// forget reports whether the call was still waiting.
func (l *link) forget(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, waiting := l.calls[id]
	delete(l.calls, id)
	return waiting
}

func (t *Transport) connectLink(l *link, to endpoint) {
	c, err := t.dial(t.ctx, to, "")
	if err != nil {
		l.fail(err)
		close(l.ready)
		time.Sleep(redialPause)
		t.drop(l, to)
		return
	}
	l.out = newOutbox(c)
	close(l.ready)
	t.closeWhenIdle(l, to, 0)
	go func() { // not on this stack, which the handshake has made large
		defer context.AfterFunc(t.ctx, c.close)()
		err := l.readReplies(c.r, maxMessageBytes)
		c.close()
		t.drop(l, to)
		l.fail(fmt.Errorf("call %s: %w", to.addr, err))
	}()
}

func (t *Transport) drop(l *link, to endpoint) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[to] == l {
		delete(t.links, to)
	}
}

// manyLinks are those of a large cluster's gateway, which uses each seldom. It must not have to renew them all after an outage.
const manyLinks = 256

// closeWhenIdle ends a link that has no call, and has begun none since the one numbered seen. Only the calling
// side does that, so that no request is on its way. Unless seen is zero, it needs t.mu.
func (t *Transport) closeWhenIdle(l *link, to endpoint, seen uint64) {
	life := t.idleTimeout
	if seen > 0 && len(t.links) > manyLinks {
		life *= 4
	}
	time.AfterFunc(life, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		l.mu.Lock()
		defer l.mu.Unlock()
		switch {
		case t.links[to] != l:
		case l.lastID != seen || len(l.calls) > 0:
			t.closeWhenIdle(l, to, l.lastID)
		default:
			delete(t.links, to)
			l.out.conn.close()
		}
	})
}

// fail ends all calls. The peer may have run them, so none is sent again.
func (l *link) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = err
	for _, c := range l.calls {
		c.err = err
		close(c.done)
	}
	clear(l.calls)
}

// readReplies runs until the connection fails.
func (l *link) readReplies(r *bufio.Reader, limit int) error {
	for {
		fragment, size, err := readFragmentHeader(r, limit)
		if err != nil {
			return err
		}
		if fragment.kind != kindReply && fragment.kind != kindRefusal {
			return fmt.Errorf("a fragment of kind %d came in place of a reply", fragment.kind)
		}
		l.mu.Lock()
		c := l.calls[fragment.id]
		l.mu.Unlock()
		whole := false
		if c != nil {
			whole, err = c.reply.fill(r, fragment, size, buffers.Get)
		} else { // the caller has left
			unwanted := buffers.Get(size)
			_, err = io.ReadFull(r, unwanted)
			buffers.Put(unwanted)
		}
		if err != nil {
			return err
		}
		if whole && l.forget(fragment.id) {
			close(c.done)
		}
	}
}
