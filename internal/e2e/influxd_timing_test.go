package e2e

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var besideTurbines = flag.Int("beside-turbines", 0, "time each function beside influxd, on a day of so many turbines at 1 Hz")

// timedStatements have a place for the range.
var timedStatements = []string{
	`SELECT sum(power) FROM scada WHERE %s GROUP BY time(10m)`,
	`SELECT mean(power) FROM scada WHERE %s GROUP BY time(1m), turbine`,
	`SELECT non_negative_derivative(max(power), 1s) FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT difference(last(power)) FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT cumulative_sum(sum(power)) FROM scada WHERE %s GROUP BY time(10m)`,
	`SELECT moving_average(mean(power), 6) FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT sqrt(pow(mean(power), 2)) / 1000 FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT elapsed(power, 1s) FROM scada WHERE turbine = 'T0' AND %s`,
	`SELECT derivative(power) FROM scada WHERE turbine = 'T0' AND %s`,
	`SELECT integral(power, 1h) FROM scada WHERE turbine = 'T0' AND %s GROUP BY time(1h)`,
	`SELECT stddev(power) FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT median(power) FROM scada WHERE %s GROUP BY time(10m), turbine`,
	`SELECT percentile(power, 95) FROM scada WHERE %s GROUP BY time(1h)`,
	`SELECT mode(wind) FROM scada WHERE %s GROUP BY turbine`,
	`SELECT distinct(wind) FROM scada WHERE %s`,
	`SELECT top(power, 10) FROM scada WHERE %s`,
	`SELECT bottom(power, turbine, 5) FROM scada WHERE %s`,
	`SELECT mean(power) FROM scada WHERE power > 1000 AND %s GROUP BY time(10m)`,
	`SELECT mean(power) FROM scada WHERE wind > 8 AND %s GROUP BY time(10m)`,
	`SELECT power FROM scada WHERE power > 2650 AND %s GROUP BY turbine`,
	`SELECT sum(p) FROM (SELECT mean(power) AS p FROM scada GROUP BY time(10m), turbine) WHERE %s GROUP BY time(10m)`,
	`SELECT sum(d) FROM (SELECT non_negative_difference(power) AS d FROM scada GROUP BY turbine) WHERE %s GROUP BY time(1d)`,
}

// TestTimeBesideInfluxd prints a table, and checks that both gave the same answers.
func TestTimeBesideInfluxd(t *testing.T) {
	if *besideTurbines == 0 {
		t.Skip("it needs -beside-turbines")
	}
	s, rng := newSite(t, 3), rand.New(rand.NewPCG(1, 2))
	ours, theirs, start := s.URLs(), s.startInfluxd(), seasons[0].Unix()
	s.askInflux(theirs, "CREATE DATABASE farm")
	for turbine := range *besideTurbines {
		var lines strings.Builder
		for second, wind := int64(0), 8.0; second < 86400; second++ {
			wind += (8-wind)/600 + rng.NormFloat64()/8
			fmt.Fprintf(&lines, "scada,turbine=T%d power=%.3f,wind=%.0f %d\n", turbine, 160*wind+20*rng.NormFloat64(), math.Abs(wind), start+second)
		}
		s.postInflux(ours[0]+"/write?db=farm&precision=s", lines.String())
		s.postInflux(theirs+"/write?db=farm&precision=s", lines.String())
	}
	s.check(s.client.Seal(t.Context()))
	time.Sleep(30 * time.Second) // so that Shardline has its levels, and influxd has written its cache out

	fmt.Println("| Statement | Shardline ms | CPU ms | influxd ms | CPU ms |\n|---|---|---|---|---|")
	for _, text := range timedStatements {
		statement := fmt.Sprintf(text, fmt.Sprintf("time >= %ds AND time < %ds", start, start+86400))
		got, refusal := s.askInflux(ours[0], statement)
		want, theirRefusal := s.askInflux(theirs, statement)
		if wrong := refusal + theirRefusal + differs(got, want); wrong != "" {
			t.Errorf("%s gave %s", statement, wrong)
		}
		fmt.Printf("| `%s` | %s | %s |\n", fmt.Sprintf(text, "..."), s.timeStatement(ours, statement), s.timeStatement([]string{theirs}, statement))
	}
}

// timeStatement returns the median wait at the first server, and the mean CPU time of all.
func (s *site) timeStatement(servers []string, statement string) string {
	var waits []time.Duration
	used := -s.cpuSeconds(servers)
	for began := time.Now(); len(waits) < 3 || time.Since(began) < time.Second; {
		asked := time.Now()
		s.postInflux(servers[0]+"/query?db=farm&epoch=ms", url.Values{"q": {statement}}.Encode())
		waits = append(waits, time.Since(asked))
	}
	used += s.cpuSeconds(servers)
	slices.Sort(waits)
	return fmt.Sprintf("%.1f | %.1f", waits[len(waits)/2].Seconds()*1000, used*1000/float64(len(waits)))
}

var cpuMetric = regexp.MustCompile(`(?m)^process_cpu_seconds_total (\S+)$`)

func (s *site) cpuSeconds(servers []string) (total float64) {
	for _, server := range servers {
		r, err := http.Get(server + "/metrics")
		s.check(err)
		total += must(strconv.ParseFloat(string(cpuMetric.FindSubmatch(must(io.ReadAll(r.Body)))[1]), 64))
		s.check(r.Body.Close())
	}
	return total
}
