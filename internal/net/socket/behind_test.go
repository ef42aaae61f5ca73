package socket

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var postsByWay = map[string]string{
	"express":  plainPost,
	"net/http": postOf("/w", "", "decline"),
	"absolute": postOf("http://a/w", "", "a"),
	"long":     postOf("/w", "Expect: 100-continue\r\n", strings.Repeat("POST / ", 1000)),
	"chunked":  "POST /w HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
}

func TestACrowdedListenerClosesOnlyAfterTheLastPostThatHasCome(t *testing.T) {
	const posts = 5
	for _, secure := range []bool{false, true} {
		for way, post := range postsByWay {
			s := startEcho(t, true, secure, 0, func(l *Limits) { l.Kept = 0 })
			if secure && way == "long" { // its records would come one by one
				continue
			}
			p := s.dial()
			_, _ = io.WriteString(p, strings.Repeat(post, posts))
			var closes []bool
			for answer := p.answer(); answer != ""; answer = p.answer() {
				if strings.HasPrefix(answer, "200") {
					closes = append(closes, strings.HasPrefix(answer, "200 true"))
				}
			}
			if slices.Index(closes, true) != posts-1 {
				t.Errorf("%s, TLS %v: whether each answer closes: %v", way, secure, closes)
			}
			_ = p.Close()
		}
	}
}

func TestAStoppingListenerServesEachPostOfAConnection(t *testing.T) {
	const posts = 500
	s := startEcho(t, true, false, 0)
	p := s.dial()
	defer p.Close()
	_, _ = io.WriteString(p, strings.Repeat(postsByWay["net/http"], posts))
	go func() { _, _ = io.Copy(io.Discard, p) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	Drain(ctx, s.listener)
	if err := s.web.Shutdown(ctx); err != nil || s.served.Load() != posts {
		t.Errorf("%d were served, with error %v", s.served.Load(), err)
	}
}

func TestEachPostThatASenderLeftIsServedOrCounted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems may drop what a socket has received when it is reset")
	}
	const posts = 20
	for post, want := range map[string]struct{ served, counted int64 }{
		postOf("/w", "Connection: close\r\n", strings.Repeat("POST /", 100)): {1, posts - 1},
		plainPost + "GET /ping HTTP/1.1\r\nHost: a\r\n\r\n" + plainPost:      {3 * posts, 0},
	} {
		var unserved atomic.Int64
		left := make(chan struct{})
		s := startEcho(t, true, false, 0, func(l *Limits) {
			prepare := l.Express
			l.Express = func(r *http.Request) Service { <-left; return prepare(r) }
			l.Unserved = func(_ net.Addr, n int) { unserved.Add(int64(n)) }
		})
		p := s.dial()
		_, _ = io.WriteString(p, strings.Repeat(post, posts))
		_ = p.Close()
		close(left)
		for began := time.Now(); s.served.Load()+unserved.Load() < want.served+want.counted && time.Since(began) < 20*time.Second; {
			time.Sleep(time.Millisecond)
		}
		if s.served.Load() != want.served || unserved.Load() != want.counted {
			t.Errorf("%.90q: %d were served, and %d counted", post, s.served.Load(), unserved.Load())
		}
	}
}

func TestTheAlertThatClosesTLSEndsNoSilence(t *testing.T) {
	const quiet = 200 * time.Millisecond
	silences := make(chan time.Duration)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		silences <- 0
		<-r.Context().Done()
		silence, _ := Silence(r.Context())
		silences <- silence
	}))
	web.Listener = Limit(web.Config, web.Listener, roomy)
	web.StartTLS()
	defer web.Close()
	conn, err := tls.Dial("tcp", web.Listener.Addr().String(), web.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(conn, lastRequest)
	<-silences
	time.Sleep(quiet)
	_ = conn.Close()
	if silence := <-silences; silence < quiet {
		t.Errorf("the silence was %v", silence)
	}
}

func TestAParkedConnectionWithAnUnreadPostIsNotIdle(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems park no connection")
	}
	for name, end := range map[string]func(*direct){
		"evicted":   func(d *direct) { _ = evictor{d}.Close() },
		"timed out": func(d *direct) { d.checkTime(clock() + 2*time.Hour) },
	} {
		s := startEcho(t, true, false, time.Hour)
		p := s.fleet(2)[1]
		d, at := s.parkedEndOf(p)
		at.rounds.remove(at.fd) // as if the process had been paused since its last round
		_, _ = io.WriteString(p, plainPost)
		for !hasUnread(at.fd) {
			time.Sleep(time.Millisecond)
		}
		end(d)
		if d.stir(false); !strings.HasPrefix(p.answer(), "200") {
			t.Errorf("it was %s", name)
		}
	}
}

func (s *echoServer) parkedEndOf(p peer) (d *direct, at *parked) {
	f := s.listener.(*limited).front
	f.mu.Lock()
	for one := range f.conns {
		if one.base.remote.String() == p.LocalAddr().String() {
			d = one
		}
	}
	f.mu.Unlock()
	for ; at == nil; time.Sleep(time.Millisecond) {
		d.mu.Lock()
		at = d.parked
		d.mu.Unlock()
	}
	return d, at
}
