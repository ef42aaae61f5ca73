// Package sample picks exact chart points from the part of a series that one node can read.
//
// Every choice is first tried in floating point, with a bound on the error, and made in exact arithmetic
// only among the points that the bound cannot tell apart. docs/internals/error-bound.md has the proofs.
package sample

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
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
// using any result. A Part is for one goroutine and must not be copied. It keeps some 100 KiB of scratch
// space, so reuse it.
type Part struct {
	// OnlyCounted says that only Len will follow a Reset, which then reads only the runs that its span cuts.
	OnlyCounted bool

	sources []source  // by first time
	groups  []group   // in time order
	readers []*reader // shared among the sources in turn
	n       int
	err     error

	lastGroup int
	splits    splitter
	spans     []span
	stretches []stretch
	ranks     []int
	others    manifest.Holes
	decoded   decoded
	skimmer   *skimmer
	spare     columns // for merging
	masked    bool    // some sources have points of their own: see addMasked
	search    search
	sifting   sifting
	gaps      slice.GapList
	triangle  triangle
	next      Sum
	open      Rounded // see WalkOpen
	farthest  *vector.Farthest
}

// columns is points in two slices of one length. It is too large for registers, so hot paths pass the
// slices themselves.
type columns struct {
	t []int64
	v []float64
}

func (c *columns) at(i int) Point        { return Point{c.t[i], c.v[i]} }
func (c columns) slice(i, j int) columns { return columns{c.t[i:j], c.v[i:j]} }
func (c columns) join(o columns) columns { return columns{append(c.t, o.t...), append(c.v, o.v...)} }

// group is sources whose spans of time overlap. Ordinarily it has one.
type group struct {
	sources     []source
	start, end  int // in the Part
	first, last int64
	sifted      bool // a source has a sieve in use
}

// span is the points [i, j) of a source.
type span struct {
	*source
	i, j int
}

// Reset points the Part at what runs and the sorted loose points t, v hold in [first, last].
func (p *Part) Reset(runs []slice.Run, t []int64, v []float64, first, last int64) {
	p.ResetCut(runs, nil, t, v, first, last)
}

// ResetCut is Reset for runs with spans of time cut out. holes is empty, or has the holes of each run.
func (p *Part) ResetCut(runs []slice.Run, holes []manifest.Holes, t []int64, v []float64, first, last int64) {
	if p.masked { // a Part that waits in a pool must not keep those
		clear(p.sources)
		p.masked = false
	}
	p.sources, p.groups, p.n, p.err, p.lastGroup = p.sources[:0], p.groups[:0], 0, nil, 0
	p.splits.forget()
	p.sifting.on, p.sifting.aim, p.sifting.timed, p.sifting.misses = false, Aim{}, p.sifting.timed[:0], Misses{}
	p.sifting.missing, p.decoded.straight.used = waits, false
	p.search.patience, p.search.setback, p.decoded.start, p.decoded.end = 0, 0, 0, 0
	if p.skimmer != nil {
		p.skimmer.source = nil
	}
	defer p.catch()
	if p.farthest == nil {
		p.farthest = new(vector.Farthest)
	}
	for k := range runs {
		s := source{run: runs[k], size: runs[k].Len(), tall: runs[k].Levels() > 0}
		s.first, s.last = s.run.Span()
		var own, others manifest.Holes
		if len(holes) > 0 {
			own = holes[k]
		}
		if own.Masked() {
			p.addMasked(&runs[k], &own[0], first, last)
			continue
		}
		if len(s.run.Sieves()) > 0 {
			others = p.otherSpans(runs, k, t)
		}
		for from, to := range own.Around(first, last) {
			if len(others) == 0 {
				p.addSource(s, from, to)
			} else {
				p.addApart(s, others, from, to)
			}
		}
	}
	if len(t) > 0 {
		p.addSource(source{loose: columns{t, v}, size: len(t), first: t[0], last: t[len(t)-1]}, first, last)
	}
	if p.err != nil {
		return
	}
	if len(p.sources) > 1 { // the call alone has a large frame
		slices.SortFunc(p.sources, func(a, b source) int { return cmp.Compare(a.first, b.first) })
	}
	p.findGroups()
}

