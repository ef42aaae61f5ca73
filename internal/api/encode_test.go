package api

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// dashboard is like 200 charts of a day of two-decimal readings at 1 Hz.
func dashboard() *chart.Answer {
	rng, answer := rand.New(rand.NewPCG(1, 1)), &chart.Answer{}
	for i := range 200 {
		line, level := chart.Line{Series: series.Series{Name: "power", Device: fmt.Sprintf("turbine\xffT%d\xff", i)}}, 0.0
		for k := range int64(1500) {
			level = 0.9*level + 2*rng.NormFloat64()
			line.T, line.V = append(line.T, 1.7e18+(57*k+rng.Int64N(57))*1e9), append(line.V, math.Round(100*level)/100)
		}
		answer.Lines = append(answer.Lines, line)
	}
	return answer
}

func BenchmarkEncodeDashboard(b *testing.B) {
	answer := dashboard()
	for _, format := range []string{"json", "arrow"} {
		for _, encoding := range []string{"identity", "zstd", "gzip"} {
			b.Run(format+"/"+encoding, func(b *testing.B) {
				size := 0
				for b.Loop() {
					var chunks source = &jsonSource{chunks: chartjson.Split(answer, false), width: 1}
					if format == "arrow" {
						chunks = newArrowSource(answer, false)
					}
					if pool := encoderPools[encoding]; pool != nil {
						e := pool.Get().(encoder)
						chunks = &compressedSource{from: chunks, compressor: &compressor{e, func() { pool.Put(e) }}}
					}
					for chunk := chunks.next(); chunk != nil; chunk = chunks.next() {
						size += chunk.Len()
						recycle(chunk)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*200*1500), "ns/point")
				b.ReportMetric(float64(size)/float64(b.N)/1e6, "MB")
			})
		}
	}
}
