package e2e

import (
	"errors"
	"io"
	"net/url"
	"reflect"
	"testing"

	"github.com/shardline/shardline/client"
)

// outage has a turbine whose power is "Bad" from 20 to 60, and at 80 has both kinds. Another's has no text.
const outage = `m,turbine=T1 power=4,wind=1 0
m,turbine=T1 power="Bad" 20
m,turbine=T1 wind=2 40
m,turbine=T1 power=1 60
m,turbine=T1 power=2 80
m,turbine=T1 power="I/O Timeout" 80
m,turbine=T1 power="I/O Timeout" 90
m,turbine=T2 power=8 70`

func (s *site) wantAnswers(cases [][3]string) {
	for _, c := range cases {
		s.wantText(s.answerTo("/api/v1/"+c[0], "{"+c[1]+"}"), c[2])
	}
}

func TestAWordMarksAnOutageInEveryInterface(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?db=farm", outage), "204")
	const (
		t1     = `"series":["power{turbine='T1'}"],"start":0,"end":100`
		held   = `,"interpolate":"previous","functions":`
		labels = `"labels":{"_db":"farm","_measurement":"m","turbine":"T1"}`
		exact  = `{"name":"power",` + labels + `}`
		dead   = `{"name":"power","labels":{"turbine":"T9"}}`
	)
	for range 2 { // from the heads, and from slices
		s.wantAnswers([][3]string{
			{"states", t1, `"start":[0,60,80],"end":[20,80,90],"v":[4,1,2]},{"name":"power",` + labels + `,"type":"text","start":[20,90],"end":[60,100],"v":["Bad","I/O Timeout"]}]`},
			{"states", `"series":[` + exact + `],"start":30,"end":50`, `"series":[{"name":"power",` + labels + `,"type":"text","start":[30],"end":[50],"v":["Bad"]}]`},
			{"states", `"series":["power"],"start":30,"end":50,"type":"number"`, `"series":[]`},
			{"aggregate", t1 + held + `["time_weighted_mean","coverage"]`, `"time_weighted_mean":[2.4],"coverage":[0.5]}]`},
			{"aggregate", t1 + held + `["coverage"],"every":30`, `"t":[0,60],"coverage":[0.6666666666666666,1]}]`},
			{"aggregate", t1 + held + `["count","coverage"],"type":"text"`, `"count":[3],"coverage":[0.5]}]`},
			{"aggregate", `"series":["power"],"start":0,"end":100,"by":[],"every":50` + held + `["coverage"]`, `"coverage":[0.2,0.6]}]`},
			{"aggregate", `"series":["power",` + dead + `],"start":0,"end":100,"by":[]` + held + `["coverage"]`, `"coverage":[0.26666666666666666]}]`},
			{"aggregate", t1 + `,"functions":["coverage"]`, `it needs \"interpolate\": \"previous\"`},
			{"aggregate", t1 + held + `["coverage"],"bins":{"of":"wind","width":1}`, `400 `},
			{"aggregate", t1 + `,"functions":["last"]`, `"last":[2],"last_t":[80]},{"name":"power",` + labels + `,"type":"text","t":[0],"last":["I/O Timeout"]`},
			{"aggregate", t1 + `,"functions":["last","max"]`, `"last":[2],"last_t":[80]}]`},
			{"aggregate", `"series":["wind"],"functions":["count"],"bins":{"of":"power","width":1}`, `"bin":[4],"count":[1]}]`},
			{"chart", `"series":[{"name":"x","expr":"power * wind","devices":"{turbine='T1'}"}],"start":0,"end":100`, `"t":[0,60,80],"v":[4,2,4]`},
			{"table/export.csv", t1, "80Z,2.0,float,\npower,farm,m,T1,1970-01-01T00:00:00.000000020Z,,text,Bad\n"},
			{"table/aggregate.csv", t1 + held + `["coverage"],"type":"all"`, "Z\",0.5,number\npower,farm,m,T1,\"1970-01-01T00:00:00Z\",0.5,text\n"},
			{"table/aggregate.csv?wide=true", t1 + held + `["coverage"],"type":"all","end":95`, "Z,0.5263157894736842,0.47368421052631576\n"},
		})
		const ofT1, windows = ` FROM m WHERE turbine = 'T1'`, ` AND time >= 0 AND time < 100 GROUP BY time(20ns)`
		for statement, want := range map[string]string{
			`SELECT last(power)` + ofT1:                                  `[[90,"I/O Timeout"]]`,
			`SELECT last(power)` + ofT1 + ` AND time <= 80`:              `[[80,2]]`,
			`SELECT last(power::float)` + ofT1:                           `[[80,2]]`,
			`SELECT last(power) * 2` + ofT1:                              `[[80,4]]`,
			`SELECT last(power), max(power)` + ofT1:                      `[[0,2,4]]`,
			`SELECT first(power), count(power), max(wind)` + ofT1:        `[[0,4,6,2]]`,
			`SELECT first(power)` + ofT1 + ` AND time > 0`:               `[[20,"Bad"]]`,
			`SELECT last(*)` + ofT1:                                      `[[0,"I/O Timeout",2]]`,
			`SELECT last(power) FROM m GROUP BY turbine`:                 `[[90,"I/O Timeout"]]},{"name":"m","tags":{"turbine":"T2"},"columns":["time","last"],"values":[[70,8]]`,
			`SELECT last(power)` + ofT1 + windows + ` fill(previous)`:    `[[0,4],[20,"Bad"],[40,"Bad"],[60,1],[80,"I/O Timeout"]]`,
			`SELECT last(power)` + ofT1 + windows + ` fill(linear)`:      `[[0,4],[20,"Bad"],[40,null],[60,1],[80,"I/O Timeout"]]`,
			`SELECT last(power)` + ofT1 + windows + ` fill(7)`:           `[[0,4],[20,"Bad"],[40,7],[60,1],[80,"I/O Timeout"]]`,
			`SELECT count(power)` + ofT1 + windows:                       `[[0,1],[20,1],[40,0],[60,1],[80,3]]`,
			`SELECT power` + ofT1:                                        `[[0,4],[20,"Bad"],[60,1],[80,2],[90,"I/O Timeout"]]`,
			`SELECT power, power::string` + ofT1 + ` AND time > 60`:      `[[80,2,"I/O Timeout"],[90,"I/O Timeout","I/O Timeout"]]`,
			`SELECT power` + ofT1 + ` ORDER BY time DESC LIMIT 1`:        `[[90,"I/O Timeout"]]`,
			`SELECT count(wind)` + ofT1 + ` AND previous(power) > 0`:     `[[0,1]]`,
			`SELECT last(wind)` + ofT1 + ` AND previous(power) = 'Bad'`:  `[[40,2]]`,
			`SELECT sum(power)` + ofT1 + ` AND previous(power) = 'Bad' `: `{"statement_id":0}`,
		} {
			s.wantText(statement+s.answerTo("/query?db=farm&epoch=ns&q="+url.QueryEscape(statement), ""), want)
		}
		_, table := s.askForCSV(s.URLs()[0], url.Values{"q": {"SELECT power" + ofT1}})
		s.wantText(table, ",0,4\nm,,20,Bad\n")
		s.wantText(s.shardline("aggregate", "power", "--functions", "last"), "I/O Timeout")
		s.wantText(s.shardline("aggregate", `power{turbine="T1"}`, "--functions", "coverage", "--held", "--start", "0", "--end", "1970-01-01T00:00:00.00000008Z",
			"--every", "20ns", "--hold", "10ns", "-f", "csv"), "00Z,0.5\n", "06Z,0.5\n")
		s.check(s.client.Seal(t.Context()))
	}
}

