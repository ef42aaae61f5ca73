package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/socket"
	"github.com/shardline/shardline/internal/storage/home"
)

// startAsNode is start behind a node's listener, and with a backend that change may alter.
func startAsNode(t *testing.T, cfg Config, change func(*Backend)) *harness {
	s := &store{points: map[series.Series]map[int64]float64{}}
	cfg.Backend = Backend{Querier: s, Writer: writetest.Store(s.write), Seal: s.Seal, Groups: func() int { return 1 }}
	if change != nil {
		change(&cfg.Backend)
	}
	handler := New(cfg)
	server := httptest.NewUnstartedServer(handler)
	server.Listener = socket.Limit(server.Config, server.Listener, socket.Limits{Open: 100, Kept: 100, HeaderBytes: 1 << 20, Express: handler.Express, Unserved: handler.Unserved})
	server.Start()
	t.Cleanup(server.Close)
	return &harness{s, t, server.URL}
}

// vetting makes a backend store nothing, and fail as a function says.
func vetting(vet func() error) func(*Backend) {
	return func(b *Backend) {
		b.Writer = writetest.Store(func([]batch.Part) ([]batch.Outcome, error) { return nil, vet() })
	}
}

// begin sends a request's header, and returns the connection for its body.
func (h *harness) begin(path, client string, length int) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { _ = conn.Close() })
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nX-Shardline-Client: %s\r\nContent-Length: %d\r\n\r\n", path, client, length)
	return conn
}

func statusOn(conn net.Conn) string {
	line := make([]byte, len("HTTP/1.1 204"))
	_, _ = io.ReadFull(conn, line)
	return string(line[len("HTTP/1.1 "):])
}

func (h *harness) gauge(name string) (value float64) {
	_, text, _ := strings.Cut(h.do("GET /metrics", "").body, "\n"+name+" ")
	if _, err := fmt.Sscan(text, &value); err != nil {
		h.t.Fatal(name, err)
	}
	return value
}

func (h *harness) bodyBytes() float64 { return h.gauge("shardline_http_request_memory_bytes") }

func streamOf(points int, value float64) string {
	ts, vs := make([]int64, points), make([]float64, points)
	for i := range ts {
		ts[i], vs[i] = int64(i), value
	}
	var stream bytes.Buffer
	w := arrowio.NewWriter(&stream, arrowio.Header{})
	_ = w.WritePoints(series.Series{Name: "v"}, ts, vs)
	_ = w.Close()
	return stream.String()
}

func TestBulkWritesDoNotWaitForEachOther(t *testing.T) {
	const points, batchBytes = 60_000, 16 * 60_000
	stream := streamOf(points, 1)
	for name, clients := range map[string][]string{"one client": {"a", "a", "a", "a"}, "many": {"a", "b", "c", "d", "e", "f", "g", "h"}} {
		t.Run(name, func(t *testing.T) {
			// There is just room for the record batches, and all come before any is whole.
			h := startAsNode(t, Config{MemoryBytes: 8 << 20}, vetting(func() error { return nil }))
			var conns []net.Conn
			for _, client := range clients {
				conns = append(conns, h.begin("/api/v1/bulk", client, len(stream)))
				_, _ = io.WriteString(conns[len(conns)-1], stream[:4<<10])
			}
			eventually(t, "all have their batches", func() bool { return h.bodyBytes() >= float64(len(clients)*batchBytes) })
			var senders sync.WaitGroup
			for _, conn := range conns {
				senders.Go(func() { _, _ = io.WriteString(conn, stream[4<<10:]) })
			}
			senders.Wait()
			for _, conn := range conns {
				if status := statusOn(conn); status != "204" {
					t.Errorf("a stream got %s", status)
				}
			}
			eventually(t, "memory is returned", func() bool { return h.bodyBytes() == 0 })
		})
	}
}

func TestAClientThatWaitsAtItsOwnLimitCutsOffNobodyElse(t *testing.T) {
	h := startAsNode(t, Config{MemoryBytes: 8 << 20}, vetting(func() error { return nil }))
	stream, lines := streamOf(10_000, 1), strings.Repeat("m v=1 1\n", 40_000)
	site := h.begin("/api/v1/bulk", "site", len(stream))
	_, _ = io.WriteString(site, stream[:4<<10])
	eventually(t, "the stream has begun", func() bool { return h.bodyBytes() > 0 })
	time.Sleep(hurriedPatience)

	// Bodies that never end wait for memory. Whole ones would be refused before that, by the queue of writes.
	var flood sync.WaitGroup
	var conns []net.Conn
	var refused atomic.Bool
	for range 24 {
		conn := h.begin("/write", "flood", len(lines)+1)
		conns = append(conns, conn)
		flood.Go(func() {
			_, _ = io.WriteString(conn, lines)
			if statusOn(conn) == "503" {
				refused.Store(true)
			}
		})
	}
	eventually(t, "the flood reaches its half", refused.Load)
	for _, conn := range conns {
		_ = conn.Close()
	}
	flood.Wait()
	_, _ = io.WriteString(site, stream[4<<10:])
	if status := statusOn(site); status != "204" {
		t.Errorf("the slow stream got %s", status)
	}
}

var errFullHead = cluster.Errorf(cluster.Overloaded, "group 2 %s", home.BehindOnSeals)

func TestOnlyABulkWriteWaitsForASeal(t *testing.T) {
	var tries atomic.Int64
	h := startAsNode(t, Config{}, vetting(func() error {
		if tries.Add(1) <= 3 {
			return errFullHead
		}
		return nil
	}))
	h.want(h.do("POST /write", "m v=1 1"), 503, "overloaded")
	h.want(h.do("POST /api/v1/bulk", streamOf(10, 1)), 204)
}

func TestABulkWriteEndsWhenItsSenderHasLeft(t *testing.T) {
	var tried, over atomic.Bool
	h := startAsNode(t, Config{}, vetting(func() error {
		if tried.Store(true); over.Load() {
			return nil
		}
		return errFullHead
	}))
	defer over.Store(true)
	stream := streamOf(10, 1)
	conn := h.begin("/api/v1/bulk", "a", len(stream))
	_, _ = io.WriteString(conn, stream)
	eventually(t, "it waits for a seal", tried.Load)
	_ = conn.Close()
	eventually(t, "memory is returned", func() bool { return h.bodyBytes() == 0 })
}

func TestRefusingPointsEndsWithTheRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	in := &input{Reader: strings.NewReader(streamOf(10, math.NaN())), lease: lease{held: 1 << 20}}
	l := &loader{server: &server{}, allowed: func() error { return nil }, ctx: ctx, in: in, lease: &in.lease, waiting: make([]*load, 1)}
	if err := l.read(); err == nil || l.points > 0 {
		t.Errorf("it went through %d points, and ended with %v", l.points, err)
	}
}
