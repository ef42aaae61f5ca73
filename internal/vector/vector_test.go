package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// eachTier runs a check on random lengths with each set of instructions that this processor has.
func eachTier(t *testing.T, check func(t *testing.T, r *rand.Rand, n int)) {
	t.Helper()
	defer Limit(AVX512)
	for want := Portable; want <= AVX512 && Limit(want) == want; want++ {
		t.Run(fmt.Sprint("tier", want), func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			for range 3000 {
				check(t, r, 1+r.IntN(1<<r.IntN(12)))
			}
		})
	}
}

func TestUnpackReadsEveryWidth(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		p := Packing{int64(r.Uint64()), int64(r.Uint64()), max(1, r.Int64()*r.Int64N(2)), ValidWidth(r.IntN(65))}
		src, got := make([]byte, p.Size(n)+Overread), make([]int64, n, padded(n))
		for i := range src {
			src[i] = byte(r.Uint32())
		}
		Unpack(got, src, &p)
		for i := range got {
			var field int64
			for b := range p.Width {
				bit := i*p.Width + b
				field |= int64(src[bit/8]>>(bit%8)&1) << b
			}
			if want := p.Base + p.Step*int64(i) + p.Unit*field; got[i] != want {
				t.Fatalf("%+v: number %d is %d, want %d", p, i, got[i], want)
			}
		}
	})
}

func TestDecimalsEqualDivision(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		digits, v := r.IntN(MaxDigits+1), make([]float64, n, padded(n))
		for i := range v {
			Bits(v)[i] = int64(r.Uint64()) >> (13 + r.IntN(51))
		}
		ints := slices.Clone(Bits(v))
		Decimals(v, digits)
		for i, k := range ints {
			if want := float64(k) / math.Pow10(digits); math.Float64bits(v[i]) != math.Float64bits(want) {
				t.Fatalf("%d/10^%d is %v, want %v", k, digits, v[i], want)
			}
		}
	})
}

// smallPoints are small enough that no order of operations rounds them.
func smallPoints(r *rand.Rand, n int) (t []int64, v []float64) {
	span := 2 << r.IntN(10)
	for range n {
		t = append(t, 1e18+r.Int64N(64))
		v = append(v, math.Copysign(float64(r.IntN(span)), float64(r.IntN(span)-1)))
	}
	return t, v
}

func TestMomentsAndExtremes(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		ts, vs := smallPoints(r, n)
		if got, want := fmt.Sprint(Moments(ts, vs)), fmt.Sprint(momentsGo(ts, vs)); got != want {
			t.Fatalf("moments of %d points are %s, want %s", n, got, want)
		}
		low, high := Extremes(vs)
		if low != slices.Index(vs, slices.Min(vs)) || high != slices.Index(vs, slices.Max(vs)) {
			t.Fatalf("extremes of %v are at %d and %d", vs, low, high)
		}
	})
}

func TestFindMarksTheFarthest(t *testing.T) {
	var f Farthest
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		ts, vs := smallPoints(r, n)
		slope, margin := float64(r.IntN(5)-2), []float64{0, 3, math.Inf(1)}[r.IntN(3)]
		top := f.Find(ts, vs, &Line{1e18 + 9, 7 * Scale, slope * Scale}, 64, margin*Scale) / Scale
		var dist []float64
		var marked []int
		for i := range ts {
			dist = append(dist, math.Abs(vs[i]-7-slope*float64(ts[i]-1e18-9)))
			if dist[i] >= top-margin {
				marked = append(marked, i)
			}
			if f.Dist[i] != dist[i]*Scale || (f.Marks[i/64]>>(i%64)&1 == 1) != (dist[i] >= top-margin) {
				t.Fatalf("point %d of %d has the wrong distance or mark", i, n)
			}
		}
		count, first, last := f.Marked(n)
		if top != slices.Max(dist) || count != len(marked) || first != marked[0] || last != marked[count-1] {
			t.Fatalf("got top %v and %d marks from %d to %d, want %v and %v", top, count, first, last, slices.Max(dist), marked)
		}
	})
}

func TestSinceSpansAllTime(t *testing.T) {
	if up, down := Since(math.MaxInt64, math.MinInt64), Since(-1<<62-4096, 1<<62); up != 0x1p64 || down != -0x1p63-4096 {
		t.Fatalf("got %v and %v", up, down)
	}
}
