package e2e

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
)

// besideInfluxd returns a cluster and an InfluxDB that both have some lines, of which the cluster has sealed the first half.
func besideInfluxd(t *testing.T, lines []string) (s *site, theirs string) {
	t.Helper()
	if _, err := exec.LookPath("influxd"); err != nil {
		t.Skip("influxd is not installed")
	}
	s = newSite(t, 1)
	theirs = s.startInfluxd()
	s.askInflux(theirs, "CREATE DATABASE farm")
	s.postInflux(theirs+"/write?precision=s&db=farm", strings.Join(lines, "\n"))
	s.writeSeconds("farm", lines[:len(lines)/2]...)
	s.check(s.client.Seal(t.Context()))
	s.writeSeconds("farm", lines[len(lines)/2:]...)
	return s, theirs
}

func (s *site) wantAsInfluxd(theirs string, statements ...string) {
	s.t.Helper()
	for _, statement := range statements {
		got, refusal := s.askInflux(s.URLs()[0], statement)
		want, theirRefusal := s.askInflux(theirs, statement)
		if difference := cmp.Or(refusal, theirRefusal, differs(got, want)); difference != "" || len(want) == 0 {
			s.t.Errorf("%s\n\tgave %s, and InfluxDB has %d tables", statement, difference, len(want))
		}
	}
}

func TestIntegerFieldsDivideInWhereAsInInfluxDB(t *testing.T) {
	var lines []string
	for i := range 60 {
		lines = append(lines, fmt.Sprintf("m,id=%d k=%di,n=%di,f=%[2]d %[4]d", i%2, i-30, i%7-2, i), fmt.Sprintf("floats k=%d %d", i-30, i))
	}
	s, theirs := besideInfluxd(t, lines)
	s.wantAsInfluxd(theirs, `SHOW FIELD KEYS`, `SELECT k / 2 FROM m WHERE k / 4 = 1`, `SELECT count(k) FROM m, floats WHERE k / 2 = 4`)
	for _, condition := range []string{
		`k / 2 = 4`, `k / 2 = -4`, `f / 2 = 4`, `k / 2.0 = 4`, `k::float / 2 = 4`, `k::field / 2 = 4`, `k / n = 3`, `k / n = 0`, `k % n = 0`, `k / f = 1`,
		`100 / k = 4`, `(k + n) / 3 * 3 = k`, `k / 2 / 2 = 1`, `(k + 0.5) / 2 > 4`, `k / 10 = 1 OR id = '0'`, `(k + f) / 4 = 2`,
	} {
		s.wantAsInfluxd(theirs, `SELECT k, f FROM m WHERE `+condition, `SELECT sum(f) FROM m WHERE `+condition+` GROUP BY id`)
	}
	for _, column := range []string{`max(k)`, `sum(k)`, `mean(k)`, `max(f)`, `last(k) * 3`} {
		s.wantAsInfluxd(theirs, `SELECT count(x) FROM (SELECT `+column+` AS x FROM m GROUP BY time(1s)) WHERE x / 6 = 1 AND time >= 0 AND time < 60s`)
	}
	s.wantAsInfluxd(theirs, `SELECT count(k) FROM (SELECT * FROM m) WHERE k / 2 = 4`, `SELECT count(k) FROM (SELECT k FROM m WHERE k / 2 = 4)`)
}

// modeLines is a day of two turbines, whose tag mode changes back and forth.
func modeLines() (lines []string) {
	for minute := range 1440 {
		for turbine, every := range []int{120, 45} {
			mode := minute / every % 4 / 3
			lines = append(lines, fmt.Sprintf("scada,turbine=T%d,mode=%d power=%d %d", turbine, mode, 800-600*mode, 60*minute))
		}
	}
	return lines
}

func TestTheIntegralOfADeviceWhoseTagChangesIsInfluxDBs(t *testing.T) {
	s, theirs := besideInfluxd(t, modeLines())
	s.wantAsInfluxd(theirs,
		`SELECT integral(v, 1h) FROM (SELECT mean(power) AS v FROM scada WHERE turbine = 'T0' GROUP BY time(1s) fill(none))`,
		`SELECT integral(v, 1h) FROM (SELECT mean(power) AS v FROM scada WHERE turbine = 'T0' GROUP BY time(1ms) fill(none)) WHERE time >= 5h AND time < 9h`,
		`SELECT integral(v, 1h) FROM (SELECT mean(power) AS v FROM scada WHERE turbine = 'T1' GROUP BY time(1m) fill(none)) WHERE time >= 0 AND time < 1d GROUP BY time(1h)`,
		`SELECT mean(v) FROM (SELECT mean(power) AS v FROM scada WHERE turbine = 'T1' GROUP BY time(10s) fill(linear)) WHERE time >= 0 AND time < 1d`,
	)
}

