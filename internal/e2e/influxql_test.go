package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// These are the cases in which InfluxDB 1.6 is no reference, so docs/reference/influxql.md says what the answer is.
func TestStatementsThatInfluxdLeavesOpen(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	var lines strings.Builder
	for _, night := range []time.Time{time.Date(2024, 3, 30, 22, 0, 0, 0, time.UTC), time.Date(2024, 10, 26, 22, 0, 0, 0, time.UTC)} {
		for hour := range 8 {
			for turbine, power := range []int{1, 9, 5} {
				fmt.Fprintf(&lines, "scada,turbine=T%d power=%d %d\n", turbine, power, night.Add(time.Duration(hour)*time.Hour).UnixNano())
			}
		}
	}
	s.postInflux(s.URLs()[0]+"/write?db=farm", lines.String())
	const hours = `SELECT count(power) FROM scada WHERE turbine = 'T0' AND time >= '%s' AND time < '%s' GROUP BY time(2h) tz('Europe/Berlin')`
	for statement, want := range map[string]string{
		`SELECT first(power), last(power) FROM scada`:                      "[[1970-01-01T00:00:00Z 9 9]]",
		fmt.Sprintf(hours, "2024-03-30T23:00:00Z", "2024-03-31T04:00:00Z"): "[[2024-03-31T00:00:00+01:00 2] [2024-03-31T03:00:00+02:00 1] [2024-03-31T04:00:00+02:00 2]]",
		fmt.Sprintf(hours, "2024-10-26T22:00:00Z", "2024-10-27T05:00:00Z"): "[[2024-10-27T00:00:00+02:00 2] [2024-10-27T02:00:00+02:00 3] [2024-10-27T04:00:00+01:00 2]]",
	} {
		tables, refusal := s.askInflux(s.URLs()[0], statement)
		if len(tables) != 1 || fmt.Sprint(tables[0].Values) != want {
			t.Errorf("%s\n\tgave %v %s\n\twant %s", statement, tables, refusal, want)
		}
	}
}
