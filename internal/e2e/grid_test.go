package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

func TestTheGridIsTheSameInEveryFormatAndFromTheCommand(t *testing.T) {
	const second = int64(time.Second)
	s, ctx := newSite(t, 3), t.Context()
	var times []int64
	var values []float64
	var lines []byte
	for i := range int64(20_000) {
		times, values = append(times, (1_699_999_200+5*i)*second), append(values, float64(i*i%1009))
		lines = fmt.Appendf(lines, "m a=%v %d\n", values[i], times[i])
	}
	must(s.client.Write(ctx, lines, client.WriteOptions{}))
	// A day has steps of a minute, and tiles of 32 minutes.
	const start, end = "2023-11-14T23:00:07Z", "2023-11-15T23:00:07Z"
	grid := chart.Grid{Start: 1_700_002_560 * second, End: 1_700_090_880 * second, Step: uint64(time.Minute)}
	for _, method := range []client.Method{client.LTTBTime, client.M4} {
		wantT, wantV := reference.OnGrid(chart.Method(method), times, values, grid, 1500)
		answers := map[string]*client.Chart{"the command": {}}
		text := s.shardline("query", "a", "--grid", "--method", string(method), "--start", start, "--end", end, "--format", "json")
		s.check(json.Unmarshal([]byte(text), answers["the command"]))
		for _, format := range []string{"compact", "JSON", "Arrow"} {
			req := &client.ChartRequest{Method: method, Grid: true, JSON: format == "JSON", Arrow: format == "Arrow"}
			req.Selectors, req.Start, req.End = []string{"a"}, start, end
			answers[format] = must(s.client.Chart(ctx, req))
		}
		for from, got := range answers {
			if g := (chart.Grid{Start: got.Start, End: got.End, Step: got.Step}); g != grid {
				t.Errorf("%s, %s: got %+v, want %+v", method, from, g, grid)
			}
			if len(got.Lines) != 1 || !reflect.DeepEqual(got.Lines[0].T, wantT) || !reflect.DeepEqual(got.Lines[0].V, wantV) {
				t.Errorf("%s, %s: the line is not the reference's", method, from)
			}
		}
	}
}
