package influxql

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// fakeStore answers from the reference. Each of its series has the same points.
type fakeStore struct {
	series   []series.Series
	t        []int64
	v        []float64
	err      error
	fresh    int // requests that named no snapshot
	borrowed int // answers not yet released
}

// errWaitsForItself is what a node with memory for just one answer would say.
var errWaitsForItself = cluster.Errorf(cluster.Overloaded, "the request asked again while it held an answer")

func newFakeStore() *fakeStore {
	s := &fakeStore{v: []float64{0, 1, 5, 2, 0.5, -3, 1, 4}}
	for _, second := range []int64{1, 2, 3, 4, 101, 102, 103, 104} {
		s.t = append(s.t, second*1e9)
	}
	add := func(name string, labels ...string) {
		m := map[string]string{}
		for pair := range slices.Chunk(labels, 2) {
			m[pair[0]] = pair[1]
		}
		s.series = append(s.series, series.Series{Name: name, Device: series.NewDevice(m)})
	}
	add("power", "_db", "farm", "_measurement", "scada", "site", "north", "turbine", "T1")
	add("power", "_db", "farm", "_measurement", "scada", "site", "south", "turbine", "T10")
	add("wind", "_db", "farm", "_measurement", "scada", "site", "north", "turbine", "T1")
	add("wind", "_db", "farm", "_measurement", "met mast", "odd tag", `a"},b`)
	add("power", "_db", "other", "_measurement", "scada", "turbine", "T2")
	add("up", "job", "node")
	slices.SortFunc(s.series, series.Compare)
	return s
}

func (s *fakeStore) List(ctx context.Context, scope *chart.Scope, limit int) (*chart.Listing, error) {
	token, found, err := s.Series(ctx, scope, limit)
	if err != nil {
		return nil, err
	}
	s.borrowed++
	return &chart.Listing{Snapshot: token, Series: found, Release: func() { s.borrowed-- }}, nil
}

func (s *fakeStore) Series(_ context.Context, scope *chart.Scope, limit int) (string, []series.Series, error) {
	if s.borrowed > 0 {
		return "", nil, errWaitsForItself
	}
	if scope.Snapshot == "" {
		s.fresh++
	}
	var found []series.Series
	inRange, _ := reference.Clip(s.t, s.v, scope.Start, scope.End)
	for _, one := range s.series {
		for _, text := range scope.Selectors {
			selector, err := selector.Parse(text)
			if err != nil {
				return "", nil, refuse("%v", err)
			}
			if len(inRange) > 0 && selector.Matches(one) {
				found = append(found, one)
				break
			}
		}
	}
	found = scope.Reduce.Apply(nil, found)
	return "token", found[:min(len(found), limit)], s.err
}

func (s *fakeStore) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	token, found, err := s.Series(ctx, &req.Scope, len(s.series))
	if err != nil {
		return nil, err
	}
	if req.Points < 4 && req.Method != chart.M4 {
		return nil, refuse("too few points")
	}
	s.borrowed++
	answer := &chart.Answer{Snapshot: token}
	answer.Release = func() {
		s.borrowed--
		for _, line := range answer.Lines {
			clear(line.T)
			clear(line.V)
			clear(line.Gaps)
		}
	}
	raw, _ := reference.Clip(s.t, s.v, req.Start, req.End)
	for _, one := range found {
		line := chart.Line{Series: one, RawPoints: int64(len(raw))}
		line.T, line.V = reference.OnGrid(req.Method, s.t, s.v, req.Drawn(), req.Points)
		line.T, line.V = slices.Clone(line.T), slices.Clone(line.V)
		if req.GapNanos > 0 {
			line.Gaps = reference.Gaps(s.t, s.v, req.Start, req.End, req.GapNanos)
		}
		answer.Lines = append(answer.Lines, line)
	}
	return answer, nil
}

