package sides

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// BenchmarkBuild gives the price of side files, for runs of the lengths that live writes pass through: the time for
// a point, and their size in percent of a slice without tiers.
func BenchmarkBuild(b *testing.B) {
	for _, kind := range []string{"scada", "mixed"} {
		for _, span := range []time.Duration{20 * time.Minute, 90 * time.Minute, 6 * time.Hour, 24 * time.Hour, 7 * 24 * time.Hour} {
			b.Run(fmt.Sprint(kind, "/", span), func(b *testing.B) {
				data, points := sliceOf(b, kind, span)
				file, err := slice.Open(data)
				if err != nil {
					b.Fatal(err)
				}
				var built []byte
				for b.Loop() {
					built, err = Build(file, new(cluster.FileRef), new(levels.Builder), func() error { return nil })
					if err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*points), "ns/point")
				b.ReportMetric(float64(len(built))/float64(points), "B/point")
				b.ReportMetric(100*float64(len(built))/float64(len(data)), "%")
			})
		}
	}
}

func sliceOf(b *testing.B, kind string, span time.Duration) (data []byte, points int) {
	b.Helper()
	const start = 1_700_000_123e9
	f, err := fleet.New(kind, 1, 1)
	if err != nil {
		b.Fatal(err)
	}
	var builder slice.Builder
	for i := range f.Len() {
		if t, v := f.Append(nil, nil, i, start, start+int64(span)); len(t) > 0 {
			builder.Add(uint32(i), t, v)
			points += len(t)
		}
	}
	return builder.Finish(), points
}
