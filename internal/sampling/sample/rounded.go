package sample

import (
	"encoding/binary"
	"math"

	"github.com/shardline/shardline/internal/base/exact"
)

// Rounded is a Sum whose values' total is known to within a slack. Values that span all of float64's
// exponents have an exact total of 300 bytes, of which the first 24 nearly always decide a pick.
// Its zero value is empty and exact.
//
// A point's signed area is linear in the total. If p wins at both ends of the slack, with the same sign,
// then its lead over each other point is concave and positive at both ends, so p wins all the way between.
type Rounded struct {
	sum   Sum
	slack float64
}

// A total with more than longDigits nonzero digits of 52 bits is cut to its first keptDigits, and as many after a gap.
const (
	longDigits = 6
	keptDigits = 3
)

// slackBias makes the exponent of every slack positive.
const slackBias = 1075

// Reset makes r exact, and returns its sum for the caller to set.
func (r *Rounded) Reset() *Sum {
	*r = Rounded{}
	return &r.sum
}

// Count returns the number of points.
func (r *Rounded) Count() int64 { return r.sum.n }

// Exact reports whether no digit has been dropped.
func (r *Rounded) Exact() bool { return r.slack == 0 }

// Merge adds all points of o.
func (r *Rounded) Merge(o *Rounded) {
	r.sum.Merge(&o.sum)
	r.widen(o.slack)
}

func (r *Rounded) widen(slack float64) {
	if slack != 0 {
		r.slack = math.Nextafter(r.slack+slack, math.Inf(1))
	}
}

// Shorten drops the low digits of a long total.
func (r *Rounded) Shorten() { r.widen(r.sum.v.Shorten(longDigits, keptDigits)) }

// Append encodes r, with its slack raised to a power of two.
func (r *Rounded) Append(dst []byte) []byte {
	dst = r.sum.Append(dst)
	if r.slack == 0 {
		return append(dst, 0)
	}
	_, exponent := math.Frexp(r.slack)
	return binary.AppendUvarint(dst, uint64(exponent+slackBias))
}

// Decode reads what Append wrote and returns the rest.
func (r *Rounded) Decode(src []byte) ([]byte, error) {
	src, err := r.sum.Decode(src)
	if err != nil {
		return nil, err
	}
	biased, size := binary.Uvarint(src)
	if size <= 0 || biased > 1000+slackBias {
		return nil, exact.ErrEncoding
	}
	r.slack = 0
	if biased > 0 {
		r.slack = math.Ldexp(1, int(biased)-slackBias)
	}
	return src[size:], nil
}

func (r *Rounded) ends() (low, high Sum) {
	low, high = r.sum, r.sum
	low.v.Add(-r.slack)
	high.v.Add(r.slack)
	return low, high
}

// Larger is the function Larger with r as the next bucket. sure is false if the slack leaves a doubt.
func (r *Rounded) Larger(p, q, anchor Point) (larger, sure bool) {
	if r.slack == 0 {
		return Larger(p, q, anchor, &r.sum), true
	}
	low, high := r.ends()
	larger = Larger(p, q, anchor, &low)
	if !larger {
		p, q = q, p
	}
	// p is now the winner at the low end: outright if larger, and else at least on a tie.
	wins := !Larger(q, p, anchor, &high) && (!larger || Larger(p, q, anchor, &high))
	return larger, wins && keepsSide(p, anchor, &low, &high)
}

// WalkRounded is Walk with a rounded sum after the last bucket. sure is false if the last pick is in doubt.
func (p *Part) WalkRounded(dst []Point, edges []int, anchor Point, after *Rounded) (all []Point, sure bool) {
	if after.slack == 0 || len(edges) < 2 {
		return p.Walk(dst, edges, anchor, &after.sum), true
	}
	low, high := after.ends()
	all = p.Walk(dst, edges, anchor, &low)
	if len(edges) > 2 {
		anchor = all[len(all)-2]
	}
	n := len(all)
	all = p.Walk(all, edges[len(edges)-2:], anchor, &high)
	return all[:n], p.err == nil && all[n-1].T == all[n].T && keepsSide(all[n], anchor, &low, &high)
}

// keepsSide reports whether p does not cross the line from the anchor as the mean goes from low to high.
func keepsSide(p, anchor Point, low, high *Sum) bool {
	var tr triangle
	side := func(next *Sum) int {
		tr.reset(anchor, next)
		tr.bestBig([]int64{p.T}, []float64{p.V}, []int32{0})
		return tr.big.area.Sign()
	}
	return side(low)*side(high) >= 0
}
