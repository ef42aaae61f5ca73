package stitch

import (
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
	kept, corners := &w.fetched, w.huller.Corners(t, v)
	for _, i := range corners {
		kept.t, kept.v = append(kept.t, t[i]), append(kept.v, v[i])
	}
	return len(corners)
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
