package e2e

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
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

func TestInfluxQLClipsTheGridToWhere(t *testing.T) {
	const second, start, end = int64(time.Second), 1_700_002_807, 1_700_002_807 + 86_400
	s := newSite(t, 1)
	var times []int64
	var values []float64
	var lines strings.Builder
	for at := int64(start - 4000); at < end+4000; at += 5 {
		// One outage lies across the start, and one inside.
		if (at < start-100 || at > start+900) && (at < start+40_000 || at > start+43_000) {
			times, values = append(times, at*second), append(values, float64(at%1009*(at%13)))
			fmt.Fprintf(&lines, "m,site=in a=%v %d\n", values[len(values)-1], at*second)
		}
	}
	fmt.Fprintf(&lines, "m,site=margin a=1 %d\n", (start-1)*second) // it would be a second series in the group
	s.postInflux(s.URLs()[0]+"/write?db=farm", lines.String())
	for function, method := range map[string]chart.Method{"lttb_grid": chart.LTTBTime, "m4_grid": chart.M4} {
		grid, _ := chart.GridOf(method, start*second, end*second, 1500)
		picksT, picksV := reference.OnGrid(method, times, values, grid, 1500)
		picksT, picksV = reference.Clip(picksT, picksV, start*second, end*second)
		inT, inV := reference.Clip(times, values, start*second, end*second)
		if method == chart.M4 {
			picksT, picksV = reference.OnGrid(method, inT, inV, grid, 1500)
		}
		for _, i := range []int{0, len(inT) - 1} {
			if at, picked := slices.BinarySearch(picksT, inT[i]); !picked {
				picksT, picksV = slices.Insert(picksT, at, inT[i]), slices.Insert(picksV, at, inV[i])
			}
		}
		var want [][]any
		row := func(at int64, v any) { want = append(want, []any{time.Unix(0, at).UTC().Format(time.RFC3339Nano), v}) }
		for i, at := range picksT {
			if middle := (start + 41_500) * second; at > middle && picksT[i-1] < middle {
				row(middle, nil)
			}
			row(at, picksV[i])
		}
		tables, refusal := s.askInflux(s.URLs()[0], fmt.Sprintf("SELECT %s(a) FROM m WHERE time >= %ds AND time < %ds", function, start, end))
		if len(tables) != 1 || fmt.Sprint(tables[0].Values) != fmt.Sprint(want) {
			t.Errorf("%s gave %.500v %s\nwant %.500v", function, fmt.Sprint(tables), refusal, fmt.Sprint(want))
		}
	}
}
