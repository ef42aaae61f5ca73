package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardline/shardline/internal/api/activity"
)

func TestTopShowsWhoAsksAnyNodeWhileOneIsPaused(t *testing.T) {
	s := newSite(t, 3)
	s.fill(8, 200_000)
	ask := func(node int, user, path, body string) io.ReadCloser {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.URLs()[node]+path, strings.NewReader(body)))
		req.Header.Set("X-Grafana-User", user)
		req.Header.Set("Accept-Encoding", "identity")
		return must(http.DefaultClient.Do(req)).Body //nolint:bodyclose // the caller does
	}
	for node := range 2 {
		answer := ask(node, "ann", "/api/v1/chart", `{"series":["noise"],"start":0,"end":"now"}`)
		must(io.Copy(io.Discard, answer))
		answer.Close()
	}
	defer ask(1, "bob\tthe reader", "/api/v1/export", `{"series":["noise"]}`).Close() // more than the sockets hold
	s.check(s.Signal(2, syscall.SIGSTOP))
	defer func() { s.check(s.Signal(2, syscall.SIGCONT)) }()

	var top activity.Top
	s.check(json.Unmarshal([]byte(s.shardline("top", "--json")), &top))
	ann := slices.IndexFunc(top.Clients, func(c activity.Client) bool { return c.Name == "127.0.0.1/ann" })
	if ann < 0 || top.Clients[ann].Usage.Requests != 2 || top.Clients[ann].Usage.Cores <= 0 || top.Nodes != 2 {
		t.Errorf("got %+v", top)
	}
	table := s.shardline("top")
	s.wantText(table, "node-2 does not answer", "127.0.0.1/ann")
	if !regexp.MustCompile(`node-1 +"127.0.0.1/bob\\tthe reader" +/api/v1/export +noise`).MatchString(table) {
		t.Errorf("the export is not shown:\n%s", table)
	}
}
