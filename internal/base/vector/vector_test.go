package vector

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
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
		p := Packing{Base: int64(r.Uint64()), Step: int64(r.Uint64()), Unit: max(1, r.Int64()*r.Int64N(2)), Width: ValidWidth(r.IntN(65))}
		src, got := randomBytes(r, p.Size(n)+Overread), make([]int64, n, padded(n))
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

func randomBytes(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

func TestDecimalsEqualDivision(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		width := r.IntN(50)
		p := Packing{Base: -1 << width, Unit: 1 + r.Int64N(3), Width: width, Digits: uint8(r.IntN(MaxDigits + 1))}
		src, ints, v := randomBytes(r, p.Size(n)+Overread), make([]int64, n, padded(n)), make([]float64, n, padded(n))
		Unpack(ints, src, &p)
		p.Decimal = true
		Unpack(Bits(v), src, &p)
		for i, k := range ints {
			if want := float64(k) / math.Pow10(int(p.Digits)); math.Float64bits(v[i]) != math.Float64bits(want) {
				t.Fatalf("%d/10^%d is %v, want %v", k, p.Digits, v[i], want)
			}
		}
	})
}

func TestChecksumIsCRC32C(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		b := randomBytes(r, n+64)[r.IntN(64):][:n]
		if got, want := Checksum(b), crc32.Checksum(b, castagnoli); got != want {
			t.Fatalf("%d bytes give %x, want %x", n, got, want)
		}
	})
}

func TestWalkStopsOnlyAtTies(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		w := Walk{Base: 100, Edges: []int{100}, AnchorT: -1, AnchorV: 3, Whole: r.IntN(2) == 0}
		for range 3 + r.IntN(4) {
			w.Edges = append(w.Edges, w.Edges[len(w.Edges)-1]+1+r.IntN(min(n, MaxBucket/4)))
		}
		_, w.V = smallPoints(r, w.Edges[len(w.Edges)-1]-w.Base)
		for i := range w.V {
			w.T = append(w.T, int64(i))
		}
		picks := make([]int32, len(w.Edges)-2)
		done, anchorT, anchorV := w.Run(picks), float64(w.AnchorT), w.AnchorV
		for k := 0; k <= done && k < len(picks); k++ {
			var run, rise float64
			for i := w.Edges[k+1] - w.Base; i < w.Edges[k+2]-w.Base; i++ {
				run, rise = run+float64(i)-anchorT, rise+w.V[i]-anchorV
			}
			var areas []float64
			for i := w.Edges[k] - w.Base; i < w.Edges[k+1]-w.Base; i++ {
				areas = append(areas, math.Abs(run*(w.V[i]-anchorV)-rise*(float64(i)-anchorT)))
			}
			best := slices.Index(areas, slices.Max(areas))
			want, tied := w.Edges[k]-w.Base+best, slices.Contains(areas[best+1:], areas[best])
			if (k == done) != (tied && !w.Whole) || k < done && int(picks[k]) != want {
				t.Fatalf("bucket %d of %+v: got %v, want %d", k, w.Edges, picks[:done], want)
			}
			anchorT, anchorV = float64(want), w.V[want]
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
		singles := make([]int32, n)
		for i, v := range vs {
			singles[i] = int32(math.Float32bits(float32(v)))
		}
		var sum int64
		for _, x := range singles {
			sum += int64(x)
		}
		if got := SumFields(singles); got != sum {
			t.Fatalf("%v add up to %d, want %d", singles, got, sum)
		}
		_, total, _ := momentsGo(ts, vs)
		if got, largest := SumSingles(singles); got*Scale != total || float64(largest) != max(vs[high], -vs[low]) {
			t.Fatalf("as float32, %v add up to %v, and reach %v", vs, got, largest)
		}
		if a, b := SingleExtremes(singles); a != low || b != high {
			t.Fatalf("as float32, extremes of %v are at %d and %d", vs, a, b)
		}
	})
}

func TestFindListsTheFarthest(t *testing.T) {
	var f Farthest
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		ts, vs := smallPoints(r, n)
		slope, margin := float64(r.IntN(5)-2), []float64{0, 3, math.Inf(1)}[r.IntN(3)]
		f.Find(ts, vs, &Line{1e18 + 9, 7 * Scale, slope * Scale}, 64, margin*Scale)
		var dist []float64
		var near []int32
		for i := range ts {
			dist = append(dist, Scale*math.Abs(vs[i]-7-slope*float64(ts[i]-1e18-9)))
			if dist[i] >= f.Top-margin*Scale {
				near = append(near, int32(i))
			}
		}
		slices.Sort(f.Near)
		if !slices.Equal(f.Dist[:n], dist) || f.Top != slices.Max(dist) || f.First != int(near[0]) ||
			f.Last != int(near[len(near)-1]) || !slices.Equal(f.Near, near) {
			t.Fatalf("of %d points got %v, from %d to %d, want %v", n, f.Near, f.First, f.Last, near)
		}
	})
}

