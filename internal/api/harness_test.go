package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// store is a backend in memory. Its charts hold every point, and it finds times before -1000 too old.
type store struct {
	mu      sync.Mutex
	points  map[series.Series]map[int64]float64
	err     error // fails every call, and an export after its last point
	request *chart.Request
	writes  int
	groups  atomic.Int64
	answers atomic.Int64 // not yet released
}

func (s *store) write(parts []batch.Part) ([]batch.Outcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes++
	outcomes := make([]batch.Outcome, len(parts))
	var r batch.Reader
	for i, part := range parts {
		for r.Reset(part.Data); r.Next(); {
			key := series.Series{Name: string(r.Name), Device: string(r.Device)}
			if s.points[key] == nil {
				s.points[key] = map[int64]float64{}
			}
			for k, t := range r.T {
				switch old, taken := s.points[key][t]; {
				case t < -1000:
					outcomes[i].TooOld = append(outcomes[i].TooOld, r.Ordinal+uint32(k))
				case !taken:
					s.points[key][t] = r.V[k]
				case math.Float64bits(old) == math.Float64bits(r.V[k]):
					outcomes[i].Replays++
				default:
					outcomes[i].Conflicts = append(outcomes[i].Conflicts, r.Ordinal+uint32(k))
				}
			}
		}
	}
	return outcomes, s.err
}

func (s *store) Seal(context.Context) error { return s.err }

func (s *store) lines(scope *chart.Scope) (lines []chart.Line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range slices.SortedFunc(maps.Keys(s.points), series.Compare) {
		if !slices.Contains(scope.Exact, key) && !slices.ContainsFunc(scope.Selectors, func(text string) bool {
			sel, _ := selector.Parse(text)
			return sel.Matches(key)
		}) {
			continue
		}
		line := chart.Line{Series: key, RawPoints: int64(len(s.points[key])), T: slices.Sorted(maps.Keys(s.points[key]))}
		for _, t := range line.T {
			line.V = append(line.V, s.points[key][t])
		}
		lines = append(lines, line)
	}
	return lines
}

func (s *store) Chart(_ context.Context, req *chart.Request) (*chart.Answer, error) {
	s.request = req
	if s.err != nil {
		return nil, s.err
	}
	s.answers.Add(1)
	return &chart.Answer{
		Snapshot: "snap", Start: req.Start, End: req.End, Lines: s.lines(&req.Scope), Release: func() { s.answers.Add(-1) },
	}, nil
}

func (s *store) List(_ context.Context, scope *chart.Scope, limit int) (*chart.Listing, error) {
	var found []series.Series
	for _, line := range s.lines(scope) {
		found = append(found, line.Series)
	}
	found = scope.Reduce.Apply(nil, found)
	if s.err != nil {
		return nil, s.err
	}
	s.answers.Add(1)
	return &chart.Listing{Snapshot: "snap", Series: found[:min(len(found), limit)], Release: func() { s.answers.Add(-1) }}, nil
}

func (s *store) Renew(context.Context, *chart.Scope) error { return s.err }

func (s *store) Export(_ context.Context, scope *chart.Scope, begin func(string) error,
	emit func(series.Series, []int64, []float64) error,
) error {
	err := begin("snap")
	for _, line := range s.lines(scope) {
		if err == nil {
			err = emit(line.Series, line.T, line.V)
		}
	}
	return errors.Join(err, s.err)
}

// fill gives a series n points.
func (s *store) fill(name string, n int) {
	points := make(map[int64]float64, n)
	for i := range n {
		points[1.7e18+int64(i)] = math.Sqrt(float64(i))
	}
	s.points[series.Series{Name: name}] = points
}

type harness struct {
	*store
	t   *testing.T
	url string
}

func start(t *testing.T, cfg Config) *harness {
	s := &store{points: map[series.Series]map[int64]float64{}}
	s.groups.Store(4)
	check := func(context.Context) error { return s.err }
	cfg.Backend = Backend{Querier: s, Writer: writetest.Store(s.write), Seal: s.Seal, Groups: func() int { return int(s.groups.Load()) }, Health: check, Ready: check}
	cfg.Strings = cmp.Or(cfg.Strings, "refuse")
	server := httptest.NewServer(New(cfg))
	t.Cleanup(server.Close)
	return &harness{s, t, server.URL}
}

type reply struct {
	status int
	header http.Header
	body   string
	err    error // of reading the body
}

var plainClient = &http.Client{Transport: &http.Transport{DisableCompression: true}}

// do sends a request such as "POST /write". The headers are names and values in turn.
func (h *harness) do(request, body string, headers ...string) reply {
	h.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, _ := http.NewRequestWithContext(h.t.Context(), method, h.url+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := plainClient.Do(req)
	if err != nil {
		h.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Header, string(text), err}
}

// want checks a reply's status, and that its body holds each of the texts.
func (h *harness) want(r reply, status int, texts ...string) {
	h.t.Helper()
	if r.status != status || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(r.body, text) }) {
		h.t.Errorf("got %d %.600s\nwant %d with %q", r.status, r.body, status, texts)
	}
	if status >= 400 && !json.Valid([]byte(r.body)) || (status == 503) != (r.header.Get("Retry-After") != "") {
		h.t.Errorf("malformed answer: %v %.200s", r.header, r.body)
	}
}

func (h *harness) chartOf(selector string, headers ...string) reply {
	h.t.Helper()
	text, _ := json.Marshal(selector)
	return h.do("POST /api/v1/chart", `{"series":[`+string(text)+`],"start":0,"end":9}`, headers...)
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}
