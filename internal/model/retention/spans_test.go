package retention

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// timeSet has a bit for each of 64 times, which begin at an origin.
type timeSet uint64

func setOf(t *testing.T, spans Spans, origin int64) (set timeSet) {
	t.Helper()
	if !spans.Sound() {
		t.Fatalf("%v are not in order", spans)
	}
	for _, one := range spans {
		set |= between(one.First-origin, one.Last-origin)
	}
	return set
}

func between(first, last int64) timeSet { return ^timeSet(0) << first & (^timeSet(0) >> (63 - last)) }

func TestSpansAgreeWithASetOfTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		origin := []int64{math.MinInt64, -30, math.MaxInt64 - 63}[i%3]
		anySpan := func(longest int64) Span {
			first := random.Int64N(64)
			return Span{origin + first, origin + min(63, first+random.Int64N(longest))}
		}
		anySpans := func() (spans Spans) {
			for range random.IntN(24) {
				spans = spans.Union(Spans{anySpan(3)})
			}
			return spans
		}
		a, b, cut := anySpans(), anySpans(), anySpan(64)
		before, inA, inB, inCut := slices.Clone(a), setOf(t, a, origin), setOf(t, b, origin), setOf(t, Spans{cut}, origin)
		got := []timeSet{
			setOf(t, a.Union(b), origin), setOf(t, a.Less(b), origin),
			setOf(t, a.Within(cut.First, cut.Last), origin), setOf(t, a.Without(cut.First, cut.Last), origin),
		}
		if want := []timeSet{inA | inB, inA &^ inB, inA & inCut, inA &^ inCut}; !slices.Equal(got, want) || a.Meets(cut.First, cut.Last) != (inA&inCut != 0) {
			t.Fatalf("%v, %v and %v give %x, want %x", a, b, cut, got, want)
		}
		bounded := a.Bounded(cut.First)
		grown, kept := setOf(t, bounded, origin)^inA, between(cut.First-origin, 63)
		if grown&(inA|kept) != 0 || len(bounded.Within(math.MinInt64, cut.First)) > ExpiredSpans || !slices.Equal(a, before) {
			t.Fatalf("%v before %d become %v", before, cut.First, bounded)
		}
	}
}

func TestTheSpansOfPointsKeepTheirLongPauses(t *testing.T) {
	var times []int64
	for _, from := range []int64{0, 5000, 1e6} {
		for i := range int64(100) {
			times = append(times, from+10*i+i%3)
		}
	}
	if got, want := SpansOf(times), (Spans{{0, 990}, {5000, 5990}, {1e6, 1e6 + 990}}); !slices.Equal(got, want) {
		t.Errorf("the spans are %v, want %v", got, want)
	}
}

func TestSpansAreBoundedEvenInTheKeptTime(t *testing.T) {
	var spans Spans
	for i := range int64(MaxSpans + 1) {
		spans = append(spans, Span{i * (i + 2), i * (i + 2)})
	}
	if got := spans.Bounded(math.MinInt64); len(got) != MaxSpans || got[0] != (Span{0, 3}) {
		t.Errorf("%d spans are left, and the first is %v", len(got), got[0])
	}
}