func (s *fakeStore) Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error) {
	token, found, err := s.Series(ctx, &req.Scope, len(s.series))
	if err != nil {
		return nil, err
	}
	plan, err := fold.NewPlan(&req.Spec)
	if err != nil {
		panic(err)
	}
	all := make([]fold.Series, len(found))
	for i, one := range found {
		all[i].Series = one
		all[i].T, all[i].V = reference.Clip(s.t, s.v, req.Start, req.End)
	}
	s.borrowed++
	rows, err := fold.Local(plan, all)
	return &fold.Answer{Snapshot: token, Rows: rows, Release: func() { s.borrowed-- }}, err
}

// ask posts a query as Grafana does.
func ask(s *fakeStore, params, q string) (int, string) {
	r := httptest.NewRequest(http.MethodPost, "/query?"+params, strings.NewReader(url.Values{"q": {q}}.Encode()))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	w := httptest.NewRecorder()
	NewHandler(s).ServeHTTP(w, r)
	return w.Code, strings.TrimSpace(w.Body.String())
}

// brief shortens an answer to its tables' names, tags and rows, or its error.
func brief(t *testing.T, body string) string {
	var answer struct {
		Error   string
		Results []struct {
			Error  string
			Series []struct {
				Name string
				Tags map[string]string
				Rows [][]any `json:"values"`
			}
		}
	}
	if err := json.Unmarshal([]byte(body), &answer); err != nil {
		t.Fatalf("%v in %s", err, body)
	}
	text := answer.Error
	for _, r := range answer.Results {
		text += r.Error
		for _, s := range r.Series {
			text += strings.ReplaceAll(fmt.Sprint(s.Name, s.Tags, s.Rows, " "), "map[]", "")
		}
	}
	return strings.Join(strings.Fields(text), " ")
}

