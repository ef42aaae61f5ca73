package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node/local"
)

const rootToken = "the-admin-token-of-the-nodes"

func newGuardedSite(t *testing.T, nodes int, args ...string) *site {
	t.Helper()
	return openSite(t, local.Options{Nodes: nodes, Groups: 4, Dir: t.TempDir(), Token: rootToken, Args: append(args, "--write-token", rootToken)})
}

func (s *site) asRoot(args ...string) string {
	s.t.Helper()
	return strings.TrimSpace(s.shardline(append(args, "--token", rootToken)...))
}

// ask sends a request such as "POST /path body" to a node, and returns its status and body.
func (s *site) ask(node int, token, request string) string {
	s.t.Helper()
	method, rest, _ := strings.Cut(request, " ")
	path, body, _ := strings.Cut(rest, " ")
	req, err := http.NewRequestWithContext(s.t.Context(), method, s.URLs()[node]+path, strings.NewReader(body))
	s.check(err)
	req.Header.Set("Authorization", "Bearer "+token)
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	s.check(err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	s.check(err)
	return fmt.Sprintf("%d %s", resp.StatusCode, answer)
}

func (s *site) wantAnswer(node int, token, request, status string, parts ...string) string {
	s.t.Helper()
	got := s.ask(node, token, request)
	if !strings.HasPrefix(got, status) {
		s.t.Fatalf("%s got %s, want %s", request, got, status)
	}
	s.wantText(got, parts...)
	return got
}

// readsOf returns requests to a route that try to reach series outside a scope. A new route for readers needs its own here.
func readsOf(route string) (requests []string) {
	each := func(format string, values ...string) {
		for _, value := range values {
			requests = append(requests, fmt.Sprintf(format, value))
		}
	}
	items := []string{
		`"power"`, `"{site=\"south\"}"`, `"{site=\"south\"} # }"`, `"{__name__=~\".+\"}"`, `"price"`,
		`{"name": "power", "labels": {"_measurement": "m", "site": "south", "id": "2"}}`,
		`{"name": "f", "expr": "power * price", "devices": "{site=\"north\"}"}`, `{"name": "f", "expr": "power + 1", "devices": "{id=~\".+\"}"}`,
		`{"name": "f", "expr": "power + x", "devices": "{site=\"north\"}", "with": {"x": "power{site=\"south\"}"}}`,
		`{"name": "f", "expr": "power", "devices": "{site=\"north\"}", "where": "price > 0"}`,
	}
	post := func(rest string) {
		each("POST "+route+` {"series": [%s], "start": 0, "end": 9000000000`+rest+"}", items...)
	}
	matches := []string{"", "match=power", "match=" + url.QueryEscape(`{site="south"}`)}
	switch route {
	case "/api/v1/chart":
		post("")
		post(`, "grid": true, "method": "lttb-time", "points": 10`)
		post(`, "method": "m4", "neighbours": true`)
	case "/api/v1/aggregate":
		post(`, "functions": ["sum"]`)
		post(`, "functions": ["sum", "time_weighted_mean"], "by": []`)
		post(`, "functions": ["time_weighted_mean"], "interpolate": "previous"`)
		post(`, "functions": ["mean"], "bins": {"of": "price", "width": 1}`)
	case "/api/v1/export", "/api/v1/states":
		post("")
	case "/api/v1/series", "/api/v1/labels", "/api/v1/fields", "/api/v1/devices", "/api/v1/schema":
		each("GET "+route+"?%s", matches...)
	case "/api/v1/labels/{name}/values":
		each("GET /api/v1/labels/site/values?%s", matches...)
	case "/api/v1/values":
		each("GET "+route+"?label=__name__&%s", matches...)
	case "/api/v1/boards":
		each("GET "+route+"%s", "", "?search=south")
	case "/api/v1/boards/{id}":
		each("%s /api/v1/boards/south?version=1", "GET", "DELETE")
	case "/api/v1/table/{name}":
		for _, table := range []string{"export.csv?", "chart.csv?", "states.csv?", "aggregate.csv?functions=sum&wide=true&", "export.csv?within=price&", "export.csv?within=power&"} {
			each("GET /api/v1/table/"+table+"start=0&end=2020-01-01&series=%s", url.QueryEscape(`{__name__!=""}`))
		}
	case "/api/v1/rules/{name}":
		each("DELETE /api/v1/rules/%s", "south")
	case "/metrics", "/api/v1/gateways", "/api/v1/alerts", "/api/v1/rules":
		each("GET %s", route)
	case "/query":
		for _, statement := range []string{
			"SHOW DATABASES", "SHOW MEASUREMENTS", "SHOW SERIES", "SHOW FIELD KEYS", "SHOW TAG KEYS", "SHOW TAG VALUES WITH KEY = site",
			"SELECT count(power) FROM m WHERE previous(price) > 0",
			"SELECT * FROM /.*/", "SELECT sum(power), median(power) FROM m", "SELECT count(power) FROM m WHERE price > 0",
			"SELECT power FROM m WHERE price > 0", "SELECT max(p) FROM (SELECT last(power) AS p FROM m GROUP BY *)", "SELECT power FROM m WHERE owner != 'x'",
		} {
			each("GET /query?q=%s", url.QueryEscape(statement))
		}
	}
	return requests
}

var snapshots = regexp.MustCompile(`[AB][A-Za-z0-9_-]{20,}`)

func TestNoRouteShowsWhatLiesOutsideAScope(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	reader := s.asRoot("token", "create", "contractor", "--read", `power{site="north"}`, "--read", `{__name__=~"w.nd"}`)
	writer := s.asRoot("token", "create", "gateway", "--write", `{site="north"}`)
	s.wantAnswer(0, writer, "POST /write?precision=s m,site=north,id=1 power=1,wind=2 1\nm,site=north,id=1 power=3,wind=4 2", "204")

	s.asRoot("field", "set", "power", "--unit", "kW")

	before := map[string]string{}
	for _, route := range api.Routes() {
		request := strings.Replace(route.Method+" "+route.Path, "{", "", 1)
		switch route.Needs {
		case "read":
			s.wantAnswer(0, writer, request, "403")
			if len(readsOf(route.Path)) == 0 {
				t.Errorf("readsOf has no request for %s", route.Path)
			}
			for _, read := range readsOf(route.Path) {
				if before[read] = snapshots.ReplaceAllString(s.ask(0, reader, read), ""); strings.HasPrefix(before[read], "400") && !strings.Contains(read, `"with"`) {
					t.Errorf("%s is no valid request: %s", read, before[read])
				}
			}
		case "write":
			s.wantAnswer(0, reader, request, "403")
			if !slices.Contains([]string{"/write", "/api/v2/write", "/api/v3/write_lp", "/api/v1/write", "/api/v1/bulk"}, route.Path) {
				t.Errorf("TestAWriterStaysInItsScope does not try %s", route.Path)
			}
		case "admin":
			s.wantAnswer(0, reader, request, "403")
			s.wantAnswer(0, writer, request, "403")
		default:
			if !slices.Contains([]string{"/health", "/ready", "/ping", "/api/v1/sign-in", "/api/", "/"}, route.Path) {
				t.Errorf("%s needs no token", route.Path)
			}
		}
	}
	s.wantAnswer(0, reader, `POST /api/v1/aggregate {"series": ["power"], "functions": ["sum"]}`, "200", `"sum":[4]`)

	others := "m,site=south,id=2 power=50 1\nm,site=south,id=2 power=60 3\nm,site=north,id=1 price=7 1\nm,owner=x power=1 1\nhidden,site=south rent=1 1"
	s.wantAnswer(0, rootToken, "POST /write?precision=s "+others, "204")
	s.wantAnswer(0, rootToken, "POST /write?precision=s&db=other "+others, "204")
	s.asRoot("field", "set", "price", "--unit", "EUR")
	s.wantAnswer(0, rootToken, `PUT /api/v1/boards/south {"title": "south", "view": {}}`, "200")
	for range 2 {
		for read, want := range before {
			s.ask(0, rootToken, strings.Replace(read, "DELETE", "GET", 1)) // so that any cache has the others
			if got := snapshots.ReplaceAllString(s.ask(0, reader, read), ""); got != want {
				t.Errorf("%s changed with series outside the scope:\n%q\nwas\n%q", read, got, want)
			}
		}
		s.wantAnswer(0, rootToken, "POST /api/v1/admin/seal", "20")
	}
}

func TestAWriterStaysInItsScope(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	token := s.asRoot("token", "create", "gateway", "--write", `{site="north"}`, "--write", `wind{site="south"}`)
	for i, path := range []string{"/write?", "/api/v2/write?", "/api/v3/write_lp?db=d&precision=nanosecond"} {
		lines := fmt.Sprintf("m,site=north power=1 %d\nm,site=south wind=1,power=100 %[1]d\nm wind=100 %[1]d", i)
		s.wantAnswer(0, token, "POST "+path+" "+lines, "400", "refused_points", `"forbidden"`, `"refused_count":2`)
	}
	var (
		remote prompb.WriteRequest
		bulk   []client.Points
	)
	for name, v := range map[string]float64{"north": 1, "south": 100} {
		remote.Timeseries = append(remote.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{{Name: "__name__", Value: "power"}, {Name: "site", Value: name}}, Samples: []prompb.Sample{{Value: v, Timestamp: 5}},
		})
		bulk = append(bulk, client.Points{Series: client.Series{Name: "power", Labels: map[string]string{"site": name}}, T: []int64{7}, V: []float64{v}})
	}
	s.wantAnswer(0, token, "POST /api/v1/write "+string(snappy.Encode(nil, must(remote.Marshal()))), "400", `"forbidden"`)
	result, err := must(client.New(client.Config{URLs: s.URLs(), Token: token})).WriteBulk(t.Context(), bulk)
	s.wantText(fmt.Sprint(result, err), "forbidden")
	s.wantAnswer(0, rootToken, `POST /api/v1/aggregate {"series": ["power", "wind"], "functions": ["sum"], "by": []}`, "200", `"sum":[5]`, `"sum":[3]`)
}

