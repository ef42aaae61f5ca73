package socket

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// patience is only reached when a test fails.
const patience = 30 * time.Second

var roomy = Limits{Open: 100, Kept: 100, HeaderBytes: 1 << 20}

func serve(t *testing.T, limits Limits, handler http.HandlerFunc, headerTimeout time.Duration, secure bool) (dial func(request string) net.Conn) {
	web := httptest.NewUnstartedServer(handler)
	web.Config.ReadHeaderTimeout, web.Config.ErrorLog = headerTimeout, log.New(io.Discard, "", 0)
	web.Listener = Limit(web.Config, web.Listener, limits)
	if secure {
		web.StartTLS()
	} else {
		web.Start()
	}
	t.Cleanup(web.Close)
	return func(request string) net.Conn {
		t.Helper()
		c, err := net.Dial("tcp", web.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if secure {
			config := web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			config.ServerName = "example.com"
			c = tls.Client(c, config)
		}
		t.Cleanup(func() { _ = c.Close() })
		_ = c.SetDeadline(time.Now().Add(patience))
		_, _ = io.WriteString(c, request) // the server may close first
		return c
	}
}

func sayOK(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }

func wantAnswer(t *testing.T, c net.Conn) {
	t.Helper()
	if got, err := io.ReadAll(c); err != nil || !strings.HasSuffix(string(got), "\r\nok") {
		t.Errorf("got %.100q and %v, want an answer", got, err)
	}
}

func wantSilentClose(t *testing.T, c net.Conn) {
	t.Helper()
	if got, err := io.ReadAll(c); len(got) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %.100q and %v, want only a close", got, err)
	}
}

const lastRequest = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"

func TestAHeaderThatStallsInsideALineGetsNo400(t *testing.T) {
	for _, secure := range []bool{false, true} {
		dial := serve(t, roomy, sayOK, 300*time.Millisecond, secure)
		wantSilentClose(t, dial("POST /write HTTP/1.1\r\nHost: a\r\nContent-Le"))
	}
}

func TestAnUnfinishedHeaderGivesWayOnceAllAreTooLarge(t *testing.T) {
	var lines strings.Builder
	for i := 0; lines.Len() < 200<<10; i++ {
		fmt.Fprintf(&lines, "%x:\r\n", i)
	}
	limits := roomy
	limits.HeaderBytes = 100 << 10
	dial := serve(t, limits, sayOK, time.Hour, false)
	wantSilentClose(t, dial("GET / HTTP/1.1\r\n"+lines.String()))
	for range 3 { // each gives its bytes back
		wantAnswer(t, dial(strings.Replace(lastRequest, "/", "/"+strings.Repeat("a", 90<<10), 1)))
	}
}

func TestSilentConnectionsGiveWayAndBusyOnesDoNot(t *testing.T) {
	began, finish := make(chan struct{}), make(chan struct{})
	dial := serve(t, Limits{Open: 2, Kept: 2, Grace: time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			close(began)
			<-finish
		}
		sayOK(w, r)
	}, time.Hour, false)
	busy := dial(strings.Replace(lastRequest, "/", "/slow", 1))
	<-began
	silent := dial("")
	wantAnswer(t, dial(lastRequest))
	wantSilentClose(t, silent)
	close(finish)
	wantAnswer(t, busy)
}

func TestAStalledBodyGivesWayAndOneThatWasReadDoesNot(t *testing.T) {
	began, finish := make(chan struct{}, 3), make(chan struct{})
	defer close(finish)
	dial := serve(t, Limits{Open: 2, Kept: 2, Grace: time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stalled" {
			began <- struct{}{}
		}
		if _, err := io.Copy(io.Discard, r.Body); err == nil && r.URL.Path == "/slow" {
			began <- struct{}{}
			<-finish
		}
		sayOK(w, r)
	}, time.Hour, false)
	const post = " HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 2\r\n\r\n"
	busy := dial("POST /slow" + post + "ab")
	<-began
	stalled := dial("POST /stalled" + post + "a")
	<-began
	wantAnswer(t, dial(lastRequest))
	wantSilentClose(t, stalled)
	finish <- struct{}{}
	wantAnswer(t, busy)
}