// The statements are spelled as Grafana's health check, editor, variables and panels spell them.
func TestAnswers(t *testing.T) {
	const timeFilter = `time >= 0ms and time <= 104000ms`
	for q, want := range map[string]string{
		`CREATE DATABASE "telegraf"`:        ``,
		`SHOW DATABASES`:                    `databases [[_none] [farm] [other]]`,
		`SHOW measurements`:                 `measurements [[met mast] [scada]]`,
		`SHOW MEASUREMENTS LIMIT 1`:         `measurements [[met mast]]`,
		`SHOW MEASUREMENTS ON _none`:        `measurements [[_none]]`,
		`SHOW RETENTION POLICIES on "farm"`: `[[autogen true]]`,

		`SHOW MEASUREMENTS WITH MEASUREMENT =~ /(?i)CAD/ LIMIT 100`:                        `measurements [[scada]]`,
		`SHOW MEASUREMENTS WHERE "odd tag"::tag = 'a"},b' LIMIT 100`:                       `measurements [[met mast]]`,
		`SHOW FIELD KEYS FROM "autogen"."scada"`:                                           `scada [[power float] [wind float]]`,
		`SHOW TAG KEYS`:                                                                    `met mast [[odd tag]] scada [[site] [turbine]]`,
		`SHOW TAG VALUES FROM "scada" WITH KEY = "turbine"`:                                `scada [[turbine T1] [turbine T10]]`,
		`SHOW TAG VALUES WITH KEY = "turbine" WHERE "site"::tag =~ /^(south|east)$/`:       `scada [[turbine T10]]`,
		`SHOW TAG VALUES WITH KEY = "turbine" WHERE time > now() - 12h`:                    ``,
		`SHOW TAG VALUES FROM scada WITH KEY !~ /turb/ WHERE turbine = 'T1' OR site = 'x'`: `scada [[site north]]`,
		`SHOW SERIES WHERE turbine != 'T10'`:                                               `[[met\ mast,odd\ tag=a"}\,b] [scada,site=north,turbine=T1]]`,

		`SELECT lttb("power", 4) FROM "scada" WHERE ("turbine"::tag =~ /T1/) AND ` + timeFilter + ` GROUP BY "turbine"::tag fill(null)`: `scadamap[turbine:T1] [[1 0] [3 5] [52 <nil>] [102 -3] [104 4]] scadamap[turbine:T10] [[1 0] [3 5] [52 <nil>] [102 -3] [104 4]]`,

		`SELECT mean("power") FROM "scada" WHERE ` + timeFilter + ` GROUP BY time(50s) fill(null)`: `scada [[0 2] [50 <nil>] [100 0.625]]`,
		`SELECT count(*), max(wind) * 2 FROM scada`:                                                `scada [[0 16 8 10]]`,
		`SELECT * FROM scada WHERE site = 'south' ORDER BY time DESC LIMIT 1`:                      `scada [[104 4 south T10 <nil>]]`,

		`SELECT abs(lttb(wind, 4)) / 2 FROM scada WHERE ` + timeFilter:                          `scada [[1 0] [3 2.5] [52 <nil>] [102 1.5] [104 2]]`,
		`SELECT integral(power) FROM scada WHERE time < 5s`:                                     `scada [[0 14]]`,
		`SELECT mode(wind), median(wind), count(distinct(wind)) FROM scada`:                     `scada [[0 1 1 7]]`,
		`SELECT top(power, site, 2) FROM scada`:                                                 `scada [[3 5 north] [3 5 south]]`,
		`SELECT count(power) FROM scada WHERE wind > 3 OR site = 'south'`:                       `scada [[0 10]]`,
		`SELECT cumulative_sum(max(wind)) FROM scada WHERE time < 150s GROUP BY time(50s)`:      `scada [[0 5] [100 9]]`,
		`SELECT sum(d) FROM (SELECT non_negative_difference(power) AS d FROM scada GROUP BY *)`: `scada [[0 24]]`,

		`SELECT m4(wind, 1) FROM scada WHERE ` + timeFilter + ` fill(none)`:                  `scada [[1 0] [3 5] [102 -3] [104 4]]`,
		`SELECT lttb_time(wind, 4, 1h) FROM scada WHERE time > 1s AND time < 4s`:             `scada [[2 1] [3 5]]`,
		`SELECT lttb(wind) FROM scada WHERE time >= 3s AND time <= 102s`:                     `scada [[3 5] [4 2] [52 <nil>] [101 0.5] [102 -3]]`,
		`SELECT lttb(*) FROM scada WHERE time = 2s GROUP BY * SLIMIT 1`:                      `scadamap[_field:power site:north turbine:T1] [[2 1]] scadamap[_field:wind site:north turbine:T1] [[2 1]]`,
		`SELECT power FROM other.autogen./^sc/ ORDER BY time DESC LIMIT 2 OFFSET 1`:          `scada [[103 1] [102 -3]]`,
		`SELECT wind FROM scada WHERE time = 2s AND power::tag != '1' AND other::tag != '1'`: `scada [[2 1]]`,
		`SELECT lttb(wind) FROM scada WHERE time > 5s AND time < 2s`:                         ``,
		`SELECT up FROM _none.._none WHERE time = '1970-01-01 01:00:03' tz('Etc/GMT-1')`:     `_none [[3 5]]`,
	} {
		s := newFakeStore()
		if status, body := ask(s, "db=farm&epoch=s", q); status != http.StatusOK || brief(t, body) != want || s.borrowed != 0 {
			t.Errorf("%s\n got %d %s\nwant %s", q, status, brief(t, body), want)
		}
	}
}

func TestWireFormat(t *testing.T) {
	s := newFakeStore()
	const q = `SELECT lttb(wind) AS w FROM scada WHERE time = 101s GROUP BY site; SELECT wind FROM nothing; DROP DATABASE farm`
	for params, when := range map[string]string{"db=farm&epoch=ms": `101000`, "db=farm": `"1970-01-01T00:01:41Z"`} {
		want := `{"results":[{"statement_id":0,"series":[{"name":"scada","tags":{"site":"north"},"columns":["time","w"],"values":[[` + when +
			`,0.5]]}]},{"statement_id":1},{"statement_id":2,"error":"this statement is not supported`
		if _, body := ask(s, params, q); !strings.HasPrefix(body, want) {
			t.Errorf("got %s", body)
		}
	}
	if s.fresh != 2 {
		t.Errorf("two requests read %d snapshots", s.fresh)
	}
}

