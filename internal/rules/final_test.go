package rules

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
)

func TestJustTheWindowsThatMeetALostSpanAreLeftAlone(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		every := 1 + rng.Int64N(7)
		var lost retention.Spans
		for t := rng.Int64N(40) - 60; t < 60; t += 2 + rng.Int64N(40) {
			lost = append(lost, retention.Span{First: t, Last: t + rng.Int64N(9)})
			t = lost[len(lost)-1].Last
		}
		from := (rng.Int64N(10) - 8) * every
		res := result{source: job{Span: rule.Span{From: from, To: from + rng.Int64N(16)*every}}}
		res.final = finalTimes(lost, every, 0)
		var old, want []chart.Point
		for start := -10 * every; start < 20*every; start += every {
			stored, worked := []chart.Point{{T: start, V: 1}}[:rng.IntN(2)], []chart.Point{{T: start, V: 2}}[:rng.IntN(2)]
			old = append(old, stored...)
			isAsked := res.source.From <= start && start < res.source.To
			if isAsked {
				res.points = append(res.points, worked...)
			}
			if isAsked && !lost.Meets(start, start+every-1) {
				stored = worked
				if open := res.open(); start < open.From || start >= open.To {
					t.Fatalf("seed %d: %d is outside %v", seed, start, open)
				}
			}
			want = append(want, stored...)
		}
		if got := res.merged(old, nil); !slices.Equal(got, want) {
			t.Fatalf("seed %d: with %v lost, got %v, want %v", seed, lost, got, want)
		}
	}
}

func TestStatisticsFromBeforeTheRecordAreCorrectedButNotErased(t *testing.T) {
	res := result{source: job{Span: rule.Span{To: 99}}, points: []chart.Point{{T: 10, V: 2}, {T: 20, V: 2}}, finality: finality{unrecorded: times{{To: 30}}}}
	old, want := []chart.Point{{T: 0, V: 1}, {T: 10, V: 1}, {T: 30, V: 1}}, []chart.Point{{T: 0, V: 1}, {T: 10, V: 2}, {T: 20, V: 2}}
	if got := res.merged(old, nil); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEpisodesInDoubtAreKeptAndOnlyContinued(t *testing.T) {
	start, end := func(t int64) chart.Point { return chart.Point{T: t, V: 1} }, func(t int64) chart.Point { return chart.Point{T: t} }
	for name, c := range map[string]struct{ old, points, want []chart.Point }{
		"it goes on":         {[]chart.Point{start(5)}, []chart.Point{start(20), end(30)}, []chart.Point{start(5), end(30)}},
		"its hold ran out":   {[]chart.Point{start(5), end(12)}, nil, []chart.Point{start(5), end(12)}},
		"another begins":     {[]chart.Point{start(5), end(12)}, []chart.Point{start(20)}, []chart.Point{start(5), end(12), start(20)}},
		"a later one is not": {[]chart.Point{start(25), end(30)}, nil, nil},
	} {
		res := result{source: job{Span: rule.Span{To: 99}}, points: c.points, finality: finality{final: times{{To: 10}}, doubt: times{{From: 10, To: 21}}}}
		if got := res.merged(c.old, nil); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
