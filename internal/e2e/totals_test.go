package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestATotalNeedsLabelsThatNameDevices(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.writeSeconds("farm", modeLines()...)
	var overlapping []string // two collectors, of which each goes on for a while after the other has taken over
	for minute := range 1440 {
		for collector := range 2 {
			if (minute+120*collector)%240 < 125 {
				overlapping = append(overlapping, fmt.Sprintf("meter,collector=%d flow=5 %d", collector, 60*minute))
			}
		}
	}
	s.writeSeconds("farm", overlapping...)
	const addMode, addCollector = "device-labels --add mode", "device-labels --add collector"
	const (
		inOneMode     = `SELECT integral(power, 1m) FROM scada WHERE turbine = 'T0' AND mode = '1'`
		rowsOfOneMode = `SELECT integral(p, 1m) FROM (SELECT power AS p FROM scada WHERE turbine = 'T0' AND mode = '1')`
		meanOfOneMode = `SELECT integral(p, 1m) FROM (SELECT mean(power) AS p FROM scada WHERE turbine = 'T0' AND mode = '1' GROUP BY time(1m)) WHERE time < 1d`
	)
	s.wantRows("farm", map[string]string{
		`SELECT integral(power, 1m) FROM scada GROUP BY turbine`:                                           addMode,
		`SELECT integral(power, 1m) FROM scada GROUP BY *`:                                                 addMode,
		`SELECT integral(power, 1m) FROM scada WHERE mode = '0'`:                                           addMode,
		`SELECT integral(power, 1m) FROM (SELECT power FROM scada)`:                                        addMode,
		`SELECT integral(flow, 1m) FROM meter`:                                                             addCollector,
		`SELECT integral(flow, 1m) FROM (SELECT flow FROM meter)`:                                          addCollector,
		`SELECT integral(f) FROM (SELECT mean(flow) AS f FROM meter GROUP BY time(1m), *) WHERE time < 1d`: addCollector,
		inOneMode: addMode, rowsOfOneMode: addMode, meanOfOneMode: addMode,

		`SELECT integral(f, 1m) FROM (SELECT mean(flow) AS f FROM meter GROUP BY time(1m)) WHERE time < 1d`: "[[0 7195]]",
		`SELECT sum(e) FROM (SELECT integral(flow, 1m) AS e FROM meter GROUP BY *)`:                         "[[0 13815]]",
	})
	aggregate := func(members string) (int, string) {
		status, body := s.postTo(0, "/api/v1/aggregate", `{"start": 0, "end": "1970-01-02T00:00:00Z", `+members+`}`)
		return status, string(body)
	}
	for _, members := range []string{
		`"series": ["power"], "by": [], "functions": ["time_weighted_mean"]`,
		`"series": ["power"], "by": [], "functions": ["time_weighted_mean"], "interpolate": "previous"`,
		`"series": ["power"], "by": [], "functions": ["increase"]`,
		`"series": ["power"], "by": [], "each": "increase", "functions": ["sum"]`,
		`"series": [{"name": "p", "expr": "2 * power", "devices": "{}"}], "by": [], "functions": ["increase"]`,
	} {
		if status, body := aggregate(members); status != http.StatusBadRequest || !strings.Contains(body, addMode) {
			t.Errorf("%s gave %d %s", members, status, body)
		}
	}
	_, body := aggregate(`"series": ["power{mode=\"1\"}"], "by": [], "functions": ["time_weighted_mean"], "hold": "1m"`)
	s.wantText(body, `"time_weighted_mean":[200]`)

	s.shardline("admin", "device-labels", "--add", "collector")
	s.shardline("field", "set", "power", "--hold", "1m")
	const threeTurns = "[[0 71400]]" // of 119 minutes at 200
	s.wantRows("farm", map[string]string{
		`SELECT integral(flow, 1m) FROM meter`:                    "[[0 13815]]",
		`SELECT integral(flow, 1m) FROM (SELECT flow FROM meter)`: "[[0 13815]]",
		`SELECT integral(power, 1m) FROM scada`:                   addMode,
		inOneMode:                                                 threeTurns, rowsOfOneMode: threeTurns, meanOfOneMode: threeTurns,
	})
}

