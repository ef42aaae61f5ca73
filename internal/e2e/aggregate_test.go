package e2e

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/client"
)

func TestAggregatesAndNeighbours(t *testing.T) {
	s := newSite(t, 3)
	s.shardline("import", s.save("a.lp", "m,id=1 a=1e16 1000\nm,id=1 a=1 2000\nm,id=1 a=-1e16 3000\nm,id=1 b=1.5e308 1000\nm,id=1 b=1.5e308 1001\n"), "--epoch", "ns")
	s.check(s.client.Seal(t.Context()))
	s.shardline("import", s.save("b.lp", "m,id=1 a=7 12000\nm,id=1 a=7 13000\n"), "--epoch", "ns")

	req := &client.AggregateRequest{Scope: client.Scope{Selectors: []string{`{id="1"}`}}, Every: 10 * time.Microsecond}
	req.Functions = []client.Function{client.Max, client.Count, client.Sum, client.Mean}
	got := must(s.client.Aggregate(t.Context(), req)).Series
	want := client.Windows{
		Series: got[0].Series, T: []int64{0, 10000}, Count: []int64{3, 2}, Sum: client.Sums{1, 14}, Mean: []float64{1.0 / 3, 7},
		Max: []float64{1e16, 7}, MaxT: []int64{1000, 12000},
	}
	if !reflect.DeepEqual(got[0], want) || !math.IsNaN(got[1].Sum[0]) || got[1].Mean[0] != 1.5e308 {
		t.Errorf("got %+v", got)
	}

	var stream bytes.Buffer
	must(s.client.CopyAggregates(t.Context(), &stream, req, true))
	rows := must(ipc.NewReader(&stream))
	if !rows.Next() {
		t.Fatal(rows.Err())
	}
	s.wantText(string(must(rows.RecordBatch().MarshalJSON())), `"count":[3,2]`, `"sum":[1,14]`, `"sum":[null]`, `"max_t":[`, `"name":"b"`)
	s.wantText(s.shardline("aggregate", "a", "--functions", "count,last", "-f", "csv"), "series,time,count,last,last_time\n", ",,5,7,1970-01-01T00:00:00.000013Z\n")

	for _, wrong := range []client.AggregateRequest{{Scope: req.Scope}, {Scope: req.Scope, Functions: []client.Function{"middle"}}} {
		if _, err := s.client.Aggregate(t.Context(), &wrong); err == nil || !strings.Contains(err.Error(), "functions") {
			t.Errorf("%v gave %v", wrong.Functions, err)
		}
	}

	req.Start, req.End = client.Nanos(4000), client.Nanos(5000)
	for _, format := range []client.ChartRequest{{}, {JSON: true}, {Arrow: true}} {
		format.Scope, format.Neighbours = req.Scope, true
		lines := must(s.client.Chart(t.Context(), &format)).Lines
		if len(lines) != 2 || *lines[0].Before != (client.Point{T: 3000, V: -1e16}) || *lines[0].After != (client.Point{T: 12000, V: 7}) ||
			lines[1].Before.T != 1001 || lines[1].After != nil {
			t.Errorf("%+v gave %+v", format, lines)
		}
	}
}

func TestAggregatesByLabelsAndCalendar(t *testing.T) {
	s := newSite(t, 3)
	var lines strings.Builder
	for hour := range 24 * 59 { // February and March 2025 in Vienna, whose clocks change on the 30th
		for turbine := range 6 {
			fmt.Fprintf(&lines, "m,site=s%d,turbine=T%d p=%d %d\n", turbine%2, turbine, turbine, 1738364400+3600*hour)
		}
	}
	s.shardline("import", s.save("a.lp", lines.String()+"m burst=0 0\nm burst=0 90\nm burst=10 99\nm burst=10 100\n"), "--epoch", "s")
	s.check(s.client.Seal(t.Context()))

	csv := func(args ...string) string {
		return s.shardline(append([]string{"aggregate", "-f", "csv"}, args...)...)
	}
	s.wantText(csv("p", "--every", "1mo", "--timezone", "Europe/Vienna", "--by", "site", "--functions", "count,sum"),
		`"p{site=""s0""}",2025-02-01T00:00:00+01:00,2016,4032`, `"p{site=""s1""}",2025-03-01T00:00:00+01:00,2229,6687`, `"p{site=""s1""}",2025-04-01T00:00:00+02:00,3,9`)
	s.wantText(csv("p", "--every", "1d", "--timezone", "Europe/Vienna", "--merge", "--functions", "count"), "2025-03-30T00:00:00+01:00,138\n")
	s.wantText(csv("p", "--every", "1w", "--timezone", "+0100", "--merge", "--functions", "count"), "2025-02-03T00:00:00+01:00,1008\n")
	s.wantText(csv("p", "--every", "1y", "--merge", "--functions", "max"), "2025-01-01T00:00:00Z,5,2025-01-31T23:00:00Z\n")
	s.wantText(csv("burst", "--functions", "mean,time_weighted_mean"), ",5,0.55\n")

	scope, count := client.Scope{Selectors: []string{"p"}}, []client.Function{client.Count}
	for field, wrong := range map[string]client.AggregateRequest{
		"timezone": {Scope: scope, Functions: count, Period: "1d", Timezone: "Local"},
		"every":    {Scope: scope, Functions: count, Period: "1.5mo"},
		"100000":   {Scope: scope, Functions: count, Period: "1s", Timezone: "Asia/Tokyo"},
	} {
		if _, err := s.client.Aggregate(t.Context(), &wrong); err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("%+v gave %v", wrong, err)
		}
	}
}
