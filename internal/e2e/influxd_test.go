package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// startInfluxd runs InfluxDB 1.x on loopback, reporting to nobody, and returns its URL.
func (s *site) startInfluxd() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	s.check(listener.Close())
	config := fmt.Sprintf(`reporting-disabled = true
reporting-enabled = false
bind-address = "127.0.0.1:0"
[meta]
dir = "meta"
[data]
dir = "data"
wal-dir = "wal"
query-log-enabled = false
[monitor]
store-enabled = false
[http]
bind-address = %q
log-enabled = false
`, address)
	cmd := s.command("influxd", "run", "-config", s.save("influxdb.conf", config))
	s.check(cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		if r, err := http.Get("http://" + address + "/ping"); err == nil {
			s.check(r.Body.Close())
			return "http://" + address
		}
	}
	s.t.Fatal("influxd did not start")
	return ""
}

type influxTable struct {
	Name    string
	Tags    map[string]string
	Columns []string
	Values  [][]any
}

func (s *site) postInflux(address, body string) []byte {
	r, err := http.Post(address, "application/x-www-form-urlencoded", strings.NewReader(body))
	s.check(err)
	defer func() { s.check(r.Body.Close()) }()
	text := must(io.ReadAll(r.Body))
	if r.StatusCode >= 300 {
		s.t.Fatalf("%s: %.200s gave %s", address, body, text)
	}
	return text
}

func (s *site) askInflux(server, statement string) ([]influxTable, string) {
	var answer struct {
		Results []struct {
			Series []influxTable
			Error  string
		}
	}
	s.check(json.Unmarshal(s.postInflux(server+"/query?db=farm", url.Values{"q": {statement}}.Encode()), &answer))
	return answer.Results[0].Series, answer.Results[0].Error
}

// Europe and North America change their clocks in the ten days after each of these.
var seasons = []time.Time{time.Date(2024, 3, 26, 0, 0, 0, 0, time.UTC), time.Date(2024, 10, 25, 0, 0, 0, 0, time.UTC)}

