package sift

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// With small whole numbers, and slopes in sixty-fourths, the heights are exact and often tie.
func TestTheTopOfEveryBucketIsKept(t *testing.T) {
	checked := 0
	for seed := range uint64(800) {
		r := rand.New(rand.NewPCG(seed, 1))
		times, values := make([]int64, 200+r.IntN(50)), []float64{0}
		for i := 1; i < len(times); i++ {
			times[i] = times[i-1] + 1 + r.Int64N(1+int64(seed%3)) + 20*(r.Int64N(60)/59)
			values = append(values, values[i-1]+float64(r.IntN(5)-2)*float64(r.IntN(2)))
			if seed%4 == 3 && i > 1 && r.IntN(10) > 0 { // go straight on
				values[i] = 2*values[i-1] - values[i-2]
			} else if seed%4 == 2 && r.IntN(10) > 0 {
				values[i] = values[i-1]
			}
		}
		shape := slice.Sieve{Points: 8 + r.IntN(30), Nanos: 8 + r.Int64N(80), BlockBits: uint8(r.IntN(4))}
		all := &points{times, make([]float64, len(times)), values}
		vector.Elapsed(all.x, times, 0)
		var s sketch
		s.reset(shape, len(times))
		s.add(all)
		steepest := 2 << r.IntN(6)
		low := float64(r.IntN(steepest)-steepest*3/4) / 64
		served := slopes{low, low + float64(r.IntN(steepest))/64}
		s.groups = slices.Repeat([]slopes{served}, len(s.blocks))
		for b := range s.blocks { // so that every detail is worth having
			s.blocks[b].wins = [4]uint16{100, 100, 100, 100}
		}
		k := keeper{sketch: &s, mayLink: seed >= 200}
		c := certificate{t, shape, k.page(0, all, times[len(times)-1])}
		for range 2000 {
			i := r.IntN(len(times))
			j := min(len(times), i+1+r.IntN(2*shape.Points))
			slope := min(served.high, low+float64(r.IntN(steepest))/64)
			if c.serves(i, j) {
				c.check(i, j, slope, slice.DetailKind(r.IntN(2)))
				checked++
			}
		}
	}
	if checked < 100_000 {
		t.Fatalf("only %d buckets were checked", checked)
	}
}

type certificate struct {
	*testing.T
	slice.Sieve
	draft *slice.SieveDraft
}

func (c certificate) serves(i, j int) bool {
	t := c.draft.T
	if i == 0 || j == len(t) {
		return true
	}
	return (i-1)>>c.BlockBits != (j-1)>>c.BlockBits && (j-i >= c.Points || t[j]-t[i-1] > c.Nanos)
}

// top returns the first of the points [i, j) that is farthest out on one side.
func (c certificate) top(i, j int, slope float64, side slice.DetailKind) int32 {
	height := func(i int) float64 { return (c.draft.V[i] - slope*float64(c.draft.T[i])) * (1 - 2*float64(side)) }
	best := i
	for ; i < j; i++ {
		if height(i) > height(best) {
			best = i
		}
	}
	return int32(best)
}

// isImplied reports whether a point is inside a link.
func (c certificate) isImplied(i int32) bool {
	next, isCandidate := slices.BinarySearch(c.draft.Candidates, i)
	return !isCandidate && next > 0 && len(c.draft.Links) > 0 && c.draft.Links[next-1] != slice.NoLink
}

func (c certificate) check(i, j int, slope float64, side slice.DetailKind) {
	top := c.top(i, j, slope, side)
	if c.isImplied(top) {
		if int(top) != i && int(top) != j-1 {
			c.Fatalf("%+v, bucket [%d, %d), slope %v: a link hides point %d", c.Sieve, i, j, slope, top)
		}
		return
	}
	isCandidate := slices.Contains(c.draft.Candidates, top)
	if isCandidate && len(c.draft.Links) > 0 { // its block's top may lie inside a link
		return
	}
	block := int(top) >> c.BlockBits
	own := c.top(block<<c.BlockBits, min(len(c.draft.T), (block+1)<<c.BlockBits), slope, side)
	if !slices.Contains(c.draft.Candidates, own) {
		c.Fatalf("%+v, bucket [%d, %d), slope %v: the top of block %d is no candidate", c.Sieve, i, j, slope, block)
	}
	if own > top {
		side |= slice.Ending
	}
	for _, d := range c.draft.Details {
		if d.Block == block && d.Kind == side && !isCandidate && !slices.Contains(d.Points, top) {
			c.Fatalf("%+v, bucket [%d, %d), slope %v: point %d is not in its detail", c.Sieve, i, j, slope, top)
		}
	}
}
