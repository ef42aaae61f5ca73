package socket

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Limits bound what the connections of an HTTP server hold.
type Limits struct {
	Open        int           // connections; more wait to be accepted
	Kept        int           // past this many, each is closed after its answer, so any number of clients can take turns
	Grace       time.Duration // see NewPlaces
	HeaderBytes int64         // of all requests together
	// Unserved, if set, is told of posts that lay unread when their connection ended.
	Unserved func(from net.Addr, posts int)

	// With an Express, the listener itself speaks TLS if that is set, and reads sockets on up to so many Cores.
	Express Express
	TLS     *tls.Config
	Cores   int
	// Tick, if set, returns how long a request that is in no hurry may wait anyway. It must not wait.
	Tick func() time.Duration
}

// limited is a listener that keeps its connections within Limits.
type limited struct {
	net.Listener

	places   *Places
	kept     int
	unserved func(from net.Addr, posts int)
	headers  headers
	unread   atomic.Int64 // connections that have not begun a request
	closed   chan struct{}
	close    sync.Once
	front    *front // nil without an Express
}

// headerStep is how many bytes of a request that has not begun count as progress. A trickle of fewer keeps no place.
const headerStep = 512

type connKey struct{}

// Limit returns the listener on which web must serve, and sets its hooks. It leaves web only HTTP/1, since the
// headers and bodies that one connection of HTTP/2 holds can be neither seen nor counted.
func Limit(web *http.Server, l net.Listener, limits Limits) net.Listener {
	limit := &limited{Listener: l, places: NewPlaces(limits.Open, limits.Grace), kept: limits.Kept, unserved: limits.Unserved, closed: make(chan struct{})}
	limit.headers = headers{most: limits.HeaderBytes, held: map[*counted]int64{}}
	web.MaxHeaderBytes = int(min(max(limits.HeaderBytes/4*3, http.DefaultMaxHeaderBytes), longestHeader))
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)
	web.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		own := countedOf(c)
		if _, ok := c.(*tls.Conn); ok {
			own.secure = true
		}
		return context.WithValue(ctx, connKey{}, own)
	}
	web.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			countedOf(c).awaitRequest()
		}
	}
	handler := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*counted)
		c.serve(r)
		if limit.places.Taken() > limits.Kept {
			w.Header().Set("Connection", "close")
		}
		u := &upload{ResponseWriter: w, body: awaitedBody{ReadCloser: r.Body, conn: c}}
		if u.body.ended.Store(r.ContentLength == 0); r.ContentLength != 0 {
			r = new(*r) // net/http looks at the type of its own request's body
			r.Body = &u.body
		}
		if r.ProtoAtLeast(1, 1) {
			handler.ServeHTTP(u, r)
		} else {
			c.resetUnlessWhole(u, func() { handler.ServeHTTP(u, r) })
		}
		u.finish()
	})
	if limits.Express != nil {
		limit.front = &front{
			limited: limit, Limits: limits, firstTimeout: web.ReadHeaderTimeout, idleTimeout: web.IdleTimeout,
			handed: make(chan accepted), handshakes: make(chan struct{}, max(1, limits.Cores)), conns: map[*direct]struct{}{},
		}
		go limit.front.run()
	}
	return limit
}

