package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
)

// A request that needs more than a node allows is refused before its handler begins. A write's size is in its body, and
// Expect keeps it from going by express, which takes only small ones.
func TestEveryRouteHasAMeter(t *testing.T) {
	const memoryBytes = 128 << 10
	h, large := startAsNode(t, Config{MemoryBytes: memoryBytes}, nil), strings.Repeat("x", memoryBytes)
	for _, route := range Routes() {
		path, body := route.Path+"?x="+large[:memoryBytes/urlCopies], ""
		if route.Needs == writer.String() {
			path, body = route.Path, large
		}
		if route.Path == "/api/v1/bulk" {
			body = streamOf(memoryBytes, 1)
		}
		if r := h.do(route.Method+" "+path, body, "Expect", "100-continue"); r.status != http.StatusRequestEntityTooLarge || !strings.Contains(r.body, "bytes of memory") {
			t.Errorf("%v: got %d %.200s", route, r.status, r.body)
		}
	}
}

func TestNoPathIsServedButByARoute(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	places := 0
	for _, name := range files {
		if source, _ := os.ReadFile(name); !strings.HasSuffix(name, "_test.go") {
			places += strings.Count(string(source), "mux.Handle")
		}
	}
	if places != 1 {
		t.Errorf("handlers are added in %d places, and only server.route gives them a meter", places)
	}
}

func TestASlowReaderOfJSONHoldsNoMemory(t *testing.T) {
	const items, memoryBytes = 4000, 16 << 20
	list := make([]string, items)
	for i := range list {
		list[i] = strings.Repeat("<", 1000)
	}
	h := start(t, Config{MemoryBytes: memoryBytes, SpoolDir: t.TempDir(), Admin: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := memory.Take(r.Context(), memoryBytes/2); err != nil {
			w.(mounted).fail(err)
			return
		}
		w.(mounted).SendJSON(list)
	})})
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, h.url+"/api/v1/admin/list", nil)
	slow, err := plainClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Body.Close()
	eventually(t, "another request gets the memory", func() bool { return h.do("HEAD /api/v1/admin/list", "").status == http.StatusOK })
	var got []string
	if err := json.NewDecoder(slow.Body).Decode(&got); err != nil || len(got) != items {
		t.Errorf("got %d items, %v", len(got), err)
	}
}

func TestJSONInPiecesIsTheSameJSON(t *testing.T) {
	for _, value := range []any{nil, []int(nil), []int{}, []byte("a"), []string{"<", ""}, map[string]any{}, map[string]any{"b": []*Route{{Path: "/"}, nil}, "a": 1}} {
		got := httptest.NewRecorder()
		out := bufio.NewWriter(got)
		want, _ := json.Marshal(value)
		if err := writeJSON(out, "", value); err != nil || out.Flush() != nil || got.Body.String() != string(want) {
			t.Errorf("got %s, %v, want %s", got.Body, err, want)
		}
	}
}

func TestATablesColumnsDrawOnTheMeter(t *testing.T) {
	h := start(t, Config{MemoryBytes: 1 << 20})
	var labels strings.Builder
	for i := range 1000 {
		fmt.Fprint(&labels, "&label=a", i)
	}
	h.want(h.do("GET /api/v1/table/chart.csv?series=a&start=0&end=9"+labels.String(), ""), 200, "a999")
	h.want(h.do("GET /api/v1/table/chart.arrows?series=a&start=0&end=9"+labels.String(), ""), 413, "bytes of memory")
	if n := h.answers.Load(); n != 0 {
		t.Errorf("%d answers are not released", n)
	}
}

func chartOfFormulas(expr func(i int) string) string {
	var items []string
	for i := range maxDerived {
		items = append(items, fmt.Sprintf(`{"name":"f%d","devices":"{a=\"b\"}","expr":%q}`, i, expr(i)))
	}
	return `{"start":0,"end":9,"timeout":"30s","series":[` + strings.Join(items, ",") + `]}`
}

func TestThePatternsOfAllFormulasShareOneBudget(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("POST /api/v1/chart", chartOfFormulas(func(i int) string { return fmt.Sprintf("s =~ /^%d[a-z]{900}$/", i) })), 400, "16 MiB")
	h.want(h.do("POST /api/v1/chart", chartOfFormulas(func(int) string { return "s =~ /[a-z]{900}/" })), 200)
	h.want(h.do("POST /api/v1/chart", chartOfFormulas(func(i int) string { return fmt.Sprintf("a / (%s + %d) / c", strings.Repeat("b", 900), i) })), 200)
}

// slowClock takes a step whenever it is read.
type slowClock struct {
	sched.Runtime
	step, now *atomic.Int64
}

func (c slowClock) Now() time.Duration { return time.Duration(c.now.Add(c.step.Load())) }

func TestParsingComesOffTheTimeout(t *testing.T) {
	clock := slowClock{sched.Real, new(atomic.Int64), new(atomic.Int64)}
	h, body := start(t, Config{Runtime: clock}), chartOfFormulas(func(int) string { return "a" })
	clock.step.Store(int64(20 * time.Millisecond))
	if h.want(h.do("POST /api/v1/chart", body), 200); h.request.Timeout > 25*time.Second {
		t.Errorf("the query still has %v", h.request.Timeout)
	}
	clock.step.Store(int64(time.Second / 5))
	h.want(h.do("POST /api/v1/chart", body), 422, "longer to compile than the timeout")
}
