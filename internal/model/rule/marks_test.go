package rule

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMarksHaveAllThatWasAddedAndMoreOnlyWhenFull(t *testing.T) {
	for seed := range uint64(200) {
		rng, marks := rand.New(rand.NewPCG(seed, 0)), Marks{}
		var want [200]bool
		wasFull := false
		for range 100 {
			from := rng.Int64N(190)
			s, adds := Span{from, from + rng.Int64N(2+int64(seed%9))}, rng.IntN(3) > 0
			if wasFull = wasFull || len(marks["d"]) == MaxSpans; adds {
				marks.Add("d", s)
			} else {
				marks.Remove("d", s)
			}
			for at := s.From; at < s.To; at++ {
				want[at] = adds
			}
			spans := marks["d"]
			for at, wanted := range want {
				has := slices.ContainsFunc(spans, func(s Span) bool { return s.From <= int64(at) && int64(at) < s.To })
				if wanted && !has || has && !wanted && !wasFull || len(spans) > MaxSpans {
					t.Fatalf("seed %d: %v is wrong at %d", seed, spans, at)
				}
			}
			if again := MarksOf(marks.List()); !slices.Equal(again["d"], spans) {
				t.Fatalf("seed %d: %v is stored as %v", seed, spans, again["d"])
			}
		}
	}
}
