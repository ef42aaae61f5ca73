// Package sample picks exact chart points from the part of a series that one node can read.
package sample

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/slice"
)

// Point is a stored point.
type Point struct {
	T int64
	V float64
}

// Part is the points of one series in a span of time, drawn from any number of runs and loose points,
// which may interleave but share no time. Indexes count in time order from zero.
//
// Damage in a run makes the methods return arbitrary results, and Err report it: check Err before
// using any result. A Part is for one goroutine, and reuse avoids allocation.
type Part struct {
	t, moreT []int64
	v, moreV []float64
	err      error
}

// Reset points the Part at what runs and the sorted loose points t, v hold in [first, last].
func (p *Part) Reset(runs []slice.Run, t []int64, v []float64, first, last int64) {
	p.t, p.v, p.err = p.t[:0], p.v[:0], nil
	if first > last {
		return
	}
	for k := range runs {
		if p.err = p.load(&runs[k], first, last); p.err != nil {
			return
		}
	}
	i, _ := slices.BinarySearch(t, first)
	j, found := slices.BinarySearch(t, last)
	if found {
		j++
	}
	p.merge(t[i:j], v[i:j])
}

func (p *Part) load(r *slice.Run, first, last int64) error {
	i, err := r.Rank(first)
	j := r.Len()
	if err == nil && last < math.MaxInt64 {
		j, err = r.Rank(last + 1)
	}
	if err == nil {
		p.moreT, p.moreV, err = r.AppendPoints(p.moreT[:0], p.moreV[:0], i, j)
	}
	if err == nil {
		p.merge(p.moreT, p.moreV)
	}
	return err
}

func (p *Part) merge(t []int64, v []float64) {
	i, j := len(p.t)-1, len(t)-1
	p.t, p.v = append(p.t, t...), append(p.v, v...)
	for i >= 0 && j >= 0 {
		if k := i + j + 1; p.t[i] > t[j] {
			p.t[k], p.v[k] = p.t[i], p.v[i]
			i--
		} else {
			p.t[k], p.v[k] = t[j], v[j]
			j--
		}
	}
	copy(p.t, t[:j+1])
	copy(p.v, v[:j+1])
}

// Err returns the first damage met since Reset.
func (p *Part) Err() error { return p.err }

// Len returns the number of points.
func (p *Part) Len() int { return len(p.t) }

// At returns point i.
func (p *Part) At(i int) Point {
	if p.err != nil {
		return Point{}
	}
	return Point{p.t[i], p.v[i]}
}

// AppendRanks appends, for each of the ascending times, how many points are earlier.
func (p *Part) AppendRanks(dst []int, times []int64) []int {
	for _, t := range times {
		i, _ := slices.BinarySearch(p.t, t)
		dst = append(dst, i)
	}
	return dst
}

// AppendPoints appends points [i, j).
func (p *Part) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64) {
	if p.err != nil {
		return t, v
	}
	return append(t, p.t[i:j]...), append(v, p.v[i:j]...)
}

// Sum sets dst to the sum of points [i, j).
func (p *Part) Sum(dst *Sum, i, j int) {
	*dst = Sum{}
	for ; i < j; i++ {
		dst.Add(p.At(i))
	}
}

// Walk appends LTTB's pick from each bucket [edges[k], edges[k+1]), none of which is empty. The first
// bucket's anchor is anchor, and the last bucket looks ahead to the mean of after.
//
// If guess is not nil it holds the times of an earlier walk's picks, and Walk stops after the first
// pick that equals the guess for its bucket.
func (p *Part) Walk(dst []Point, edges []int, anchor Point, after *Sum, guess []int64) []Point {
	var sum Sum
	var tr triangle
	for k := 0; k+1 < len(edges); k++ {
		next := after
		if k+2 < len(edges) {
			next = &sum
			p.Sum(next, edges[k+1], edges[k+2])
		}
		tr.reset(anchor, next)
		anchor = p.At(edges[k])
		for i := edges[k] + 1; i < edges[k+1]; i++ {
			if q := p.At(i); tr.larger(q, anchor) {
				anchor = q
			}
		}
		dst = append(dst, anchor)
		if k < len(guess) && guess[k] == anchor.T {
			break
		}
	}
	return dst
}

// AppendM4 appends the first, last, lowest and highest point of each bucket [edges[k], edges[k+1]),
// each once and in time order. Buckets may be empty.
func (p *Part) AppendM4(dst []Point, edges []int) []Point {
	for k := 0; k+1 < len(edges) && p.err == nil; k++ {
		first, last := edges[k], edges[k+1]-1
		if first > last {
			continue
		}
		low, high := first, first
		for i := first; i <= last; i++ {
			if p.v[i] < p.v[low] {
				low = i
			} else if p.v[i] > p.v[high] {
				high = i
			}
		}
		for _, i := range slices.Compact([]int{first, min(low, high), max(low, high), last}) {
			dst = append(dst, p.At(i))
		}
	}
	return dst
}

// AppendGaps appends the two points around each gap longer than nanos, for at most limit gaps.
func (p *Part) AppendGaps(dst []Point, nanos int64, limit int) []Point {
	for i := 1; i < len(p.t) && limit > 0; i++ {
		if uint64(p.t[i]-p.t[i-1]) > uint64(max(nanos, 0)) {
			dst = append(dst, p.At(i-1), p.At(i))
			limit--
		}
	}
	return dst
}
