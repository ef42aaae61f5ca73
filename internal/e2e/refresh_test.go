package e2e

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func TestTheClientsRefreshEqualsAFreshChart(t *testing.T) {
	s, ctx := newSite(t, 3), t.Context()
	write := func(name string, from, to int) {
		var lines []byte
		for i := from; i < to; i++ {
			if i%500 < 490 {
				lines = fmt.Appendf(lines, "m %s=%d %d000000000\n", name, i*i%1009, i)
			}
		}
		must(s.client.Write(ctx, lines, client.WriteOptions{}))
	}
	write("a", 0, 5000)
	write("b", 0, 5000)
	s.check(s.client.Seal(ctx)) // a seal counts as a change to all the points that it takes
	changes := []func(){
		func() {},
		func() { s.check(s.client.Seal(ctx)) },
		func() { write("new", 3000, 4000) },
		func() { must(s.client.Write(ctx, []byte("m a=9999 4000500000000"), client.WriteOptions{})) },
		func() {
			s.shardline("admin", "delete", "b", "--start", "1970-01-01T00:33:20Z", "--end", "1970-01-01T00:35:00Z", "--yes")
		},
		func() { s.shardline("admin", "delete", "a", "--yes") },
	}
	type way struct {
		method client.Method
		grid   bool
	}
	held := map[way]*client.Chart{{client.LTTBTime, false}: {}, {client.M4, false}: {}, {client.LTTBTime, true}: {}, {client.M4, true}: {}}
	for step, change := range changes {
		change()
		end := 5000 + 37*(step+1)
		write("b", end-37, end)
		for by, chart := range held {
			req := &client.ChartRequest{Method: by.method, Grid: by.grid, Points: 200, Gaps: 5 * time.Second, Align: by == way{client.M4, false}}
			req.Selectors, req.Start, req.End = []string{`{_measurement="m"}`}, client.Nanos(int64(end-4900)*1e9), client.Nanos(int64(end)*1e9)
			s.check(s.client.Refresh(ctx, chart, req))
			req.Snapshot, req.JSON = chart.Snapshot, true
			if fresh := must(s.client.Chart(ctx, req)); !reflect.DeepEqual(chart.Lines, fresh.Lines) || chart.Start != fresh.Start {
				t.Fatalf("%v, step %d:\n got %v\nwant %v", by, step, chart.Lines, fresh.Lines)
			}
			if step > 0 && chart.Cost.Patched == 0 {
				t.Errorf("%v, step %d: no line came as a patch", by, step)
			}
		}
	}
}
