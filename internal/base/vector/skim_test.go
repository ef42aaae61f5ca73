package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCoarsen(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		columns := make([]Coarse, 1+n%3)
		got, want, wantLargest := make([]float32, SkimLen*len(columns)), []float32{}, float32(0)
		for k := range columns { // whole numbers, so that nothing is rounded
			c := Coarse{new([SkimLen]int32), float32(r.IntN(2000) - 1000), float32(r.IntN(9) - 4), float32(r.IntN(100)), r.IntN(2) == 0}
			for i := range c.Fields {
				c.Fields[i] = r.Int32N(2000) - 1000
				x := c.Offset + c.Step*float32(i) + c.Unit*float32(c.Fields[i])
				if c.Singles {
					x, c.Fields[i] = c.Offset+float32(c.Fields[i]), int32(math.Float32bits(float32(c.Fields[i])))
				}
				want, wantLargest = append(want, x), max(wantLargest, x, -x)
			}
			columns[k] = c
		}
		if largest := Coarsen(got, columns); largest != wantLargest || !slices.Equal(got, want) {
			t.Fatalf("got %v up to %v, want %v up to %v", got, largest, want, wantLargest)
		}
	})
}

// TestSkimAgreesWithWalk moves each estimate as far from the truth as a Skim allows.
func TestSkimAgreesWithWalk(t *testing.T) {
	const size, buckets, base = 1 << 12, 5, 1000
	proved, all := 0, 0
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		w := Walk{Edges: []int{base}, Base: base, AnchorT: -1, Whole: true}
		s := Skim{Base: base, AnchorX: -1, SizeX: size, SizeY: size, Places: 512}
		blur := func(x float64) float32 { return float32(x + float64(r.IntN(3)-1)*11*size*0x1p-24) }
		for range buckets {
			w.Edges = append(w.Edges, w.Edges[len(w.Edges)-1]+1+r.IntN(min(n, 512)))
		}
		for i := range w.Edges[buckets] - base {
			w.T, w.V = append(w.T, int64(i)), append(w.V, float64(r.IntN(300)-150))
			s.X, s.Y = append(s.X, blur(float64(i))), append(s.Y, blur(w.V[i]))
		}
		var got, want [buckets - 1]int32
		s.Edges = w.Edges
		if r.IntN(2) == 0 {
			s.X = Counting[:len(s.X)]
		}
		done := s.Run(got[:])
		w.Run(want[:])
		if !slices.Equal(got[:done], want[:done]) {
			t.Fatalf("edges %v give %v, want %v", w.Edges, got[:done], want)
		}
		proved, all = proved+done, all+len(got)
	})
	if proved < all/2 {
		t.Fatalf("only %d of %d picks were proved", proved, all)
	}
}

func TestCorners(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		const base = 77
		var y []float32
		var want []int32
		edges, choices := []int{base}, 1+r.IntN(2*n)
		for range 3 {
			v := make([]float64, 1+r.IntN(n))
			for i := range v {
				v[i] = float64(r.IntN(choices)) * float64(1-2*r.IntN(2)) // with both zeros
				y = append(y, float32(v[i]))
			}
			first := len(y) - len(v)
			low, high := extremesGo(v)
			want = append(want, int32(first), int32(first+min(low, high)), int32(first+max(low, high)), int32(len(y)-1))
			edges = append(edges, base+len(y))
		}
		got := make([]int32, len(want))
		Corners(got, y, edges, base)
		if !slices.Equal(got, want) {
			t.Fatalf("edges %v give %v, want %v", edges, got, want)
		}
	})
}