// addMasked adds as loose points those that a mask leaves of a run, as no summary of the run holds for them.
func (p *Part) addMasked(run *slice.Run, hole *manifest.Hole, first, last int64) {
	from, err := run.Rank(first)
	must(err)
	to, left := run.Len(), columns{}
	if last < math.MaxInt64 {
		to, err = run.Rank(last + 1)
		must(err)
	}
	for ; from < to; from += mergeLen {
		p.spare.t, p.spare.v, err = run.AppendPoints(p.spare.t[:0], p.spare.v[:0], from, min(from+mergeLen, to))
		must(err)
		for i, t := range p.spare.t {
			if hole.Leaves(from + i) {
				left.t, left.v = append(left.t, t), append(left.v, p.spare.v[i])
			}
		}
	}
	if len(left.t) > 0 {
		p.masked = true
		p.addSource(source{loose: left, size: len(left.t), first: left.t[0], last: left.t[len(left.t)-1]}, first, last)
	}
}

func (p *Part) addSource(s source, first, last int64) {
	if p.err != nil || s.size == 0 || max(s.first, first) > min(s.last, last) {
		return
	}
	s.to = s.size
	p.sources = append(p.sources, s)
	added := &p.sources[len(p.sources)-1]
	added.reader = p.reader(0)
	needed := !p.OnlyCounted || first > s.first || last < s.last
	if needed && !s.isLoose() && !s.run.ReadWholeAhead(0) && first > s.first && last < s.last {
		s.atHand = added.open().ReadTimesAhead(first, last)
		if !s.atHand && s.run.HasTier() && !s.run.Even() { // so that both ranks take one wait
			added.open().ReadRanksAhead([]int64{first, last + 1})
		}
	}
	if first > s.first {
		s.from, p.err = added.tryRank(first)
		s.first = first
	}
	if last < s.last && p.err == nil {
		s.to, p.err = added.tryRank(last + 1)
		s.last = last
	}
	*added = s
	if s.from >= s.to {
		p.sources = p.sources[:len(p.sources)-1]
	}
}

// reader returns the k-th reader, with nothing in it.
func (p *Part) reader(k int) *reader {
	if k == len(p.readers) {
		p.readers = append(p.readers, new(reader))
	}
	p.readers[k].owner = nil
	return p.readers[k]
}

func (p *Part) findGroups() {
	widest := 0
	for k := range p.sources {
		s := &p.sources[k]
		if k == 0 || s.first > p.groups[len(p.groups)-1].last {
			p.groups = append(p.groups, group{sources: p.sources[k:k], start: p.n, first: s.first, last: math.MinInt64})
		}
		g := &p.groups[len(p.groups)-1]
		p.n += s.to - s.from
		g.sources, g.end, g.last = g.sources[:len(g.sources)+1], p.n, max(g.last, s.last)
		widest = max(widest, len(g.sources))
	}
	for k := range p.sources { // enough readers for two neighbouring groups
		p.sources[k].reader = p.reader(k % min(2*widest, maxReaders))
	}
}

// Err returns the first damage met since Reset.
func (p *Part) Err() error { return p.err }

// Len returns the number of points.
func (p *Part) Len() int { return p.n }

// Start returns a time that is not after the first point, and for a whole run is that point's.
func (p *Part) Start() int64 { return p.groups[0].first }

// End is like Start, for the last point.
func (p *Part) End() int64 { return p.groups[len(p.groups)-1].last }

// groupOf returns the group that holds point i.
func (p *Part) groupOf(i int) *group {
	if g := &p.groups[p.lastGroup]; g.start <= i && i < g.end {
		return g
	}
	for i < p.groups[p.lastGroup].start {
		p.lastGroup--
	}
	for i >= p.groups[p.lastGroup].end {
		p.lastGroup++
	}
	return &p.groups[p.lastGroup]
}

// spansOf returns each source's share of the points [i, j). The next call overwrites them.
func (p *Part) spansOf(i, j int) []span {
	p.spans = p.appendSpans(p.spans[:0], i, j)
	return p.spans
}