func TestOutsideTheSubset(t *testing.T) {
	for q, want := range map[string]string{
		`SHOW TAG VALUES WITH KEY =~ /./ WHERE _tagKey = 'turbine'`:                      "_tagKey",
		`SELECT holt_winters(mean(wind), 1, 0) FROM scada`:                               "holt_winters() is not supported",
		`SELECT mean(wind) FROM scada GROUP BY time(1ms)`:                                "fill(none)",
		`SELECT mean(wind) FROM scada GROUP BY time(0s)`:                                 "positive duration",
		`SELECT mean(wind) FROM scada WHERE time > 0 GROUP BY time(1s) tz('Asia/Tokyo')`: "choose longer ones",
		`SELECT count(mean(wind)) FROM scada`:                                            "one field",
		`SELECT lttb(power) FROM scada`:                                                  `add GROUP BY "site"`,
		`SELECT lttb(wind) FROM scada GROUP BY time(1m)`:                                 "GROUP BY time(1m) is not supported",
		`SELECT lttb(wind) * lttb(power) FROM scada`:                                     "is not supported",
		`SELECT lttb(wind * 2) FROM scada`:                                               "not the name of a field",
		`SELECT lttb(wind, 1.5) FROM scada`:                                              "whole number",
		`SELECT lttb(wind) FROM scada fill(0)`:                                           "fill(null)",
		`SELECT lttb(wind) INTO x FROM scada`:                                            "INTO",
		`SELECT lttb(wind) FROM (SELECT * FROM scada)`:                                   "subquery",
		`SELECT lttb(wind) FROM scada WHERE wind > 5`:                                    "conditions on values",
		`SHOW SERIES WHERE wind = 5`:                                                     "conditions on values",
		`SELECT lttb(wind) FROM scada WHERE site = "north"`:                              "single quotes",
		`SELECT lttb(wind) FROM scada WHERE wind::field = '5'`:                           "has no text",
		`SELECT lttb(wind) FROM scada WHERE site = 'x' OR time > 5s`:                     "joined by AND",
		`SELECT wind FROM scada WHERE "power" != '1'`:                                    `"power" is a field`,
		`SELECT wind FROM scada WHERE site = 'x' OR power =~ /.*/`:                       `"power" is a field`,
		`SELECT wind FROM scada WHERE quality != 'bad'`:                                  "string fields are not stored",
		`SHOW SERIES WHERE power !~ /1/`:                                                 `"power" is a field`,
		`SHOW SERIES WHERE ` + strings.Repeat(`a='1' AND `, 5000) + `true`:               "conditions by AND",
		`SHOW SERIES WHERE a =~ /` + strings.Repeat(`x{1000}`, 3000) + `/`:               "too costly",
		`SELECT wind FROM scada GROUP BY ` + strings.Repeat(`/\/x{1000}/, `, 2000) + `a`: "once compiled",
		`SELECT m4(wind) FROM scada`:                                                     "needs its start",
		`SELECT wind, max(power) FROM scada`:                                             "has no function",
		`SELECT * FROM scada GROUP BY time(1m)`:                                          "needs an aggregate",
		`CREATE DATABASE x WITH DURATION 1d`:                                             "is not supported",
		`SELECT top(wind, 2), max(power) FROM scada`:                                     "beside another function",
		`SELECT top(wind, 0) FROM scada`:                                                 "a number of points",
		`SELECT percentile(wind) FROM scada`:                                             "a percentage",
		`SELECT integral(wind, 5) FROM scada`:                                            "a unit",
		`SELECT derivative(wind) FROM scada GROUP BY time(1m)`:                           "an aggregate such as",
		`SELECT derivative(mean(wind)) FROM scada`:                                       "with GROUP BY time()",
		`SELECT moving_average(wind, 1) FROM scada`:                                      "at least 2",
		`SELECT pow(wind) FROM scada`:                                                    "takes 2 arguments",
		`SELECT wind FROM scada WHERE mean(wind) > 1`:                                    "is not supported",
		`SELECT * FROM (SELECT * FROM (SELECT * FROM scada))`:                            "no subquery itself",
		`SELECT * FROM scada, (SELECT * FROM scada)`:                                     "the only source",
		`SELECT ` + strings.Repeat("sin(", 99) + `max(wind)` + strings.Repeat(")", 99) + ` FROM scada WHERE time < 300s GROUP BY time(1ms)`: "would take over",
		`SELEKT`: "error parsing query",
		`SHOW SERIES WHERE ` + strings.Repeat(`(a='1' OR b='1') AND `, 40) + `true`: "alternatives",
	} {
		if _, body := ask(newFakeStore(), "db=farm", q); !strings.Contains(brief(t, body), want) || strings.Contains(body, "values\":") {
			t.Errorf("%s gave %s", q, body)
		}
	}
}

