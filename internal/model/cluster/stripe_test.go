package cluster

import (
	"math/rand/v2"
	"testing"
)

func TestSlicesThatShareASeriesNeverHaveDifferentStripes(t *testing.T) {
	const sliceNanos = 600
	random, seen := rand.New(rand.NewPCG(1, 1)), map[Stripe]int{}
	for range 10_000 {
		span, series := SpanAround(random.Int64N(1000)-500, 1<<(2*random.IntN(4))), 100+random.Uint32N(1000)
		stripe := func() Stripe {
			ref := FileRef{Stage: Finished, Span: span.Stored()}
			first, last := span.Times(sliceNanos)
			return ref.StripeAt(span.Pivot(), Extent{first, last - random.Int64N(last-first), series - random.Uint32N(40), series + random.Uint32N(40)}, sliceNanos)
		}
		a, b := stripe(), stripe()
		if seen[a]++; a != b && a != 0 && b != 0 {
			t.Fatalf("series %d has the stripes %d and %d in %v", series, a, b, span)
		}
	}
	if len(seen) != 1+Stripes || min(seen[1], seen[2], seen[3]) < 1500 {
		t.Errorf("the slices by stripe are %v", seen)
	}
}

func TestASliceThatWillSoonBeMergedHasNoStripe(t *testing.T) {
	const sliceNanos = 600
	for _, c := range []struct {
		stage   Stage
		last    int64
		striped bool
	}{{Finished, sliceNanos - 1, true}, {LacksTiers, sliceNanos - 1, false}, {Finished, sliceNanos / 4, false}} {
		if stripe := (&FileRef{Stage: c.stage}).StripeAt(0, Extent{Last: c.last}, sliceNanos); (stripe != 0) != c.striped {
			t.Errorf("%+v has the stripe %d", c, stripe)
		}
	}
}
