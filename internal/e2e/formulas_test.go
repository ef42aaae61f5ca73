package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/client"
)

// postTo returns the status and the body of an answer.
func (s *site) postTo(node int, path, body string, headers ...string) (int, []byte) {
	s.t.Helper()
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.URLs()[node]+path, strings.NewReader(body)))
	for header := range slices.Chunk(headers, 2) {
		req.Header.Set(header[0], header[1])
	}
	reply, err := http.DefaultClient.Do(req)
	s.check(err)
	defer reply.Body.Close()
	return reply.StatusCode, must(io.ReadAll(reply.Body))
}

var recipe = regexp.MustCompile("(?s)```http\nPOST (\\S+)\n\n(.*?)```\n(?:```json\n(.*?)```)?")

// runRecipes sends the requests of a page of the manual, and compares their answers' series with the page's.
func (s *site) runRecipes(page string) {
	for i, r := range recipe.FindAllStringSubmatch(string(must(os.ReadFile("../../docs/reference/"+page))), -1) {
		var headers []string
		if strings.HasPrefix(r[1], "/query") {
			headers = []string{"Content-Type", "application/x-www-form-urlencoded"}
		}
		status, body := s.postTo(i%len(s.URLs()), r[1], r[2], headers...)
		var want any
		var got struct {
			Series  any
			Results []struct{ Series any }
		}
		if r[3] != "" {
			s.check(errors.Join(json.Unmarshal([]byte(r[3]), &want), json.Unmarshal(body, &got)))
		}
		if len(got.Results) > 0 {
			got.Series = got.Results[0].Series
		}
		if status >= 300 || !reflect.DeepEqual(got.Series, want) {
			s.t.Errorf("%s\ngot %d %s", r[0], status, body)
		}
	}
}

func TestADeadSensorEndsAFormulaWhileItsModeHolds(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.postTo(0, "/write", "t,id=T1 mode=\"RUN\" 0\nt,id=T1 bearing=50,ambient=1 100\nt,id=T1 ambient=2 110\nt,id=T1 ambient=3 120")
	rise := client.Derived{Name: "rise", Expr: "bearing - ambient", Where: "mode = 'RUN'", Devices: `{id="T1"}`, Holds: map[string]time.Duration{"bearing": 15}}
	scope := client.Scope{Derived: []client.Derived{rise}, Start: client.Nanos(0), End: client.Nanos(200)}
	states := must(s.client.States(t.Context(), &client.StatesRequest{Scope: scope})).Series[0]
	s.wantText(fmt.Sprint(states.Start, states.End, states.V), "[100 110] [110 115] [49 48]")
}

