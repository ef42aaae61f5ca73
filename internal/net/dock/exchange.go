package dock

import (
	"bytes"
	"cmp"
	"io"
	"log"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"
)

// exchange is a docked connection's request, which has wholly come, and its answer, which is sent once it is complete.
// It is the handler's http.ResponseWriter.
type exchange struct {
	dock    *Dock
	berth   *berth
	request http.Request
	body    body

	header        http.Header
	status        int
	content, wire bytes.Buffer
}

var exchanges = sync.Pool{New: func() any { return &exchange{header: http.Header{}} }}

func newExchange(d *Dock, b *berth, h head) *exchange {
	x, _ := exchanges.Get().(*exchange)
	x.dock, x.berth, x.request, x.body = d, b, *h.request, body{b.socket, h.bytes, h.bodyBytes}
	x.request.Body, x.request.ContentLength, x.request.RemoteAddr = &x.body, int64(h.bodyBytes), b.remoteAddr
	return x
}

func (x *exchange) serve() {
	defer x.dock.running.Done()
	var unsent []byte
	keep := x.handle() && x.body.skipRest()
	if keep {
		answer := x.encode()
		sent, err := x.berth.socket.send(answer)
		if err == nil {
			unsent = bytes.Clone(answer[sent:])
		}
		keep = err == nil && x.header.Get("Connection") != "close"
	}
	x.dock.finish(x.berth, unsent, keep)
	clear(x.header)
	x.status = 0
	x.content.Reset()
	exchanges.Put(x)
}

// handle returns false if the handler panics, which as in net/http costs only its connection.
func (x *exchange) handle() (returned bool) {
	defer func() {
		if problem := recover(); problem != nil {
			cmp.Or(x.dock.web.ErrorLog, log.Default()).Printf("http: panic serving %s: %v\n%s", x.berth.remoteAddr, problem, debug.Stack())
		}
	}()
	x.dock.handler.ServeHTTP(x, &x.request)
	return true
}

func (x *exchange) encode() []byte {
	x.WriteHeader(http.StatusOK)
	out := &x.wire
	out.Reset()
	out.WriteString("HTTP/1.1 ")
	out.Write(append(strconv.AppendInt(out.AvailableBuffer(), int64(x.status), 10), ' '))
	out.WriteString(http.StatusText(x.status))
	out.WriteString("\r\nDate: ")
	out.Write(append(time.Now().UTC().AppendFormat(out.AvailableBuffer(), http.TimeFormat), endOfLine...))
	if x.status == http.StatusNoContent {
		x.content.Reset()
	} else {
		x.header.Set("Content-Length", strconv.Itoa(x.content.Len()))
	}
	_ = x.header.Write(out) // a Buffer never fails
	out.Write(endOfLine)
	out.Write(x.content.Bytes())
	return out.Bytes()
}

func (x *exchange) Header() http.Header { return x.header }

func (x *exchange) WriteHeader(status int) {
	if x.status == 0 {
		x.status = status
	}
}

func (x *exchange) Write(p []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	return x.content.Write(p)
}

// These serve http.ResponseController. Nothing here waits for the client.
func (*exchange) SetReadDeadline(time.Time) error  { return nil }
func (*exchange) SetWriteDeadline(time.Time) error { return nil }

// body reads a request from the socket, which holds all of it.
type body struct {
	socket     descriptor
	head, left int // bytes that are still there
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if len(p) == 0 {
		return 0, nil
	}
	if b.head > 0 && !b.socket.skip(b.head) {
		return 0, io.ErrUnexpectedEOF
	}
	n := b.socket.read(p[:min(len(p), b.left)])
	b.head, b.left = 0, b.left-n
	switch {
	case n == 0:
		return 0, io.ErrUnexpectedEOF
	case b.left == 0:
		return n, io.EOF
	}
	return n, nil
}

func (*body) Close() error { return nil }

func (b *body) skipRest() bool { return b.left == 0 || b.socket.skip(b.head+b.left) }
