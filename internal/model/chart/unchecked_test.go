package chart_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestUncheckedIsWhatWasUnreadAndNotUnreachable(t *testing.T) {
	rng, scope := rand.New(rand.NewPCG(1, 2)), chart.Scope{Selectors: []string{"a", "b"}, End: 30}
	some := func() (gaps []cluster.Gap) {
		for range rng.IntN(5) {
			start := rng.Int64N(20)
			gaps = append(gaps, cluster.Gap{Series: scope.Selectors[rng.IntN(2)], Start: start, End: start + 1 + rng.Int64N(10)})
		}
		return gaps
	}
	for range 1000 {
		e := &cluster.Error{Unreachable: some(), Unchecked: some()}
		got := scope.Unchecked(e)
		for _, name := range scope.Selectors {
			for at := range scope.End {
				has := func(gaps []cluster.Gap) bool {
					return slices.ContainsFunc(gaps, func(g cluster.Gap) bool { return g.Series == name && g.Start <= at && at < g.End })
				}
				if has(got) != ((e.Unchecked == nil || has(e.Unchecked)) && !has(e.Unreachable)) {
					t.Fatalf("%+v gives %v, which is wrong for %s at %d", *e, got, name, at)
				}
			}
		}
	}
}