func (l *limited) Accept() (net.Conn, error) {
	if l.front != nil {
		select {
		case a := <-l.front.handed:
			return a.conn, a.err
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.count(conn, conn)
}

// count waits for a connection's place.
func (l *limited) count(conn net.Conn, evict io.Closer) (*counted, error) {
	c := &counted{Conn: Wrap(conn), listener: l, remote: conn.RemoteAddr()}
	if c.place = l.places.Take(evict, l.closed); c.place == nil {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	l.unread.Add(1)
	return c, nil
}

func (l *limited) Close() error {
	l.close.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// counted is a connection that has one of a listener's places.
type counted struct {
	net.Conn

	listener    *limited
	place       *Place
	begun       atomic.Bool
	serving     atomic.Bool  // a request's header is complete, and its answer is not
	header      atomic.Int64 // bytes read since the last answer, until then
	charged     atomic.Bool  // the listener's headers may have some of them
	pace        atomic.Pointer[Pace]
	progress    progress
	secure      bool
	records     records // if secure
	handshake   handshake
	intake      intake
	remote      net.Addr
	express     bool         // net/http does not have it
	posting     atomic.Bool  // see ExpectNoReader
	hasPosted   atomic.Bool  // it has been posting
	postFollows atomic.Bool  // see handed
	heard       atomic.Int64 // the clock at the latest bytes of net/http's request; an alert of TLS is none
	arrived     atomic.Int64 // direct.arrived of the request with which net/http got it, or zero
}

// RemoteAddr is known also of a socket that was reset while it was parked.
func (c *counted) RemoteAddr() net.Addr { return c.remote }

func countedOf(c net.Conn) *counted {
	if secured, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = secured.NetConn()
	}
	return c.(*counted)
}

func (c *counted) serve(r *http.Request) {
	c.expectMore()
	c.heard.Store(int64(clock()))
	c.serving.Store(true)
	c.place.Work()
	if c.charged.Load() {
		c.listener.headers.hold(c, headerBytes(r))
	}
}

func (c *counted) awaitRequest() {
	c.intake.shed()
	c.releaseHeader()
	c.arrived.Store(0)
	c.posting.Store(false)
	c.pace.Store(nil)
	c.serving.Store(false)
	c.place.Wait()
}

func (c *counted) releaseHeader() {
	c.header.Store(0)
	if c.charged.Swap(false) {
		c.listener.headers.hold(c, 0)
	}
}

func (c *counted) Read(p []byte) (int, error) {
	if _, ok := c.Conn.(*parked); ok {
		return c.receive(p)
	}
	if c.serving.Load() {
		n, err := c.receive(p)
		if n > 0 {
			c.place.Renew() // the body's reader may see nothing until a TLS record or a chunk is whole
		}
		return n, err
	}
	// Only a further read shows that the earlier bytes were all header.
	if header := c.header.Load() - int64(c.records.partial); header > freeHeaderBytes && !c.express {
		c.charged.Store(true)
		c.listener.headers.hold(c, header)
	}
	n, err := c.receive(p)
	if read := c.header.Add(int64(n)); read/headerStep != (read-int64(n))/headerStep {
		c.place.Renew() // a header's TLS record may hold much of the body too
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.serving.Load() && !c.express {
		// net/http would take half a line for a malformed one, and senders drop a batch that gets its 400.
		_ = c.Close()
	}
	return n, err
}

func (c *counted) receive(p []byte) (int, error) {
	c.handshake.yield()
	n, err := c.Conn.Read(p)
	if c.secure && n > 0 {
		c.records.follow(p[:n])
		c.handshake.resume()
	}
	return n, err
}

// resetUnlessWhole is for HTTP/1.0, whose answers end by closing the connection. So that one which is cut short does
// not look whole, any close before its last byte resets the connection, even that of a killed process.
func (c *counted) resetUnlessWhole(w http.ResponseWriter, answer func()) {
	tcp, ok := c.Conn.(interface{ SetLinger(seconds int) error })
	if !ok {
		answer()
		return
	}
	whole := false
	defer func() {
		if !whole {
			_ = c.Close() // before TLS can say that all is well
		}
	}()
	_ = tcp.SetLinger(0) // fails only on a closed connection
	answer()
	whole = http.NewResponseController(w).Flush() == nil && tcp.SetLinger(-1) == nil
}

// CloseWrite lets net/http end an answer to a request that it has not read, so that no reset overtakes the answer.
func (c *counted) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *counted) Close() error {
	c.begin()
	defer c.place.Free()
	c.releaseHeader()       // before its client can see the close, and send another
	defer c.releaseHeader() // for a read under way
	return c.Conn.Close()
}
