package api

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// stuckAnswers counts the log's warnings of answers that stay in memory.
type stuckAnswers struct{ atomic.Int64 }

func (s *stuckAnswers) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "stays in memory") {
		s.Add(1)
	}
	return len(line), nil
}

// askAndWait returns once a client's unread answer is on disk or stuck in memory, and reports which.
func askAndWait(h *harness, stuck *stuckAnswers, client string) (spooled bool) {
	held, warnings := h.answers.Load(), stuck.Load()
	req, _ := http.NewRequestWithContext(h.t.Context(), http.MethodPost, h.url+"/api/v1/chart", strings.NewReader(`{"series":["a"],"start":0,"end":9}`))
	req.Header.Set("X-Shardline-Client", client)
	resp, err := plainClient.Do(req)
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { _ = resp.Body.Close() })
	eventually(h.t, "the answer settles", func() bool { return h.answers.Load() <= held || stuck.Load() > warnings })
	return stuck.Load() == warnings
}

func startSpooling(t *testing.T, cfg Config) (*harness, *stuckAnswers) {
	stuck := new(stuckAnswers)
	cfg.SpoolDir, cfg.Log, cfg.RefusalsEvery = t.TempDir(), slog.New(slog.NewTextHandler(stuck, nil)), 1
	h := startAsNode(t, cfg, nil)
	h.fill("a", 300_000) // 12 MB, more than the sockets hold
	return h, stuck
}

func TestTheSpoolLeavesTheDiskItsSpace(t *testing.T) {
	const space = 2 << 20
	h, stuck := startSpooling(t, Config{SpoolSpace: func() int64 { return space }})
	if askAndWait(h, stuck, "a") {
		t.Error("the whole answer went to a disk that has no space for it")
	}
	if bytes := h.gauge("shardline_http_spooled_bytes"); bytes > space/2 {
		t.Errorf("one client has %.0f bytes in the spool", bytes)
	}
}

func TestSlowReadersHaveAShareOfMemory(t *testing.T) {
	const most = 4 // of one client
	h, stuck := startSpooling(t, Config{MemoryBytes: 4 * most * pieceBytes})
	spooled := 0
	for spooled <= most && askAndWait(h, stuck, "a") {
		spooled++
	}
	if spooled != most || !askAndWait(h, stuck, "b") {
		t.Errorf("%d of one client's answers went to disk, want %d and then another client's", spooled, most)
	}
}

func TestAnAllowanceKeepsHalfFromEachClient(t *testing.T) {
	var a allowance
	if !a.take("a", 5, 10) || a.take("a", 1, 10) || !a.take("b", 4, 10) || a.take("c", 2, 10) {
		t.Fatal("only the first and the third should fit")
	}
	a.give("a", 5)
	a.give("b", 4)
	if a.held() != 0 || len(a.byClient) > 0 {
		t.Errorf("%d bytes are left, of %v", a.held(), a.byClient)
	}
}

func TestABugWhileSpoolingEndsOnlyItsAnswer(t *testing.T) {
	var released atomic.Bool
	h := startAsNode(t, Config{SpoolDir: t.TempDir(), InfluxQL: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.(mounted).Stream(func(out io.Writer) {
			for range 200 {
				_, _ = out.Write(make([]byte, 128<<10))
			}
			panic("a bug")
		}, func() { released.Store(true) })
	})}, nil)
	resp, err := plainClient.Get(h.url + "/query")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	eventually(t, "the spool has come to the bug", func() bool { return h.gauge("shardline_http_spooled_bytes") > 0 })
	if _, err := io.ReadAll(resp.Body); err == nil {
		t.Error("the answer looks whole")
	}
	eventually(t, "the answer is released", released.Load)
}
