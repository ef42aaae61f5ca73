package socket

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestAStoppingServerReadsTheRequestsThatWereSent(t *testing.T) {
	const senders = 100 // within any system's backlog
	var served atomic.Int64
	web := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) })}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l = Limit(web, l, Limits{Open: 4, Kept: 4, Grace: time.Minute, HeaderBytes: 1 << 20})
	for range senders {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
	}
	go func() { _ = web.Serve(l) }()
	Drain(t.Context(), l)
	_ = web.Shutdown(t.Context()) // it may find the listener closed
	if served.Load() != senders {
		t.Errorf("%d of %d requests were served", served.Load(), senders)
	}
}