func TestUnavailableNamesTheRanges(t *testing.T) {
	s := newFakeStore()
	s.err = &cluster.Error{Code: cluster.Unavailable, Message: "no copy", Unreachable: []cluster.Gap{{Series: "wind", End: 60e9}}}
	status, body := ask(s, "db=farm", `SELECT lttb(wind) FROM scada`)
	if status != http.StatusServiceUnavailable || !strings.Contains(body, "wind from 1970-01-01T00:00:00Z to 1970-01-01T00:01:00Z") {
		t.Errorf("got %d %s", status, body)
	}
}

func TestARequestHoldsOneAnswerAtATime(t *testing.T) {
	statements := []string{
		`SELECT lttb(wind, 4), m4(power, 2) FROM scada WHERE time > 0 GROUP BY turbine SLIMIT 1`,
		`SELECT mean(wind), max(power) FROM scada WHERE time < 200s GROUP BY time(1m), * tz('Asia/Tokyo')`,
		`SHOW SERIES`,
		`SELECT * FROM scada`,
		`SELECT wind FROM scada LIMIT 1`,
	}
	var alone []string
	for _, q := range statements {
		status, body := ask(newFakeStore(), "db=farm", q)
		if status != http.StatusOK || strings.Contains(body, `"error"`) || !strings.Contains(body, `"values"`) {
			t.Errorf("%s gave %d %s", q, status, body)
		}
		alone = append(alone, brief(t, body))
	}
	s := newFakeStore()
	if _, body := ask(s, "db=farm", strings.Join(statements, ";")); brief(t, body) != strings.Join(alone, " ") || s.borrowed != 0 || s.fresh != 1 {
		t.Errorf("together they gave %s", body)
	}
}

func TestAChunkedErrorIsNoSuccess(t *testing.T) {
	for q, want := range map[string]int{
		`SELECT wind FROM scada`:                        http.StatusOK,
		`SELECT sample(wind, 1) FROM scada`:             http.StatusBadRequest,
		`SHOW DATABASES; SELECT lttb(power) FROM scada`: http.StatusBadRequest,
	} {
		if status, body := ask(newFakeStore(), "db=farm&chunked=true", q); status != want || strings.HasPrefix(body, `{"error":`) != (want != http.StatusOK) {
			t.Errorf("%s gave %d %s", q, status, body)
		}
	}
}

func TestTimeBesideOr(t *testing.T) {
	const north, south, none, refused = `scada [[site north]]`, `scada [[site south]]`, ``, `must be joined by AND`
	for where, want := range map[string]string{
		`"turbine"::tag = 'T1' OR "turbine"::tag = 'T2' AND time > now() - 12h`:              none,
		`"turbine"::tag = 'T1' OR "turbine"::tag = 'T2' AND time > 5s`:                       north,
		`time > 5s AND time < 200s AND turbine = 'T2' OR turbine = 'T3' OR turbine = 'T10'`:  south,
		`(turbine = 'T1' OR turbine = 'T2' AND (time > 5s AND time < 9s))`:                   none,
		`(turbine = 'T1' AND time > 5s) OR (time > 5s AND turbine = 'T2')`:                   north,
		`(turbine = 'T1' AND time > 5s) OR turbine = 'T2'`:                                   refused,
		`turbine = 'T1' AND time > 5s OR turbine = 'T2' AND time > 6s`:                       refused,
		`turbine = 'T1' AND time > 5s OR turbine = 'T3' OR turbine = 'T2' AND time < 60000s`: refused,
		`turbine = 'T1' OR time > 5s AND time < 9s`:                                          refused,
		`time < 5s OR time > 9s`: refused,
	} {
		_, body := ask(newFakeStore(), "db=farm", `SHOW TAG VALUES FROM "scada" WITH KEY = "site" WHERE `+where)
		if got := brief(t, body); got != want && (want != refused || !strings.Contains(got, refused)) {
			t.Errorf("%s gave %s", where, got)
		}
	}
}