// stopLines is a day at 60 kW, with six hours in which the wind is calm, the sensor says "Bad", or nothing is sent.
func stopLines() (lines []string) {
	for minute := range 1441 {
		at, stopped := 60*minute, minute > 360 && minute < 720
		if !stopped {
			lines = append(lines, fmt.Sprintf("calm power=60,wind=9 %d", at), fmt.Sprintf("bad kw=60 %d", at), fmt.Sprintf("silent power=60 %d", at))
			continue
		}
		if lines = append(lines, fmt.Sprintf("calm power=0,wind=0 %d", at)); minute == 361 {
			lines = append(lines, fmt.Sprintf(`bad kw="Bad" %d`, at))
		}
	}
	return lines
}

func TestAnIntegralCountsNothingThatWasLeftOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.writeSeconds("farm", stopLines()...)
	const whole, withoutStop = "[[0 1440]]", "[[0 1080]]"
	for _, sealed := range []bool{false, true} {
		if sealed {
			s.check(s.client.Seal(t.Context()))
		}
		s.wantRows("farm", map[string]string{
			`SELECT integral(power, 1h) FROM calm WHERE wind > 3`:                           withoutStop,
			`SELECT integral(power, 1h) FROM calm WHERE power > 0`:                          withoutStop,
			`SELECT integral(power, 1h) FROM calm WHERE previous(wind) > 3`:                 withoutStop,
			`SELECT integral(p, 1h) FROM (SELECT power * 1 AS p FROM calm WHERE wind > 3)`:  withoutStop,
			`SELECT integral(power, 1h) FROM (SELECT power, wind FROM calm) WHERE wind > 3`: withoutStop,
			`SELECT integral(kw, 1h) FROM bad`:                                              withoutStop,
			`SELECT integral(p, 1h) FROM (SELECT kw * 1 AS p FROM bad)`:                     withoutStop,
			`SELECT integral(power, 1h) FROM silent`:                                        whole,
			`SELECT integral(power, 1h) FROM silent WHERE time < 15h GROUP BY time(3h)`:     "[[0 180] [10800 180] [21600 180] [32400 180] [43200 179]]",

			`SELECT integral(p, 1h) FROM (SELECT mean(power) AS p FROM calm WHERE wind > 3 GROUP BY time(1s)) WHERE time <= 1d`: withoutStop,
			`SELECT integral(p, 1h) FROM (SELECT mean(kw) AS p FROM bad GROUP BY time(1m)) WHERE time <= 1d`:                    withoutStop,
		})
	}
	s.shardline("field", "set", "power", "--hold", "1m")
	s.wantRows("farm", map[string]string{
		`SELECT integral(power, 1h) FROM silent`:                     withoutStop,
		`SELECT integral(power, 1h) FROM (SELECT power FROM silent)`: withoutStop,

		`SELECT integral(p, 1h) FROM (SELECT mean(power) AS p FROM silent GROUP BY time(1s)) WHERE time <= 1d`: withoutStop,
	})
	s.shardline("admin", "delete", "kw", "--start", "1970-01-01T06:00:30Z", "--end", "1970-01-01T07:00:00Z", "--yes")
	s.wantRows("farm", map[string]string{`SELECT integral(kw, 1h) FROM bad`: whole})
}

func TestAStaleMarkerCutsAnIntegralUnlessAPointHasItsTime(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.scrape("", "up", sampleAt(0, 1), sampleAt(10, 1), sampleAt(15, staleMarker), sampleAt(40, 1), sampleAt(50, staleMarker), sampleAt(60, 1))
	s.scrape("", "up", sampleAt(50, 1))
	for range 2 {
		s.wantRows("_none", map[string]string{
			`SELECT integral(up) FROM _none`:                        "[[0 30]]",
			`SELECT integral(up) FROM _none WHERE previous(up) > 0`: "[[0 30]]",
			`SELECT integral(up) FROM (SELECT up FROM _none)`:       "[[0 30]]",
		})
		s.check(s.client.Seal(t.Context()))
	}
}

