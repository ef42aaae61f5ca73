package api

import (
	"compress/gzip"
	"encoding/base64"
	"errors"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestChartRequests(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("POST /api/v1/chart", `{"series":["a",{"name":"b","labels":{"k":"v","e":""}}],"start":"now-1d","end":"now",
		"points":1e0}`), 400, "points")
	h.want(h.do("POST /api/v1/chart", `{"series":["a",{"name":"b","labels":{"k":"v","e":""}}],"start":"now-1d","end":"now",
		"points":1,"method":"m4","gaps":"1.5m","timeout":"250ms","snapshot":null}`), 200)
	if r := h.request; r.End-r.Start != int64(24*time.Hour) || r.Exact[0].Device != "k\xffv\xff" || r.Points != 1 ||
		r.Method != chart.M4 || r.GapNanos != 90e9 || r.Timeout != 250*time.Millisecond {
		t.Errorf("got %+v", r)
	}
	h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":-9223372036854775807,"end":"2023-11-14T23:13:20.000000001+01:00"}`), 200,
		`{"snapshot":"snap","start":-9223372036854775807,"end":1700000000000000001,"series":[]}`)
	if r := h.request; r.Points != 1500 || r.Method != chart.LTTB || r.Timeout != 5*time.Second {
		t.Errorf("defaults: got %+v", r)
	}
	for fields, want := range map[string]string{
		`"start":""`: "start: it is missing", `"start":1.5`: "start:", `"start":"1500-01-01T00:00:00Z"`: "start:",
		`"end":9223372036854775808`: "end:", `"end":0`: "end:", `"end":"now--1h"`: "end:",
		`"points":2`: "points:", `"points":3,"method":"lttb-time"`: "points:", `"points":0,"method":"m4"`: "points:",
		`"method":"mean"`: "method:", `"timeout":"1m"`: "timeout:", `"timeout":5`: "timeout:", `"gaps":0`: "gaps:",
		`"series":[]`: "series:", `"series":"a"`: "series:", `"series":["a",1]`: "series[1]:", `"series":["a{"]`: "series[0]:",
		`"series":[{"labels":{}}]`: "series[0]:", `"series":[{"name":"a","labels":{"k":1}}]`: "series[0].labels",
		`"align":true`: "align:", `"align":true,"method":"m4","end":9223372036854775807`: "align:", `"held":"AA=="`: "held: a refresh needs",
		`"align":true,"method":"m4","grid":true`: "align:", `"grid":1`: "grid:",
		`"snapshop":"x"`: `body: unknown field \"snapshop`, `"end":9}{"end":9`: "body:",
		`"series":[` + strings.Repeat(`"a",`, maxSelectors) + `"a"]`: "series[2000]:",
	} {
		h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":0,"end":9,`+fields+`}`), 400, `"code":"bad_request","message":"`+want)
	}
	h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":-21,"end":12,"method":"m4","points":4,"align":true}`), 200, `"start":-18,"end":18`)
	for _, gaps := range []string{"auto", "step"} {
		h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":"now-7d","end":"now","method":"m4","grid":true,"gaps":"`+gaps+`"}`), 200)
		if r := h.request; !r.Grid || r.GapNanos != int64(7*time.Minute) {
			t.Errorf("gaps %s on the grid: got %+v, want the step", gaps, r)
		}
	}
	h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":0,"end":9,"held":"AA=="}`, "Accept", compact.ContentType), 400, "held: it must")
	h.want(h.do("POST /api/v1/chart", strings.Repeat(" ", maxQueryBytes+1)), 413)
}

func TestErrorsKeepTheirFields(t *testing.T) {
	h := start(t, Config{})
	for _, c := range []struct {
		err    error
		status int
		text   string
	}{
		{cluster.Errorf(cluster.SnapshotExpired, "x"), 410, "snapshot_expired"},
		{&cluster.Error{Code: cluster.OverBudget, NeededBytes: 2, LimitBytes: 1}, 422, `"needed_bytes":2,"limit_bytes":1`},
		{cluster.Errorf(cluster.Overloaded, "x"), 503, `"code":"overloaded"`},
		{&cluster.Error{Code: cluster.Unavailable, Unreachable: []cluster.Gap{{Series: "s", End: 2}}}, 503, `"unreachable":[{"series":"s","start":0,"end":2}],"unchecked":[{"series":`},
		{cluster.Errorf(cluster.NotLeader, "x"), 503, `"unreachable":[{"series":"a","start":0,"end":9}]`},
	} {
		h.err = c.err
		h.want(h.chartOf("a"), c.status, c.text)
	}
	for _, request := range []string{"GET /health", "GET /ready", "POST /api/v1/admin/seal"} {
		h.want(h.do(request, ""), 503)
	}
	h.want(h.do("GET /api/v1/nothing", ""), 404)
}