func TestARevokedTokenWorksOnNoNode(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 3)
	const read, write = "GET /api/v1/series", "POST /write m v=1 1"
	for paused := range 3 {
		token := s.asRoot("token", "create", "ann", "--read", "{}", "--write", "v")
		for node := range 3 {
			s.wantAnswer(node, token, read, "200")
		}
		s.fails("already", "token", "create", "ann", "--admin", "--token", rootToken)
		s.check(syscall.Kill(s.Nodes()[paused].PID, syscall.SIGSTOP))
		s.wantAnswer((paused+1)%3, rootToken, `POST /api/v1/admin/revoke {"name": "ann"}`, "200")
		s.check(syscall.Kill(s.Nodes()[paused].PID, syscall.SIGCONT))
		for node := range 3 {
			s.wantAnswer((paused+node)%3, token, write, "401")
		}
	}
	s.wantAnswer(0, rootToken, read, "200", `"series":[]`)
	s.asRoot("token", "revoke", "ann")
	s.fails("no token is named", "token", "revoke", "bob", "--token", rootToken)
}

func TestARevokedTokensOpenStreamsEnd(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	const points = 800_000 // more than the sockets hold
	stored := client.Points{Series: client.Series{Name: "x"}}
	for i := range points {
		stored.T, stored.V = append(stored.T, int64(i)), append(stored.V, math.Sqrt(float64(i)))
	}
	root := must(client.New(client.Config{URLs: s.URLs(), Token: rootToken}))
	defer root.Close()
	must(root.WriteBulk(t.Context(), []client.Points{stored}))
	token := s.asRoot("token", "create", "leaver", "--read", "{}", "--write", "{}")
	post := func(path string, body io.Reader) (*http.Response, error) {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.URLs()[0]+path, body))
		req.Header.Set("Authorization", "Bearer "+token)
		req.Header.Set("Accept-Encoding", "identity")
		return http.DefaultClient.Do(req)
	}
	export, err := post("/api/v1/export", strings.NewReader(`{"series": ["x"]}`))
	s.check(err)
	defer export.Body.Close()

	body, sender := io.Pipe()
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if resp, err := post("/api/v1/bulk", body); err == nil {
			status <- resp.StatusCode
			resp.Body.Close()
		}
	}()
	rows := arrowio.NewWriter(sender, arrowio.Header{})
	s.check(errors.Join(rows.WritePoints(series.Series{Name: "y"}, []int64{1}, []float64{1}), rows.Flush()))

	s.asRoot("token", "revoke", "leaver")
	time.Sleep(time.Second)                                                                                             // a stream's token is checked now and then
	_ = errors.Join(rows.WritePoints(series.Series{Name: "y"}, []int64{2}, []float64{2}), rows.Close(), sender.Close()) // the node may have hung up
	if got := <-status; got != http.StatusUnauthorized && got != 0 {
		t.Errorf("a bulk write that went on after the revocation got %d", got)
	}
	if read, err := io.Copy(io.Discard, export.Body); err == nil {
		t.Errorf("an export went on to its end, after %d bytes", read)
	}
}

