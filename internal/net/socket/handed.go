package socket

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// readAhead is the size of net/http's buffer. Its larger reads end with their request's body.
const readAhead = 4 << 10

// handed is a connection that has been given to net/http. That does not show what it has read ahead, so each post begins
// a read of its own, and counted.postFollows says whether one is next.
type handed struct {
	net.Conn

	base *counted
	mu   sync.Mutex
	read []byte // from Conn, and not yet passed on
	lead int    // bytes of postStart with which the last read ended
}

func (h *handed) Read(p []byte) (n int, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := len(h.read) > 0
	if held {
		n = copy(p, h.read)
	} else if n, err = h.Conn.Read(p); n == 0 {
		return 0, err
	}
	passed := n
	if len(p) <= readAhead {
		if next := bytes.Index(p[min(n, 1):n], postStart); next >= 0 {
			passed, err = 1+next, nil // an error comes again
		}
	}
	if held {
		h.read = h.read[passed:]
	} else {
		h.read = bytes.Clone(p[passed:n])
	}
	if len(h.read) == 0 {
		h.read = nil
	}
	h.lead = leadOfPost(p[:passed])
	h.base.postFollows.Store(h.lead > 0 || bytes.HasPrefix(h.read, postStart))
	return passed, err
}

func leadOfPost(data []byte) int {
	n := len(postStart) - 1
	for !bytes.HasSuffix(data, postStart[:n]) {
		n--
	}
	return n
}

// Close counts the posts that a sender has left.
func (h *handed) Close() error {
	if h.base.ask(hasLeft) { // or a read might keep the lock
		h.mu.Lock()
		h.base.countUnserved(slices.Concat(postStart[:h.lead], h.read), h.Conn)
		h.mu.Unlock()
	}
	return h.Conn.Close()
}

// NetConn serves countedOf.
func (h *handed) NetConn() net.Conn { return h.base }

// CloseWrite is as for counted.
func (h *handed) CloseWrite() error { return h.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// handedTLS has net/http fill in Request.TLS.
type handedTLS struct{ *handed }

// ConnectionState is that of the tls.Conn.
func (h handedTLS) ConnectionState() tls.ConnectionState { return h.Conn.(*tls.Conn).ConnectionState() }
