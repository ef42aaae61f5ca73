// Package sample picks exact chart points from the part of a series that one node can read.
package sample

import "github.com/shardline/shardline/internal/slice"

// Point is a stored point.
type Point struct {
	T int64
	V float64
}

// Sum is the count and the exact sums of the times and values of some points. Its zero value is empty.
type Sum struct{}

// Count returns the number of points.
func (s *Sum) Count() int64 { panic("todo") }

// Add adds a point.
func (s *Sum) Add(p Point) { panic("todo") }

// Merge adds all points of o.
func (s *Sum) Merge(o *Sum) { panic("todo") }

// Append encodes the sum, in about 30 bytes on ordinary data.
func (s *Sum) Append(dst []byte) []byte { panic("todo") }

// Decode reads what Append wrote and returns the rest.
func (s *Sum) Decode(src []byte) ([]byte, error) { panic("todo") }

// Larger reports whether p makes a strictly larger triangle than q with anchor and the mean of next.
func Larger(p, q, anchor Point, next *Sum) bool { panic("todo") }

// Part is the points of one series in a span of time, drawn from any number of runs and loose points,
// which may interleave but share no time. Indexes count in time order from zero.
//
// Damage in a run makes the methods return arbitrary results, and Err report it: check Err before
// using any result. A Part is for one goroutine, and reuse avoids allocation.
type Part struct{}

// Reset points the Part at what runs and the sorted loose points t, v hold in [first, last].
func (p *Part) Reset(runs []slice.Run, t []int64, v []float64, first, last int64) { panic("todo") }

// Err returns the first damage met since Reset.
func (p *Part) Err() error { panic("todo") }

// Len returns the number of points.
func (p *Part) Len() int { panic("todo") }

// At returns point i.
func (p *Part) At(i int) Point { panic("todo") }

// AppendRanks appends, for each of the ascending times, how many points are earlier.
func (p *Part) AppendRanks(dst []int, times []int64) []int { panic("todo") }

// AppendPoints appends points [i, j).
func (p *Part) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64) { panic("todo") }

// Sum sets dst to the sum of points [i, j).
func (p *Part) Sum(dst *Sum, i, j int) { panic("todo") }

// Walk appends LTTB's pick from each bucket [edges[k], edges[k+1]), none of which is empty. The first
// bucket's anchor is anchor, and the last bucket looks ahead to the mean of after.
//
// If guess is not nil it holds the times of an earlier walk's picks, and Walk stops after the first
// pick that equals the guess for its bucket.
func (p *Part) Walk(dst []Point, edges []int, anchor Point, after *Sum, guess []int64) []Point {
	panic("todo")
}

// AppendM4 appends the first, last, lowest and highest point of each bucket [edges[k], edges[k+1]),
// each once and in time order. Buckets may be empty.
func (p *Part) AppendM4(dst []Point, edges []int) []Point { panic("todo") }

// AppendGaps appends the two points around each gap longer than nanos, for at most limit gaps.
func (p *Part) AppendGaps(dst []Point, nanos int64, limit int) []Point { panic("todo") }
