package stitch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A walk keeps a few buckets at hand, and picks from those as from any loose points. Where two buckets do not fit, a second
// stream runs one bucket ahead for its sum.
const (
	fewestAtHand = 2 << 10 // a walk that soon meets another needs no more
	mostAtHand   = 32 << 10
)

// feed is a stream, and its points [base, base+len(t)).
type feed struct {
	piece  *Flowing
	which  int
	stream Stream // nil until it is needed
	base   int
	t      []int64
	v      []float64
	// The bucket that it has gone through last.
	from, to int
}

func (f *feed) open(piece *Flowing, which int) {
	*f = feed{piece: piece, which: which, t: f.t[:0], v: f.v[:0], from: -1}
}

func (f *feed) end() int { return f.base + len(f.t) }

// fill drops the points before one, and reads on until so many are at hand. It reports whether any is.
func (f *feed) fill(from, points int) bool {
	if f.stream == nil {
		f.stream = f.piece.Open(f.which)
	}
	dropped := min(from-f.base, len(f.t))
	f.t, f.v, f.base = f.t[:copy(f.t, f.t[dropped:])], f.v[:copy(f.v, f.v[dropped:])], f.base+dropped
	for len(f.t) < points {
		t, v := f.stream.Next()
		if len(t) == 0 {
			break
		}
		dropped = min(from-f.base, len(t))
		f.t, f.v, f.base = append(f.t, t[dropped:]...), append(f.v, v[dropped:]...), f.base+dropped
	}
	return len(f.t) > 0
}

// bound ends a bucket: its points lie before both an index and a time.
type bound struct {
	index int
	time  int64
}

// reach returns where the points at hand leave the bucket of point i, and whether the bucket ends there.
func (f *feed) reach(i int, b bound) (end int, whole bool) {
	end = min(b.index, f.end())
	if t := f.t[i-f.base : end-f.base]; t[len(t)-1] >= b.time {
		n, _ := slices.BinarySearch(t, b.time)
		return i + n, true
	}
	return end, end == b.index
}

// each visits the points of the bucket that begins at i, and returns its end and its key.
func (f *feed) each(b *flowingBuckets, i int, visit func(t []int64, v []float64)) (end int, key int64) {
	if i >= f.end() && !f.fill(i, fewestAtHand) {
		return b.n, 0
	}
	key, limit := b.of(i, f.t[i-f.base])
	for f.from = i; ; i = end {
		var whole bool
		if end, whole = f.reach(i, limit); end > i && visit != nil {
			visit(f.t[i-f.base:end-f.base], f.v[i-f.base:end-f.base])
		}
		if f.to = max(end, f.from+1); whole || !f.fill(end, fewestAtHand) {
			return f.to, key
		}
	}
}

// flowingBuckets is buckets, for a piece that has no Part.
type flowingBuckets struct {
	buckets
	n int
}

func (s *Streamer) bucketsOf(at place) *flowingBuckets {
	b := &flowingBuckets{buckets{spec: s.spec, byTime: s.spec.Method == chart.LTTBTime, offset: at.offset, to: s.piece.Count}, s.piece.Count}
	if at.first {
		b.from++
	}
	if at.last {
		b.to--
	}
	if b.byTime {
		b.time = timeGrid(s.spec)
	} else {
		b.index = countGrid(at.total, s.spec.Points)
	}
	return b
}

// of returns the key and the bound of the bucket of point i, which has some time.
func (b *flowingBuckets) of(i int, t int64) (int64, bound) {
	switch {
	case i < b.from:
		return firstKey, bound{b.from, math.MaxInt64}
	case i >= b.to:
		return lastKey, bound{i + 1, math.MaxInt64}
	case b.byTime:
		cell := b.time.cell(b.spec.clamp(t))
		return 1 + cell, bound{b.to, b.spec.cellStart(b.time, cell+1)}
	}
	var next [1]int
	cell := b.index.cell(b.offset + int64(i))
	return 1 + cell, bound{min(b.index.appendStarts(next[:0], b.offset, cell, cell+1)[0], b.to), math.MaxInt64}
}

// survey answers as Worker.survey does.
func (s *Streamer) survey(dst []byte, b *flowingBuckets, inFull bool) []byte {
	var sums [2]sample.Rounded
	s.main.open(&s.piece, 0)
	end, key := s.main.each(b, 0, sums[0].Reset().AddPoints)
	touched := 1
	if end < b.n {
		end, _ = s.main.each(b, end, sums[1].Reset().AddPoints)
		touched = 2 + min(1, b.n-end)
	}
	last, _ := b.of(b.n-1, s.piece.Last)
	dst = appendInts(dst, int64(b.n), int64(touched), key, last)
	for i := range sums {
		if !inFull {
			sums[i].Shorten()
		}
		dst = sums[i].Append(dst)
	}
	return dst
}

