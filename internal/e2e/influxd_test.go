package e2e

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/child"
)

// startInfluxd runs InfluxDB 1.x on loopback, reporting to nobody, and returns its URL.
func (s *site) startInfluxd() string {
	address := fmt.Sprint("127.0.0.1:", must(child.FreePorts(1)))
	config := fmt.Sprintf(`reporting-disabled = true
reporting-enabled = false
bind-address = "127.0.0.1:0"
[meta]
dir = "meta"
[data]
dir = "data"
wal-dir = "wal"
cache-snapshot-write-cold-duration = "10s"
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
	if text := s.postInflux(server+"/query?db=farm", url.Values{"q": {statement}}.Encode()); json.Unmarshal(text, &answer) != nil {
		return nil, fmt.Sprintf("the text %.200q", text)
	}
	return answer.Results[0].Series, answer.Results[0].Error
}

// askByGroup asks InfluxDB for each group alone. With fill(previous), 1.6 begins a group with the last value of the
// group before, which is some other turbine's.
func (s *site) askByGroup(server, statement string) ([]influxTable, string) {
	tables, refusal := s.askInflux(server, statement)
	head, rest, _ := strings.Cut(groupLimit.ReplaceAllString(statement, ""), " WHERE ")
	where, tail, _ := strings.Cut(rest, " GROUP BY ")
	for i, table := range tables {
		only := ""
		for tag, value := range table.Tags {
			only += fmt.Sprintf(" AND %q::tag = '%s'", tag, value)
		}
		alone, _ := s.askInflux(server, head+" WHERE ("+where+")"+only+" GROUP BY "+tail)
		at := slices.IndexFunc(alone, func(other influxTable) bool { return other.Name == table.Name })
		if at < 0 {
			return nil, fmt.Sprintf("no table for the group %v alone", table.Tags)
		}
		tables[i] = alone[at]
	}
	return tables, refusal
}

var groupLimit = regexp.MustCompile(` S(LIMIT|OFFSET) \d+`)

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

var (
	statementSeed  = flag.Uint64("statement-seed", 1, "of the data and statements that are compared with influxd")
	statementCount = flag.Int("statements", 3000, "how many statements are compared with influxd")
)

func TestStatementsAgreeWithInfluxd(t *testing.T) {
	compareWithInfluxd(t, *statementCount, slices.Concat(oddStatements, oddFunctions), anyStatement, nil)
}

// compareWithInfluxd asks both for so many statements: the odd ones, and then random ones.
// If mend is not nil, it takes a listed difference out of InfluxDB's answer.
func compareWithInfluxd(t *testing.T, statements int, odd []string, random func(*rand.Rand) string, mend func(statement string, got, want []influxTable) []influxTable) {
	if _, err := exec.LookPath("influxd"); err != nil {
		t.Skip("influxd is not installed")
	}
	s, rng := newSite(t, 3), rand.New(rand.NewPCG(*statementSeed, 2))
	ours, theirs := s.URLs()[0], s.startInfluxd()
	s.askInflux(theirs, "CREATE DATABASE farm")
	for i, season := range seasons {
		lines := farmLines(rng, season) + oddLines + fmt.Sprintf("scada,turbine=T2 diesel=200 %d\n", seasons[0].UnixNano())
		s.postInflux(ours+"/write?db=farm", lines)
		s.postInflux(theirs+"/write?db=farm", lines)
		if i == 0 {
			s.check(s.client.Seal(t.Context()))
		}
	}
	wrong, answered := 0, 0
	for i := range statements {
		statement := random(rng)
		if i < len(odd) {
			statement = odd[i]
		}
		got, refusal := s.askInflux(ours, statement)
		ask := s.askInflux
		if strings.Contains(statement, "fill(previous)") {
			ask = s.askByGroup
		}
		want, theirRefusal := ask(theirs, statement)
		if sums := passOnEmptyWindows(statement, got, want); sums != nil {
			whole, _ := ask(theirs, windowClauses.ReplaceAllString(statement, ""))
			if difference := differs(sums, columnSums(whole)); difference != "" {
				t.Errorf("%s\n\tadds up to %s", statement, difference)
			}
		}
		if mend != nil {
			want = mend(statement, got, want)
		}
		if difference := cmp.Or(refusal, theirRefusal, differs(got, want)); difference != "" {
			wrong++
			if wrong <= 45 {
				t.Errorf("%s\n\tgave %s", statement, difference)
			}
		}
		answered += min(len(want), 1)
	}
	if wrong > 0 || answered < statements*8/10 {
		t.Errorf("of %d statements, %d differ and %d have rows", statements, wrong, answered)
	}
}
