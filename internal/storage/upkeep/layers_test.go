package upkeep

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A week of seals must keep few layers without rewriting each point often.
func TestCompactionBoundsLayersAndRewrites(t *testing.T) {
	for every, most := range map[time.Duration]float64{10 * time.Minute: 4.6, 3 * time.Minute: 6, time.Minute: 8} {
		ratio := rewrites(t, int(7*24*time.Hour/every))
		t.Logf("with a seal every %v, each point was rewritten %.1f times", every, ratio)
		if ratio > most {
			t.Errorf("want at most %v", most)
		}
	}
}

func rewrites(t *testing.T, seals int) float64 {
	rng := rand.New(rand.NewPCG(1, 0))
	var (
		stack              []*layer
		written, rewritten int64
	)
	for range seals {
		l := &layer{points: 900 + rng.Int64N(200)}
		stack, written = append(stack, l), written+l.points
		for chosen := chooseLayers(stack, false, math.MaxInt64); chosen != nil; chosen = chooseLayers(stack, false, math.MaxInt64) {
			merged, at := new(layer), slices.Index(stack, chosen[0])
			for _, l := range chosen {
				merged.points += l.points
			}
			stack, rewritten = slices.Replace(stack, at, at+len(chosen), merged), rewritten+merged.points
		}
		if len(stack) > MaxRuns {
			t.Fatalf("%d layers", len(stack))
		}
	}
	return float64(rewritten) / float64(written)
}
