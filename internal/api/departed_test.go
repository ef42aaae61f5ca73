package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// failing makes a backend's writes fail until it is mended. With no error, the node has not joined until then.
func failing(err error, mended *atomic.Bool) func(*Backend) {
	return func(b *Backend) {
		store := b.Writer.(writetest.Store)
		b.Writer = writetest.Store(func(parts []batch.Part) ([]batch.Outcome, error) {
			if !mended.Load() {
				return nil, err
			}
			return store(parts)
		})
		b.Groups = func() int {
			if err == nil && !mended.Load() {
				return 0
			}
			return 3
		}
	}
}

var errNoLeader = cluster.Errorf(cluster.Unavailable, "no leader")

// sendAndClose closes only its sending half, so that it can tell when the node is done with the request.
func (h *harness) sendAndClose(request, header, body string) reply {
	h.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		h.t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", request, header, len(body), body)
	_ = conn.(*net.TCPConn).CloseWrite()
	return h.answerOn(conn)
}

func (h *harness) answerOn(conn net.Conn) reply {
	h.t.Helper()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		h.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Header, string(text), err}
}

func (s *store) count() (points int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, line := range s.points {
		points += len(line)
	}
	return points
}

func linesOf(points int) string {
	var text strings.Builder
	for i := range points {
		fmt.Fprintf(&text, "m,id=%d v=1 %d\n", i%7, i)
	}
	return text.String()
}

func TestAWriteWhoseSenderLeftIsStoredWhateverRefusedIt(t *testing.T) {
	for _, c := range []struct {
		fault      error
		path, body string
		points     int
	}{
		{write.ErrOverloaded, "/write", linesOf(1), 1},
		{write.ErrOverloaded, "/write", linesOf(200_000), 200_000}, // it is parsed as it comes
		{write.ErrOverloaded, "/write", linesOf(5000), 5000},
		{errNoLeader, "/write", linesOf(10), 10},
		{nil, "/write", linesOf(10), 10},
		{errNoLeader, "/api/v1/bulk", streamOf(10, 1), 10},
		{errFullHead, "/api/v1/bulk", streamOf(10, 1), 10},
	} {
		t.Run(fmt.Sprint(c.fault, c.path, c.points), func(t *testing.T) {
			var mended atomic.Bool
			h := startAsNode(t, Config{}, failing(c.fault, &mended))
			h.want(h.sendAndClose("POST "+c.path, "", c.body), 503)
			mended.Store(true)
			eventually(t, "it is counted as stored", func() bool {
				return strings.Contains(h.do("GET /metrics", "").body, `shardline_outbox_writes_total{outcome="stored"} 1`)
			})
			if h.count() != c.points {
				t.Errorf("%d points are stored, want %d", h.count(), c.points)
			}
		})
	}
}

func TestOnlyWritesThatNobodyWillRepeatAreKept(t *testing.T) {
	h := startAsNode(t, Config{}, failing(errNoLeader, new(atomic.Bool)))
	h.want(h.do("POST /write", linesOf(1)), 503)
	h.want(h.sendAndClose("POST /write", "X-Shardline-Awaited: 1\r\n", linesOf(1)), 503)
	h.want(h.do("GET /metrics", ""), 200, "shardline_outbox_bytes 0", `{outcome="dropped"} 0`, `writes_total{outcome="stored"} 0`)
}

func TestAWriteThatCannotBeKeptIsCounted(t *testing.T) {
	h := startAsNode(t, Config{Line: write.NewLine(sched.Real, 2, memory.Share{Most: 1 << 10}, slog.New(slog.DiscardHandler))}, failing(errNoLeader, new(atomic.Bool)))
	h.want(h.sendAndClose("POST /write", "", linesOf(10_000)), 503)
	h.want(h.do("GET /metrics", ""), 200, `shardline_outbox_writes_total{outcome="dropped"} 1`)
}

// patientQuerier takes some time for a chart, and fails if that is called off.
type patientQuerier struct {
	Querier
	takes time.Duration
}

func (q patientQuerier) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	select {
	case <-ctx.Done():
		return nil, cluster.Errorf(cluster.Unavailable, "%v", ctx.Err())
	case <-time.After(q.takes):
		return q.Querier.Chart(ctx, req)
	}
}

const anyChart = `{"series":["v"],"start":0,"end":9}`

func TestAHalfClosedQueryIsAnswered(t *testing.T) {
	h := startAsNode(t, Config{}, func(b *Backend) { b.Querier = patientQuerier{b.Querier, 100 * time.Millisecond} })
	eventually(t, "it is answered", func() bool {
		r := h.sendAndClose("POST /api/v1/chart", "", anyChart)
		if r.status != 200 { // a crowded host may show the close late
			h.want(r, 400, "closed its half")
		}
		return r.status == 200
	})
}

func TestAQueryThatIsGivenUpEndsAndBlamesNoNode(t *testing.T) {
	h := startAsNode(t, Config{}, func(b *Backend) { b.Querier = patientQuerier{b.Querier, time.Hour} })
	conn := h.begin("/api/v1/chart", "a", len(anyChart))
	_, _ = io.WriteString(conn, anyChart)
	time.Sleep(2 * halfCloseGrace)
	_ = conn.(*net.TCPConn).CloseWrite()
	h.want(h.answerOn(conn), 400, "closed its half")
	eventually(t, "it counts as abandoned", func() bool { return strings.Contains(h.do("GET /metrics", "").body, `status="499"} 1`) })
}

func TestAVerbosePingHasABody(t *testing.T) {
	h := start(t, Config{Version: "1.2"})
	h.want(h.do("GET /ping?verbose=true", ""), 200, `{"version":"1.2"}`)
	h.want(h.do("GET /ping?verbose=false", ""), 204)
}