// lowSpan is a short cut for the usual case: that the points [i, j) are in one run, and best searched from level 1.
func (p *Part) lowSpan(i, j int) (_ span, ok bool) {
	g := p.groupOf(i)
	s := &g.sources[0]
	shift := s.from - g.start
	return span{s, i + shift, j + shift}, len(g.sources) == 1 && j <= g.end && s.tall && slice.LevelsFor(j-i) == 1
}

func (p *Part) appendSpans(dst []span, i, j int) []span {
	for i < j {
		g := p.groupOf(i)
		end := min(j, g.end)
		if s := &g.sources[0]; len(g.sources) == 1 {
			dst = append(dst, span{s, s.from + i - g.start, s.from + end - g.start})
		} else {
			dst = p.splits.appendSpans(dst, g, i, end)
		}
		i = end
	}
	return dst
}

// At returns point i.
func (p *Part) At(i int) (point Point) {
	if p.err != nil {
		return Point{}
	}
	defer p.catch()
	s := p.spansOf(i, i+1)[0]
	if !s.isLoose() && !s.isEnd() { // a read that is put off is usual here, and a panic takes microseconds
		if _, p.err = s.open().LeafOutline(s.i / slice.LeafLen); p.err != nil {
			return Point{}
		}
	}
	return s.firstPoint()
}

func (p *Part) at(i int) Point { return p.spansOf(i, i+1)[0].firstPoint() }

// isEnd reports whether a span of one point is at an end of a run with a tier.
func (s span) isEnd() bool { return s.run.HasTier() && (s.i == 0 || s.j == s.size) }

func (s span) firstPoint() Point {
	if s.isEnd() {
		return s.end(s.i > 0)
	}
	return s.point(s.i)
}

// AppendRanks appends, for each of the ascending times, how many points are earlier.
func (p *Part) AppendRanks(dst []int, times []int64) (all []int) {
	all = append(dst, make([]int, len(times))...)
	if p.err != nil {
		return all
	}
	defer p.catch()
	ranks := all[len(dst):]
	for rest := p.groups; len(times) > 0; rest = rest[1:] {
		rest = rest[sort.Search(len(rest), func(k int) bool { return rest[k].last >= times[0] }):]
		if len(rest) == 0 {
			break
		}
		g := &rest[0]
		n := sort.Search(len(times), func(i int) bool { return times[i] > g.last })
		for i := range n {
			ranks[i] = g.start
		}
		p.ranks = slices.Grow(p.ranks[:0], n)[:n]
		for i := range g.sources {
			g.sources[i].addRanks(ranks, times[:n], p.ranks)
		}
		ranks, times = ranks[n:], times[n:]
	}
	for i := range ranks {
		ranks[i] = p.n
	}
	return all
}

func (g *group) rank(t int64) int {
	rank := g.start
	for k := range g.sources {
		rank += g.sources[k].rank(t) - g.sources[k].from
	}
	return rank
}

// AppendPoints appends points [i, j).
func (p *Part) AppendPoints(t []int64, v []float64, i, j int) (allT []int64, allV []float64) {
	allT, allV = t, v
	if p.err != nil {
		return allT, allV
	}
	defer p.catch()
	all := p.appendPoints(columns{t, v}, i, j)
	return all.t, all.v
}

func (p *Part) appendPoints(dst columns, i, j int) columns {
	for i < j {
		g := p.groupOf(i)
		end := min(j, g.end)
		if len(g.sources) > 1 {
			end = min(end, i+mergeLen)
		}
		dst, i = p.appendMerged(dst, p.spansOf(i, end)), end
	}
	return dst
}

// prefetch starts loading point i's page at a level, or its leaf for level 0, if that is quick to find.
func (p *Part) prefetch(level, i int) {
	if g := p.groupOf(i); len(g.sources) == 1 && g.sources[0].tall {
		g.sources[0].open().Prefetch(level, (g.sources[0].from+i-g.start)>>slice.NodeBits(level+1))
	}
}

// prefetchLater is like prefetch for a leaf, when another is about to be decoded.
func (p *Part) prefetchLater(i int) {
	if g := p.groupOf(i); len(g.sources) == 1 && g.sources[0].tall {
		g.sources[0].open().PrefetchLater((g.sources[0].from + i - g.start) / slice.LeafLen)
	}
}