func (s *site) askForCSV(server string, form url.Values) (int, string) {
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, server+"/query?db=farm&"+form.Encode(), http.NoBody))
	req.Header.Set("Accept", "application/csv")
	r, err := http.DefaultClient.Do(req)
	s.check(err)
	defer func() { s.check(r.Body.Close()) }()
	return r.StatusCode, r.Header.Get("Content-Type") + "\n" + string(must(io.ReadAll(r.Body)))
}

func TestCSVIsInfluxDBs(t *testing.T) {
	s, theirs := besideInfluxd(t, []string{`m,a=x\,"y,b=-5 v=1.5,k=3i 1`, `m,a=z v=1e21 2`, `n\ n v=1e-7 3`, `evil,a=\=1+1 v=1 1`})
	for _, q := range []string{
		`SELECT * FROM m`, `SELECT * FROM m GROUP BY *`, `SELECT v FROM m, "n n"; SELECT v FROM nothing; SELECT count(v) FROM m`, `SELECT v FROM nothing`,
		`SELECT mean(v) FROM m WHERE time >= 0 AND time < 4s GROUP BY time(1s), a`, `SHOW FIELD KEYS`, `SHOW SERIES FROM m`, `SHOW MEASUREMENTS`,
	} {
		for _, epoch := range []string{"", "ms"} {
			form := url.Values{"q": {q}, "epoch": {epoch}}
			_, got := s.askForCSV(s.URLs()[0], form)
			if _, want := s.askForCSV(theirs, form); got != want {
				t.Errorf("%s gave\n%s\nwant\n%s", q, got, want)
			}
		}
	}
	_, text := s.askForCSV(s.URLs()[0], url.Values{"q": {`SELECT * FROM evil`}})
	s.wantText(text, `,"""=1+1""",`)
	if status, text := s.askForCSV(s.URLs()[0], url.Values{"q": {`SELECT v FROM m; SELECT nosuch(v) FROM m`}}); status != http.StatusBadRequest {
		t.Errorf("a statement's error gave %d %s", status, text)
	}
}

func TestALargeIntegerLiteralIsComparedAsInInfluxDB(t *testing.T) {
	var lines []string
	for i, k := range []int64{1 << 53, 1<<53 + 2, 1<<53 + 4, -1 << 53, -1<<53 - 2, 7} {
		lines = append(lines, fmt.Sprintf("m k=%di,f=%[1]d,n=%di %[2]d", k, i))
	}
	s, theirs := besideInfluxd(t, lines)
	for _, literal := range []string{"9007199254740993", "9007199254740994", "9007199254740995", "(-9007199254740993)", "9223372036854775807"} {
		for _, op := range []string{"=", "!=", "<", "<=", ">", ">="} {
			for _, condition := range []string{"k " + op + literal, literal + op + " k", "f " + op + literal} {
				s.wantAsInfluxd(theirs, `SELECT n FROM m WHERE `+condition+` OR n = 5`)
			}
		}
	}
	s.wantAsInfluxd(theirs, `SELECT count(k) FROM (SELECT k FROM m) WHERE k < 9007199254740993`)
}

func TestATagThatASubquerysRowLacksIsAsInInfluxDB(t *testing.T) {
	s, theirs := besideInfluxd(t, []string{"m,site=a,id=1 v=1 1", "m,site=b,id=2 v=2 2", "m,id=3 v=3 3", "m,id=3 v=4 4"})
	for _, inner := range []string{
		`v, site FROM m`, `* FROM m`, `v FROM m GROUP BY site`, `v, site FROM m GROUP BY site`, `mean(v) AS v FROM m GROUP BY *`, `top(v, site, 3) AS v FROM m`,
	} {
		for _, where := range []string{`v > 0`, `site != 'a'`, `site !~ /a/`, `site = '' OR site = 'b'`, `'a' != site OR v = 4`} {
			s.wantAsInfluxd(theirs, `SELECT v, site FROM (SELECT `+inner+`) WHERE `+where, `SELECT sum(v) FROM (SELECT `+inner+`) WHERE `+where)
		}
	}
}
