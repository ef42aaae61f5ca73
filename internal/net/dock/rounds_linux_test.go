package dock

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"
)

// device is a client of a server of its own, whose answers say what it read and who read it.
type device struct {
	*testing.T

	dock    *Dock
	web     *http.Server
	conn    net.Conn
	answers *bufio.Reader
	entered chan struct{} // by a request for /write?hold
	release chan struct{}
}

func (d *device) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, docked := w.(*exchange)
	w.Header().Set("Docked", strconv.FormatBool(docked))
	switch r.URL.RawQuery {
	case "panic":
		panic("on purpose")
	case "refuse":
		http.Error(w, "unread", http.StatusServiceUnavailable)
		return
	case "long":
		_, _ = w.Write(make([]byte, 16<<20))
		return
	case "hold":
		close(d.entered)
		<-d.release
	}
	body, err := io.ReadAll(r.Body)
	if err != nil || r.RemoteAddr != d.conn.LocalAddr().String() || r.ContentLength >= 0 && r.ContentLength != int64(len(body)) {
		d.Errorf("read %d of %d bytes from %s: %v", len(body), r.ContentLength, r.RemoteAddr, err)
	}
	w.Header().Set("Echo", fmt.Sprintf("%s %s%s", r.Method, r.Header.Get("Token"), body))
	w.WriteHeader(http.StatusNoContent)
}

func post(target, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n%s", target, len(body), headers, body)
}

func newDevice(t *testing.T, idle time.Duration) *device {
	t.Parallel()
	d := &device{T: t, entered: make(chan struct{}), release: make(chan struct{})}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	d.conn, err = net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = d.conn.SetDeadline(time.Now().Add(time.Minute))
	d.answers = bufio.NewReader(d.conn)
	d.web = &http.Server{Handler: d, ReadHeaderTimeout: time.Minute, IdleTimeout: idle, ErrorLog: log.New(io.Discard, "", 0)}
	d.dock = New(d.web, l, Config{
		Most: 8, Suits: func(r *http.Request) bool { return r.URL.Path == "/write" },
		UntilRound: func() time.Duration { return time.Millisecond },
	})
	go func() { _ = d.web.Serve(d.dock) }()
	t.Cleanup(func() {
		_, _ = d.conn.Close(), d.web.Close()
		d.await("the connection's place is free", func() bool { return d.dock.open.Load() == 0 })
	})
	d.send(post("/write", "", "a"))
	d.expect("204 false POST a")
	time.Sleep(minPause + hurriedPause)
	return d
}

func newDockedDevice(t *testing.T) *device {
	d := newDevice(t, 0)
	d.moor()
	return d
}

func (d *device) moor() {
	d.send(post("/write", "", "b"))
	d.expect("204 false POST b")
	d.await("it docks", func() bool { return d.dock.Docked() == 1 })
}

func (d *device) await(what string, done func() bool) {
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			d.Fatalf("waited in vain until %s", what)
		}
	}
}

func (d *device) send(text string) {
	if _, err := io.WriteString(d.conn, text); err != nil {
		d.Fatal(err)
	}
}

func (d *device) answer() string {
	resp, err := http.ReadResponse(d.answers, nil)
	if err != nil {
		return "closed"
	}
	defer resp.Body.Close()
	n, err := io.Copy(io.Discard, resp.Body)
	if err != nil {
		d.Fatal(err)
	}
	if resp.StatusCode == http.StatusOK {
		return fmt.Sprint("200 ", n)
	}
	return strings.TrimSpace(fmt.Sprint(resp.StatusCode, " ", resp.Header.Get("Docked"), " ", resp.Header.Get("Echo")))
}

func (d *device) expect(answers ...string) {
	d.Helper()
	for _, want := range answers {
		if got := d.answer(); got != want {
			d.Fatalf("got %.80q, want %.80q", got, want)
		}
	}
}

func TestRequestsOfADockedConnection(t *testing.T) {
	large := strings.Repeat("x", maxBodyBytes+1)
	for name, c := range map[string]struct {
		text string
		want []string
	}{
		"lengths and headers": {
			post("/write", "Token: 1\r\n", "c") + post("/write", "Token: 1\r\n", "0123456789") + post("/write", "Token: 2\r\n", "e"),
			[]string{"204 true POST 1c", "204 true POST 10123456789", "204 true POST 2e"},
		},
		"an unread body":     {post("/write?refuse", "", "c") + post("/write", "", "d"), []string{"503 true", "204 true POST d"}},
		"a panic":            {post("/write?panic", "", "c"), []string{"closed"}},
		"a long answer":      {post("/write?long", "", "c") + post("/other", "", "d"), []string{"200 16777216", "204 false POST d"}},
		"another path":       {post("/other", "", "c") + post("/write", "", "d"), []string{"204 false POST c", "204 false POST d"}},
		"no body":            {"GET /write HTTP/1.1\r\nHost: h\r\n\r\n", []string{"204 false GET"}},
		"a large body":       {post("/write", "", large), []string{"204 false POST " + large}},
		"a large head":       {post("/write", "Token: "+large+"\r\n", "c"), []string{"204 false POST " + large + "c"}},
		"chunks":             {post("/write", "Transfer-Encoding: chunked\r\n", "1\r\nc\r\n0\r\n\r\n"), []string{"204 false POST c"}},
		"expect":             {post("/write", "Expect: 100-continue\r\n", "c"), []string{"100", "204 false POST c"}},
		"close":              {post("/write", "Connection: close\r\n", "c"), []string{"204 false POST c", "closed"}},
		"one length twice":   {post("/write", "CONTENT-LENGTH: 1\r\n", "c"), []string{"204 false POST c"}},
		"two lengths":        {post("/write", "Content-Length: 2\r\n", "c"), []string{"400", "closed"}},
		"a bad header":       {post("/write", "A b: c\r\n", "c"), []string{"400", "closed"}},
		"no host":            {strings.Replace(post("/write", "", "c"), "Host: h\r\n", "", 1), []string{"400", "closed"}},
		"bare line feeds":    {strings.ReplaceAll(post("/write", "", "c"), "\r", ""), []string{"204 false POST c"}},
		"one after the next": {strings.Repeat(post("/write", "", "c"), 3), []string{"204 true POST c", "204 true POST c", "204 true POST c"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDockedDevice(t)
			d.send(c.text)
			d.expect(c.want...)
		})
	}
}