func TestTheGoClientBringsBothKinds(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write", outage), "204")
	for as, want := range map[client.Type][]client.Type{"": {"", client.Text}, client.Number: {""}, client.Text: {client.Text}} {
		scope := client.Scope{Selectors: []string{`power{turbine="T1"}`}, Start: client.Nanos(0), End: client.Nanos(100), Type: as}
		got := map[string][]client.Type{}
		for _, one := range must(s.client.States(t.Context(), &client.StatesRequest{Scope: scope, Hold: client.Forever})).Series {
			got["states"] = append(got["states"], one.Type)
		}
		for _, one := range must(s.client.Aggregate(t.Context(), &client.AggregateRequest{Scope: scope, Functions: []client.Function{client.Last}})).Series {
			got["last"] = append(got["last"], one.Type)
		}
		export := must(s.client.Export(t.Context(), scope))
		for points, err := export.Next(); !errors.Is(err, io.EOF); points, err = export.Next() {
			s.check(err)
			got["export"] = append(got["export"], points.Type)
		}
		export.Close()
		if !reflect.DeepEqual(got, map[string][]client.Type{"states": want, "last": want, "export": want}) {
			t.Errorf("the type %q brought %q", as, got)
		}
	}
}

func TestAStoredHoldCountsUnlessTheRequestHasItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?db=farm", "m a=1,b=1 0\nm b=2 15\nm b=3 50"), "204")
	const (
		stored  = `"series":["a"],"start":0,"end":100`
		formula = `"start":0,"end":100,"series":[{"name":"x","expr":"a + b","devices":"{_db='farm'}"`
		bins    = `"series":["b"],"functions":["count"],"bins":{"of":"a","width":1}`
	)
	token := must(s.client.States(t.Context(), &client.StatesRequest{Scope: client.Scope{Selectors: []string{"a"}, Start: "now-1s", End: "now"}})).Snapshot
	s.shardline("field", "set", "a", "--hold", "10ns")
	s.shardline("field", "set", "x", "--hold", "1ns") // which is no hold of a formula's result
	s.wantAnswers([][3]string{
		{"states", stored, `"end":[10]`},
		{"states", stored + `,"hold":20`, `"end":[20]`},
		{"states", stored + `,"hold":"forever"`, `"end":[100]`},
		{"states", stored + `,"snapshot":"` + token + `"`, `"end":[100]`},
		{"states", stored + `,"hold":"always"`, `is not \"forever\"`},
		{"states", formula + `}]`, `"end":[10],"v":[2]`},
		{"states", formula + `}],"hold":"forever"`, `"end":[10],"v":[2]`},
		{"states", formula + `,"hold":"forever"}]`, `"end":[15,50,100],"v":[2,3,4]`},
		{"states", formula + `,"hold":20}]`, `"end":[15,20],"v":[2,3]`},
		{"states", formula + `,"hold":20,"holds":{"a":"forever"}}]`, `"end":[15,35,70],"v":[2,3,4]`},
		{"aggregate", bins, `"count":[1]`},
		{"aggregate", bins + `,"hold":"forever"`, `"count":[3]`},
	})
	s.wantRows("farm", map[string]string{`SELECT count(b) FROM m WHERE previous(a) = 1`: `[[0 1]]`})
	export := []string{"export", `{_db="farm"}`, "--expr", "a * b", "-f", "csv"}
	s.wantText(s.shardline(export...), "value\n\"formula{_db=\"\"farm\"\",_measurement=\"\"m\"\"}\",1970-01-01T00:00:00Z,1\n")
	s.wantText(s.shardline(append(export, "--input-hold", "forever")...), ",3\n")
}
