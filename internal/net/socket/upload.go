package socket

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// unreadLinger is how long the rest of a body is taken after its answer, so that no reset overtakes the answer.
const unreadLinger = 2 * time.Second

// awaitedBody has its connection count as waiting during each read, so stalled senders cannot keep others out.
type awaitedBody struct {
	io.ReadCloser

	conn  *counted
	ended atomic.Bool
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	b.conn.place.Wait()
	defer b.conn.place.Work()
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.conn.heard.Store(int64(clock()))
	}
	if errors.Is(err, io.EOF) {
		b.ended.Store(true)
	}
	return n, err
}

// upload answers a request. An answer that begins before the body has ended closes the connection. To keep it, net/http
// would first read the rest, in a wait that Places cannot see. Any other closes it only if no request lies behind.
type upload struct {
	http.ResponseWriter

	body  awaitedBody
	begun bool
}

// Unwrap serves http.ResponseController.
func (u *upload) Unwrap() http.ResponseWriter { return u.ResponseWriter }

func (u *upload) begin() {
	switch {
	case u.begun:
	case !u.body.ended.Load():
		u.Header().Set("Connection", "close")
	case u.body.conn.expectMore():
		u.Header().Del("Connection")
	}
	u.begun = true
}

func (u *upload) WriteHeader(status int) {
	u.begin()
	u.ResponseWriter.WriteHeader(status)
}

func (u *upload) Write(p []byte) (int, error) {
	u.begin()
	return u.ResponseWriter.Write(p)
}

// FlushError serves http.ResponseController.
func (u *upload) FlushError() error {
	u.begin()
	return http.NewResponseController(u.ResponseWriter).Flush()
}

// finish follows the handler. All that is left for net/http is to send the answer's last bytes, and to wait for the body.
func (u *upload) finish() {
	if u.begin(); u.body.ended.Load() {
		return
	}
	_ = http.NewResponseController(u.ResponseWriter).SetReadDeadline(time.Now().Add(unreadLinger)) // fails only once it is closed
	u.body.conn.place.Wait()
}
