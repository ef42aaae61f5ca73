package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// patientAnswer returns that to a statement, whose own timeout a crowded host may pass.
func (s *site) patientAnswer(statement string) (answer string) {
	for began := time.Now(); time.Since(began) < 3*time.Minute; {
		if answer = s.answerTo("/query?db=d&epoch=s&q="+url.QueryEscape(statement), ""); answer[:3] != "503" {
			break
		}
	}
	return answer
}

func TestADaysMedianOfAWholeFleetFitsOneRequest(t *testing.T) {
	t.Parallel()
	const turbines, steps, parts = 40_000, 144, 4
	s, rng, all := newSite(t, 1), rand.New(rand.NewPCG(1, 2)), make([]client.Points, turbines)
	var every, noon []float64
	for i := range all {
		p := &all[i]
		p.Series = client.Series{Name: "power", Labels: map[string]string{"_db": "d", "_measurement": "m", "turbine": fmt.Sprintf("T%05d", i)}}
		for k := range int64(steps) {
			p.T, p.V = append(p.T, k*600e9), append(p.V, rng.NormFloat64())
		}
		every, noon = append(every, p.V...), append(noon, p.V[steps/2])
	}
	for from := 0; from < steps; from += steps / parts {
		s.check(s.client.Seal(t.Context()))
		part := slices.Clone(all)
		for i, p := range part {
			part[i].T, part[i].V = p.T[from:][:steps/parts], p.V[from:][:steps/parts]
		}
		must(s.client.WriteBulk(t.Context(), part))
	}
	median := func(v []float64) float64 {
		slices.Sort(v)
		return v[len(v)/2-1] + (v[len(v)/2]-v[len(v)/2-1])/2
	}
	ask := func(req client.AggregateRequest) []client.Windows {
		req.Selectors, req.Timeout, req.Functions = []string{"power"}, 30*time.Second, append(req.Functions, client.Median)
		began := time.Now()
		got := must(s.client.Aggregate(t.Context(), &req))
		t.Logf("by %v, every %v, each %q: %v, %+v", req.By, req.Every, req.Each, time.Since(began), got.Cost)
		return got.Series
	}
	same := func(what string, got, want []float64) {
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", what, got, want)
		}
	}
	same("the fleet", ask(client.AggregateRequest{By: []string{}})[0].Median, []float64{median(every)})
	for i, got := range ask(client.AggregateRequest{})[:turbines] {
		same("one turbine", got.Median, []float64{median(all[i].V)})
	}
	band := ask(client.AggregateRequest{By: []string{}, Every: 10 * time.Minute, Functions: []client.Function{client.P10, client.P90}})[0]
	middle := median(noon)
	same("the band", []float64{band.P10[steps/2], band.Median[steps/2], band.P90[steps/2]}, []float64{noon[turbines/10-1], middle, noon[turbines*9/10-1]})
	var highest []float64
	for _, p := range all {
		highest = append(highest, slices.Max(p.V))
	}
	same("the highest", ask(client.AggregateRequest{By: []string{}, Each: client.Max})[0].Median, []float64{median(highest)})
	s.wantText(s.patientAnswer("SELECT median(power), percentile(power, 90) FROM m WHERE time >= 0 AND time < 1d GROUP BY time(10m)"),
		fmt.Sprint("[43200,", middle, ",", band.P90[steps/2], "]"))
}

