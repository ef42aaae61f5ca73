package socket

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAStalledBodyThatNoHandlerReadsGivesWay(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter){
		"empty":   func(http.ResponseWriter) {},
		"short":   func(w http.ResponseWriter) { sayOK(w, nil) },
		"long":    func(w http.ResponseWriter) { _, _ = w.Write(make([]byte, 10<<10)) },
		"flushed": func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
	} {
		for _, framing := range []string{"Content-Length: 2", "Transfer-Encoding: chunked"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				dial := serve(t, Limits{Open: 1, Kept: 1, Grace: time.Second}, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path != "/health" {
						sayOK(w, r)
						return
					}
					answer(w)
				}, time.Hour, false)
				stalled := bufio.NewReader(dial("GET /health HTTP/1.1\r\nHost: a\r\n" + framing + "\r\n\r\n1"))
				// Until its answer is on the way, a server that is held up for the grace could close it for the next.
				if _, err := stalled.Peek(1); err != nil {
					t.Fatalf("the stalled sender got %v", err)
				}
				wantAnswer(t, dial(lastRequest))
				if got, err := io.ReadAll(stalled); err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 200") {
					t.Errorf("the stalled sender got %.100q and %v", got, err)
				}
			})
		}
	}
}

func TestAConnectionIsKeptAfterABodyThatWasRead(t *testing.T) {
	dial := serve(t, roomy, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadFull(r.Body, make([]byte, 2))
		sayOK(w, r)
	}, time.Hour, false)
	resp, err := http.ReadResponse(bufio.NewReader(dial("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.Close {
		t.Error("the connection is closed")
	}
}

// dripping sends a kilobyte at a time.
type dripping struct {
	net.Conn

	pause time.Duration
}

func (d *dripping) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, 1<<10) {
		time.Sleep(d.pause)
		if _, err := d.Conn.Write(part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func TestAFirstTLSRecordThatKeepsComingIsNoSilence(t *testing.T) {
	const grace = 2 * time.Second
	web := httptest.NewUnstartedServer(http.HandlerFunc(sayOK))
	web.Listener = Limit(web.Config, web.Listener, Limits{Open: 1, Kept: 1, Grace: grace, HeaderBytes: 1 << 20})
	web.StartTLS()
	defer web.Close()
	config := web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName, config.DynamicRecordSizingDisabled = "example.com", true
	dial := func() net.Conn {
		raw, err := net.Dial("tcp", web.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = raw.SetDeadline(time.Now().Add(patience))
		return raw
	}
	link := &dripping{Conn: dial()}
	steady := tls.Client(link, config)
	defer steady.Close()
	if err := steady.Handshake(); err != nil {
		t.Fatal(err)
	}
	next := dial()
	defer next.Close()
	link.pause = grace / 10
	_, _ = io.WriteString(steady, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 15000\r\n\r\n"+strings.Repeat("a", 15_000))
	wantAnswer(t, steady)
}
