package api

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"

	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/socket"
)

func TestExpressAnswersWritesAsTheHandlerDoes(t *testing.T) {
	zip := func(text string) string {
		var out bytes.Buffer
		w := gzip.NewWriter(&out)
		_, _ = w.Write([]byte(text))
		_ = w.Close()
		return out.String()
	}
	guard := NewGuard(Tokens{}, nil)
	var (
		ways  [2]*harness
		taken atomic.Int64
	)
	for i := range ways {
		s := &store{points: map[series.Series]map[int64]float64{}}
		handler := New(Config{Guard: guard, Backend: Backend{Writer: writetest.Store(s.write), Groups: func() int { return 4 }}})
		server, limits := httptest.NewUnstartedServer(handler), socket.Limits{Open: 100, Kept: 100, HeaderBytes: 1 << 20}
		limits.Express = func(r *http.Request) socket.Service {
			serve := handler.Express(r)
			return func(x socket.Exchange) bool { return i == 1 && serve != nil && serve(x) && taken.Add(1) > 0 }
		}
		server.Listener = socket.Limit(server.Config, server.Listener, limits)
		server.Start()
		t.Cleanup(server.Close)
		ways[i] = &harness{s, t, server.URL}
	}
	compare := func(status int, request, body string, headers ...string) {
		t.Helper()
		var got [2]string
		for i, h := range ways {
			r := h.do("POST "+request, body, append([]string{"Authorization", "Bearer w"}, headers...)...)
			h.want(r, status)
			r.header.Del("Date")
			got[i] = fmt.Sprint(r, h.count())
		}
		if got[0] != got[1] {
			t.Errorf("%s %q:\n got %s\nwant %s", request, body, got[1], got[0])
		}
	}
	guard.SetTokens(Tokens{Write: []string{"w"}})
	compare(204, "/write?db=a&precision=s", "m v=1 1")
	compare(204, "/write?db=a&precision=s", "m v=1,w=2 1")
	compare(400, "/write?db=a&precision=s", "m v=2,x=3 1\nbad")
	compare(204, "/api/v2/write?strings=skip", zip(`m v=1,s="a" 1`), "Content-Encoding", "gzip")
	compare(400, writePathV3+"?accept_partial=false", "m a=1 1\nbad")
	compare(204, "/write", "")
	const v2, symbols = "application/x-protobuf;proto=io.prometheus.write.v2.Request", "\x22\x00\x22\x08__name__\x22\x02up"
	const sample = "\x2a\x08\x0a\x02\x01\x02\x12\x02\x10\x05" // up=0 at 5 ms
	snap := func(text string) string { return string(snappy.Encode(nil, []byte(text))) }
	compare(204, "/api/v1/write", snap(symbols+sample), "Content-Type", v2)
	compare(204, "/api/v1/write", snap(symbols+sample+"\x2a\x84\x40\x0a\x02\x01\x02"+strings.Repeat("\x12\x00", 4096)+sample), "Content-Type", v2) // a glance misses those
	compare(400, "/api/v1/write", snap(symbols+sample))
	for _, h := range ways {
		h.mu.Lock()
		h.err = errNoLeader
		h.mu.Unlock()
	}
	compare(503, "/write", "m v=1 2")
	eventually(t, "all of those went by express", func() bool { return taken.Load() == 10 })

	guard.SetTokens(Tokens{Write: []string{"other"}})
	compare(401, "/write", "m v=1 3") // on the same connection, with the same head
	guard.SetTokens(Tokens{Write: []string{"w"}})
	compare(400, "/write", zip("m v=1 4")[1:], "Content-Encoding", "gzip")
}

// stayingPeer is a socket.Peer that passes on the status of its answer.
type stayingPeer chan int

func (p stayingPeer) Answer(status int, _, _ []byte, _ bool) { p <- status }
func (stayingPeer) HasLeft() bool                            { return false }
func (stayingPeer) Age() time.Duration                       { return 0 }
func (stayingPeer) Waited() time.Duration                    { return 0 }

// A connection that goes to net/http takes several times the memory and CPU time from then on.
func TestAnOverloadLeavesOnlyLargePostsToNetHTTP(t *testing.T) {
	s := &store{points: map[series.Series]map[int64]float64{}}
	handler := New(Config{Guard: NewGuard(Tokens{}, nil), Backend: Backend{Writer: writetest.Store(s.write), Groups: func() int { return 4 }}})
	release := make(chan struct{})
	defer close(release)
	slowToLook := func() bool { <-release; return false }
	handler.server.Line.Add(&write.Post{
		Sender: write.Sender{Left: slowToLook, Unchecked: &write.Unchecked{Err: errNoLeader}}, Bytes: 1 << 40, Answer: func(error) {},
	})
	for lines, small := range map[int]bool{3000: true, 30_000: false} {
		serve, peer := handler.Express(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/write", nil)), make(stayingPeer, 1)
		if taken := serve(socket.Exchange{Peer: peer, Body: bytes.Repeat([]byte("m v=1 1\n"), lines)}); taken != small || !handler.server.Line.Brims() {
			t.Errorf("a post of %d lines: taken is %v", lines, taken)
		}
	}
}