// farmLines returns a season of four turbines, with outages, ties, and fields that some lack.
func farmLines(rng *rand.Rand, from time.Time) string {
	var lines strings.Builder
	for turbine := range 4 {
		for minute := 0; minute < 10*24*60; minute += 10 {
			if rng.IntN(150) == 0 {
				minute += 10 * rng.IntN(200)
			}
			fields := fmt.Sprintf("power=%.2f", 100+50*rng.NormFloat64())
			if turbine != 2 && rng.IntN(4) > 0 {
				fields += fmt.Sprintf(",wind=%d", rng.IntN(8))
			}
			fmt.Fprintf(&lines, "scada,site=%s,turbine=T%d %s %d\n", []string{"north", "south"}[turbine%2], turbine*4, fields,
				from.Add(time.Duration(minute)*time.Minute+time.Duration(turbine/3)*time.Second).UnixNano())
		}
	}
	return lines.String()
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// editorStatement returns a statement such as Grafana's editor builds.
func editorStatement(rng *rand.Rand) string {
	call := func() string {
		return pick(rng, "count", "sum", "mean", "min", "max", "first", "last", "spread") + pick(rng, `("power")`, `("wind")`)
	}
	start := pick(rng, seasons...).Add(time.Duration(rng.IntN(9*24*60)-600) * time.Minute)
	during := fmt.Sprintf("time >= %dms and time <= %dms", start.UnixMilli(), start.Add(time.Duration(rng.IntN(5*24*60))*time.Minute).UnixMilli())
	where := pick(rng, "", "", `"site"::tag = 'north' AND `, `("turbine"::tag =~ /^(T0|T8)$/) AND `, `turbine = 'T4' AND `)
	groups := pick(rng, nil, nil, []string{`"turbine"::tag`}, []string{`"site"`}, []string{"*"}, []string{"turbine", "site"})
	order := pick(rng, "", "", " ORDER BY time DESC")
	limit := pick(rng, "", "", "", " LIMIT 1", " LIMIT 7", " LIMIT 3 OFFSET 2")
	zone := pick(rng, "", "", " tz('Europe/Berlin')", " tz('America/New_York')", " tz('Asia/Kolkata')")
	var columns []string
	var fill string
	if rng.IntN(5) == 0 {
		columns = []string{pick(rng, `"power"`, `"wind", "power"`, "*", `power / 4, turbine, wind AS w`, `/^w/`, `"power" - "wind"`)}
		// InfluxDB puts the rows of one time in no set order, so some may be cut off and others not.
		if limit != "" && len(groups) < 2 {
			groups = []string{"turbine"}
		}
		if limit != "" && rng.IntN(2) == 0 {
			during = "time < now()"
		}
	} else {
		for range 1 + rng.IntN(3) {
			columns = append(columns, pick(rng, call(), call(), call()+" / 100", call()+` AS "x y"`, call()+" - 2.5 * "+call(),
				"("+call()+" + 1) / count(wind)", "count(power) % 4", "mean(*)", "max(/^w/) AS top"))
		}
		if rng.IntN(4) == 0 {
			during = pick(rng, during, "time < now()")
			// Without windows, InfluxDB takes any one of the series that share the first or last time.
			if list := strings.Join(columns, ""); strings.Contains(list, "first") || strings.Contains(list, "last") {
				groups = []string{"turbine"}
			}
		} else {
			// Where the clocks change at the edge of a window of 2 or 3 hours, InfluxDB makes rows that overlap.
			every := pick(rng, "20m", "1h", "1h", "6h", "1d", "1d", "1w")
			if !strings.Contains(zone, "Berlin") && !strings.Contains(zone, "York") {
				every = pick(rng, every, every, "90m", "2h", "3h")
			}
			groups = append(groups, "time("+every+pick(rng, "", "", "", ", 5m", ", -7m")+")")
			fill = pick(rng, "", " fill(null)", " fill(none)", " fill(0)", " fill(-1.5)", " fill(previous)", " fill(linear)")
		}
	}
	statement := fmt.Sprintf(`SELECT %s FROM "scada" WHERE %s%s`, strings.Join(columns, ", "), where, during)
	if groups != nil {
		statement += " GROUP BY " + strings.Join(groups, ", ")
	}
	return statement + fill + order + limit + zone
}

// askByGroup asks InfluxDB for each group alone. With fill(previous), 1.6 begins a group with the last value of the
// group before, which is some other turbine's.
func (s *site) askByGroup(server, statement string) ([]influxTable, string) {
	tables, refusal := s.askInflux(server, statement)
	for i, table := range tables {
		where := " WHERE "
		for tag, value := range table.Tags {
			where += fmt.Sprintf("%q = '%s' AND ", tag, value)
		}
		alone, _ := s.askInflux(server, strings.Replace(statement, " WHERE ", where, 1))
		if len(alone) != 1 {
			return nil, fmt.Sprintf("%d tables for the group %v alone", len(alone), table.Tags)
		}
		tables[i] = alone[0]
	}
	return tables, refusal
}

// differs returns the first difference beyond rounding, or "".
func differs(got, want []influxTable) string {
	if len(got) != len(want) {
		return fmt.Sprintf("%d tables, want %d", len(got), len(want))
	}
	for i, a := range got {
		b := want[i]
		if x, y := fmt.Sprint(a.Name, a.Tags, a.Columns, len(a.Values)), fmt.Sprint(b.Name, b.Tags, b.Columns, len(b.Values)); x != y {
			return fmt.Sprintf("the table %s, want %s", x, y)
		}
		for _, rows := range [][][]any{a.Values, b.Values} {
			for from, to := 0, 0; from < len(rows); from = to {
				for to < len(rows) && rows[to][0] == rows[from][0] {
					to++
				}
				slices.SortFunc(rows[from:to], func(x, y []any) int { return cmp.Compare(fmt.Sprint(x), fmt.Sprint(y)) })
			}
		}
		for k, row := range a.Values {
			if !slices.EqualFunc(row, b.Values[k], func(x, y any) bool {
				u, isNumber := x.(float64)
				v, alsoNumber := y.(float64)
				return x == y || isNumber && alsoNumber && math.Abs(u-v) <= 1e-11*max(math.Abs(v), 100)
			}) {
				return fmt.Sprintf("the row %v in %v, want %v", row, a.Tags, b.Values[k])
			}
		}
	}
	return ""
}

func TestStatementsAgreeWithInfluxd(t *testing.T) {
	if _, err := exec.LookPath("influxd"); err != nil {
		t.Skip("influxd is not installed")
	}
	s, rng := newSite(t, 3), rand.New(rand.NewPCG(1, 2))
	ours, theirs := s.URLs()[0], s.startInfluxd()
	s.askInflux(theirs, "CREATE DATABASE farm")
	for i, season := range seasons {
		lines := farmLines(rng, season)
		s.postInflux(ours+"/write?db=farm", lines)
		s.postInflux(theirs+"/write?db=farm", lines)
		if i == 0 {
			s.check(s.client.Seal(t.Context()))
		}
	}
	const statements = 1000
	wrong, answered := 0, 0
	for range statements {
		statement := editorStatement(rng)
		got, refusal := s.askInflux(ours, statement)
		ask := s.askInflux
		if strings.Contains(statement, "fill(previous)") {
			ask = s.askByGroup
		}
		want, theirRefusal := ask(theirs, statement)
		if difference := cmp.Or(refusal, theirRefusal, differs(got, want)); difference != "" {
			wrong++
			if wrong <= 25 {
				t.Errorf("%s\n\tgave %s", statement, difference)
			}
		}
		answered += min(len(want), 1)
	}
	if wrong > 0 || answered < statements*9/10 {
		t.Errorf("of %d statements, %d differ and %d have rows", statements, wrong, answered)
	}
}
