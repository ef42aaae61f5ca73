package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// In a piece of few buckets, a walk from a wrong guess often ends before it has met the true one. The next piece must then
// walk again, and a row of such pieces takes a round each. But whatever the anchor, a bucket's pick is a corner of its convex
// hull. So such a piece answers the survey with each bucket's corners and sum, and the gateway makes all its walks itself.

const (
	// A piece sends hulls if it has at most so many buckets, and so many points, all of which it must read for that.
	hullBuckets, hullPoints = 12, 16 << 10
	// fewestHulled pieces must be so small. Finding a hull costs more than walking does, and one piece makes no row.
	fewestHulled = 4
	// A noisy bucket's hull has about usualCorners points, whatever its size. Its sum and size take bucketBytes.
	usualCorners, bucketBytes = 14, 32
)

// hulls is what a piece has sent of each of its buckets.
type hulls struct {
	corners margin
	sums    []byte // of all but the first
}

// likelyHullBytes returns what a piece's hulls would take, or zero if it should send none.
func (c *Chart) likelyHullBytes(piece int) int {
	p := &c.pieces[piece]
	buckets, points := c.buckets(piece), int(p.Count-p.Excess)
	if buckets > hullBuckets || points > hullPoints {
		return 0
	}
	parts := int(buckets) + 2
	return parts*bucketBytes + min(points, parts*usualCorners)*MarginBytes
}

// hullShare returns how many times its likely bytes a piece's hulls may take, or zero if all would not fit in so many.
func (c *Chart) hullShare(room int) float64 {
	const most = 2.5
	likely, small := 0, 0
	for i := range c.pieces {
		if bytes := c.likelyHullBytes(i); bytes > 0 {
			likely, small = likely+bytes, small+1
		}
	}
	if small < fewestHulled || likely > room {
		return 0
	}
	return min(most, float64(room)/float64(likely))
}

// hulls reads a question of Chart.askSurveys. It answers with the survey, and then with the piece's hulls, unless those
// take over so many bytes, or one of their sums would have to be shortened.
func (w *Worker) hulls(dst []byte, at place, most int) ([]byte, error) {
	b, err := w.buckets(at, sample.Walk)
	if err != nil {
		return dst, err
	}
	dst = w.appendSurvey(dst, &b, at, false)
	w.findEdges(&b)
	n, surveyed := len(w.edges)-1, len(dst)
	if n > 2*hullBuckets || w.Part.Len() > 2*hullPoints {
		return dst, nil
	}
	w.Part.Rank(w.edges)
	dst = appendInts(dst, n)
	var sizes [2 * hullBuckets]int
	kept, sum := &w.fetched, &w.walk.after
	kept.t, kept.v = kept.t[:0], kept.v[:0]
	for k := range n {
		w.times, w.values = w.Part.AppendPoints(w.times[:0], w.values[:0], w.edges[k], w.edges[k+1])
		if w.Part.Err() != nil || len(w.times) == 0 {
			return dst[:surveyed], nil
		}
		sum.Reset().AddPoints(w.times, w.values)
		if sum.Shorten(); !sum.Exact() {
			return dst[:surveyed], nil
		}
		if k >= firstSumSent(at) {
			dst = sum.Append(dst)
		}
		sizes[k] = w.keepCorners(w.times, w.values)
	}
	dst = compact.AppendPoints(appendInts(appendInts(dst, n), sizes[:n]...), w.spec.origin(), kept.t, kept.v)
	if len(dst)-surveyed > most {
		return dst[:surveyed], nil
	}
	return dst, nil
}

// firstSumSent returns the first bucket whose sum is needed, and is not in the survey.
func firstSumSent(at place) int {
	if at.first {
		return 1
	}
	return 2
}

// hulls reads those of a piece, whose survey had the given second sum.
func (r *reader) hulls(p *walked, second []byte) *hulls {
	var sum sample.Rounded
	n, from := min(r.int(), len(r.Rest)), r.Rest
	for k := firstSumSent(p.place); k < n; k++ {
		r.sum(&sum)
	}
	h := &hulls{sums: from[:len(from)-len(r.Rest)]}
	if !p.place.first {
		h.sums = slices.Concat(second, h.sums)
	}
	if h.corners = r.margin(); n == 0 || len(h.corners.edges) != n+1 || min(n, 3) != p.touched {
		r.Fail()
	}
	return h
}

// walkHulls adds the walk from an entry to a piece that has hulls, and returns it. If the later pieces' sums leave one of its
// picks in doubt, it returns nil.
func (c *Chart) walkHulls(p *walked, e entry) *walk {
	w := spareWorkers.Get().(*Worker)
	defer spareWorkers.Put(w)
	if w.spec = c.spec; !w.load(p.hulls.corners) { // the piece will be asked, as any other
		p.hulls = nil
		return nil
	}
	s, later, own := &w.walk, read(p.sums), read(p.hulls.sums)
	later.sum(&s.rest)
	later.sum(&s.next)
	if p.touched == 1 && e.kind == startRival { // see walked.exit
		e.kind = startAnchor
	}
	last, anchor := len(w.edges)-2, e.anchor
	for k := 0; k <= last; k++ {
		after, sure := &s.next, true
		if k < last {
			after = &s.after
			own.sum(after)
		}
		if k == last-1 {
			after.Merge(&s.rest)
		}
		switch {
		case k == 0 && e.kind == startHigh:
			w.picks = append(w.picks, w.Part.Peak(0, w.edges[1], true))
		case k == 0 && e.kind == startFirst || after.Count() == 0: // it is the series' first point, or its last
			w.picks = append(w.picks, w.Part.At(w.edges[k]))
		default:
			w.picks, sure = w.Part.WalkRounded(w.picks, w.edges[k:k+2], anchor, after)
		}
		if k == 0 && e.kind == startRival && sure {
			var larger bool
			if larger, sure = after.Larger(w.picks[0], e.rival, anchor); !larger {
				w.picks[0] = e.rival
			}
		}
		if !sure {
			p.doubt = true
			return nil
		}
		anchor = w.picks[k]
	}
	var picks columns
	picks.t, picks.v = c.arena.take(len(w.picks))
	p.walks = append(p.walks, walk{kind: e.kind, met: -1, anchor: e.anchor.T, picks: picks.with(w.picks)})
	return &p.walks[len(p.walks)-1]
}