func TestTokensNeedAScopeAndAGuardedCluster(t *testing.T) {
	t.Parallel()
	newSite(t, 1).fails("no tokens of its own", "token", "create", "ann", "--admin")
	s := newGuardedSite(t, 1)
	s.fails("no scope", "token", "create", "ann", "--token", rootToken)
	s.fails("scope:", "token", "create", "ann", "--read", "{site=", "--token", rootToken)
	s.fails("scope:", "token", "create", "ann", "--read", "", "--token", rootToken)
	s.fails("name:", "token", "create", "(admin token)", "--admin", "--token", rootToken)
	brief := s.asRoot("token", "create", "brief", "--read", "v", "--expires", "1s")
	s.await("the token's expiry", time.Minute, func() bool { return strings.Contains(s.ask(0, brief, "GET /api/v1/series"), "expired") })
	if list := s.asRoot("token", "list"); strings.Contains(list, brief) || !strings.Contains(list, "read v") {
		t.Errorf("the list is %s", list)
	}
}

func versionOf(answer string) (board struct{ Version uint64 }) {
	_ = json.Unmarshal([]byte(answer[4:]), &board) // a zero version fails the next request
	return board
}

func TestBoardsLoseNoChangeUnnoticed(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 3)
	ann, bob := s.asRoot("token", "create", "ann", "--read", `{site="north"}`), s.asRoot("token", "create", "bob", "--read", `{site=~"north|east"}`)
	save := func(id, title string, version uint64, public bool) string {
		return fmt.Sprintf(`PUT /api/v1/boards/%s {"title": %q, "view": {"a": 1}, "version": %d, "public": %v}`, id, title, version, public)
	}
	first := versionOf(s.wantAnswer(0, ann, save("n", "<b>North", 0, false), "200", `\u003cb\u003eNorth`)).Version
	second := versionOf(s.wantAnswer(1, bob, save("n", "North gears", first, false), "200")).Version
	s.wantAnswer(2, ann, save("n", "North again", first, false), "409", "bob changed")
	s.wantAnswer(2, ann, save("n", "North again", 0, false), "409")
	s.wantAnswer(2, ann, fmt.Sprint("DELETE /api/v1/boards/n?version=", first), "409")
	s.wantAnswer(0, ann, "GET /api/v1/boards?search=GEAR+ann", "200", "North gears")

	wide := versionOf(s.wantAnswer(1, bob, save("e", "East", 0, false), "200")).Version
	s.wantAnswer(0, ann, "GET /api/v1/boards/e", "404")
	wide = versionOf(s.wantAnswer(1, bob, save("e", "East", wide, true), "200")).Version
	s.wantAnswer(0, ann, "GET /api/v1/boards/e", "200", `"editable":false`)
	s.wantAnswer(0, ann, save("e", "Mine", wide, true), "403")
	s.wantAnswer(0, ann, save("big", strings.Repeat("x", 200<<10), 0, false), "413")
	s.wantAnswer(0, ann, save("blanks", "x"+strings.Repeat(" ", 200), 0, false), "400")

	s.wantAnswer(2, ann, fmt.Sprint("DELETE /api/v1/boards/n?version=", second), "200")
	s.wantAnswer(1, bob, save("n", "North", second, false), "404")
}

