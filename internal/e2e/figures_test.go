package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
)

// rowsOf returns a statement's rows, with times in seconds, or its error.
func (s *site) rowsOf(database, statement string) string {
	var answer struct {
		Results []struct {
			Series []influxTable
			Error  string
		}
	}
	s.check(json.Unmarshal(s.postInflux(s.URLs()[0]+"/query", url.Values{"db": {database}, "epoch": {"s"}, "q": {statement}}.Encode()), &answer))
	text := answer.Results[0].Error
	for _, table := range answer.Results[0].Series {
		text += fmt.Sprint(table.Values)
	}
	return text
}

// wantRows takes a want that does not begin with a bracket for part of an error.
func (s *site) wantRows(database string, cases map[string]string) {
	s.t.Helper()
	for statement, want := range cases {
		if got := s.rowsOf(database, statement); got != want && (want[0] == '[' || !strings.Contains(got, want)) {
			s.t.Errorf("%s\n\tgave %s\n\twant %s", statement, got, want)
		}
	}
}

func (s *site) writeSeconds(database string, lines ...string) {
	s.postInflux(s.URLs()[0]+"/write?precision=s&db="+url.QueryEscape(database), strings.Join(lines, "\n"))
}

func TestFiguresOfAFleet(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	// Three turbines give 100, 200 and 300 kW for two hours. The third one's clock slips by a second for a while.
	var lines []string
	for minute := range 121 {
		for k := range 3 {
			at := 3600 + 60*minute
			if k == 2 && minute >= 40 && minute < 80 {
				at++
			}
			lines = append(lines, fmt.Sprintf("scada,turbine=T%d kw=%d,wind=%d %d", k, 100*(k+1), minute%7, at))
		}
	}
	s.writeSeconds("farm", append(lines, "r v=5 1", "r v=5 2", "r v=3 3", "r v=9 4", "r v=1 5")...)
	const hours = " WHERE time >= 110m AND time < 170m GROUP BY time(10m)"
	s.wantRows("farm", map[string]string{
		`SELECT integral(p, 1h) FROM (SELECT kw * 2 AS p FROM scada)`:                                       "[[0 2400]]",
		`SELECT integral(p, 1h) FROM (SELECT kw * 2 AS p FROM scada ORDER BY time DESC) ORDER BY time DESC`: "[[0 2400]]",
		`SELECT integral(p) FROM (SELECT cumulative_sum(kw) AS p FROM scada)`:                               "several rows at one time",
		`SELECT top(e, turbine, 2) FROM (SELECT sum(kw) AS e FROM scada)`:                                   "[[0 36300 T2] [0 24200 T1]]",
		`SELECT top(e, turbine, 1) FROM (SELECT sum(kw) AS e FROM scada) GROUP BY *`:                        "[[0 36300 T2]]",
		`SELECT top(kw, wind, 2) FROM scada`:                                                                `"wind" is a field`,
		`SELECT bottom(a, b, 2) FROM (SELECT kw AS a, wind AS b FROM scada)`:                                `"b" is a field`,
		`SELECT difference(kw) FROM scada`:                                                                  "several values at",
		`SELECT moving_average(kw, 2) FROM scada`:                                                           "several values at",
		`SELECT difference(kw) FROM scada GROUP BY turbine LIMIT 1`:                                         "[[3660 0]][[3660 0]][[3660 0]]",
		`SELECT distinct(v) FROM r ORDER BY time DESC LIMIT 2`:                                              "[[0 5] [0 3]]",
		`SELECT v FROM r WHERE v::string = 5`:                                                               "is not supported",
		`SELECT v FROM r tz('Local')`:                                                                       "differs from node to node",
		`SELECT sum(e) FROM (SELECT count(kw) AS e FROM scada GROUP BY time(1h))` + hours:                   "[[3600 30] [6600 <nil>] [7200 150] [7800 <nil>] [8400 <nil>] [9000 <nil>] [9600 <nil>]]",
	})
}

