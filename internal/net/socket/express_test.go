package socket

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// echoServer describes each request to its sender, in the same words by either way.
type echoServer struct {
	tb       testing.TB
	listener net.Listener
	web      *http.Server
	client   *tls.Config // or nil

	express, served atomic.Int64
}

func describe(r *http.Request, body []byte) []byte {
	header := r.Header.Clone()
	header.Del("Content-Length")
	text := fmt.Sprintln(r.Method, r.URL, r.Host, header, r.TLS != nil, len(body), crc32.ChecksumIEEE(body))
	if r.URL.Path == "/long" {
		text += strings.Repeat("x", 8<<20)
	}
	return []byte(text)
}

func startEcho(tb testing.TB, express, secure bool, idle time.Duration, changes ...func(*Limits)) *echoServer {
	s := &echoServer{tb: tb, web: &http.Server{ReadHeaderTimeout: time.Minute, IdleTimeout: idle, ErrorLog: log.New(io.Discard, "", 0)}}
	s.web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if s.served.Add(1); err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = w.Write(describe(r, body))
	})
	limits := Limits{Open: 1000, Kept: 1000, HeaderBytes: 8 << 20, Cores: 2}
	if secure {
		model := httptest.NewTLSServer(nil)
		defer model.Close()
		limits.TLS, s.client = model.TLS, model.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		s.client.ServerName = "127.0.0.1"
	}
	if express {
		limits.Express = s.prepare
	}
	for _, change := range changes {
		change(&limits)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	s.listener = Limit(s.web, l, limits)
	if l = s.listener; secure && !express {
		l = tls.NewListener(l, limits.TLS)
	}
	go func() { _ = s.web.Serve(l) }()
	tb.Cleanup(func() { _ = s.web.Close() })
	return s
}

func (s *echoServer) prepare(r *http.Request) Service {
	return func(x Exchange) bool {
		if string(x.Body) == "decline" {
			return false
		}
		s.express.Add(1)
		s.served.Add(1)
		text := describe(r, x.Body)
		go x.Answer(http.StatusOK, fmt.Appendf(nil, "Content-Length: %d\r\n", len(text)), text, true)
		return true
	}
}

type peer struct {
	net.Conn
	answers *bufio.Reader
}

func (s *echoServer) dial() peer {
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		s.tb.Fatal(err)
	}
	if s.client != nil {
		conn = tls.Client(conn, s.client)
	}
	return peerOn(conn)
}

func peerOn(conn net.Conn) peer { return peer{conn, bufio.NewReader(conn)} }

func postOf(path, header, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
}

var plainPost = postOf("/w?db=a", "", "m v=1")

// answer returns an empty text at the connection's end.
func (p peer) answer() string {
	r, err := http.ReadResponse(p.answers, nil)
	if err != nil {
		return ""
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return fmt.Sprintf("%d %v %d %.400s", r.StatusCode, r.Close, len(text), text)
}

// converse sends some pieces with pauses between them, and returns all answers.
func (p peer) converse(pause time.Duration, pieces ...string) (answers []string) {
	defer p.Close()
	go func() {
		for _, piece := range pieces {
			_, _ = io.WriteString(p, piece)
			time.Sleep(pause)
		}
		_ = p.Conn.(interface{ CloseWrite() error }).CloseWrite()
	}()
	for answer := p.answer(); answer != ""; answer = p.answer() {
		answers = append(answers, answer)
	}
	return answers
}

// fleet returns connections that have each had a post answered, and that are parked where that is possible.
func (s *echoServer) fleet(size int) (peers []peer) {
	for range crowd + size {
		p := s.dial()
		s.tb.Cleanup(func() { _ = p.Close() })
		_, _ = io.WriteString(p, plainPost)
		p.answer()
		peers = append(peers, p)
	}
	for deadline := time.Now().Add(time.Minute); s.express.Load() > 0 && runtime.GOOS == "linux" && s.parked() < size; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.tb.Fatalf("%d of %d are parked", s.parked(), size)
		}
	}
	return peers[crowd:]
}

func (s *echoServer) parked() (count int) {
	f := s.listener.(*limited).front
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.rounds {
		count += int(r.count.Load())
	}
	return count
}