func TestTokensBoardsAndTheTrailOutlastANodeAndAreInBackups(t *testing.T) {
	t.Parallel()
	s, store := newGuardedSite(t, 3), "file://"+t.TempDir()
	ann := s.asRoot("token", "create", "ann", "--admin")
	s.wantAnswer(0, ann, "POST /write m v=1,w=2 1", "204")
	s.wantAnswer(0, ann, `PUT /api/v1/boards/b {"title": "Gears", "view": {}}`, "200")
	s.wantAnswer(0, ann, `PUT /api/v1/boards/c {"title": "Older", "view": {}}`, "200")
	s.wantAnswer(0, ann, `POST /api/v1/export {"series": ["v"]}`, "200")
	s.wantAnswer(0, ann, `POST /api/v1/export {"series": [{"name": "f", "expr": "x + 0 * v", "devices": "{}", "with": {"x": "w"}}]}`, "200")
	s.wantAnswer(0, ann, `POST /api/v1/admin/delete {"series": ["w"]}`, "200")
	s.wantAnswer(0, ann, `POST /api/v1/admin/retention {"selector": "x{", "keep_ns": 1}`, "400")
	s.asRoot("backup", "--to", store)
	wantKept := func(s *site, node int) {
		t.Helper()
		s.wantAnswer(node, rootToken, "GET /api/v1/boards", "200", "Gears")
		trail := s.asRoot("audit")
		for _, line := range []string{
			`\(admin token\) .* token create .*ann.*: done`, `ann .* export .*: v`, `ann .* export .*formulas of w "v"`, `ann .* delete .*: w: done`, `ann .* retention .*failed`,
		} {
			if !regexp.MustCompile(line).MatchString(trail) || strings.Contains(trail, ann) {
				t.Errorf("the trail lacks %s, or has a token:\n%s", line, trail)
			}
		}
	}
	s.check(syscall.Kill(s.Nodes()[0].PID, syscall.SIGKILL))
	s.wantAnswer(1, ann, "GET /api/v1/series", "200")
	wantKept(s, 2)
	for status, flags := range map[string][]string{"401": nil, "200": {"--tokens"}} {
		fresh := newGuardedSite(t, 1)
		fresh.wantAnswer(0, rootToken, `PUT /api/v1/boards/c {"title": "Newer", "view": {}}`, "200")
		fresh.asRoot(append([]string{"restore", "--from", store}, flags...)...)
		fresh.wantAnswer(0, ann, "GET /api/v1/series", status)
		wantKept(fresh, 0)
		fresh.wantAnswer(0, rootToken, "GET /api/v1/boards/c", "200", "Newer")
		fresh.wantText(fresh.asRoot("audit", "--who", "(admin token)"), "restore")
	}
}
