package socket

import (
	"context"
	"crypto/tls"
)

// handshake is a connection's part in the turns that TLS handshakes take on the cores.
//
// One costs as much as several posts, and a fleet connects all at once. Go runs goroutines in order, so each step of a write or
// a heartbeat would wait behind thousands of them, until the senders that have connected time out and connect again.
type handshake struct {
	turns chan struct{} // has an item for each that is being worked out; nil once this one has had its turn
	holds bool
}

// shake works out the answer to the peer's hello on a turn. That is nearly all the work, and waits for no peer.
func (c *counted) shake(secure *tls.Conn, turns chan struct{}) error {
	c.handshake.turns = turns
	err := secure.HandshakeContext(context.Background())
	c.handshake.yield()
	c.handshake.turns = nil
	return err
}

// resume follows a read.
func (h *handshake) resume() {
	if h.turns != nil {
		h.turns <- struct{}{}
		h.holds = true
	}
}

// yield comes before a read or a write.
func (h *handshake) yield() {
	if h.holds {
		<-h.turns
		h.holds = false
	}
}

// answer comes before a write. What follows is cheap, and the peer's time for its request is already running.
func (h *handshake) answer() {
	if h.holds {
		h.yield()
		h.turns = nil
	}
}