func TestTheManualsFormulas(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.runRecipes("formulas.md")
	s.check(s.client.Seal(t.Context()))
	s.runRecipes("formulas.md")

	const rise = `"name": "rise", "devices": "{id=\"T1\"}", `
	for _, c := range [][3]string{
		{"chart", `{` + rise + `"expr": "bearing - * 2"}]`, `series[0].expr: at character 11, \"* 2\"`},
		{"chart", `"power", {` + rise + `"expr": "a", "where": "max(b)"}]`, `series[1].where: at character 1, \"max(b)\": max() is no`},
		{"chart", `{` + rise + `"expr": "1 + 2"}]`, "names no series"},
		{"chart", `{` + rise + `"where": "a"}]`, "series[0].expr: it is missing"},
		{"chart", `{"name": "x", "expr": "a"}]`, "series[0].devices: it is missing"},
		{"chart", `{"name": "x", "expr": "a", "devices": "{id="}]`, "series[0].devices: "},
		{"chart", `{` + rise + `"expr": "a", "with": {"a": "tmep"}}]`, "tmep must match one series, and matches none"},
		{"export", `{` + rise + `"expr": "a", "with": {"a": "{id=\"T1\"}"}}]`, "must match one series, and matches bearing"},
		{"chart", `{` + rise + `"expr": "power"}, {` + rise + `"expr": "wind"}]`, "two items give rise{"},
		{"chart", `"power", {"name": "power", "devices": "{id=\"T1\"}", "expr": "wind"}]`, "two items give power{"},
		{"export", `"power", {"name": "power", "devices": "{id=\"T1\"}", "expr": "wind"}]`, "two items give power{"},
		{"admin/delete", `{` + rise + `"expr": "power"}]`, "no stored points to delete"},
		{"chart", `{` + rise + `"expr": "power", "holds": {"pwer": "1s"}}]`, `series[0].holds: neither expr nor where names \"pwer\"`},
		{"chart", `{` + rise + `"expr": "power", "holds": {"power": "0s"}}]`, "series[0].holds.power: "},
		{"chart", `{"name": "power", "holds": {"power": "1s"}}]`, "series[0].expr: it is missing"},
		{"states", `"state"], "hold": "0s"`, "hold: "},
		{"states", `"state"], "every": "1h", "min_length": "1s"`, "min_length: "},
		{"aggregate", `"power"], "functions": ["sum"], "hold": "1h"`, "hold: it needs"},
		{"aggregate", `"power"], "functions": ["sum"], "interpolate": "next"`, "interpolate: "},
		{"aggregate", `"power"], "functions": ["sum"], "every": "1h", "bins": {"of": "wind", "width": 1}`, "leave out every"},
		{"aggregate", `"power"], "functions": ["sum"], "bins": {"of": "wind"}`, "bins.width: "},
		{"aggregate", `"power"], "functions": ["sum"], "bins": {"width": 1}`, "bins.of: "},
		{"aggregate", `"power"], "functions": ["sum"], "bins": {"of": "wind", "width": 1e-300}`, "beyond 64 bits"},
	} {
		status, body := s.postTo(0, "/api/v1/"+c[0], `{"start": 0, "end": "now", "series": [`+c[1]+`}`)
		if status != http.StatusBadRequest || !strings.Contains(string(body), c[2]) {
			t.Errorf("%s: got %d %s, want a 400 with %s", c[1], status, body, c[2])
		}
	}
	// A repeated item comes once, devices may be chosen by a series that they have, and a device needs no input of its own.
	const twice = `{"name": "x", "expr": "a", "devices": "state", "with": {"a": "temp", "unused": "power"}}`
	_, body := s.postTo(0, "/api/v1/aggregate", `{"functions": ["sum"], "series": [`+twice+`,`+twice+`]}`)
	s.wantText(string(body), `"series":[{"name":"x","labels":{"_measurement":"t","id":"T1"},"t":[-9223372036854775808],"sum":[22]}]`)
	s.wantRows("_none", map[string]string{
		"SELECT state & 4, state | 2, state ^ 1 FROM t WHERE state & 1 = 1":               "[[0 0 3 0] [0 4 7 4]]",
		"SELECT bearing FROM t WHERE previous(state) & 4 = 4 AND time > 30":               "[[0 73]]",
		"SELECT count(bearing) FROM t WHERE previous(state) = 5 AND power > 0":            "[[0 1]]",
		"SELECT count(bearing) FROM t WHERE previous(absent) > 0 OR id = 'T1'":            "[[0 6]]",
		"SELECT sum(b) FROM (SELECT bearing AS b FROM t WHERE previous(power) / 2 > 400)": "[[0 144]]",
		"SELECT b FROM (SELECT bearing AS b FROM t) WHERE previous(b) > 0":                "move the condition into the subquery",
		"SELECT bearing FROM t WHERE previous(1) > 0":                                     "previous takes the name of one field",
	})
}

