package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// faulty is a Writer that fails at one step, once the sender has left, until it is mended.
type faulty struct {
	Writer
	step   string
	mended *atomic.Bool
}

func (f faulty) fail(step string, from write.Sender, err error) error {
	if step != f.step || f.mended.Load() {
		return nil
	}
	for step != "check" && !from.Left() { // a close comes only after the body
		time.Sleep(time.Millisecond)
	}
	return err
}

func (f faulty) Check(from write.Sender) error { return f.fail("check", from, write.ErrOverloaded) }

func (f faulty) Enter(_ context.Context, from *write.Sender) error {
	return f.fail("enter", *from, write.ErrOverloaded)
}

func (f faulty) Write(ctx context.Context, from write.Sender, parts []batch.Part) ([]batch.Outcome, error) {
	if err := f.fail("write", from, cluster.Errorf(cluster.Unavailable, "no leader")); err != nil {
		return nil, err
	}
	if err := f.fail("seal", from, errFullHead); err != nil {
		return nil, err
	}
	return f.Writer.Write(ctx, from, parts)
}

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
		step, path, body string
		points           int
	}{
		{"check", "/write", linesOf(1), 1},
		{"check", "/write", linesOf(100_000), 100_000}, // its close is behind more than a socket holds
		{"enter", "/write", linesOf(5000), 5000},
		{"write", "/write", linesOf(10), 10},
		{"join", "/write", linesOf(10), 10},
		{"write", "/api/v1/bulk", streamOf(10, 1), 10},
		{"seal", "/api/v1/bulk", streamOf(10, 1), 10},
	} {
		t.Run(fmt.Sprint(c.step, c.path, c.points), func(t *testing.T) {
			var mended atomic.Bool
			h := startAsNode(t, Config{}, func(b *Backend) {
				b.Writer = faulty{b.Writer, c.step, &mended}
				b.Groups = func() int {
					if c.step == "join" && !mended.Load() {
						return 0
					}
					return 3
				}
			})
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

func TestOnlyWritesThatNobodyWillRepeatGoToTheOutbox(t *testing.T) {
	h := startAsNode(t, Config{}, func(b *Backend) { b.Writer = faulty{b.Writer, "check", new(atomic.Bool)} })
	h.want(h.do("POST /write", linesOf(1)), 503)
	h.want(h.sendAndClose("POST /write", "X-Shardline-Awaited: 1\r\n", linesOf(1)), 503)
	h.want(h.do("GET /metrics", ""), 200, "shardline_outbox_bytes 0", `{outcome="dropped"} 0`, `writes_total{outcome="stored"} 0`)
}

func TestAWriteThatCannotBeKeptIsCounted(t *testing.T) {
	h := startAsNode(t, Config{MemoryBytes: 1 << 20}, func(b *Backend) { b.Writer = faulty{b.Writer, "check", new(atomic.Bool)} })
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
