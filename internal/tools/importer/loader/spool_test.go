package loader

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func TestASpoolMergesRunsThatOverlap(t *testing.T) {
	file, err := newScratchFile()
	if err != nil {
		t.Fatal(err)
	}
	defer file.close()
	s, rng := &spool{file, map[series.Series]*spooled{}}, rand.New(rand.NewPCG(1, 2))
	var want, got []spooledPoint
	for range 40 {
		p, from := new(piece), rng.Int64N(2000)
		for range rng.IntN(50) {
			at, v := from+rng.Int64N(200), rng.Float64()
			p.T, p.V, p.lines = append(p.T, at), append(p.V, v), append(p.lines, len(want))
			want = append(want, spooledPoint{t: at, bits: math.Float64bits(v), line: len(want)})
		}
		err = cmp.Or(err, s.add(p))
	}
	err = cmp.Or(err, file.out.Flush(), s.each(series.Series{}, func(p *spooledPoint) error {
		got = append(got, *p)
		return nil
	}))
	if err != nil || !slices.IsSortedFunc(got, func(a, b spooledPoint) int { return cmp.Compare(a.t, b.t) }) {
		t.Fatalf("the points are not in order, or %v", err)
	}
	if slices.SortFunc(got, func(a, b spooledPoint) int { return a.line - b.line }); !slices.Equal(got, want) {
		t.Errorf("got %d points, which are not the %d that were added", len(got), len(want))
	}
}
