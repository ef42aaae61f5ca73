package stitch

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A piece's tail is all that its last two picks need of it, whatever the anchor and the later sums: the corners of those two
// buckets' hulls, and the sum of the last. On a smooth curve nearly every point is a corner. Such a tail has all the points, as
// differences of a high order, which take about a byte each.

const (
	// mostTailPoints bounds the points that are read for a tail.
	mostTailPoints = 32 << 10
	// A tail is smooth if one in so many of at least smoothPoints is a corner.
	smoothShare, smoothPoints = 8, 256
	// The values' bits are differenced so often. A column takes one more difference by itself.
	smoothOrder = 3
	columnLen   = 256
)

// appendTail appends the tail of the buckets between three ranks.
func (w *Worker) appendTail(dst []byte, edges [3]int) []byte {
	w.times, w.values = w.Part.AppendPoints(w.times[:0], w.values[:0], edges[0], edges[2])
	first, all := edges[1]-edges[0], len(w.times)
	if w.Part.Err() != nil {
		return dst
	}
	sum := &w.walk.after
	sum.Reset().AddPoints(w.times[first:], w.values[first:])
	sum.Shorten()
	dst = sum.Append(dst)

	kept := &w.fetched
	kept.t, kept.v = kept.t[:0], kept.v[:0]
	corners := w.keepCorners(w.times[:first], w.values[:first])
	if first < smoothPoints || corners < first/smoothShare {
		w.keepCorners(w.times[first:], w.values[first:])
		if all < smoothPoints || kept.len() < all/smoothShare {
			return compact.AppendPoints(appendInts(appendFlag(dst, false), corners), w.spec.origin(), kept.t, kept.v)
		}
	}
	return appendSmooth(appendInts(appendFlag(dst, true), first), w.times, w.values)
}

// keepCorners appends those of some points' hull to w.fetched, and counts them.
func (w *Worker) keepCorners(t []int64, v []float64) int {
	if len(t) >= 4*outerLen {
		t, v = w.outer.keep(t, v)
	}
	kept, corners := &w.fetched, w.huller.Corners(t, v)
	for _, i := range corners {
		kept.t, kept.v = append(kept.t, t[i]), append(kept.v, v[i])
	}
	return len(corners)
}

// outerLen is how many points outer keeps or drops together.
const outerLen = 32

// outer drops most of the points that are no corners, far more quickly than a hull is found.
type outer struct {
	columns
	ranges []vector.Range // of each block
	before []vector.Range // of all blocks before each
}

// keep returns some of the points, in its own memory, with every corner among them. A point that has one as high on either
// side is no corner above, and likewise below. Nor is one that lies on a line between two others.
func (o *outer) keep(t []int64, v []float64) ([]int64, []float64) {
	none := vector.Range{Low: math.Inf(1), High: math.Inf(-1)}
	o.ranges, o.before, o.t, o.v = o.ranges[:0], o.before[:0], o.t[:0], o.v[:0]
	all := none
	for block := range slices.Chunk(v, outerLen) {
		low, high := vector.Extremes(block)
		o.ranges, o.before = append(o.ranges, vector.Range{Low: block[low], High: block[high]}), append(o.before, all)
		all = vector.Range{Low: min(all.Low, block[low]), High: max(all.High, block[high])}
	}
	after := none
	for k, own := range slices.Backward(o.ranges) {
		if own.High <= min(o.before[k].High, after.High) && own.Low >= max(o.before[k].Low, after.Low) {
			o.ranges[k] = none
		}
		after = vector.Range{Low: min(after.Low, own.Low), High: max(after.High, own.High)}
	}
	for k, own := range o.ranges {
		switch i, j := k*outerLen, min((k+1)*outerLen, len(t)); {
		case own == none:
		case isStraight(t[i:j], v[i:j]):
			o.t, o.v = append(o.t, t[i], t[j-1]), append(o.v, v[i], v[j-1])
		default:
			o.t, o.v = append(o.t, t[i:j]...), append(o.v, v[i:j]...)
		}
	}
	return o.t, o.v
}

// isStraight reports whether there are over two points, which go by equal steps from one whole number to the next.
func isStraight(t []int64, v []float64) bool {
	for i := 2; i < len(t); i++ {
		if v[i]-v[i-1] != v[1]-v[0] || t[i]-t[i-1] != t[1]-t[0] {
			return false
		}
	}
	// The differences of such numbers are exact.
	return len(t) > 2 && !slices.ContainsFunc(v, func(x float64) bool { return math.Abs(x) > 1<<52 || x != math.Trunc(x) })
}

// appendSmooth encodes over smoothOrder points, and spoils v.
func appendSmooth(dst []byte, t []int64, v []float64) []byte {
	bits := vector.Bits(v)
	for order := range smoothOrder {
		for i := len(bits) - 1; i > order; i-- {
			bits[i] -= bits[i-1]
		}
	}
	dst = appendInts(dst, len(t))
	for _, integers := range [...][]int64{t, bits[:smoothOrder], bits[smoothOrder:]} {
		for column := range slices.Chunk(integers, columnLen) {
			dst = compact.AppendColumn(dst, column)
		}
	}
	return dst
}

// smooth replaces some points by those that appendSmooth has encoded.
func (r *reader) smooth(into *columns) {
	n := int(r.UpTo(mostTailPoints))
	if n <= smoothOrder {
		r.Fail()
		return
	}
	into.t, into.v = slices.Grow(into.t[:0], n)[:n], slices.Grow(into.v[:0], n)[:n]
	bits := vector.Bits(into.v)
	for _, integers := range [...][]int64{into.t, bits[:smoothOrder], bits[smoothOrder:]} {
		for column := range slices.Chunk(integers, columnLen) {
			r.Resume(compact.CutColumn(column, r.Rest))
		}
	}
	for order := smoothOrder - 1; order >= 0; order-- {
		for i := order + 1; i < n; i++ {
			bits[i] += bits[i-1]
		}
	}
}

// walkTail sets w.picks to a piece's last two. The later pieces have rest of its last bucket, and next is the bucket after that.
// It returns false if the tail is damaged. sure is false if shortened sums leave a pick in doubt.
func (w *Worker) walkTail(tail []byte, anchor sample.Point, rest, next *sample.Rounded) (ok, sure bool) {
	r, last, all := read(tail), &w.walk.after, &w.fetched
	r.sum(last)
	isSmooth, first := r.flag(), r.int()
	if isSmooth {
		r.smooth(all)
	} else {
		all.t, all.v = r.packed().AppendTo(all.t[:0], all.v[:0], w.spec.origin())
	}
	if r.end() != nil || first == 0 || first >= all.len() || last.Count() == 0 || next.Count() == 0 || !w.loadFetched() {
		return false, false
	}
	last.Merge(rest)
	w.edges = append(w.edges[:0], 0, first, all.len())
	w.picks, sure = w.Part.WalkRounded(w.picks[:0], w.edges[:2], anchor, last)
	if sure {
		w.picks, sure = w.Part.WalkRounded(w.picks, w.edges[1:], w.picks[0], next)
	}
	return w.Part.Err() == nil, sure
}