func TestASlowRequestGoesBackWhole(t *testing.T) {
	d, text := newDockedDevice(t), post("/write", "", "slowly")
	d.send(text[:len(text)-3])
	d.await("it goes back", func() bool { return d.dock.Docked() == 0 })
	d.send(text[len(text)-3:])
	d.expect("204 false POST slowly")
}

func TestASenderInAHurryGoesBack(t *testing.T) {
	d := newDockedDevice(t)
	d.await("it goes back", func() bool {
		d.send(post("/write", "", "c"))
		return d.answer() == "204 false POST c"
	})
}

func TestWhatWasReadAheadIsNotLost(t *testing.T) {
	d := newDevice(t, 0)
	d.send(post("/write", "", "b") + post("/other", "", "c"))
	d.expect("204 false POST b", "204 false POST c")
}

func TestADockedConnectionThatLeavesGivesUpItsPlace(t *testing.T) {
	d := newDockedDevice(t)
	_ = d.conn.Close()
	d.await("it is closed", func() bool { return d.dock.Docked() == 0 && d.dock.open.Load() == 0 })
}

func TestAHalfClosedConnectionGetsItsAnswer(t *testing.T) {
	d := newDockedDevice(t)
	d.send(post("/write", "", "c"))
	_ = d.conn.(*net.TCPConn).CloseWrite()
	if got := d.answer(); got != "204 true POST c" && got != "204 false POST c" { // by whether a round came in between
		t.Errorf("got %q", got)
	}
	d.expect("closed")
}

func TestARequestThatIsCutShortGivesUpItsPlace(t *testing.T) {
	d, text := newDockedDevice(t), post("/write?refuse", "", "whole")
	d.send(text[:len(text)-3])
	_ = d.conn.Close()
	d.await("it is closed", func() bool { return d.dock.Docked() == 0 && d.dock.open.Load() == 0 })
}

func TestAnUnreadLargeBodyEndsInAHalfClose(t *testing.T) {
	d := newDockedDevice(t)
	d.send(post("/write?refuse", "", strings.Repeat("x", 1<<20))[:32<<10])
	d.expect("503 false")
	if _, err := d.answers.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the answer ended with %v", err)
	}
}

func TestAConnectionUnderTLSNeverDocks(t *testing.T) {
	t.Parallel()
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusNoContent)
	}))
	d := New(web.Config, web.Listener, Config{
		Most: 8, Suits: func(*http.Request) bool { return true }, UntilRound: func() time.Duration { return time.Millisecond },
	})
	web.Listener = d
	web.StartTLS()
	defer web.Close()
	for i := range 3 {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, web.URL, strings.NewReader("c"))
		resp, err := web.Client().Do(req)
		if err != nil {
			t.Fatal(err)
		}
		_ = resp.Body.Close()
		time.Sleep(minPause + hurriedPause)
		if resp.StatusCode != http.StatusNoContent || d.Docked() != 0 || d.open.Load() != 1 {
			t.Fatalf("request %d got %s, with %d of %d connections docked", i, resp.Status, d.Docked(), d.open.Load())
		}
	}
}

func TestAnIdleDockedConnectionIsClosed(t *testing.T) {
	d := newDevice(t, 4*time.Second)
	d.moor()
	if _, err := d.answers.ReadByte(); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
}

func TestShutdownLetsADockedRequestFinish(t *testing.T) {
	d := newDockedDevice(t)
	d.send(post("/write?hold", "", "c"))
	<-d.entered
	_ = d.web.Shutdown(t.Context())
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	d.dock.Wait(brief)
	if brief.Err() == nil {
		t.Error("Wait did not wait for the request")
	}
	close(d.release)
	d.dock.Wait(t.Context())
	d.expect("204 true POST c", "closed")
}

// FuzzHeads holds a head that is taken for a known one to what net/http makes of it.
func FuzzHeads(f *testing.F) {
	f.Add(post("/write", "Token: 1\r\n", "c"), post("/write", "Token: 1\r\n", "0123456789"))
	f.Add(post("/write", "content-length: 1\r\n", "c"), post("/write", "content-length: 1\r\n", "cd"))
	f.Fuzz(func(t *testing.T, first, second string) {
		var hs heads
		d := &Dock{cfg: Config{Suits: func(*http.Request) bool { return true }}}
		for _, text := range []string{first, second} {
			h, _ := hs.read([]byte(text), d.suits)
			if h.request == nil {
				continue
			}
			in := bufio.NewReaderSize(strings.NewReader(text), len(text))
			want, err := http.ReadRequest(in)
			if err != nil {
				t.Fatal(err)
			}
			want.Header.Del("Content-Length")
			if want.ContentLength != int64(h.bodyBytes) || len(text)-in.Buffered() != h.bytes ||
				fmt.Sprint(want.Host, want.URL, want.Header) != fmt.Sprint(h.request.Host, h.request.URL, h.request.Header) {
				t.Fatalf("%q was read as %+v", text, h)
			}
		}
	})
}