func TestShowIsNeverSilentlyPartial(t *testing.T) {
	defer func(n int) { plan.MaxListed = n }(plan.MaxListed)
	plan.MaxListed = 2
	for q, want := range map[string]string{
		`SHOW FIELD KEYS FROM scada`: `scada [[power float] [wind float]]`,
		`SHOW SERIES`:                `over 2 rows match: narrow the statement with FROM or WHERE`,
	} {
		if _, body := ask(newFakeStore(), "db=farm", q); brief(t, body) != want {
			t.Errorf("%s gave %s", q, body)
		}
	}
}

func TestParametersArePricedForEachUse(t *testing.T) {
	params := url.Values{"db": {"farm"}, "params": {`{"p": {"regex": "x{1000}"}}`}}.Encode()
	for uses, want := range map[int]int{1: http.StatusOK, 2000: http.StatusBadRequest} {
		if status, body := ask(newFakeStore(), params, `SELECT wind FROM scada GROUP BY `+strings.Repeat("$p, ", uses)+"a"); status != want {
			t.Errorf("%d uses gave %d %.200s", uses, status, body)
		}
	}
}

func TestPatternsKeepTheirMeaning(t *testing.T) {
	for pattern, listed := range map[string]bool{
		`^(a|b)$`: true, `^a$|^ab$`: true, `(^a$)`: true, `^$`: true, `^a|b$`: false, `a`: false, `^a`: false, `(?m)^a$`: false, `^a*$`: false, ``: false,
	} {
		re := regexp.MustCompile(pattern)
		sel, err := selector.Parse("{" + plan.Match("x", "=~", unanchored(re))[0][0] + "}")
		if err != nil || (sel[0].OneOf != nil) != listed {
			t.Fatalf("/%s/ gave %v, %v", pattern, sel, err)
		}
		for _, value := range []string{"", "a", "b", "ab", "ba", "aa", "xay", "x\na\ny"} {
			if sel[0].Matches(value) != re.MatchString(value) {
				t.Errorf("/%s/ is wrong about %q", pattern, value)
			}
		}
	}
}

func FuzzQuery(f *testing.F) {
	f.Add(`SELECT m4(/p/, 2, 3s), lttb(wind) FROM /./ WHERE (site = 'north' OR turbine !~ /0/) AND time > 1s GROUP BY * ORDER BY time DESC LIMIT 3`)
	f.Add(`SELECT mean(*), last(wind) / count(power) FROM scada WHERE time < 200s GROUP BY time(7s, -1s), * fill(linear) LIMIT 9 tz('Europe/Oslo')`)
	f.Add(`SELECT top(x, site, 2) * 2 FROM (SELECT derivative(median(power), 1s) AS x FROM scada WHERE abs(wind) > 1 OR site = 'south' GROUP BY time(2s), *) WHERE time < 200s`)
	f.Add(`SELECT integral(a), stddev(b), percentile(a, 50) FROM (SELECT wind * power AS a, wind AS b, site FROM scada) WHERE time < 200s GROUP BY time(9s) fill(previous)`)
	f.Add(`SHOW TAG VALUES ON farm FROM scada WITH KEY IN (site, turbine) WHERE time < now() LIMIT 1 OFFSET 1`)
	f.Fuzz(func(t *testing.T, q string) {
		s := newFakeStore()
		if _, body := ask(s, "db=farm", q); !json.Valid([]byte(body)) || s.borrowed != 0 {
			t.Errorf("got %s", body)
		}
	})
}
