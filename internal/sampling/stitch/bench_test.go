package stitch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// BenchmarkWeeks runs the whole protocol, without a network, on 90 days of points in weekly pieces.
func BenchmarkWeeks(b *testing.B) {
	for _, shape := range []string{"walk", "ramp", "arc"} {
		b.Run(shape, func(b *testing.B) { benchmarkWeeks(b, shape) })
	}
}

func benchmarkWeeks(b *testing.B, shape string) {
	const day, points = int64(24 * time.Hour), 1500
	f, err := fleet.New(shape, 16, 1)
	if err != nil {
		b.Fatal(err)
	}
	all := make([][]shard, f.Len())
	for i := range all {
		for week := range int64(14) {
			t, v := f.Append(nil, nil, i, week*7*day, (week+1)*7*day)
			all[i] = append(all[i], newShard(b, t, v, 1, nil))
		}
	}
	var w Worker
	var took []time.Duration
	r := rand.New(rand.NewPCG(1, 2))
	for i := 0; b.Loop(); i++ {
		start, from := time.Now(), r.Int64N(8*day)
		spec := &Spec{Method: chart.LTTB, Start: from, End: from + 90*day, Points: points}
		shards, pieces := clipShards(all[i%len(all)], spec)
		drive(b, &w, NewChart(spec, pieces, Strategy{Way: OneGuess, SpareBytes: 1 << 14}), spec, shards)
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/points, "median-ns/bucket")
	b.ReportMetric(float64(took[len(took)/20])/points, "quiet-ns/bucket")
}
