package client

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

var power = Series{Name: "power", Labels: map[string]string{"turbine": "T7"}}

// fakeNode is healthy, and passes all other requests to its handler.
type fakeNode struct {
	*httptest.Server
	requests atomic.Int64
	paused   atomic.Bool
}

func newFakeNode(t *testing.T, handle http.HandlerFunc) *fakeNode {
	n, done := &fakeNode{}, make(chan struct{})
	n.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(clusterHeader, "ours")
		if r.URL.Path != "/health" {
			n.requests.Add(1)
		}
		if n.paused.Load() {
			<-done
		} else if r.URL.Path != "/health" {
			handle(w, r)
		}
	}))
	t.Cleanup(func() { close(done); n.Close() })
	return n
}

func connect(t *testing.T, cfg Config, nodes ...*fakeNode) *Client {
	t.Helper()
	for _, n := range nodes {
		cfg.URLs = append(cfg.URLs, n.URL)
	}
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func acknowledge(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

func refuseWith(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

func write(c *Client) error {
	_, err := c.Write(context.Background(), []byte("m f=1 1\n"), WriteOptions{})
	return err
}

func TestFailsOver(t *testing.T) {
	for name, damage := range map[string]func(*fakeNode){
		"dead":   func(n *fakeNode) { n.Close() },
		"paused": func(n *fakeNode) { n.paused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			bad, good := newFakeNode(t, acknowledge), newFakeNode(t, acknowledge)
			damage(bad)
			c := connect(t, Config{RetryFor: -1}, bad, good)
			for range 20 {
				if err := write(c); err != nil {
					t.Fatal(err)
				}
			}
			if got := bad.requests.Load(); got > 1 {
				t.Errorf("the bad node got %d requests; it should be avoided after the first", got)
			}
		})
	}
}

func TestGivesUpOnAPausedCluster(t *testing.T) {
	t.Parallel()
	n := newFakeNode(t, acknowledge)
	n.paused.Store(true)
	if err := write(connect(t, Config{RetryFor: -1}, n)); !errors.Is(err, ErrSilent) {
		t.Fatalf("got %v, want ErrSilent", err)
	}
}

// To a client that is short of CPU, every node seems paused.
func TestCallsDoNotMultiplyWhenAllNodesAreSilent(t *testing.T) {
	t.Parallel()
	nodes := make([]*fakeNode, 12)
	for i := range nodes {
		nodes[i] = newFakeNode(t, acknowledge)
		nodes[i].paused.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), probeTimeout/2)
	defer cancel()
	if _, err := connect(t, Config{Silence: 20 * time.Millisecond}, nodes...).Chart(ctx, &ChartRequest{}); err == nil {
		t.Fatal("a paused cluster answered")
	}
	var sent int64
	for _, n := range nodes {
		sent += n.requests.Load()
	}
	if sent > quickAttempts {
		t.Errorf("one call became %d requests", sent)
	}
}

func TestReachesTheOnlyNodeThatIsNotPaused(t *testing.T) {
	t.Parallel()
	nodes := make([]*fakeNode, quickAttempts+1)
	for i := range nodes {
		nodes[i] = newFakeNode(t, acknowledge)
		nodes[i].paused.Store(i > 0)
	}
	c := connect(t, Config{Silence: 20 * time.Millisecond}, nodes...)
	c.turn.Store(0) // the others come first
	c.nodes[0].open.Add(9)
	if err := write(c); err != nil {
		t.Fatal(err)
	}
}

// A cluster without a majority fails its health checks, and takes the whole timeout to name what is missing.
func TestWaitsForAnUnwellNodeToExplain(t *testing.T) {
	t.Parallel()
	n := &fakeNode{Server: httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/health" {
			time.Sleep(probeTimeout + time.Second)
		}
		refuseWith(503, `{"code":"unavailable","message":"m"}`)(w, r)
	}))}
	defer n.Close()
	if _, err := connect(t, Config{RetryFor: -1}, n).Chart(t.Context(), &ChartRequest{}); !errors.Is(err, Unavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestSlowHealthyNodeIsNotHedged(t *testing.T) {
	t.Parallel()
	slow := func(w http.ResponseWriter, r *http.Request) { time.Sleep(2 * time.Second); acknowledge(w, r) }
	a, b := newFakeNode(t, slow), newFakeNode(t, slow)
	if err := write(connect(t, Config{Silence: time.Second}, a, b)); err != nil {
		t.Fatal(err)
	}
	if got := a.requests.Load() + b.requests.Load(); got != 1 {
		t.Errorf("sent %d requests, want 1", got)
	}
}

func TestNodeWithOpenRequestsGetsFewer(t *testing.T) {
	a, b := newFakeNode(t, acknowledge), newFakeNode(t, acknowledge)
	c := connect(t, Config{}, a, b)
	c.nodes[0].open.Add(5)
	for range 400 {
		if err := write(c); err != nil {
			t.Fatal(err)
		}
	}
	// It keeps a quarter: the turns in which it is also the one drawn.
	if got := a.requests.Load(); got < 50 || got > 150 {
		t.Errorf("the busier node got %d of 400 requests", got)
	}
}

func TestOverloadedClusterIsAskedTwiceARound(t *testing.T) {
	var asked atomic.Int64
	nodes := make([]*fakeNode, 6)
	for i := range nodes {
		nodes[i] = newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
			asked.Add(1)
			refuseWith(http.StatusServiceUnavailable, `{"code":"overloaded","message":"busy"}`)(w, r)
		})
	}
	err := write(connect(t, Config{RetryFor: time.Nanosecond}, nodes...))
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != Overloaded || asked.Load() != 2 {
		t.Fatalf("got %v after %d requests, want overloaded after 2", err, asked.Load())
	}
}