func TestAChunkThatKeepsComingIsNoSilence(t *testing.T) {
	const grace, pieces = 2 * time.Second, 60
	began := make(chan struct{}, 2)
	dial := serve(t, Limits{Open: 1, Kept: 1, Grace: grace}, func(w http.ResponseWriter, r *http.Request) {
		began <- struct{}{}
		_, _ = io.Copy(io.Discard, r.Body)
		sayOK(w, r)
	}, time.Hour, false)
	steady := dial(fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n", pieces))
	<-began
	next := dial(lastRequest)
	for range pieces {
		time.Sleep(grace * 3 / 2 / pieces)
		_, _ = io.WriteString(steady, "a")
	}
	_, _ = io.WriteString(steady, "\r\n0\r\n\r\n")
	wantAnswer(t, steady)
	wantAnswer(t, next)
}

// halting sends large writes in three parts, with pauses.
type halting struct{ net.Conn }

func (h halting) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, 6<<10) {
		if n > 0 {
			time.Sleep(50 * time.Millisecond)
		}
		if _, err := h.Conn.Write(part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func TestABodyInItsHeadersTLSRecordIsNoHeader(t *testing.T) {
	limits := roomy
	limits.HeaderBytes = 2 << 10
	web := httptest.NewUnstartedServer(http.HandlerFunc(sayOK))
	web.Listener = Limit(web.Config, web.Listener, limits)
	web.StartTLS()
	defer web.Close()
	config := web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName, config.DynamicRecordSizingDisabled = "example.com", true
	send := func(request string) net.Conn {
		raw, err := net.Dial("tcp", web.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		c := tls.Client(halting{raw}, config)
		t.Cleanup(func() { _ = c.Close() })
		_ = c.SetDeadline(time.Now().Add(patience))
		_, _ = io.WriteString(c, request) // the server may close first
		return c
	}
	filler := strings.Repeat("a", 15_000)
	wantAnswer(t, send("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: 15000\r\n\r\n"+filler))
	wantSilentClose(t, send("GET / HTTP/1.1\r\nA: "+filler))
}

func TestACutAnswerFailsOverHTTP10(t *testing.T) {
	for _, secure := range []bool{false, true} {
		dial := serve(t, roomy, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, strings.Repeat("\r\nok", 100_000))
			if r.URL.Path == "/cut" {
				panic(http.ErrAbortHandler)
			}
		}, time.Hour, secure)
		wantAnswer(t, dial("GET /whole HTTP/1.0\r\n\r\n"))
		if got, err := io.ReadAll(dial("GET /cut HTTP/1.0\r\n\r\n")); err == nil {
			t.Errorf("with TLS %t, a cut answer ended cleanly after %d bytes", secure, len(got))
		}
	}
}

func TestAClientThatOffersHTTP2GetsHTTP1(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate
	defer lender.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	web := &http.Server{Handler: http.HandlerFunc(sayOK), TLSConfig: &tls.Config{Certificates: lender.TLS.Certificates}}
	defer web.Close()
	limited := Limit(web, l, roomy)
	go func() { _ = web.ServeTLS(limited, "", "") }()
	client := lender.Client()
	client.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	resp, err := client.Get("https://" + l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.ProtoMajor != 1 {
		t.Errorf("they spoke %s", resp.Proto)
	}
}

func TestAHandlerSeesAtOnceThatItsPeerHasLeft(t *testing.T) {
	ask, answers := make(chan struct{}), make(chan bool)
	dial := serve(t, roomy, func(_ http.ResponseWriter, r *http.Request) {
		for range ask { // the body stays unread, so net/http does not watch the connection
			answers <- PeerHasLeft(r.Context())
		}
	}, time.Hour, false)
	defer close(ask)
	hasLeft := func() bool { ask <- struct{}{}; return <-answers }
	c := dial("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab")
	if hasLeft() {
		t.Error("it has left while it waits")
	}
	_ = c.Close()
	for began := time.Now(); !hasLeft(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("it has not left after its close")
		}
	}
}
