package home_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// The newest window is never quiet, and its one bulk file is never merged.
func TestABulkLoadGetsItsTiersWhileLivePointsGoOn(t *testing.T) {
	const gauge, points = "shardline_slice_unfinished_bytes", 50_000
	onOneNode(t, func(r *rig) {
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = r.now()-int64(points-i)*int64(time.Millisecond), math.Round(100*math.Sin(float64(i*i)))
		}
		var b batch.Builder
		b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f0", times, values, 1)
		_, err := r.Writer.Write(context.Background(), b.Split(1))
		r.must(err)
		r.require(r.metric(gauge) > points/2, "only %v bytes lack their tier", r.metric(gauge))
		for range 60 {
			r.store(line{"a", 1, r.now()})
			r.process.Sleep(time.Second)
		}
		r.require(r.metric(gauge) == 0, "%v bytes still lack their tier", r.metric(gauge))
		r.require(r.metric("compact") == 1, "the file was rewritten %v times", r.metric("compact"))
	})
}