func TestReadsTakeTurnsToRetryAnOverloadedCluster(t *testing.T) {
	var busy atomic.Bool
	busy.Store(true)
	var reads atomic.Int64
	n := newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		refuses := busy.Load()
		if r.URL.Path == "/read" {
			reads.Add(1)
		}
		if refuses {
			refuseWith(http.StatusServiceUnavailable, `{"code":"overloaded","message":"busy"}`)(w, r)
		}
	})
	withoutTurns := func(retryFor time.Duration) *Client {
		c := connect(t, Config{RetryFor: retryFor}, n)
		for range mostRetrying {
			c.retrying <- struct{}{}
		}
		return c
	}
	read := func(c *Client) error {
		_, err := c.do(t.Context(), &call{method: http.MethodGet, path: "/read", discards: true})
		return err
	}
	if err := read(withoutTurns(4 * firstBackoff)); !errors.Is(err, Overloaded) || reads.Load() != 1 {
		t.Errorf("a read that got no turn was sent %d times, and got %v", reads.Load(), err)
	}

	c, done := withoutTurns(time.Hour), make(chan error)
	go func() { done <- read(c) }()
	for reads.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	seen := n.requests.Load()
	go func() { done <- c.Seal(t.Context()) }()
	for n.requests.Load() < seen+2 {
		time.Sleep(time.Millisecond)
	}
	busy.Store(false)
	if err := <-done; err != nil || reads.Load() != 2 {
		t.Errorf("a write, which needs no turn, got %v, and the reads were sent %d times", err, reads.Load())
	}
	<-c.retrying
	if err := <-done; err != nil || len(c.retrying) != mostRetrying-1 || c.flights.Load() != 0 {
		t.Errorf("in its turn the read got %v, and left %d turns taken and %d calls in flight", err, len(c.retrying), c.flights.Load())
	}
}

func TestManyWaitingCallsLookLessOften(t *testing.T) {
	f := &flight{Client: connect(t, Config{Silence: 40 * time.Millisecond}, newFakeNode(t, acknowledge))}
	for calls, want := range map[int64]time.Duration{1: 10 * time.Millisecond, 5000: 500 * time.Millisecond} {
		f.flights.Store(calls)
		if got := f.untilLook(); got != want {
			t.Errorf("one of %d calls looks after %v, want %v", calls, got, want)
		}
	}
}

func TestSilenceFollowsTheRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	s, now := &silence{most: DefaultSilence}, time.Now()
	for _, step := range []struct {
		after, took time.Duration
		check       bool
		want        time.Duration
	}{
		{0, 5 * ms, false, 50 * ms},
		{0, 3 * time.Second, false, 50 * ms}, // a long query says nothing of the network
		{0, 60 * ms, true, 160 * ms},
		{slowHalfLife, 1 * ms, false, 100 * ms},
		{time.Hour, 70 * ms, false, 100 * ms},
		{0, time.Second, true, DefaultSilence},
	} {
		now = now.Add(step.after)
		s.saw(step.took, step.check, now)
		if s.limit() != step.want {
			t.Fatalf("after %+v the limit is %v", step, s.limit())
		}
	}
}

