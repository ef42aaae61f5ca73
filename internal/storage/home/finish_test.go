package home_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sim"
)

const unfinished = "shardline_slice_unfinished_bytes"

// bulkLoad stores so many points of one series, up to the present, in one file that lacks its tier.
func (r *rig) bulkLoad(points int, step time.Duration) ([]int64, []float64) {
	times, values := r.storeBulk(points, step)
	r.require(r.metric(unfinished) > float64(points)/2, "only %v bytes lack their tier", r.metric(unfinished))
	return times, values
}

func (r *rig) storeBulk(points int, step time.Duration) ([]int64, []float64) {
	times, values := make([]int64, points), make([]float64, points)
	for i := range times {
		times[i], values[i] = r.now()-int64(points-i)*int64(step), math.Round(1000*math.Sin(float64(i*i)))
	}
	var b batch.Builder
	b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f0", times, values, 1)
	_, err := r.Writer.Write(context.Background(), b.Split(1))
	r.must(err)
	return times, values
}

// The newest window is never quiet, and its one bulk file is never merged.
func TestABulkLoadGetsItsTiersWhileLivePointsGoOn(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.bulkLoad(50_000, time.Millisecond)
		for range 60 {
			r.store(line{"a", 1, r.now()})
			r.process.Sleep(time.Second)
		}
		r.require(r.metric(unfinished) == 0, "%v bytes still lack their tier", r.metric(unfinished))
		r.require(r.metric("compact") == 1, "the file was rewritten %v times", r.metric("compact"))
	})
}

func TestACrashDuringARewriteLosesNothing(t *testing.T) {
	// A run is the same each time up to its crash, so bisection finds when the rewrite ends.
	unfinishedAt, finishedAt := time.Duration(0), 32*time.Second
	for finishedAt-unfinishedAt > 50*time.Microsecond {
		if middle := (unfinishedAt + finishedAt) / 2; crashAfter(t, middle) {
			finishedAt = middle
		} else {
			unfinishedAt = middle
		}
	}
	for before := 100 * time.Microsecond; before < time.Second; before = before * 3 / 2 {
		if crashAfter(t, finishedAt-before) {
			t.Fatalf("the rewrite had ended %v before it did in another run", before)
		}
	}
	if finishedAt == 32*time.Second {
		t.Fatal("the rewrite never ended before the crash")
	}
}

// crashAfter cuts the node's power some time after a bulk load. It reports whether the rewrite had ended.
func crashAfter(t *testing.T, delay time.Duration) (ended bool) {
	r := new(rig)
	result := sim.Simulate(1, r, func(f *sim.Fleet) {
		r.world = f.World
		m := f.Add()
		f.Sleep(5 * time.Second)
		var times []int64
		var values []float64
		r.process.Do(time.Minute, func() { times, values = r.bulkLoad(40_000, time.Second) })
		f.Sleep(delay)
		ended = r.metric(unfinished) == 0
		m.Kill()
		m.Disk.LosePower()
		m.Start()
		for _, wait := range []time.Duration{5 * time.Second, 30 * time.Second} {
			f.Sleep(wait)
			r.require(r.process.Do(time.Minute, func() { r.wantChart(times, values) }), "the chart did not end")
		}
		r.require(r.metric(unfinished) == 0, "%v bytes still lack their tier", r.metric(unfinished))
	})
	if result.Err != nil {
		t.Fatalf("a crash after %v: %v", delay, result.Err)
	}
	return ended
}

func (r *rig) wantChart(times []int64, values []float64) {
	req := chart.Request{Method: chart.LTTB, Points: 25, Scope: chart.Scope{
		Selectors: []string{`{id="a"}`}, Start: times[0], End: times[len(times)-1] + 1, Timeout: 10 * time.Second,
	}}
	answer, err := r.Query.Chart(access.With(context.Background(), access.Unlimited), &req)
	r.must(err)
	t, v := reference.Chart(req.Method, times, values, req.Start, req.End, req.Points)
	r.require(len(answer.Lines) == 1 && slices.Equal(answer.Lines[0].T, t) && slices.Equal(answer.Lines[0].V, v), "the chart is wrong")
}
