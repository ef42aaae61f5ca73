package api

import (
	"log/slog"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/activity"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

type logBook struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBook) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBook) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

func (b *logBook) logger() *slog.Logger { return slog.New(slog.NewTextHandler(b, nil)) }

func TestAClientIsNamedByItsHeaders(t *testing.T) {
	h := start(t, Config{})
	for want, headers := range map[string][]string{
		"127.0.0.1":                            nil,
		"127.0.0.1/ann":                        {"X-Grafana-User", "ann"},
		"127.0.0.1/wall":                       {"X-Grafana-User", "ann", "X-Shardline-Client", "wall"},
		"127.0.0.1/" + strings.Repeat("語", 21): {"X-Grafana-User", strings.Repeat("語", 99)},
	} {
		h.want(h.chartOf("a", headers...), 200)
		if h.request.Client != want {
			t.Errorf("%q made the client %q", headers, h.request.Client)
		}
	}
}

func TestSlowRequestsAreLoggedOnEveryRoute(t *testing.T) {
	log := new(logBook)
	influxQL := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.(mounted).Show("SHOW DATABASES") })
	h := start(t, Config{SlowQuery: time.Nanosecond, Log: log.logger(), InfluxQL: influxQL})
	for _, c := range [][3]string{
		{"POST /api/v1/chart", `{"series":["a","b"],"start":0,"end":1000000000}`, `asks="a and 1 more from 1970-01-01T00:00:00Z to 1970-01-01T00:00:01Z" outcome=ok`},
		{"POST /api/v1/aggregate", `{"series":["c"],"functions":["sum"]}`, "asks=c\n"},
		{"POST /api/v1/export", `{"series":["d"]}`, "asks=d\n"},
		{"GET /api/v1/series?match=e", "", "asks=e\n"},
		{"GET /api/v1/labels", "", "asks="},
		{"GET /query?p=hunter2", "", `asks="SHOW DATABASES"`},
		{"POST /write?p=hunter2", "m a=1 1", "status=204 bytes=7"},
		{"POST /api/v1/admin/seal", "", "status=204"},
		{"GET /health", "", "status=200"},
	} {
		h.do(c[0], c[1], "X-Grafana-User", "ann")
		path, _, _ := strings.Cut(strings.Fields(c[0])[1], "?")
		line := regexp.MustCompile(`msg="slow \w+" took=\S+ client=127.0.0.1/ann path=` + path + ` .*` + regexp.QuoteMeta(c[2]))
		eventually(t, "a line for "+c[0], func() bool { return line.MatchString(log.String()) })
	}
	if strings.Contains(log.String(), "hunter2") {
		t.Errorf("the log has a token: %s", log)
	}
}

func TestRefusalsAreCountedAndLoggedInSummary(t *testing.T) {
	log, tracker := new(logBook), activity.NewTracker(sched.Real)
	h := start(t, Config{RefusalsEvery: 300 * time.Millisecond, SlowQuery: time.Hour, Log: log.logger(), Activity: tracker})
	h.want(h.do("POST /write", "m a=1 1", "X-Grafana-User", "bob"), 204)
	h.want(h.chartOf("{", "X-Grafana-User", "bob"), 400)
	h.err = cluster.Errorf(cluster.Overloaded, "too busy")
	const refusals = 50
	for range refusals {
		h.want(h.chartOf("a", "X-Grafana-User", "ann"), 503)
	}
	lines := 0
	eventually(t, "all refusals are in the log", func() bool {
		found, sum := regexp.MustCompile(`routes=".*/api/v1/chart 503: \d+" clients=".*127.0.0.1/ann: (\d+).* example="overloaded: too busy"`).FindAllStringSubmatch(log.String(), -1), 0
		for _, match := range found {
			n, _ := strconv.Atoi(match[1])
			sum += n
		}
		lines = len(found)
		return sum == refusals
	})
	if lines == refusals {
		t.Errorf("each refusal has a line: %s", log)
	}
	report, got := tracker.Report(""), map[string]activity.Usage{}
	for _, c := range report.Clients {
		c.Usage.Waited = 0
		got[c.Name] = c.Usage
	}
	if got["127.0.0.1/ann"] != (activity.Usage{Requests: refusals, Refused: refusals}) || got["127.0.0.1/bob"] != (activity.Usage{Requests: 2, Errors: 1, WrittenBytes: 7}) || report.RunningCount != 0 {
		t.Errorf("got %+v", report)
	}
}