func TestRetriedWriteKeepsItsTimestamps(t *testing.T) {
	bodies := make(chan string, 3)
	n := newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
		if len(bodies) < cap(bodies) {
			refuseWith(503, `{"code":"unavailable","message":"later"}`)(w, r)
			return
		}
		w.Header().Set("X-Shardline-Replays", "2")
		acknowledge(w, r)
	})
	result, err := connect(t, Config{}, n).Write(t.Context(), []byte("# note\nm f=1 -5\nm f=12\r\n"), WriteOptions{})
	if err != nil || result.Replays != 2 {
		t.Fatalf("got %+v, %v", result, err)
	}
	first := <-bodies
	if !strings.HasPrefix(first, "# note\nm f=1 -5\nm f=12 1") || first != <-bodies || first != <-bodies {
		t.Errorf("the attempts differ, or are not stamped: %q", first)
	}
}

func TestRefusalsAreTypedAndFinal(t *testing.T) {
	for _, tc := range []struct {
		status   int
		body     string
		want     Error
		requests int64
	}{
		{422, `{"code":"over_budget","message":"m","needed_bytes":9,"limit_bytes":8}`, Error{Code: OverBudget, NeededBytes: 9, LimitBytes: 8}, 1},
		{410, `{"code":"snapshot_expired","message":"m"}`, Error{Code: SnapshotExpired}, 1},
		{401, "m\n", Error{}, 1},
		{503, `{"code":"unavailable","message":"m","unreachable":[{"series":"a","start":1,"end":2}]}`, Error{Code: Unavailable, Unreachable: []Unreachable{{"a", 1, 2}}}, 2},
	} {
		n := newFakeNode(t, refuseWith(tc.status, tc.body))
		_, err := connect(t, Config{}, n, n, n).Chart(t.Context(), &ChartRequest{})
		tc.want.Status, tc.want.Message = tc.status, "m"
		if got, _ := errors.AsType[*Error](err); !reflect.DeepEqual(got, &tc.want) || !errors.Is(err, tc.want.Code) {
			t.Errorf("got %#v, want %#v", err, tc.want)
		}
		if got := n.requests.Load(); got != tc.requests {
			t.Errorf("status %d: %d requests, want %d", tc.status, got, tc.requests)
		}
	}
}

func TestOnly204AcknowledgesAWrite(t *testing.T) {
	if err := write(connect(t, Config{}, newFakeNode(t, refuseWith(200, "<html>")))); err == nil {
		t.Fatal("a web page passed for an acknowledgement")
	}
}

func TestTokenAndCA(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer secret" {
			acknowledge(w, r)
		}
	}))
	defer server.Close()
	cfg := Config{URLs: []string{server.URL}, Token: "secret"}
	if err := write(connect(t, cfg)); err == nil {
		t.Error("an unknown authority was trusted")
	}
	cfg.CAFile = filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(cfg.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := write(connect(t, cfg)); err != nil {
		t.Error(err)
	}
}

func TestChartDecodesArrow(t *testing.T) {
	other := Series{Name: "wind", Labels: map[string]string{}}
	n := newFakeNode(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Shardline-Rounds", "3")
		w.Header().Set("Content-Type", arrowio.ContentType)
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", Start: -1, End: 9, Chart: true, Gaps: true})
		_ = out.WriteLine(&chart.Line{Series: power.canonical(), RawPoints: 7, T: []int64{1, 8}, V: []float64{0.5, 2}, Gaps: []chart.Gap{{BeforeT: 2, AfterT: 8, BeforeV: 1, AfterV: 2}}})
		_ = out.WriteLine(&chart.Line{Series: other.canonical(), RawPoints: 1, T: []int64{3}, V: []float64{4}})
		_ = out.Close()
	})
	got, err := connect(t, Config{}, n).Chart(t.Context(), &ChartRequest{Arrow: true})
	if err != nil {
		t.Fatal(err)
	}
	want := []Line{
		{power, 7, []int64{1, 8}, []float64{0.5, 2}, []Gap{{[2]int64{2, 8}, [2]float64{1, 2}}}, nil, nil},
		{other, 1, []int64{3}, []float64{4}, nil, nil, nil},
	}
	if !reflect.DeepEqual(got.Lines, want) || got.Snapshot != "s" || got.Start != -1 || got.Cost.Rounds != 3 {
		t.Errorf("got %+v", got)
	}
}