var conversations = [][]string{
	{plainPost, postOf("/w?db=a", "", "a longer body"), postOf("/w?db=b", "", ""), plainPost},
	{plainPost + "\r\n", plainPost, "\r", "\n" + plainPost + "\r\n\r\n", "GET / HTTP/1.1\r\nHost: a\r\n\r\n"},
	{plainPost + "\r\n\r\n\r\n" + plainPost},
	{plainPost + plainPost + plainPost[:9], plainPost[9:]},
	{plainPost[:3], plainPost[3:45], plainPost[45 : len(plainPost)-1], plainPost[len(plainPost)-1:]},
	{plainPost[:len(plainPost)-1]},
	{plainPost[:20]},
	{postOf("/w", "", strings.Repeat("a", expressBody)), postOf("/w", "", strings.Repeat("b", expressBody+1)), plainPost},
	{postOf("/w", "", strings.Repeat("c", 1<<20)), plainPost},
	{postOf("/w", "", "decline") + plainPost, plainPost},
	{postOf("/long", "", ""), plainPost},
	{postOf("/w", "Connection: close\r\n", "a")},
	{postOf("/w", "Expect: 100-continue\r\n", "a"), plainPost},
	{postOf("/w", "Transfer-Encoding: chunked\r\n", "1\r\na\r\n0\r\n\r\n"), plainPost},
	{postOf("/w", "Content-Length: 1\r\n", "a"), postOf("/w", "Content-Length: 1\r\n", "ab")},
	{postOf("/w", "X-Content-Length: 1\r\nY: a\r\n Content-Length: 1\r\n", "ab")},
	{postOf("/w", "Host: b\r\n", "a")},
	{postOf("/w", "A B: c\r\n", "a")},
	{postOf("/w", "Long: "+strings.Repeat("a", expressHead)+"\r\n", "a")},
	{"POST /w HTTP/1.1\r\nContent-Length: 1\r\n\r\na"},
	{"POST /w HTTP/1.0\r\nHost: a\r\nContent-Length: 1\r\n\r\na"},
	{"POST /w HTTP/1.1\nHost: a\ncontent-length:01 \n\na", "POST /w HTTP/1.1\nHost: a\ncontent-length:+1 \n\na"},
	{"POST /w HTTP/1.1\r\nHost: a\r\n\r\n", plainPost},
}

func TestExpressAnswersAsNetHTTPDoes(t *testing.T) {
	for _, secure := range []bool{false, true} {
		plain, express := startEcho(t, false, secure, 0), startEcho(t, true, secure, 0)
		wanted, parked := plain.fleet(len(conversations)), express.fleet(len(conversations))
		before := express.express.Load()
		var all sync.WaitGroup
		for i, pieces := range conversations {
			for _, pair := range [][2]peer{{wanted[i], parked[i]}, {plain.dial(), express.dial()}} {
				all.Go(func() {
					const pause = 40 * time.Millisecond
					if want, got := pair[0].converse(pause, pieces...), pair[1].converse(pause, pieces...); !slices.Equal(got, want) {
						t.Errorf("TLS %v, %.100q:\n got %q\nwant %q", secure, pieces, got, want)
					}
				})
			}
		}
		if all.Wait(); express.express.Load() < before+20 {
			t.Errorf("only %d requests went by express", express.express.Load()-before)
		}
	}
}

// FuzzExpress sends little, since a server that closes with bytes unread may lose its last answer.
func FuzzExpress(f *testing.F) {
	const most = 3000
	for _, pieces := range conversations {
		if stream := strings.Join(pieces, ""); len(stream) <= most {
			f.Add(stream)
		}
	}
	plain, express := startEcho(f, false, false, 0), startEcho(f, true, false, 0)
	f.Fuzz(func(t *testing.T, stream string) {
		if len(stream) > most {
			return
		}
		if want, got := plain.dial().converse(0, stream), express.dial().converse(0, stream); !slices.Equal(got, want) {
			t.Errorf("got %q\nwant %q", got, want)
		}
	})
}

func TestASlowSenderOnAParkedConnectionIsLeftToNetHTTP(t *testing.T) {
	t.Parallel()
	s := startEcho(t, true, false, 0)
	p := s.fleet(1)[0]
	_, _ = io.WriteString(p, plainPost[:len(plainPost)-1])
	f := s.listener.(*limited).front
	for has := true; has; time.Sleep(10 * time.Millisecond) {
		f.mu.Lock()
		has = len(f.conns) > crowd
		f.mu.Unlock()
	}
	if got := p.converse(0, "1"); len(got) != 1 || !strings.HasPrefix(got[0], "200") {
		t.Errorf("it got %q", got)
	}
}

func TestAParkedConnectionEndsWhenItIsIdle(t *testing.T) {
	t.Parallel()
	s := startEcho(t, true, false, 3*time.Second)
	if got := s.fleet(1)[0].answer(); got != "" {
		t.Errorf("it got %q", got)
	}
}

func TestAStoppingListenerServesWhatParkedSendersLeftBehind(t *testing.T) {
	for _, secure := range []bool{false, true} {
		s := startEcho(t, true, secure, 0)
		peers := s.fleet(100)
		before := s.served.Load()
		for i, p := range peers {
			_, _ = io.WriteString(p, postOf("/w", "", []string{"take", "decline"}[i%2]))
			_ = p.Close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		Drain(ctx, s.listener)
		err := s.web.Shutdown(ctx)
		if served := s.served.Load() - before; err != nil || ctx.Err() != nil || served != 100 {
			t.Errorf("TLS %v: %d were served, with error %v", secure, served, err)
		}
		cancel()
		if l := s.listener.(*limited); s.parked() > 0 || l.front.buffered.Load() != 0 {
			t.Errorf("%d are still parked, and %d bytes are held", s.parked(), l.front.buffered.Load())
		}
	}
}
