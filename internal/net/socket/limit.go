package socket

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// limited is a listener that keeps a bounded number of connections open.
type limited struct {
	net.Listener

	places chan struct{} // has an item for each open connection, and for one that is about to be accepted
	open   atomic.Int64
	closed chan struct{}
	close  sync.Once
}

// Limit returns the listener on which web must serve, and wraps its handler. Once most connections are open, more
// wait to be accepted. Past three quarters of that each is closed after its answer, so idle ones leave room for any
// number of clients to take turns.
func Limit(web *http.Server, l net.Listener, most int) net.Listener {
	limit, handler := &limited{Listener: l, places: make(chan struct{}, most), closed: make(chan struct{})}, web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if limit.open.Load() > int64(most/4*3) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return limit
}

func (l *limited) Accept() (net.Conn, error) {
	select {
	case l.places <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	c, err := l.Listener.Accept()
	if err != nil {
		<-l.places
		return nil, err
	}
	l.open.Add(1)
	return &counted{Conn: Wrap(c), listener: l}, nil
}

func (l *limited) Close() error {
	l.close.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// counted is a connection that has one of a listener's places.
type counted struct {
	net.Conn

	listener *limited
	close    sync.Once
}

// CloseWrite lets net/http end an answer to a request that it has not read, so that no reset overtakes the answer.
func (c *counted) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *counted) Close() error {
	defer c.close.Do(func() {
		c.listener.open.Add(-1)
		<-c.listener.places
	})
	return c.Conn.Close()
}