func TestACountersRisesAddUpWhereThePointsLie(t *testing.T) {
	t.Parallel()
	const days, turbines = 6, 8
	s, rng, want := newSite(t, 1), rand.New(rand.NewPCG(1, 3)), make([]float64, days)
	for i := range turbines {
		p := client.Points{Series: client.Series{Name: "energy", Labels: map[string]string{"_db": "d", "_measurement": "m", "site": "north", "turbine": strconv.Itoa(i)}}}
		for at, counter := int64(0), 0.0; at < days*86400; at++ {
			if rise := float64(rng.IntN(4)) / 4; counter > 0 && rng.IntN(100_000) == 0 {
				counter = 0
			} else if at > 0 {
				counter, want[at/86400] = counter+rise, want[at/86400]+rise
			}
			p.T, p.V = append(p.T, at*1e9), append(p.V, counter)
		}
		must(s.client.WriteBulk(t.Context(), []client.Points{p}))
	}
	req := &client.AggregateRequest{Every: 24 * time.Hour, By: []string{"site"}, Functions: []client.Function{client.Increase}}
	req.Selectors, req.Timeout = []string{"energy"}, 30*time.Second
	if got := must(s.client.Aggregate(t.Context(), req)).Series[0].Increase; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	const rises = "SELECT sum(d) FROM (SELECT non_negative_difference(energy)%s AS d FROM m %s) WHERE time >= 0 AND %s"
	s.wantText(s.patientAnswer(fmt.Sprintf(rises, "", "GROUP BY turbine", "time < 6d GROUP BY time(1d)")), fmt.Sprint("[[0,", want[0], "],"), fmt.Sprint(want[5], "]]"))
	const newestFirst = "time < 6d GROUP BY time(1d) ORDER BY time DESC"
	s.wantText(s.patientAnswer(fmt.Sprintf(rises, "", "GROUP BY turbine ORDER BY time ASC", newestFirst)), fmt.Sprint(",", want[5], "],"), fmt.Sprint("[0,", want[0], "]]"))
	s.wantText(s.patientAnswer(fmt.Sprintf(rises, "", "GROUP BY turbine", newestFirst)), "end the subquery with ORDER BY time ASC")
	zoned := fmt.Sprintf(rises, "", "GROUP BY turbine", "time < 6d GROUP BY time(1d) tz('Atlantic/Reykjavik')")
	for _, statement := range []string{zoned, strings.Replace(zoned, "time >= 0 AND ", "", 1)} {
		s.wantText(s.patientAnswer(statement), fmt.Sprint("[[0,", want[0], "],"), fmt.Sprint(want[5], "]]"))
	}
	s.wantText(s.patientAnswer(fmt.Sprintf(rises, "", "GROUP BY turbine", "turbine != '3'")),
		s.patientAnswer(fmt.Sprintf(rises, "", "WHERE turbine != '3' GROUP BY turbine", "time < 6d")), `"values"`)
	for _, c := range [][2]string{ // adding zero takes the subquery's table
		{"GROUP BY *", "time < 1h GROUP BY time(7m), turbine"},
		{"GROUP BY *", "time < 3s GROUP BY time(1s), site, other"},
		{"GROUP BY turbine", "time < 1h GROUP BY site"},
		{"GROUP BY turbine", "time > 1m AND time < 1h AND turbine = '3'"},
		{"WHERE turbine = '2' AND energy % 2 < 1 AND time > 20m", "time < 1h GROUP BY time(10m) fill(7)"},
		{"GROUP BY turbine", "time < 1h GROUP BY time(10m) ORDER BY time DESC LIMIT 2"},
		{"GROUP BY turbine ORDER BY time ASC", "time < 1h GROUP BY time(10m) ORDER BY time DESC LIMIT 2 tz('Asia/Kathmandu')"},
		{"WHERE time > 20m GROUP BY turbine", "time < 2h GROUP BY time(1h) tz('Asia/Kathmandu')"},
		{"GROUP BY turbine", "time < 1h AND (turbine = '3' OR site::tag = 'north')"}, // the subquery drops the site
		{"GROUP BY turbine LIMIT 5", "time < 1h"},
		{"GROUP BY turbine", "time < 1h AND d > 0.5"},
	} {
		s.wantText(s.patientAnswer(fmt.Sprintf(rises, "", c[0], c[1])), s.patientAnswer(fmt.Sprintf(rises, " + 0", c[0], c[1])), `"values"`)
	}
}

func TestTheCommandsTakeFormulasStatesAndBins(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("t,id=A p=1,w=3.1,mode=\"RUN\" 10\nt,id=A p=2,w=3.4,mode=\"STOP\" 20\nt,id=A p=4,w=4,mode=\"RUN\" 40\nt,id=B p=8 10\nmast,id=M,h=80 temp=10 0")
	const devices, epoch = `{_measurement="t"}`, "1970-01-01T00:00:00"
	span := []string{"--start", epoch + "Z", "--end", epoch + ".00000005Z"}
	formula := []string{devices, "--expr", "p + x", "--where", "mode = 'RUN'", "--with", `x=temp{id="M",h="80"}`, "--name", "more", "-f", "csv"}
	for _, c := range []struct {
		args []string
		want string
	}{
		{append([]string{"query"}, formula...), ".00000004Z,14\n"},
		{append([]string{"export"}, formula...), ".00000004Z\",14\n"},
		{append([]string{"aggregate", "--functions", "sum"}, formula...), ",25\n"},
		{[]string{"aggregate", "p", "--bins-of", "w", "--bin-width", "0.5", "--functions", "median", "-f", "csv"}, ",6,1.5\n"},
		{[]string{"aggregate", "p", "--merge", "--each", "sum", "--functions", "count,p10,median", "-f", "csv"}, ",2,7,7.5\n"},
		{append([]string{"aggregate", `p{id="A"}`, "--held", "--every", "10ns", "--functions", "time_weighted_mean,median", "-f", "csv"}, span...), ".00000003Z,2,\n"},
		{append([]string{"states", "mode", "--min-length", "15ns"}, span...), "20ns      \"STOP\"\n"},
		{append([]string{"states", "mode", "--every", "1s"}, span...), "20ns      \"RUN\"\n"},
		{append([]string{"states", `{id="A"}`, "--expr", "p > 1", "-f", "json"}, span...), `"start":[10,20],"end":[20,50],"v":[0,1]`},
	} {
		s.wantText(s.shardline(c.args...), c.want)
	}
}