// walkFromStarts answers as Worker.walkFromStarts does.
func (s *Streamer) walkFromStarts(dst []byte, r *reader) []byte {
	w, b := &s.walk, s.bucketsOf(r.place())
	r.sum(&w.rest)
	r.sum(&w.next)
	w.known, w.doubt = r.int(), false
	w.marks = append(w.marks[:0], r.Take(r.int())...)
	for len(r.Rest) > 0 {
		start := entry{kind: uint8(r.int())}
		if start.kind == startAnchor || start.kind == startRival {
			start.anchor = r.point()
		}
		if start.kind == startRival {
			start.rival = r.point()
		}
		met := s.walkFrom(b, start)
		s.setColumns()
		dst = compact.AppendPoints(appendInts(dst, met), s.spec.origin(), s.times, s.values)
		if met == 0 {
			w.marks, w.known = appendMarks(w.marks, s.times), w.known+1
		}
	}
	return appendFlag(dst, w.doubt)
}

// walkFrom sets s.picks, and returns the number of the known walk that they end in, or zero.
func (s *Streamer) walkFrom(b *flowingBuckets, start entry) (met int) {
	s.main.open(&s.piece, 0)
	s.ahead.open(&s.piece, 1)
	s.picks = s.picks[:0]
	if !s.main.fill(0, fewestAtHand) {
		return 0
	}
	w, mark, k := &s.walk, 0, 0
	for i, atHand := s.pickOne(b, 0, start), fewestAtHand; ; atHand = min(2*atHand, mostAtHand) {
		for ; w.known > 0 && k < len(s.picks) && 8*mark < len(w.marks)/w.known; mark, k = mark+1, nextMark(k) {
			for other := range w.known {
				if int64(binary.LittleEndian.Uint64(w.marks[other*len(w.marks)/w.known+8*mark:])) == s.picks[k].T {
					s.picks = s.picks[:k+1]
					return other + 1
				}
			}
		}
		if i >= b.n || !s.main.fill(i, atHand) {
			return 0
		}
		i = s.pickSome(b, i)
	}
}

// pickSome picks from one or more buckets, from the one that begins at i on, and returns where the next begins.
func (s *Streamer) pickSome(b *flowingBuckets, i int) int {
	f, anchor := &s.main, s.picks[len(s.picks)-1]
	s.edges = append(s.edges[:0], 0)
	for at := i; at < f.end(); {
		_, limit := b.of(at, f.t[at-i])
		end, whole := f.reach(at, limit)
		if !whole || end >= b.n || end <= at { // the piece's last bucket may go on in the next
			break
		}
		s.edges, at = append(s.edges, end-i), end
	}
	if len(s.edges) < 3 {
		return s.pickOne(b, i, entry{kind: startAnchor, anchor: anchor})
	}
	s.Part.Reset(nil, f.t, f.v, math.MinInt64, math.MaxInt64)
	s.picks = s.Part.Walk(s.picks, s.edges, anchor, nil)
	return i + s.edges[len(s.edges)-2]
}

// pickOne picks from the bucket that begins at i, however long that is, and returns its end.
func (s *Streamer) pickOne(b *flowingBuckets, i int, start entry) int {
	best, found, w := start.rival, start.kind == startRival, &s.walk
	aims := (start.kind == startAnchor || found) && s.sumAfter(b, i)
	end, _ := s.main.each(b, i, func(t []int64, v []float64) {
		var next [2]sample.Point
		better, sure, stillSure := true, true, true
		if aims {
			s.Part.Reset(nil, t, v, math.MinInt64, math.MaxInt64)
			if _, sure = s.Part.WalkRounded(next[:0], []int{0, len(t)}, start.anchor, &w.after); found {
				better, stillSure = w.after.Larger(next[0], best, start.anchor)
			}
		} else { // a guess, or the series' first or last point
			k, high := vector.Extremes(v)
			if start.kind == startHigh {
				k = high
			}
			next[0], better = sample.Point{T: t[k], V: v[k]}, !found || v[k] > best.V == (start.kind == startHigh)
		}
		if w.doubt, found = w.doubt || !sure || !stillSure, true; better {
			best = next[0]
		}
	})
	s.picks = append(s.picks, best)
	return end
}

// sumAfter sets s.walk.after to the sum of the bucket after the one that begins at i, and reports whether there is one.
func (s *Streamer) sumAfter(b *flowingBuckets, i int) bool {
	w, f := &s.walk, &s.ahead
	if s.main.end() >= b.n || s.holdsTwo(b, i) {
		f = &s.main
	}
	end := f.to
	if f.from != i {
		end, _ = f.each(b, i, nil)
	}
	if end >= b.n {
		w.after = w.next
	} else if end, _ = f.each(b, end, w.after.Reset().AddPoints); end >= b.n {
		w.after.Merge(&w.rest)
	}
	return w.after.Count() > 0
}

// holdsTwo reads on until the bucket that begins at i and the next one are at hand, unless they do not fit.
func (s *Streamer) holdsTwo(b *flowingBuckets, i int) bool {
	for f := &s.main; ; {
		end, whole := i, true
		for k := 0; k < 2 && whole; k++ {
			if whole = end < f.end(); whole {
				_, limit := b.of(end, f.t[end-f.base])
				end, whole = f.reach(end, limit)
			}
		}
		had := f.end() - i
		if whole || f.end() >= b.n {
			return true
		}
		if had >= mostAtHand || !f.fill(i, min(2*had, mostAtHand)) || len(f.t) == had {
			return false
		}
	}
}
