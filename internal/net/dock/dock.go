// Package dock holds the connections of an HTTP server, and reads those of devices that post now and then in rounds.
//
// A small request that arrives alone costs less than waking a thread for it, and that thread finds its caches cold.
// So a connection that keeps sending such requests is taken from net/http and docked: nothing wakes when its next
// request comes, and it keeps no goroutine or buffer. Each round serves all that have come, through the server's own
// handler. A request is only peeked at until it proves to be plain and whole, so a connection with any other goes back
// to net/http unread.
package dock

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/net/socket"
)

const (
	// A connection docks if it pauses for minPause between its requests, so that the wait for a round hardly slows it.
	minPause = 500 * time.Millisecond
	// It goes back if it hurries several times in a row, or if a request takes long to arrive whole, and then stays away for a while.
	hurriedPause = 100 * time.Millisecond
	hurriedLimit = 4
	arrivalLimit = 250 * time.Millisecond
	awayFor      = 30 * time.Second
	// maxBodyBytes fits in a socket's buffer.
	maxBodyBytes = 60 << 10
)

// Config says how a Dock holds connections.
type Config struct {
	// Most is how many connections may be open, while more wait to be accepted. Past three quarters of that each is
	// closed after its answer, so idle ones leave room for any number of clients to take turns.
	Most int
	// Suits reports whether a request can wait for a round. Its answer must be short, and 204 if all is well.
	Suits func(*http.Request) bool
	// UntilRound returns the time until the next round.
	UntilRound func() time.Duration
	// Crowd is how many connections must be open before any docks. A few would wait for each other in vain.
	Crowd int
}

// Dock is the listener of one http.Server.
type Dock struct {
	net.Listener

	cfg      Config
	web      *http.Server
	handler  http.Handler
	began    time.Time
	places   chan struct{} // has one item for each open connection, and for one that is about to be accepted
	open     atomic.Int64
	arrivals chan arrival
	ctx      context.Context //nolint:containedctx // ends with Close
	stop     context.CancelFunc

	pier *pier // nil where the system has no way to dock
	// running counts the rounds' goroutine and the requests that it has started.
	running sync.WaitGroup
}

// arrival is what Accept returns.
type arrival struct {
	conn *conn
	err  error
}

type connKey struct{}

// New returns the listener on which web must serve. It wraps the server's handler.
func New(web *http.Server, l net.Listener, cfg Config) *Dock {
	d := &Dock{
		Listener: l, cfg: cfg, web: web, handler: web.Handler, began: time.Now(),
		places: make(chan struct{}, cfg.Most), arrivals: make(chan arrival), pier: newPier(),
	}
	d.ctx, d.stop = context.WithCancel(context.Background())
	web.Handler = http.HandlerFunc(d.serveHTTP)
	web.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	go d.acceptAll()
	if d.pier != nil {
		d.running.Go(d.makeRounds)
	}
	return d
}

// now is never zero.
func (d *Dock) now() time.Duration { return time.Since(d.began) + 1 }

func (d *Dock) crowded() bool { return d.open.Load() > int64(d.cfg.Most/4*3) }

func (d *Dock) acceptAll() {
	for {
		select {
		case d.places <- struct{}{}:
		case <-d.ctx.Done():
			return
		}
		c, err := d.Listener.Accept()
		if err != nil {
			<-d.places
			d.hand(arrival{err: err})
			continue
		}
		d.open.Add(1)
		d.hand(arrival{conn: d.newConn(c)})
	}
}

// hand gives the server a connection or an error.
func (d *Dock) hand(a arrival) {
	select {
	case d.arrivals <- a:
	case <-d.ctx.Done():
		if a.conn != nil {
			_ = a.conn.Close()
		}
	}
}

// Accept returns a new connection, or one that was docked.
func (d *Dock) Accept() (net.Conn, error) {
	select {
	case a := <-d.arrivals:
		if a.err != nil {
			return nil, a.err
		}
		return a.conn, nil
	case <-d.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close stops listening, and closes each docked connection once it has no request in progress.
func (d *Dock) Close() error {
	d.stop()
	return d.Listener.Close()
}

// Wait returns once Close has closed the docked connections, or ctx has ended.
func (d *Dock) Wait(ctx context.Context) {
	ctx, done := context.WithCancel(ctx)
	go func() {
		d.running.Wait()
		done()
	}()
	<-ctx.Done()
}

func (d *Dock) release() {
	d.open.Add(-1)
	<-d.places
}

// conn is a connection while net/http has it.
type conn struct {
	net.Conn

	dock   *Dock
	unread []byte // what net/http had read ahead when the connection was taken from it
	closed sync.Once

	answeredAt time.Duration // its last request, if that could have waited for a round
	awayUntil  time.Duration
}

func (d *Dock) newConn(c net.Conn) *conn { return &conn{Conn: socket.Wrap(c), dock: d} }

func (c *conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http end an answer to a request that it has not read, so that no reset overtakes the answer.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	defer c.closed.Do(c.dock.release)
	return c.Conn.Close()
}

// serveHTTP serves a request that net/http has read, and docks the connection after its second that could have waited.
func (d *Dock) serveHTTP(w http.ResponseWriter, r *http.Request) {
	c, plain := r.Context().Value(connKey{}).(*conn) // and not under TLS
	if d.crowded() {
		w.Header().Set("Connection", "close")
	}
	if !plain || d.pier == nil || r.ProtoMajor != 1 {
		d.handler.ServeHTTP(w, r)
		return
	}
	now, last := d.now(), c.answeredAt
	c.answeredAt = 0
	if !d.suits(r) || now < c.awayUntil {
		d.handler.ServeHTTP(w, r)
		return
	}
	noted := &statusNoter{ResponseWriter: w}
	d.handler.ServeHTTP(noted, r)
	c.answeredAt = d.now()
	if last != 0 && now-last >= minPause && d.open.Load() >= int64(d.cfg.Crowd) &&
		noted.status == http.StatusNoContent && w.Header().Get("Connection") == "" {
		d.takeOver(c, w, r)
	}
}

func (d *Dock) suits(r *http.Request) bool {
	return r.Method == http.MethodPost && r.ProtoMajor == 1 && r.ProtoMinor == 1 && !r.Close &&
		r.ContentLength > 0 && r.ContentLength <= maxBodyBytes && len(r.TransferEncoding) == 0 &&
		r.Header["Expect"] == nil && r.Header["Upgrade"] == nil && d.cfg.Suits(r)
}

// takeOver docks a connection whose answer is complete.
func (d *Dock) takeOver(c *conn, w http.ResponseWriter, r *http.Request) {
	if n, _ := r.Body.Read(make([]byte, 1)); n > 0 {
		return // net/http must skip the rest
	}
	control := http.NewResponseController(w)
	if control.Flush() != nil {
		return
	}
	_, buffers, err := control.Hijack()
	if err != nil {
		return
	}
	ahead, _ := buffers.Peek(buffers.Reader.Buffered())
	c.unread = append(append([]byte(nil), ahead...), c.unread...)
	if len(c.unread) > 0 || !d.moor(c.Conn) {
		d.giveBack(c)
	}
}

func (d *Dock) giveBack(c *conn) {
	c.awayUntil = d.now() + awayFor
	d.hand(arrival{conn: c})
}

type statusNoter struct {
	http.ResponseWriter

	status int
}

func (w *statusNoter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w *statusNoter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
