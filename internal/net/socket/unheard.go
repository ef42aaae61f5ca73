package socket

import (
	"context"
	"errors"
	"syscall"
)

// ExpectNoReader says that the client of a request that came through Limit may have sent more of them and closed. Those
// are then served although this one's answer cannot be delivered. That always holds for the requests of an Express.
func ExpectNoReader(request context.Context) {
	if c, ok := request.Value(connKey{}).(*counted); ok {
		c.posting.Store(true)
		c.hasPosted.Store(true)
	}
}

func (c *counted) Write(p []byte) (int, error) {
	c.handshake.answer()
	n, err := c.writeAtPace(p)
	if (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) && (c.express || c.posting.Load() || c.postFollows.Load()) {
		return len(p), nil // reading ends the connection, once nothing is left
	}
	return n, err
}
