package sides

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestSparseSlicesAreThinnedUnlessTheirSpanIsLargelyDense(t *testing.T) {
	const densePoints = 100
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		files := make([]state.FileInfo, 1+random.IntN(12))
		for i := range files {
			span := cluster.SpanAround(random.Int64N(128)-64, 1<<(2*random.IntN(4)))
			files[i] = state.FileInfo{
				Ref: &cluster.FileRef{Span: span.Stored()}, Window: span.Pivot(), Live: random.IntN(8) > 0,
				Points: span.Length * (1 + random.Int64N(1000)), LongestRun: span.Length * random.Int64N(2*densePoints),
			}
			if random.IntN(4) > 0 {
				files[i].Ref.Object = new(cluster.Object)
			}
		}
		isDense := func(f state.FileInfo) bool { return f.LongestRun >= densePoints*f.Span().Length }
		d := density{rule: levels.Rule{DensePoints: densePoints}, files: files}
		for _, f := range files {
			var all, dense int64
			for window := f.Span().First; window <= f.Span().Last(); window++ {
				for _, other := range files {
					if !other.Live || !other.Span().Has(window) {
						continue
					}
					all += other.Points / other.Span().Length
					if isDense(other) {
						dense += other.Points / other.Span().Length
					}
				}
			}
			want := f.Ref.Offloaded() && !isDense(f)
			if want && f.Span().Length > 1 && dense > 0 && 4*dense >= all {
				want = false
				spared++
			}
			if got := d.thins(f); got != want {
				t.Fatalf("a slice of %+v, where %d of %d points are dense: thinned is %v", f.Span(), dense, all, got)
			}
		}
	}
	if spared == 0 {
		t.Error("no slice lay beside dense ones")
	}
}