func TestFormulasInTheGoClient(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 1), t.Context()
	s.runRecipes("formulas.md")
	double := client.Derived{Name: "r", Expr: "2 * power", Devices: "{}", Where: "previous", With: map[string]string{"previous": "state"}, Hold: time.Hour}
	scope := client.Scope{Selectors: []string{"power", "wind"}, Derived: []client.Derived{double}, Start: client.Nanos(0), End: client.Nanos(100)}

	var live client.Chart
	req := &client.ChartRequest{Scope: scope, Method: client.M4, Grid: true}
	for _, want := range []string{"[800 1200 1800]", "[800 1200 1800 14]"} {
		s.check(s.client.Refresh(ctx, &live, req))
		if len(live.Lines) != 3 || fmt.Sprint(live.Lines[1].V) != want {
			t.Errorf("the refresh gave %+v, want %s in the middle", live.Lines, want)
		}
		s.postTo(0, "/write", "t,id=T1 power=7,state=1 70")
	}
	if live.Cost.Patched == 0 {
		t.Error("no stored line was patched")
	}

	export, names := must(s.client.Export(ctx, scope)), ""
	defer export.Close()
	for p, err := export.Next(); !errors.Is(err, io.EOF); p, err = export.Next() {
		s.check(err)
		names += fmt.Sprint(p.Name, len(p.T), " ")
	}
	s.wantText(names, "power6 r4 wind5 ")

	scope.Selectors = nil
	states := must(s.client.States(ctx, &client.StatesRequest{Scope: scope, Hold: 15, MinLength: 11})).Series[0]
	s.wantText(fmt.Sprint(states.Start, states.End, states.V), "[30 70] [45 85] [1800 14]")
	states = must(s.client.States(ctx, &client.StatesRequest{Scope: scope, Period: "1d", Timezone: "Europe/Vienna"})).Series[0]
	s.wantText(fmt.Sprint(states.T, states.Duration, states.V), "[0 0 0 0] [30ns 10ns 10ns 20ns] [14 800 1200 1800]")
	held := &client.AggregateRequest{Scope: scope, Every: 40, Previous: true, Functions: []client.Function{client.TimeWeightedMean, client.Min}}
	s.wantText(fmt.Sprint(must(s.client.Aggregate(ctx, held)).Series[0].TimeWeightedMean), " 907 14]")
	curve := &client.AggregateRequest{Scope: scope, Bins: client.Bins{Of: "wind", Width: 2}, By: []string{}, Functions: []client.Function{client.Sum}}
	bins := must(s.client.Aggregate(ctx, curve)).Series[0]
	s.wantText(fmt.Sprint(bins.Bin, bins.Sum), "[3 4] [2000 1814]")

	arrowOf := func(path, body string) string {
		_, stream := s.postTo(0, path, body, "Accept", "application/vnd.apache.arrow.stream")
		in, text := must(ipc.NewReader(bytes.NewReader(stream))), ""
		for in.Next() {
			text += fmt.Sprint(in.RecordBatch())
		}
		return text
	}
	const state = `{"series": ["state"], "start": 60, "end": 90`
	s.wantText(arrowOf("/api/v1/states", state+`}`), "[start]: [[60 70]]", "[end]: [[70 90]]", "[v]: [[0 1]]")
	s.wantText(arrowOf("/api/v1/states", state+`, "every": 80}`), "[duration]: [[10 10 10]]")
	s.wantText(arrowOf("/api/v1/aggregate", state+`, "every": 80, "interpolate": "previous", "functions": ["min"]}`), "[min_t]: [[70 (null)]]")
	s.wantText(arrowOf("/api/v1/aggregate", state+`, "bins": {"of": "wind", "width": 2}, "functions": ["min"]}`), "[bin]: [[4]]")
	after := url.QueryEscape(`{"name": "r", "labels": {"_measurement": "t", "id": "T1"}, "t": 30}`)
	rest := arrowOf("/api/v1/export?after="+after, `{"series": ["power", "wind", {"name": "r", "expr": "power", "devices": "{}"}], "snapshot": "`+export.Snapshot+`"}`)
	s.wantText(rest, `["r" "wind"]`, "[[50 70] [0 10 20 30 50]]")
}
