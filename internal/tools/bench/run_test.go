package bench

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node/local"
)

func startCluster(t *testing.T, slice time.Duration) *Target {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "shardline")
	if err := local.Build(t.Context(), binary); err != nil {
		t.Fatal(err)
	}
	target, err := Start(t.Context(), local.Options{Binary: binary, Nodes: 3, Dir: t.TempDir(), Slice: slice})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(target.Close)
	return target
}

func TestOnARealCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts node processes")
	}
	target := startCluster(t, time.Hour)

	t.Run("a load sends only what is missing", func(t *testing.T) {
		const hour = int64(time.Hour)
		f := mustFleet(t, "ramp", 4)
		for _, step := range []struct {
			part             Part
			start, end, want int64
		}{
			{Part{1, 2}, someTime + hour, someTime + hour + hour/2, 2 * 1800},
			{Part{}, someTime, someTime + 3*hour, 4*3*3600 - 2*1800},
			{Part{}, someTime, someTime + 3*hour, 0},
		} {
			loader := Loader{Target: target, Fleet: f, Part: step.part, Window: time.Hour, Workers: 2}
			if sent, err := loader.Load(t.Context(), step.start, step.end); err != nil || sent != step.want {
				t.Fatalf("%+v: sent %d points, error %v", step, sent, err)
			}
		}
	})

	o := DefaultOptions()
	o.Fleet, o.Slice, o.History, o.Rate, o.Burst, o.Points = mustFleet(t, "scada", 2), time.Hour, Length(3*time.Hour), 10, 5, 100
	o.WarmUp, o.Duration, o.FaultFor, o.RecoverFor, o.BurstWithin = 0, time.Second, time.Second, 0, time.Second/2

	t.Run("each step has its own rate", func(t *testing.T) {
		stepped := o
		stepped.Burst, stepped.NoRetry, stepped.Clients, stepped.Steps = 0, true, 3, []Step{{0.001, time.Second / 2}, {40, time.Second}}
		report, err := Run(t.Context(), target, stepped)
		if err != nil || len(report.Windows) != 3 || report.Windows[1].Dashboards.Count > 2 || report.Windows[2].Dashboards.Count < 10 {
			t.Fatalf("error %v, report %+v", err, report)
		}
	})

	t.Run("answers are exact beside live writes and faults", func(t *testing.T) {
		faulty := o
		faulty.Fleet = mustFleet(t, "wide", 2)     // a turbine of scada has outages, in which it writes nothing
		faulty.WriteEvery = 100 * time.Millisecond // so that each window has a request with a reading, which come every 0.8 s
		faulty.Faults = []Fault{{pause, busiestNode}, {kill, 1}}
		report, err := Run(t.Context(), target, faulty)
		if err != nil || report.Err() != nil {
			t.Fatalf("error %v, report %+v", err, report)
		}
		if len(report.Windows) != 6 || report.Checks.Exact == 0 {
			t.Fatalf("want a load, a healthy window, two faults, two recoveries and some checks; got %+v", report)
		}
		for _, i := range []int{1, 2, 4} {
			if w := report.Windows[i]; w.Dashboards.Count == 0 || w.Points == 0 {
				t.Errorf("the window %q was idle: %+v", w.Name, w)
			}
		}
	})

	t.Run("posts are repeated and late, and answers stay exact", func(t *testing.T) {
		posts := o
		posts.Fleet, posts.History, posts.Traffic, posts.WriteEvery = mustFleet(t, "mixed", 20), 0, Posts, 50*time.Millisecond
		posts.Duration, posts.Classes = 2*time.Second, nil
		report, err := Run(t.Context(), target, posts)
		if err != nil || report.Err() != nil || report.Checks.Exact == 0 || report.Windows[0].Points == 0 {
			t.Fatalf("error %v, report %+v", err, report)
		}
	})

	t.Run("a script's outage is replayed, and checked", func(t *testing.T) {
		posts := o
		posts.Fleet, posts.History, posts.Traffic, posts.Classes = mustFleet(t, "lines", 2), 0, Posts, nil
		script := Script{Start: time.Now().Add(time.Second), Periods: []Period{{Length: 2 * time.Second, PostEvery: time.Second, Outage: replayRequest}}}
		tally, err := script.Play(t.Context(), target, posts)
		if err != nil {
			t.Fatal(err)
		}
		var replayed int64
		for _, second := range tally.Seconds {
			if h := second[Replays]; h != nil {
				replayed += h.Points
			}
		}
		if want := int64(60 * 75); replayed < want-60 || replayed > want+60 || tally.Checks.Exact != 2 || tally.Checks.Wrong > 0 {
			t.Errorf("%d points were replayed, want about %d; checks: %+v", replayed, want, tally.Checks)
		}
	})

	t.Run("unrelated series and small panels are exact", func(t *testing.T) {
		mixed := o
		mixed.PanelSeries, mixed.Classes = 2, []Class{{Range: o.History, Series: 3, Weight: 1, Unrelated: true}, {Range: o.History, Series: 4, Weight: 1}}
		report, err := Run(t.Context(), target, mixed)
		if err != nil || report.Err() != nil || report.Checks.Exact == 0 {
			t.Fatalf("error %v, report %+v", err, report)
		}
	})

	t.Run("charts on the grid are exact", func(t *testing.T) {
		grid := o
		grid.Grid, grid.Gaps, grid.Classes = true, true, []Class{{Range: o.History, Series: 4, Weight: 1}} // so it reaches past the history
		report, err := Run(t.Context(), target, grid)
		if err != nil || report.Err() != nil || report.Checks.Exact == 0 {
			t.Fatalf("error %v, report %+v", err, report)
		}
	})

	t.Run("live boards are patched, exact, and reported apart", func(t *testing.T) {
		for i, method := range []chart.Method{chart.LTTB, chart.M4, chart.LTTB, chart.M4} {
			live := o
			live.Grid = i >= 2
			live.Method, live.Rate, live.Burst, live.Boards, live.RefreshEvery = method, 0, 0, 8, 200*time.Millisecond
			report, err := Run(t.Context(), target, live)
			if err != nil || report.Err() != nil || report.Checks.Exact == 0 {
				t.Fatalf("error %v, report %+v", err, report)
			}
			if w := report.Windows[1]; w.Dashboards.Count > 0 || w.Refreshes.MeanCost.Patched == 0 {
				t.Errorf("%s: want only refreshes, with patches; got %+v", method, w)
			}
		}
	})

	t.Run("other data is found wrong", func(t *testing.T) {
		other := o
		other.End, other.NoLoad, other.History = time.Unix(0, someTime).Add(4*time.Hour), true, Length(4*time.Hour)
		other.Fleet, other.Classes = mustFleet(t, "ramp", 4), []Class{{Range: other.History, Series: 4, Weight: 1}}
		if report, err := Run(t.Context(), target, other); err != nil || report.Checks.Wrong == 0 {
			t.Fatalf("the last hour was never loaded, yet: error %v, report %+v", err, report)
		}
	})
}