func TestNodeThatHasNotJoinedNamesTheRanges(t *testing.T) {
	h := start(t, Config{})
	h.groups.Store(0)
	const want = `"unreachable":[{"series":"a","start":0,"end":9}]`
	h.want(h.chartOf("a"), 503, want)
	h.want(h.do("POST /api/v1/export", `{"series":["a"],"start":0,"end":9}`), 503, want)
	h.want(h.do("GET /api/v1/labels?match=a&start=0&end=9", ""), 503, want)
	h.want(h.do("POST /write", "m v=1"), 503)
}

func TestAChartOnTheGridNamesItsWiderRange(t *testing.T) {
	h := start(t, Config{})
	h.err = cluster.Errorf(cluster.Unavailable, "x")
	for groups := range int64(2) { // before the node has joined, and after
		h.groups.Store(groups)
		h.want(h.do("POST /api/v1/chart", `{"series":["a"],"start":3,"end":97,"method":"m4","points":11,"grid":true}`), 503,
			`"unreachable":[{"series":"a","start":0,"end":100}]`)
	}
}

func countPoints(stream string) (n int, err error) {
	r, err := arrowio.NewReader(strings.NewReader(stream))
	for err == nil {
		var line *chart.Line
		line, err = r.Next()
		if err == nil {
			n += len(line.T)
		}
	}
	return n, err
}

func TestEncodings(t *testing.T) {
	h := start(t, Config{})
	h.fill("a", 40_000)
	h.fill("b", 3)
	for _, accept := range []string{"*/*", "application/json;q=0.5, " + arrowio.ContentType} {
		plain := h.chartOf("{}", "Accept", accept, "Accept-Encoding", "gzip, deflate, br, zstd")
		if n, err := countPoints(plain.body); accept != "*/*" && (n != 40_003 || !errors.Is(err, io.EOF)) {
			t.Errorf("%d points, %v", n, err)
		}
		z, _ := zstd.NewReader(strings.NewReader(h.chartOf("{}", "Accept", accept, "Accept-Encoding", "zstd").body))
		defer z.Close()
		g, err := gzip.NewReader(strings.NewReader(h.chartOf("{}", "Accept", accept, "Accept-Encoding", "gzip, identity;q=0").body))
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range []io.Reader{z, g} {
			if text, err := io.ReadAll(r); err != nil || string(text) != plain.body {
				t.Errorf("%s through %T: %v", accept, r, err)
			}
		}
	}
	eventually(t, "answers are released", func() bool { return h.answers.Load() == 0 })
}

func TestSlowReaderGetsItsWholeAnswer(t *testing.T) {
	for name, dir := range map[string]string{"spooled": t.TempDir(), "no disk": filepath.Join(t.TempDir(), "missing")} {
		h := start(t, Config{SpoolDir: dir})
		h.fill("a", 500_000) // more than the sockets hold
		resp, err := plainClient.Post(h.url+"/api/v1/chart", "", strings.NewReader(`{"series":["a"],"start":0,"end":9}`))
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		if name == "spooled" {
			eventually(t, "the unread answer is released", func() bool { return h.answers.Load() == 0 })
		} else {
			time.Sleep(2 * spoolAfter)
		}
		if text, err := io.ReadAll(resp.Body); err != nil || string(text) != h.chartOf("a").body {
			t.Errorf("%s: %d bytes, %v", name, len(text), err)
		}
	}
}

func TestExport(t *testing.T) {
	h := start(t, Config{})
	h.fill("a", 100_000)
	r := h.do("POST /api/v1/export", `{"series":["a"]}`)
	if n, err := countPoints(r.body); n != 100_000 || !errors.Is(err, io.EOF) || r.header.Get("X-Shardline-Snapshot") != "snap" {
		t.Errorf("%d points, %v, %v", n, err, r.header)
	}
	h.err = errors.New("lost")
	h.want(h.do("POST /api/v1/export", `{"series":["b"]}`, "Accept-Encoding", "zstd"), 503, "lost")
	if r := h.do("POST /api/v1/export", `{"series":["a"]}`); r.err == nil {
		t.Error("a failed export looks complete")
	}
}

func TestOneClientCannotTakeAllExports(t *testing.T) {
	var running exports
	fill := func(client string) (n int) {
		for running.add(client) == nil {
			n++
		}
		return n
	}
	if a, b, c := fill("a"), fill("b"), fill("c"); a != maxExports || b != spareExports || c != 0 {
		t.Fatalf("three clients got %d, %d and %d exports", a, b, c)
	}
	running.remove("a")
	if fill("a") != 0 || fill("c") != 1 {
		t.Fatal("a free place should go to the client that has none")
	}
}