// These are the differences that TestStatementsAgreeWithInfluxd leaves out.
func TestInfluxDBsIntegralCountsWhatWasLeftOut(t *testing.T) {
	var lines []string
	for _, line := range stopLines() {
		if !strings.HasPrefix(line, "bad") { // it cannot store both kinds
			lines = append(lines, line)
		}
	}
	s, theirs := besideInfluxd(t, lines)
	for statement, want := range map[string][2]string{
		`SELECT integral(power, 1h) FROM calm WHERE wind > 3`:                                      {"1080", "1440"},
		`SELECT integral(power, 1h) FROM silent WHERE time >= 6h AND time < 15h GROUP BY time(3h)`: {"180 180 179", "180 359"},
	} {
		for i, server := range []string{s.URLs()[0], theirs} {
			tables, refusal := s.askInflux(server, statement)
			var values []string
			for _, table := range tables {
				for _, row := range table.Values {
					values = append(values, fmt.Sprint(row[1]))
				}
			}
			if got := strings.Join(values, " "); got != want[i] {
				t.Errorf("%s gave %s%s at %s, want %s", statement, got, refusal, server, want[i])
			}
		}
	}
}

// passOnEmptyWindows takes a listed difference out of our integrals by time(). InfluxDB gives the area of a window with no
// points to the next that has some, and drops it if the last point lies on that one's start. If some of our area is so left
// over, it returns the sums of our columns, which must still be InfluxDB's integrals without windows.
func passOnEmptyWindows(statement string, got, want []influxTable) []influxTable {
	if !strings.Contains(statement, "integral(") || !strings.Contains(statement, "GROUP BY time(") || len(got) != len(want) {
		return nil
	}
	sums, leftOver := columnSums(got), false
	for i, table := range got {
		rest, owed := table.Values, make([]float64, len(table.Columns))
		got[i].Values = nil
		for _, theirs := range want[i].Values {
			for len(rest) > 0 {
				row := rest[0]
				rest = rest[1:]
				for k := 1; k < len(row); k++ {
					if v, isNumber := row[k].(float64); isNumber {
						owed[k] += v
					}
				}
				if row[0] == theirs[0] {
					got[i].Values = append(got[i].Values, settle(row, theirs, owed))
					break
				}
			}
		}
		leftOver = leftOver || len(rest) > 0 || slices.ContainsFunc(owed, func(area float64) bool { return area != 0 })
	}
	if !leftOver {
		return nil
	}
	return sums
}

// columnSums gives each table one row, which has no time. It sorts the tables, as InfluxDB sends its integrals in any order.
func columnSums(tables []influxTable) []influxTable {
	sums := slices.Clone(tables)
	for i, table := range tables {
		sum := make([]any, len(table.Columns))
		for _, row := range table.Values {
			for k, cell := range row {
				if v, isNumber := cell.(float64); isNumber {
					before, _ := sum[k].(float64)
					sum[k] = before + v
				}
			}
		}
		sums[i].Values = [][]any{sum}
	}
	slices.SortFunc(sums, func(a, b influxTable) int { return strings.Compare(fmt.Sprint(a.Tags), fmt.Sprint(b.Tags)) })
	return sums
}

var windowClauses = regexp.MustCompile(`time\([^)]*\), | fill\(\w+\)`)

// settle returns a row with what is owed to each column in which InfluxDB's has an area.
func settle(row, theirs []any, owed []float64) []any {
	for k := 1; k < len(row); k++ {
		if row[k] = theirs[k]; theirs[k] != nil && theirs[k] != 0.0 {
			row[k], owed[k] = owed[k], 0
		}
	}
	return row
}

func TestAnAdHocFilterOnAnotherMeasurementsTagIsAsInInfluxDB(t *testing.T) {
	s, theirs := besideInfluxd(t, []string{"scada,turbine=T1 power=1 1", "scada,turbine=T2 power=2 1", "mast,mast=M1 wind=7 1"})
	s.wantAsInfluxd(theirs,
		`SELECT mean(wind) FROM mast WHERE turbine != 'T2'`, `SELECT wind FROM mast WHERE turbine !~ /2/`,
		`SELECT count(*) FROM mast, scada WHERE turbine != 'T2'`, `SELECT max(m) FROM (SELECT mean(wind) AS m FROM mast WHERE turbine != 'T2')`,
	)
	if got := s.rowsOf("farm", `SELECT mean(wind) FROM mast WHERE turbine = 'T2'`); strings.Contains(got, "WHERE") {
		t.Errorf("got %s, want no rows", got)
	}
	s.writeSeconds("other", "scada,quality=good power=1 1")
	s.wantRows("farm", map[string]string{`SELECT mean(wind) FROM mast WHERE quality != 'bad'`: "no such tag"})
}
