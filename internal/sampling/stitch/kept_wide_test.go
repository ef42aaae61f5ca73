package stitch

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// Columns of over 6 hours are encoded in blocks, and a kept line may end anywhere in one.
func TestALineOfWideColumnsGoesOnFromWhereverItWasKept(t *testing.T) {
	const n, step = 4096, 12 * time.Hour
	random, times, values := rand.New(rand.NewPCG(1, 2)), make([]int64, n), make([]float64, n)
	for i := range times {
		times[i], values[i] = int64(i)*int64(step/8), random.Float64()
	}
	spec := &Spec{Method: chart.M4, End: n * int64(step/8), Points: chart.DefaultPoints, Step: uint64(step)}
	var w Worker
	draw := func(from *Kept, i, j, keep int) ([]byte, *Kept) {
		piece := Piece{First: times[i], Last: times[j-1], Count: int64(j - i), Exact: true}
		line, kept, err := w.Draw(nil, spec, &Drawing{From: from, Segments: []Segment{{Piece: piece}}, Keep: keep}, nil, func(first, last int64) error {
			w.Part.Reset(nil, times, values, first, last)
			return nil
		})
		if err != nil || len(line) == 0 {
			t.Fatalf("no line: %v", err)
		}
		return line, kept
	}
	want, _ := draw(nil, 0, n, 0)
	resumed := 0
	for cut := 1; cut < n; cut++ {
		if _, kept := draw(nil, 0, cut, 1); kept != nil {
			resumed++
			if got, _ := draw(kept, cut, n, 0); !bytes.Equal(got, want) {
				t.Fatalf("the line differs if it goes on after %d points", cut)
			}
		}
	}
	if resumed < n/2 {
		t.Errorf("only %d lines were kept", resumed)
	}
}