func TestLookups(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("GET /api/v1/series", ""), 200, `{"snapshot":"snap","truncated":false,"series":[]}`)
	h.want(h.do("POST /write", "m,k=2 a=1,b=1\nm,k=1,a/b=x a=1"), 204)
	h.want(h.do("GET /api/v1/series?limit=2", ""), 200, `"truncated":true`, `"k":"1"}},{"name":"a","labels":{"_measurement":"m","k":"2"}}]}`)
	h.want(h.do("GET /api/v1/labels?match=b", ""), 200, `"labels":["_measurement","k"]`)
	h.want(h.do("GET /api/v1/labels/k/values", ""), 200, `"values":["1","2"]`)
	h.want(h.do("GET /api/v1/values?label=k", ""), 200, `"values":["1","2"]`)
	h.want(h.do("GET /api/v1/values", ""), 400, "label: ")
	h.want(h.do("GET /api/v1/labels/%2E%2E/values", ""), 200, `"values":[]`)
	h.want(h.do("GET /api/v1/labels/a%2Fb/values?match=a&match=b", ""), 200, `"values":["x"]`)
	h.want(h.do("GET /api/v1/labels/__name__/values?limit=1", ""), 200, `"truncated":true,"values":["a"]`)
	h.want(h.do("GET /api/v1/series?match=a%2Bb", ""), 400, "match")
}

func TestTokens(t *testing.T) {
	ok := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	h := start(t, Config{Guard: NewGuard(Tokens{Read: []string{"r"}, Write: []string{"w", "w:2"}}, nil), Admin: ok, InfluxQL: ok, Page: ok})
	for request, needs := range map[string]role{
		"GET /": anyone, "GET /ping": anyone, "GET /health": anyone, "POST /query": reader, "GET /metrics": reader,
		"GET /api/v1/labels": reader, "POST /write": writer, "POST /api/v2/write": writer,
		"POST /api/v1/admin/seal": writer, "GET /api/v1/admin/status": writer,
	} {
		for token, has := range map[string]role{"": anyone, "x": anyone, "r": reader, "w": writer, "w:2": writer} {
			basic := "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+token))
			for _, r := range []reply{
				h.do(request, "", "Authorization", "Token "+token), h.do(request, "", "Authorization", "bearer "+token),
				h.do(request, "", "Authorization", "Token user:"+token),
				h.do(request, "", "Authorization", basic), h.do(request+"?u=user&p="+token, ""),
			} {
				if (r.status < 300) != (has >= needs) || (r.status == 401) != (has == anyone && needs > anyone) {
					t.Errorf("%s with %q: %d", request, token, r.status)
				}
			}
		}
	}
}

// A page whose name was pointed at the node sends no Origin with its GETs, but cannot hide that name.
func TestANodeWithoutTokensAnswersOnlyToItsOwnNames(t *testing.T) {
	ok := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK) })
	guard := NewGuard(Tokens{}, []string{"Charts.example"})
	h := start(t, Config{Guard: guard, Admin: ok, InfluxQL: ok, Page: ok})
	for host, status := range map[string]int{
		"localhost": 200, "LOCALHOST:1": 200, "127.0.0.2:1": 200, "[::1]:1": 200, "[::1]": 200, "charts.example:1": 200,
		"other.example": 403, "localhost.example": 403, "127.0.0.1.example:1": 403, "0.0.0.0:1": 403, "192.0.2.1": 403,
	} {
		for _, path := range []string{"/", "/metrics", "/query", "/api/v1/series", "/api/v1/admin/debug/pprof/heap"} {
			h.want(h.do("GET "+path, "", "Host", host), status)
		}
		for path, status := range map[string]int{"/health": 200, "/ready": 200, "/ping": 204} {
			h.want(h.do("GET "+path, "", "Host", host), status)
		}
	}
	guard.SetTokens(Tokens{Write: []string{"w"}})
	h.want(h.do("GET /metrics", "", "Host", "other.example", "Authorization", "Bearer w"), 200)
}

func TestOtherOriginsCannotWrite(t *testing.T) {
	h := start(t, Config{})
	for _, request := range []string{"POST /write", "POST /api/v1/admin/seal"} {
		h.want(h.do(request, "", "Sec-Fetch-Site", "cross-site"), 403)
		h.want(h.do(request, "", "Origin", "http://other.example"), 403)
		h.want(h.do(request, "", "Origin", "http://rebound.example", "Host", "rebound.example"), 403)
		h.want(h.do(request, "", "Origin", h.url), 204)
	}
}

func FuzzChartRequest(f *testing.F) {
	f.Add([]byte(`{"series":["a{b=~\"c\"}",{"name":"b","labels":{"k":"v"}}],"start":"now-1h","end":1e3,"points":5,"gaps":"1d"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var body chartJSON
		if decodeStrictly(text, &body, "body") != nil {
			return
		}
		req, err := body.parse(time.Unix(0, math.MaxInt64/2))
		if err == nil && (req.Start >= req.End || req.Points < 1 || req.Timeout <= 0 || len(req.Selectors)+len(req.Exact) == 0) {
			t.Fatalf("accepted %+v", req)
		}
	})
}