func TestWhatIsWrittenCanBeReadByItsNames(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.writeSeconds("farm", "m\ufffd,t\ufffd=\ufffd \ufffdC=4 1")
	s.wantRows("farm", map[string]string{"SELECT * FROM \"m\ufffd\" WHERE \"t\ufffd\" = '\ufffd'": "[[1 \ufffd 4]]"})

	s.writeSeconds("wind/long", "m v=5 1")
	s.wantRows("wind/long", map[string]string{`SHOW RETENTION POLICIES`: "[[long true]]", `SELECT v FROM long.m`: "[[1 5]]"})

	s.writeSeconds("", "m v=1 1")
	s.writeSeconds("_none", "m v=2 2", "_none v=8 3")
	s.wantRows("_none", map[string]string{`SELECT v FROM m`: "[[1 1] [2 2]]", `SELECT sum(v) FROM /./`: "[[0 8]][[0 3]]"})
	must(s.client.WriteBulk(t.Context(), []client.Points{{Series: client.Series{Name: "v"}, T: []int64{4e9}, V: []float64{16}}}))
	s.wantRows("_none", map[string]string{`SELECT sum(v) FROM _none`: "[[0 24]]", `SELECT sum(v) FROM /./`: "name _none alone"})
}

func TestGridSamplesKeepTheEndsAndExtremesOfTheirRange(t *testing.T) {
	t.Parallel()
	s, rng := newSite(t, 1), rand.New(rand.NewPCG(1, 11))
	values, lines := make([]float64, 5000), make([]string, 5000)
	for i, v := range rng.Perm(len(values)) {
		values[i], lines[i] = float64(v), fmt.Sprintf("m v=%d %d", v, i)
	}
	s.writeSeconds("farm", lines...)
	for range 300 {
		from, function, points := rng.IntN(4000), pick(rng, "lttb_grid", "m4_grid"), pick(rng, 4, 5, 20, 200)
		inRange := values[from : from+1+rng.IntN(1<<rng.IntN(10))]
		statement := fmt.Sprintf("SELECT %s(v, %d) FROM m WHERE time >= %ds AND time < %ds fill(none)", function, points, from, from+len(inRange))
		tables, refusal := s.askInflux(s.URLs()[0], statement)
		if len(tables) != 1 {
			t.Fatalf("%s gave no line: %s", statement, refusal)
		}
		var picks []float64
		for _, row := range tables[0].Values {
			picks = append(picks, row[1].(float64))
		}
		right := picks[0] == inRange[0] && picks[len(picks)-1] == inRange[len(inRange)-1] &&
			!slices.ContainsFunc(picks, func(v float64) bool { return !slices.Contains(inRange, v) })
		if function == "m4_grid" {
			right = right && len(picks) <= 4*points && slices.Min(picks) == slices.Min(inRange) && slices.Max(picks) == slices.Max(inRange)
		} else {
			right = right && len(picks) <= points
		}
		if !right {
			t.Fatalf("%s gave %v of %v", statement, picks, inRange)
		}
	}
}

func TestGroupsOfTheAPI(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	lines := []string{"m,id=slow v=30 0", "m,id=slow v=30 3600"}
	for minute := range 61 {
		lines = append(lines, fmt.Sprintf("m,id=quick v=10 %d", 60*minute))
	}
	s.writeSeconds("", lines...)
	s.shardline("admin", "device-labels", "--add", "id")
	for range 2 {
		text := string(s.postInflux(s.URLs()[0]+"/api/v1/aggregate",
			`{"series": ["v", {"name": "silent", "labels": {"id": "a"}}], "end": 3600000000001, "every": "20m", "by": [], "functions": ["time_weighted_mean"]}`))
		if !strings.Contains(text, `"time_weighted_mean":[20,20,20,20]`) || !strings.Contains(text, `"name":"silent","labels":{}`) {
			t.Errorf("got %s", text)
		}
		s.check(s.client.Seal(t.Context()))
	}
}

func TestWhatATransformationLooksBackTo(t *testing.T) {
	t.Parallel()
	const monday = 4 * 86400
	s := newSite(t, 1)
	var lines []string
	for i := -18; i < 18; i++ {
		lines = append(lines, fmt.Sprintf("m e=%d %d", 1000+i, monday+600*i))
		if i < 0 {
			lines = append(lines, fmt.Sprintf("m diesel=5 %d", monday+600*i))
		}
	}
	s.writeSeconds("farm", lines...)
	const hours = " FROM m WHERE time >= 4d AND time < 99h GROUP BY time(1h)"
	s.wantRows("farm", map[string]string{
		"SELECT difference(difference(last(e)))" + hours:              "[[349200 0] [352800 0]]",
		"SELECT difference(difference(last(e)))" + hours + " fill(0)": "[[349200 0] [352800 0]]",
		"SELECT difference(difference(count(e)))" + hours:             "[[349200 0] [352800 0]]",
		"SELECT difference(count(/diesel/))" + hours:                  "[[345600 -6] [349200 0] [352800 0]]",
	})
}
