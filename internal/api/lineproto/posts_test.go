package lineproto

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/tools/fleet"
)

func TestLongDecimalsRoundAsStrconvDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 200_000 {
		mantissa := rng.Uint64() >> rng.IntN(16)
		if rng.IntN(2) == 0 { // at a tie, or beside one, once divided by a power of five
			five := uint64(math.Pow(5, float64(rng.IntN(4))))
			mantissa = (rng.Uint64()>>10|1<<53|1)*five + rng.Uint64N(3) - 1
		}
		digits := fmt.Sprintf("%0*d", 1+rng.IntN(24), mantissa)
		point := len(digits) - rng.IntN(1+min(len(digits), 1<<rng.IntN(6)))
		text := digits[:point] + "." + digits[point:]
		want, _ := strconv.ParseFloat(text, 64)
		if got, end, reason := readValue([]byte(text+" 1700000000"), 0); got != want || end != len(text) || reason != "" {
			t.Fatalf("%s gave %v %s, want %v", text, got, reason, want)
		}
	}
}

// BenchmarkPosts turns the requests of turbines whose sensors have their own clocks into parts.
func BenchmarkPosts(b *testing.B) {
	turbines, _ := fleet.New("mixed", 100, 1)
	var (
		lines   fleet.LineWriter
		bodies  [][]byte
		builder batch.Builder
		p       Parser
	)
	for device := range turbines.Devices() {
		body, _ := lines.Append(nil, turbines, device, 17e17, 17e17+4e9)
		bodies = append(bodies, body)
	}
	points, size := 0, 0
	for i := 0; b.Loop(); i++ {
		builder.Reset()
		p.Reset(&builder, &batch.Report{}, Options{})
		p.Parse(bodies[i%len(bodies)], true)
		for _, part := range builder.Split(16) {
			points, size = points+part.Points, size+len(part.Data)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(points), "ns/point")
	b.ReportMetric(float64(size)/float64(points), "B/point")
}