func TestResidualsStopAtTheFirstStrayPoint(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		ramp := Ramp{T: 1e18, Step: 7, V: -4000, Slope: 12, Scale: 4}
		ts, vs, want := make([]int64, n), make([]float64, n), make([]float64, n)
		for i := range ts {
			want[i] = float64(r.IntN(3)-1) * MaxResidual
			ts[i], vs[i] = 1e18+7*int64(i), float64(3*i-1000)+want[i]/4
		}
		if stray := r.IntN(2 * n); stray < n {
			want = want[:stray]
			if r.IntN(4) == 0 {
				ts[stray]++
			} else {
				vs[stray] += []float64{0.125, MaxResidual, -0x1p62, 1e308}[r.IntN(4)]
			}
		}
		got := make([]float64, n)
		got = got[:ramp.Residuals(got, ts, vs)]
		if !slices.Equal(got, want) {
			t.Fatalf("got %d residuals of %d, want %d", len(got), n, len(want))
		}
	})
}

func TestSinceSpansAllTime(t *testing.T) {
	if up, down := Since(math.MaxInt64, math.MinInt64), Since(-1<<62-4096, 1<<62); up != 0x1p64 || down != -0x1p63-4096 {
		t.Fatalf("got %v and %v", up, down)
	}
}

func BenchmarkLeaf(b *testing.B) {
	defer Limit(AVX512)
	t, v := smallPoints(rand.New(rand.NewPCG(1, 2)), 256)
	src, dst := make([]byte, 1024), make([]float64, 256)
	f := new(Farthest)
	for want := Portable; want <= AVX512 && Limit(want) == want; want++ {
		for _, c := range []struct {
			name string
			run  func()
		}{
			{"line", func() { Unpack(Bits(dst), src, &Packing{Step: 1e9, Unit: 1}) }},
			{"unpack", func() { Unpack(Bits(dst), src, &Packing{Unit: 1, Width: 10}) }},
			{"decimals", func() { Unpack(Bits(dst), src, &Packing{Unit: 1, Width: 10, Decimal: true}) }},
			{"checksum", func() { Checksum(src[:345]) }},
			{"moments", func() { Moments(t, v) }},
			{"extremes", func() { Extremes(v) }},
			{"find", func() { f.Find(t, v, &Line{T: 1e18}, 64, 0) }},
		} {
			b.Run(fmt.Sprint("tier", want, "/", c.name), func(b *testing.B) {
				for b.Loop() {
					c.run()
				}
			})
		}
	}
}

func TestNodeIndex(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		n = min(n, PageNodes)
		nodes, le := randomBytes(r, n*NodeSize+Overread), binary.LittleEndian
		var got, want NodeIndex
		valid := true
		for k := range n {
			node := nodes[k*NodeSize:]
			v, at, count := float64(r.IntN(2000)-1000), float32(r.IntN(1000)), r.IntN(60) // they add exactly
			want.SumV[k+1], want.SumT[k+1] = want.SumV[k]+v, want.SumT[k]+float64(at)
			want.Starts[k+1], valid = want.Starts[k]+uint16(count), valid && count > 0
			want.Largest, want.Slack = max(want.Largest, math.Abs(v)), max(want.Slack, le.Uint16(node[12:]))
			le.PutUint64(node, math.Float64bits(v))
			le.PutUint32(node[8:], math.Float32bits(at))
			le.PutUint16(node[18:], want.Starts[k+1])
		}
		if ok := got.Build(nodes, n); ok != valid || got != want {
			t.Fatalf("got %v %+v, want %v %+v", ok, got, valid, want)
		}
	})
}

func TestFractions(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		v, top := make([]float64, n), r.Uint64()>>52<<52
		var want uint64
		for i := range v {
			fraction := r.Uint64() >> 12
			v[i], want = math.Float64frombits(top|fraction), want+fraction
		}
		if got, ok := Fractions(v); ok != (tier != Portable) || ok && got != want {
			t.Fatalf("got %d %v, want %d", got, ok, want)
		}
		Bits(v)[r.IntN(n)] ^= 1 << (52 + r.IntN(12))
		if _, ok := Fractions(v); ok && n > 1 {
			t.Fatal("accepted unlike values")
		}
	})
}
