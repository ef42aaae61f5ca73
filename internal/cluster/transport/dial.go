package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// maxDials is how many connections are being made to one node at a time.
	maxDials = 8
	// redialPause is how long a failure to connect answers for later tries.
	redialPause = 25 * time.Millisecond
)

// gates keep callers that retry from flooding a node that is down, or slow to accept, with connections.
type gates struct {
	mu  sync.Mutex
	all map[endpoint]*gate
}

type gate struct {
	places chan struct{}
	// gates.mu guards these.
	failure  error
	failedAt time.Time
}

// of returns an endpoint's gate, and the failure of a recent dial.
func (gs *gates) of(to endpoint) (*gate, error) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.all[to]
	if g == nil {
		if gs.all == nil {
			gs.all = map[endpoint]*gate{}
		}
		g = &gate{places: make(chan struct{}, maxDials)}
		gs.all[to] = g
	}
	if time.Since(g.failedAt) < redialPause {
		return g, g.failure
	}
	return g, nil
}

func (gs *gates) note(g *gate, failure error) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g.failure, g.failedAt = failure, time.Now()
}

// connection returns an idle connection for calls, or a new one. A dial outlives a caller that leaves: if
// handshakes took longer than callers wait, none would ever be finished.
func (t *Transport) connection(ctx context.Context, to endpoint) (*conn, error) {
	if c := t.idle.take(to); c != nil {
		return c, nil
	}
	var err error
	made := make(chan *conn)
	go func() {
		var c *conn
		c, err = t.dialInTurn(ctx, to)
		select {
		case made <- c:
		case <-ctx.Done():
			if c != nil {
				t.idle.put(to, c)
			}
		}
	}()
	select {
	case c := <-made:
		return c, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// dialInTurn gives up when ctx ends only while it waits for its turn.
func (t *Transport) dialInTurn(ctx context.Context, to endpoint) (*conn, error) {
	g, err := t.gates.of(to)
	if err != nil {
		return nil, err
	}
	select {
	case g.places <- struct{}{}:
		defer func() { <-g.places }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c := t.idle.take(to); c != nil {
		return c, nil
	}
	if _, err := t.gates.of(to); err != nil {
		return nil, err
	}
	c, err := t.dial(t.ctx, to, "")
	t.gates.note(g, err)
	return c, err
}

// dial returns a connection for calls, or for a lane, that the right node has accepted.
func (t *Transport) dial(ctx context.Context, to endpoint, lane string) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := t.dialer.DialContext(ctx, "tcp", to.addr)
	if err != nil {
		return nil, err
	}
	c := t.newConn(socket, tls.Client)
	err = c.during(ctx, func() error {
		if err := c.writeGreeting(to.route, lane); err != nil {
			return err
		}
		_, refusal, err := c.readReply()
		if err != nil {
			return fmt.Errorf("%w; is that a node's --listen address, with the same secret?", err)
		}
		return refusal
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %v", to.addr, err) // a timeout here is not the caller's
	}
	return c, nil
}
