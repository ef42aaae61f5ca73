package api

import (
	"bufio"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/net/socket"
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

func TestAWriteThatFailsBeforeItsSenderCanLeaveIsCounted(t *testing.T) {
	s := newServer(Config{})
	s.route("/fails", "POST", writer, byStep, s.writing(func(context.Context, *response, *http.Request, *post) error { return errNoMemory }))
	server := httptest.NewUnstartedServer(Handler{s})
	server.Listener = socket.Limit(server.Config, server.Listener, socket.Limits{Open: 9, Kept: 9, HeaderBytes: 1 << 20})
	server.Start()
	defer server.Close()
	h := &harness{t: t, url: server.URL}
	conn := h.begin("/fails", "a", 1)
	time.Sleep(3 * write.CloseGrace)
	_, _ = io.WriteString(conn, "m")
	_ = conn.(*net.TCPConn).CloseWrite()
	if h.want(h.answerOn(conn), 503); s.Line.Stats().Dropped != 1 {
		t.Errorf("%d are counted", s.Line.Stats().Dropped)
	}
}

// Each holds a part of its client's share, and needs more than the others leave.
func TestWritesWhoseSendersLeftDoNotWaitForEachOthersMemory(t *testing.T) {
	const all = 100 << 20
	s, inputs := newServer(Config{MemoryBytes: all}), make([]*input, 3)
	for i := range inputs {
		departed := &post{Post: write.Post{Sender: write.Sender{Left: func() bool { return true }}}}
		inputs[i] = &input{lease: lease{server: s, post: departed}}
		if err := inputs[i].grow(t.Context(), all*15/100); err != nil {
			t.Fatal(err)
		}
	}
	var running sync.WaitGroup
	for _, in := range inputs {
		running.Go(func() {
			defer in.close()
			if err := in.grow(t.Context(), all*40/100); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
}

// stalledCluster hands over each trip, and lands none.
type stalledCluster struct {
	write.Cluster
	trips chan *write.Trip
}

func (c stalledCluster) Send(_ context.Context, trip *write.Trip) { c.trips <- trip }

func TestAWriteThatWasReadAtOnceIsOverdueThoughAnotherFollows(t *testing.T) {
	for way, header := range map[string]string{"express": "", "net/http": "Content-Encoding: identity\r\n"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			trips := make(chan *write.Trip, 2)
			h := startAsNode(t, Config{}, func(b *Backend) { b.Writer = stalledCluster{b.Writer, trips} })
			conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if header != "" { // the age of the request with which net/http got a connection is known anyway
				fmt.Fprint(conn, "GET /ping HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
			fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: 7\r\n\r\nm v=1 1", header)
			trip := <-trips
			time.Sleep(5 * time.Second) // Telegraf's timeout
			fmt.Fprint(conn, "POST /write")
			time.Sleep(50 * time.Millisecond)
			if !trip.Standing(0).Left {
				t.Error("its sender still seems to wait")
			}
			trip.Landed([]write.Landing{{}})
		})
	}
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

func TestTheTimeToHalfCloseCountsFromTheLastByte(t *testing.T) {
	h := startAsNode(t, Config{}, func(b *Backend) { b.Querier = patientQuerier{b.Querier, 100 * time.Millisecond} })
	eventually(t, "it is answered", func() bool { // a crowded host may show the close late
		conn := h.begin("/api/v1/chart", "a", len(anyChart))
		time.Sleep(2 * halfCloseGrace)
		_, _ = io.WriteString(conn, anyChart)
		_ = conn.(*net.TCPConn).CloseWrite()
		return h.answerOn(conn).status == 200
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

func TestALargeWriteWhoseSenderLeftOutlastsAFullLine(t *testing.T) {
	const points = 200_000
	var packed strings.Builder
	w := gzip.NewWriter(&packed)
	fmt.Fprint(w, linesOf(points))
	_ = w.Close()
	t.Run("plain", func(t *testing.T) { outlastFullLine(t, "identity", linesOf(points), points) })
	t.Run("gzip", func(t *testing.T) { outlastFullLine(t, "gzip", packed.String(), points) })
}

func outlastFullLine(t *testing.T, encoding, body string, points int) {
	line, mended := write.NewLine(sched.Real, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler)), make(chan struct{})
	h := startAsNode(t, Config{Line: line}, func(b *Backend) {
		store := b.Writer.(writetest.Store)
		b.Writer = writetest.Store(func(parts []batch.Part) ([]batch.Outcome, error) {
			<-mended
			return store(parts)
		})
	})
	var b batch.Builder
	b.AddColumn("", "earlier", []int64{1}, []float64{1}, 1)
	for range 20 {
		p := write.Parts(b.Split(1)).Post(write.Sender{Client: "127.0.0.1", Patient: true})
		p.Points, p.Answer = 50_000, func(error) {}
		line.Add(p)
	}
	eventually(t, "the line is full", func() bool { return line.Check("127.0.0.1", points) != nil })
	h.want(h.do("POST /write", linesOf(points)), 503, "overloaded")

	before := line.Stats().Bytes
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n%s", encoding, len(body), body[:len(body)-1])
	time.Sleep(3 * write.CloseGrace) // the line judges it before its close can come
	fmt.Fprint(conn, body[len(body)-1:])
	_ = conn.Close()
	eventually(t, "it has met the line", func() bool { return line.Stats().Bytes > before || line.Stats().Dropped > 0 })
	if close(mended); line.Stats().Dropped > 0 {
		t.Fatal("it was dropped")
	}
	eventually(t, "it is stored", func() bool { return h.count() == points+1 })
}

// A logger wakes, posts each of its readings without reading an answer, and closes.
func TestAllWritesThatASenderLeftOnAConnectionAreStored(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems may drop what a socket has received when it is reset")
	}
	const posts = 20
	for way, header := range map[string]string{"express": "", "net/http": "Content-Encoding: identity\r\n"} {
		t.Run(way, func(t *testing.T) {
			var stored atomic.Int64
			closed := make(chan struct{})
			h := startAsNode(t, Config{}, func(b *Backend) {
				b.Writer = writetest.Store(func([]batch.Part) ([]batch.Outcome, error) {
					<-closed
					stored.Add(1)
					return nil, nil
				})
			})
			conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			body := linesOf(30)
			post := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
			_, _ = fmt.Fprint(conn, strings.Repeat(post, posts))
			_ = conn.Close()
			close(closed)
			eventually(t, "all are stored", func() bool { return stored.Load() == posts })
		})
	}
}

func TestWritesThatAConnectionEndsBeforeAreCounted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems do not show a close behind unread bytes")
	}
	closed := make(chan struct{})
	h := startAsNode(t, Config{}, vetting(func() error { <-closed; return nil }))
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprint(conn, strings.Repeat("POST /write HTTP/1.0\r\nContent-Length: 7\r\n\r\nm v=1 1", 200))
	_ = conn.(*net.TCPConn).CloseWrite()
	defer conn.Close()
	close(closed)
	eventually(t, "they are counted", func() bool { return strings.Contains(h.do("GET /metrics", "").body, `{outcome="dropped"} 199`) })
}

// tables is a registry that can be out of reach.
type tables struct {
	down atomic.Bool

	mu                 sync.Mutex
	spaces             [registry.Spaces]registry.Table
	index, revocations uint64
}

func (r *tables) call(f func()) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down.Load() {
		return errNoLeader
	}
	f()
	return nil
}

func (r *tables) Put(_ context.Context, p *registry.Put) (out *registry.Outcome, err error) {
	err = r.call(func() { r.index++; out = new(r.spaces[p.Space].Apply(p, r.index)) })
	return out, err
}

func (r *tables) Scan(_ context.Context, space registry.Space, after uint64) (page *registry.Page, err error) {
	err = r.call(func() { page = r.spaces[space].Page(after) })
	return page, err
}

func (r *tables) Terms(context.Context) (terms registry.Terms, err error) {
	err = r.call(func() { terms.Revocations = r.revocations })
	return terms, err
}

func (*tables) SuspendedTo() uint64 { return 0 }

func (*tables) ResumeGrants(context.Context) error { return nil }

func (r *tables) AnnounceRevocation(context.Context) error {
	return r.call(func() { r.revocations++ })
}

// laterClock is a runtime whose calendar a test can move on.
type laterClock struct {
	sched.Runtime
	ahead atomic.Int64
}

func (c *laterClock) Wall() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

const ownToken = "a-token-of-the-node"

// tokenSite is a node that can always store, and an operator on another.
type tokenSite struct {
	*harness
	registry       tables
	clock          laterClock
	guard          *Guard
	operator, keys *accounts.Keyring
}

func startTokenSite(t *testing.T, cfg Config) *tokenSite {
	s := &tokenSite{guard: NewGuard(Tokens{Write: []string{ownToken}}, nil), clock: laterClock{Runtime: sched.Real}}
	s.operator, s.keys = accounts.NewKeyring(sched.Real, &s.registry, nil), accounts.NewKeyring(&s.clock, &s.registry, nil)
	cfg.Guard = s.guard
	s.harness = startAsNode(t, cfg, nil)
	return s
}

func (s *tokenSite) create(g access.Grant) string {
	token, err := s.operator.Create(s.t.Context(), &g)
	if err != nil {
		s.t.Fatal(err)
	}
	return token
}

func (s *tokenSite) leave(path, token, body string) {
	s.t.Helper()
	s.want(s.sendAndClose("POST "+path, "Authorization: Bearer "+token+"\r\n", body), 503)
}

func (s *tokenSite) awaitOutcomes(stored, dropped int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint(stored, " are stored and ", dropped, " dropped"), func() bool {
		metrics := s.do("GET /metrics?p="+ownToken, "").body
		return strings.Contains(metrics, fmt.Sprintf("outbox_writes_total{outcome=\"stored\"} %d\n", stored)) &&
			strings.Contains(metrics, fmt.Sprintf("outbox_writes_total{outcome=\"dropped\"} %d\n", dropped))
	})
}

func TestAWriteWhoseSenderLeftWaitsUntilItsTokenCanBeChecked(t *testing.T) {
	all, some := access.Grant{Write: []string{"v"}}, access.Grant{Write: []string{`{id="1"}`, `w{id="2"}`}}
	const mixed = "m,id=1 v=1,w=1 1\nm,id=2 v=1,w=1 1\nm,id=3 v=1,w=1 1\n"
	for name, c := range map[string]struct {
		grant           access.Grant
		path, body      string
		forged, revoked bool
		unjoined        bool
		points          int
	}{
		"small":            {grant: all, path: "/write", body: linesOf(3), points: 3},
		"large":            {grant: all, path: "/write", body: linesOf(10_000), points: 10_000},
		"read as it comes": {grant: all, path: "/write", body: linesOf(200_000), points: 200_000},
		"bulk":             {grant: all, path: "/api/v1/bulk", body: streamOf(10, 1), points: 10},
		"bulk in parts":    {grant: all, path: "/api/v1/bulk", body: streamOf(50_000, 1), points: 50_000},
		"node not joined":  {grant: all, path: "/write", body: linesOf(3), unjoined: true, points: 3},
		"partly in scope":  {grant: some, path: "/write", body: mixed, points: 3},
		"all or none":      {grant: some, path: "/api/v3/write_lp?accept_partial=false&precision=ns", body: mixed},
		"out of scope":     {grant: some, path: "/api/v1/bulk", body: streamOf(10, 1)},
		"only reads":       {grant: access.Grant{Read: []string{"v"}}, path: "/write", body: linesOf(3)},
		"forged":           {grant: all, path: "/write", body: linesOf(3), forged: true},
		"revoked":          {grant: all, path: "/write", body: linesOf(3), revoked: true},
		"expires later":    {grant: access.Grant{Admin: true, Expires: time.Now().Add(24 * time.Hour)}, path: "/write", body: linesOf(3), points: 3},
		"had expired":      {grant: access.Grant{Admin: true, Expires: time.Now().Add(-time.Hour)}, path: "/write", body: linesOf(3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTokenSite(t, Config{})
			c.grant.Name = "meter"
			token := s.create(c.grant)
			if !c.unjoined {
				s.guard.UseKeyring(s.keys)
			}
			if c.forged {
				token += "x"
			}
			if c.revoked { // the node's copy still has it
				if _, err := s.keys.Admit(t.Context(), token); err != nil || s.operator.Revoke(t.Context(), "meter") != nil {
					t.Fatal("it was not revoked", err)
				}
			}
			s.registry.down.Store(true)
			s.leave(c.path, token, c.body)
			if s.count() > 0 {
				t.Fatal("points were stored before their token was checked")
			}
			s.clock.ahead.Store(int64(48 * time.Hour))
			s.guard.UseKeyring(s.keys)
			s.registry.down.Store(false)
			s.awaitOutcomes(min(c.points, 1), 1-min(c.points, 1))
			if s.count() != c.points {
				t.Errorf("%d points are stored, want %d", s.count(), c.points)
			}
		})
	}
}

func TestForgedTokensDisplaceNoKeptWrite(t *testing.T) {
	const forged = 30
	s := startTokenSite(t, Config{Line: write.NewLine(sched.Real, 2, memory.Share{Most: 8 << 10}, slog.New(slog.DiscardHandler))})
	token := s.create(access.Grant{Name: "meter", Admin: true})
	s.guard.UseKeyring(s.keys)
	s.want(s.do("POST /write?p="+token, "m v=1 1"), 204)
	s.registry.down.Store(true)
	s.clock.ahead.Store(int64(time.Hour)) // which ends the lease
	s.leave("/write", token, "m v=1 2")
	s.want(s.do("POST /write?p="+token, "m v=1 3"), 503) // its sender has heard that
	for range forged {
		s.leave("/write", "slt_forged", "m v=1 4")
	}
	s.registry.down.Store(false)
	if s.awaitOutcomes(1, forged); s.count() != 2 {
		t.Errorf("%d points are stored, want 2", s.count())
	}
}
