package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
)

// farm holds two turbines, of which T1 has an outage of an hour.
func farm(t *testing.T) *site {
	s := newSite(t, 3)
	s.shardline("import", "--tag-column", "turbine", "--db", "farm", s.save("scada.csv", `time,turbine,power
2024-01-01 00:00,T1,1
2024-01-01 00:01,T1,9.5
2024-01-01 00:02,T1,2
2024-01-01 01:02,T1,3
2024-01-01 01:03,T1,4
2024-01-01 00:00,T2,-1
`))
	return s
}

func TestQueryAndSeries(t *testing.T) {
	s := farm(t)
	const t1 = `power{_db="farm",_measurement="scada",turbine="T1"}`
	s.wantText(s.shardline("series"), t1+"\n")
	s.wantText(s.shardline("series", "--labels"), "_db\n_measurement\nturbine\n")
	s.wantText(s.shardline("series", "power", "--values", "turbine", "--limit", "1", "--json"), `"names":["T1"],"truncated":true`)
	s.wantText(s.shardline("query", t1, "-n", "3", "--gaps", "5m", "--timezone", "+01:00"),
		"3 of 5 points", "2024-01-01T01:01:00+01:00  9.5\n", "no points between 2024-01-01T01:02:00+01:00")
	s.wantText(s.shardline("query", t1, "--method", "m4", "-n", "1", "-f", "csv"), `""T1""}",2024-01-01T00:01:00Z,9.5`)
	s.wantText(s.shardline("query", t1, "--start", "2024-01-01T01:00:00Z", "--end", "2024-01-02", "-f", "json"), `"v":[3,4]`)
	s.wantText(s.shardline("query", "power", "-f", "chart"), "9.5 │", "-1 │")
	s.wantText(s.shardline("export", `{turbine="T2"}`, "-f", "csv"), "series,time,value\n", "2024-01-01T00:00:00Z,-1\n")
}

// These are the requests that Grafana's InfluxDB source builds.
func TestGrafanaRequests(t *testing.T) {
	s := farm(t)
	for q, want := range map[string]string{
		`SHOW measurements`:                                           `"values":[["scada"]]`,
		`SHOW TAG KEYS FROM "scada"`:                                  `"values":[["turbine"]]`,
		`SHOW FIELD KEYS FROM "scada"`:                                `"values":[["power","float"]]`,
		`SHOW TAG VALUES FROM "autogen"."scada" WITH KEY = "turbine"`: `"values":[["turbine","T1"],["turbine","T2"]]`,

		`SELECT lttb("power", 1500) FROM "scada" WHERE ("turbine"::tag =~ /^(T1|T9)$/) AND time >= 1704067260000ms and time <= 1704070980000ms GROUP BY "turbine"::tag`: `"tags":{"turbine":"T1"},"columns":["time","lttb"],` +
			`"values":[[1704067260000,9.5],[1704067320000,2],[1704069120000,null],[1704070920000,3],[1704070980000,4]]`,
	} {
		resp, err := http.PostForm(s.URLs()[0]+"/query?db=farm&epoch=ms", url.Values{"q": {q}})
		s.check(err)
		s.wantText(string(must(io.ReadAll(resp.Body))), want)
		s.check(resp.Body.Close())
	}
}

func TestGrafanaEditorOnALargeFleet(t *testing.T) {
	s := newSite(t, 1)
	var lines []byte
	for turbine := range 40_000 {
		lines = fmt.Appendf(lines, "scada,site=s%d,turbine=T%d a=1,b=1,z=1 0\n", turbine%2, turbine)
	}
	must(s.client.Write(t.Context(), lines, client.WriteOptions{}))
	resp, err := http.PostForm(s.URLs()[0]+"/query", url.Values{"q": {`SHOW FIELD KEYS; SHOW TAG KEYS; SHOW TAG VALUES WITH KEY = site`}})
	s.check(err)
	defer resp.Body.Close()
	s.wantText(string(must(io.ReadAll(resp.Body))), `[["a","float"],["b","float"],["z","float"]]`, `[["site"],["turbine"]]`, `[["site","s0"],["site","s1"]]`)
}

func TestInfluxShell(t *testing.T) {
	shell, err := exec.LookPath("influx")
	if err != nil {
		t.Skip("the influx shell is not installed (Debian: influxdb-client)")
	}
	s := farm(t)
	ask := func(q string) (string, error) {
		return s.run(shell, "-host", "127.0.0.1", "-port", must(url.Parse(s.URLs()[0])).Port(), "-database", "farm", "-precision", "s", "-format", "csv", "-execute", q)
	}
	s.wantText(must(ask(`SHOW DATABASES`)), "databases,farm")
	s.wantText(must(ask(`SELECT lttb(power, 3) FROM scada GROUP BY turbine`)), "scada,turbine=T1,1704067260,9.5", "scada,turbine=T2,1704067200,-1")
	_, err = ask(`SELECT sample(power, 1) FROM scada`)
	s.wantText(fmt.Sprint(err), "sample() is not supported")
}

func example(name string) string { return must(filepath.Abs("../../examples/" + name)) }

func pythonWithArrow(t *testing.T) string {
	python := cmp.Or(os.Getenv("PYTHON"), "python3")
	if exec.Command(python, "-c", "import pyarrow").Run() != nil {
		t.Skip("set PYTHON to an interpreter that has pyarrow")
	}
	return python
}

func TestPythonExamples(t *testing.T) {
	python := pythonWithArrow(t)
	s := farm(t)
	out, err := s.run(python, example("read_chart.py"), s.URLs()[0], `power{turbine="T1"}`, "2024-01-01T00:00:00Z", "now")
	s.check(err)
	s.wantText(out, "'turbine': 'T1'} 5 points from 1704067200000000000 to 1704070980000000000, highest 9.5")

	// The recipe in docs/reference/export.md.
	s.fill(2, 1500)
	var answer client.Chart
	s.check(json.NewDecoder(strings.NewReader(s.shardline("query", "noise", "-f", "json"))).Decode(&answer))
	s.save("chart.arrows", s.shardline("query", "noise", "-n", "100", "-f", "arrow", "--snapshot", answer.Snapshot))
	s.shardline("export", "noise", "-o", "raw.arrows.zst", "--snapshot", answer.Snapshot)
	out, err = s.run(python, example("check_chart.py"), "chart.arrows", "raw.arrows.zst", "100")
	s.check(err)
	s.wantText(out, "all 2 charts are exact")

	s.save("other.arrows", s.shardline("query", "noise", "-n", "100", "-f", "arrow", "--method", "lttb-time"))
	_, err = s.run(python, example("check_chart.py"), "other.arrows", "raw.arrows.zst", "100")
	s.wantText(fmt.Sprint(err), "2 of 2 charts differ")

	whole := must(os.ReadFile(filepath.Join(s.dir, "raw.arrows.zst")))
	if _, err := s.run(python, example("check_chart.py"), "chart.arrows", s.save("cut.zst", string(whole[:len(whole)-1])), "100"); err == nil {
		t.Error("pyarrow read an export that lacks its last byte")
	}
}
