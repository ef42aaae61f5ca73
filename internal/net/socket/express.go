package socket

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A fleet's posts cost net/http and the scheduler more than the rest of a node spends on them. So a listener with an Express
// serves a connection itself, from its accept, for as long as that carries only small and plain POSTs. At any other request
// it gives the connection to net/http, with that request's bytes, and never takes it back. net/http thus decides every hard
// case, and loses no state between requests.

// Express returns the Service for requests that differ from this one only in their bodies, or nil to leave them to net/http.
type Express func(head *http.Request) Service

// Service takes a request and later answers it, or returns false to leave it to net/http. It must not wait.
type Service func(x Exchange) (taken bool)

// Exchange is a request that a Service has been offered.
type Exchange struct {
	Peer

	Body   []byte        // valid until the answer
	Rested time.Duration // since the connection's last answer, or zero if it has had none
}

// Peer is the other end of an Exchange. It is the same for all requests of one Service.
type Peer interface {
	// Answer must be called once, and does not wait. Each line of the header ends in CRLF. The next request of a peer that is
	// unhurried may be read a few milliseconds late.
	Answer(status int, header, body []byte, unhurried bool)
	HasLeft() bool      // see PeerHasLeft
	Age() time.Duration // of the latest bytes
	// Waited is the age of the request's first bytes. It is valid until the answer.
	Waited() time.Duration
}

// front has the connections that a listener has not given to net/http.
type front struct {
	*limited
	Limits

	firstTimeout, idleTimeout time.Duration
	handed                    chan accepted
	handshakes                chan struct{} // see handshake
	buffered                  atomic.Int64  // see direct.charge
	stopping                  atomic.Bool
	ended                     sync.WaitGroup // of the connections

	mu     sync.Mutex
	conns  map[*direct]struct{}
	rounds []*rounds
}

type accepted struct {
	conn net.Conn
	err  error
}

// run accepts connections until the listener is closed. Errors go to net/http, which knows those that pass.
func (f *front) run() {
	for {
		conn, err := f.Listener.Accept()
		if err == nil {
			d := &direct{front: f}
			if d.base, err = f.count(conn, evictor{d}); err == nil {
				f.begin(d)
				continue
			}
		}
		passing, ok := err.(interface{ Temporary() bool })
		if final := !ok || !passing.Temporary(); final {
			f.stop()
			f.ended.Wait()
			f.hand(accepted{err: err})
			return
		}
		f.hand(accepted{err: err})
	}
}

func (f *front) begin(d *direct) {
	if d.conn = d.base; f.TLS != nil {
		secure := tls.Server(d.base, f.TLS)
		d.conn, d.base.secure, d.base.intake = secure, true, intakeOf(secure)
	}
	f.ended.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.conns[d] = struct{}{}
	go d.greet()
}

// forget is for a connection that is closed, or is now net/http's.
func (f *front) forget(d *direct) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.conns, d)
	f.ended.Done()
}

func (f *front) hand(a accepted) {
	select {
	case f.handed <- a:
	case <-f.closed:
		if a.conn != nil {
			_ = a.conn.Close()
		}
	}
}

// stop has each connection closed once it has no request.
func (f *front) stop() {
	f.stopping.Store(true)
	f.mu.Lock()
	conns := make([]*direct, 0, len(f.conns))
	for d := range f.conns {
		conns = append(conns, d)
	}
	f.mu.Unlock()
	for _, d := range conns {
		d.rouse()
	}
}

// crowd is how many connections it takes for rounds to wake the process less often than their requests would.
const crowd = 64

// roundTime is the longest pause between rounds.
const roundTime = 12 * time.Millisecond

// roundPause is short beside a tick, for which the requests of a round will wait.
func (f *front) roundPause() time.Duration {
	if f.Tick == nil {
		return roundTime
	}
	return min(f.Tick()/8, roundTime)
}

// roundsFor returns where one more connection can wait, or nil.
func (f *front) roundsFor() *rounds {
	const each = 4096 // a core reads so many within a round or two
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.conns) < crowd {
		return nil
	}
	var least *rounds
	for _, r := range f.rounds {
		if least == nil || r.count.Load() < least.count.Load() {
			least = r
		}
	}
	if least == nil || least.count.Load() >= each && len(f.rounds) < f.Cores {
		if r := startRounds(&f.stopping, f.roundPause); r != nil {
			least, f.rounds = r, append(f.rounds, r)
		}
	}
	return least
}