// breakingExport sends the points 0 to 9, but its kth answer breaks off after limit(k) of them.
func breakingExport(t *testing.T, limit func(k int64) int64) *fakeNode {
	var answers atomic.Int64
	return newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		k := answers.Add(1)
		if body, _ := io.ReadAll(r.Body); k > 1 && !strings.Contains(string(body), `"start":-5,"end":50,"snapshot":"s"`) {
			t.Errorf("resumed with %s", body)
		}
		out := arrowio.NewWriter(w, arrowio.Header{Snapshot: "s", Start: -5, End: 50})
		for i := range min(limit(k), 10) {
			_ = out.WritePoints(power.canonical(), []int64{i}, []float64{0})
			_ = out.Flush()
		}
		if limit(k) > 10 {
			_ = out.Close()
		}
	})
}

func drain(t *testing.T, n *fakeNode) (times []int64, err error) {
	e, err := connect(t, Config{}, n).Export(t.Context(), Scope{Start: "now-1h"})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	for {
		p, err := e.Next()
		if err != nil {
			return times, err
		}
		times = append(times, p.T...)
	}
}

func TestExportResumesWithoutRepeats(t *testing.T) {
	times, err := drain(t, breakingExport(t, func(k int64) int64 { return 2 * k }))
	if !errors.Is(err, io.EOF) || !slices.Equal(times, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}) {
		t.Errorf("got %v, %v", times, err)
	}
}

func TestBrokenExportNeverEndsCleanly(t *testing.T) {
	if times, err := drain(t, breakingExport(t, func(int64) int64 { return 4 })); errors.Is(err, io.EOF) || len(times) != 4 {
		t.Errorf("got %v, %v", times, err)
	}
}

func TestBulkWriterLetsTheEarlierPointWin(t *testing.T) {
	var mu sync.Mutex
	stored := map[int64]float64{}
	n := newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		in, _ := arrowio.NewReader(r.Body)
		row, _ := in.Next()
		if row.V[0] == 1 {
			time.Sleep(100 * time.Millisecond) // invites the later request to overtake
		}
		mu.Lock()
		defer mu.Unlock()
		if _, taken := stored[row.T[0]]; taken {
			refuseWith(400, `{"code":"refused_points","message":"m","refused_count":1,"refused":[{"line":1,"reason":"conflict"}]}`)(w, r)
			return
		}
		stored[row.T[0]] = row.V[0]
		acknowledge(w, r)
	})
	w := connect(t, Config{}, n).NewBulkWriter(t.Context(), BulkOptions{BatchPoints: 1})
	if err := w.Add(power, []int64{5, math.MinInt64, 5}, []float64{1, 2, 3}); err != nil {
		t.Fatal(err)
	}
	_, err := w.Close()
	if e, _ := errors.AsType[*Error](err); e == nil || e.RefusedCount != 1 || stored[5] != 1 || len(stored) != 2 {
		t.Errorf("stored %v, with error %v", stored, err)
	}
}

func BenchmarkDecodeDashboard(b *testing.B) {
	line := chart.Line{Series: power.canonical()}
	for i := range int64(1500) {
		line.T, line.V = append(line.T, 1700000000e9+i*57e9), append(line.V, float64(i*7919%10000)/100)
	}
	var stream bytes.Buffer
	out := arrowio.NewWriter(&stream, arrowio.Header{Chart: true})
	for range 200 {
		_ = out.WriteLine(&line)
	}
	_ = out.Close()
	var encoder compact.Encoder
	packed := encoder.AppendHeader(nil, &chart.Basis{}, 200)
	for range 200 {
		packed = encoder.AppendLine(packed, &line)
	}
	text, _ := json.Marshal(Chart{Lines: slices.Repeat([]Line{{Series: power, T: line.T, V: line.V}}, 200)})
	for name, decode := range map[string]func(*Chart) error{
		"arrow":   func(c *Chart) error { return c.decodeArrow(bytes.NewBuffer(stream.Bytes())) },
		"compact": func(c *Chart) error { return c.decodeCompact(packed) },
		"json":    func(c *Chart) error { return json.Unmarshal(text, c) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var c Chart
				if err := decode(&c); err != nil {
					b.Fatal(err)
				}
				c.Release()
			}
		})
	}
}

func TestNeighboursInALongListDoNotTakeTurnsTogether(t *testing.T) {
	var urls []string
	for i := range 1000 {
		urls = append(urls, fmt.Sprintf("http://machine%02d:%d", i/20, 8000+i%20))
	}
	c, err := New(Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	machines := map[string]bool{}
	for range 100 {
		machines[c.pick(c.nodes, func(*node) bool { return false }).url[:len("http://machine00")]] = true
	}
	if len(machines) < 15 { // in order it is 6, and shuffled about 44
		t.Errorf("100 requests went to %d machines", len(machines))
	}
}
