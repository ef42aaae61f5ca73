package bench

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const someTime = 1_750_000_000_123_456_789

func mustFleet(t *testing.T, name string, devices int) *fleet.Fleet {
	t.Helper()
	f, err := fleet.New(name, devices, 1)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// honestLine answers for series 0 from a snapshot that holds the points before storedUntil.
func honestLine(c *checker, a claim, storedUntil int64) client.Line {
	t, v := c.fleet.Append(nil, nil, 0, a.start, storedUntil)
	line := client.Line{Series: publicSeries(c.fleet, 0), RawPoints: int64(len(t))}
	line.T, line.V = reference.OnGrid(a.method, t, v, a.grid(), c.points)
	return line
}

func TestCheckerTellsRightFromWrong(t *testing.T) {
	const second = int64(time.Second)
	f := mustFleet(t, "jitter", 2)
	asked := claim{start: someTime, end: someTime + 3600*second, ackedUntil: someTime + 3590*second}
	cases := []struct {
		name        string
		storedUntil int64
		change      func(l client.Line) []client.Line
		wrong       bool
	}{
		{name: "only acknowledged points", storedUntil: asked.ackedUntil},
		{name: "points in flight too", storedUntil: asked.ackedUntil + 5*second},
		{name: "an acknowledged point is missing", storedUntil: asked.ackedUntil - second, wrong: true},
		{"one bit is off", asked.end, func(l client.Line) []client.Line {
			l.V[50] = math.Nextafter(l.V[50], 0)
			return []client.Line{l}
		}, true},
		{"the count is off", asked.end, func(l client.Line) []client.Line { l.RawPoints--; return []client.Line{l} }, true},
		{"the series is absent", asked.end, func(client.Line) []client.Line { return nil }, true},
		{"the series comes twice", asked.end, func(l client.Line) []client.Line { return []client.Line{l, l} }, true},
		{"another series comes too", asked.end, func(l client.Line) []client.Line {
			return []client.Line{l, {Series: publicSeries(f, 1)}}
		}, true},
	}
	for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
		for _, test := range cases {
			c := &checker{fleet: f, points: 100}
			asked.method = method
			lines := []client.Line{honestLine(c, asked, test.storedUntil)}
			if test.change != nil {
				lines = test.change(lines[0])
			}
			c.keep([]claim{asked}, lines, 2)
			if got := c.finish(t.Context()); (got.Wrong > 0) != test.wrong || got.Wrong+got.Exact == 0 {
				t.Errorf("%s, %s: got %+v, want wrong = %v", method, test.name, got, test.wrong)
			}
		}
	}
}

func TestCheckerKnowsWhereTheHistoryBegins(t *testing.T) {
	const minute = int64(time.Minute)
	for loadedFrom, wrong := range map[int64]bool{someTime: false, someTime - minute: false, someTime + minute: true} {
		c := &checker{fleet: mustFleet(t, "jitter", 2), points: 100}
		a := claim{method: chart.M4, start: loadedFrom, end: someTime + 60*minute, step: uint64(minute), origin: someTime, ackedUntil: math.MaxInt64}
		line := honestLine(c, a, a.end)
		a.start = someTime - 5*minute
		c.keep([]claim{a}, []client.Line{line}, 1)
		if got := c.finish(t.Context()); (got.Wrong == 1) != wrong || got.Wrong+got.Exact != 1 {
			t.Errorf("loaded from %d: got %+v, want wrong = %v", loadedFrom, got, wrong)
		}
	}
}

func TestCheckByBucketAgreesWithTheWholeReference(t *testing.T) {
	for _, name := range []string{"scada", "sparse", "flat"} {
		for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
			c := &checker{fleet: mustFleet(t, name, 1), points: 12}
			req := chart.Request{Scope: chart.Scope{Start: someTime, End: someTime + int64(day)}, Method: method, Points: c.points, Grid: true}
			g := req.Drawn()
			a := claim{method: method, start: g.Start, end: g.End, step: g.Step, ackedUntil: g.End}
			line := honestLine(c, a, a.end)
			a.rawPoints, a.t, a.v = line.RawPoints, line.T, line.V
			if err := c.checkByBucket(t.Context(), a); err != nil {
				t.Errorf("%s by %s: %v", name, method, err)
			}
			for k := range a.t {
				moved, short := a, a
				moved.t = slices.Clone(a.t)
				moved.t[k] += int64(time.Second)
				short.t, short.v = slices.Delete(slices.Clone(a.t), k, k+1), slices.Delete(slices.Clone(a.v), k, k+1)
				if c.checkByBucket(t.Context(), moved) == nil || c.checkByBucket(t.Context(), short) == nil {
					t.Errorf("%s by %s: a wrong or missing point %d passed", name, method, k)
				}
			}
		}
	}
}

func TestCheckerAllowsOnlyLawfulCutoffs(t *testing.T) {
	const keep = time.Hour
	f, now := mustFleet(t, "jitter", 2), time.Now()
	ago := func(d time.Duration) int64 { return now.Add(-d).UnixNano() }
	rules := parseRetention([]admin.RetentionRule{
		{Keep: time.Second, Suspended: true}, {Selector: "other", Keep: time.Minute}, {Keep: keep},
	})
	for _, test := range []struct {
		name        string
		end, cutoff time.Duration
		wrong       bool
	}{
		{"on time", 0, keep, false},
		{"a minute late", 0, keep + time.Minute, false},
		{"all expired", keep + time.Minute, keep, false},
		{"an unexpired point is missing", 0, keep - 5*time.Minute, true},
		{"the last unexpired points are missing", keep - 5*time.Minute, 0, true},
		{"expired long ago", 0, keep + 5*time.Minute, true},
	} {
		for _, method := range []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4} {
			c := &checker{fleet: f, points: 100, retention: rules}
			a := claim{method: method, start: ago(2 * keep), end: ago(test.end), ackedUntil: ago(0), asked: now}
			var lines []client.Line
			if times, values := f.Append(nil, nil, 0, ago(test.cutoff), a.end); len(times) > 0 {
				lines = []client.Line{{Series: publicSeries(f, 0), RawPoints: int64(len(times))}}
				lines[0].T, lines[0].V = reference.Chart(method, times, values, a.start, a.end, c.points)
			}
			c.keep([]claim{a}, lines, 1)
			if got := c.finish(t.Context()); (got.Wrong == 1) != test.wrong || got.Wrong+got.Expired != 1 {
				t.Errorf("%s, %s: got %+v, want wrong = %v", method, test.name, got, test.wrong)
			}
		}
	}
}
