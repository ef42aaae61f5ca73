package sample

import (
	"sort"

	"github.com/shardline/shardline/internal/format/slice"
)

// An edge between buckets is the number of the Part's points before it. Where times are uneven, counting those
// before a time takes a leaf, and a sieve can mostly do without. So an edge may also be negative, and then names
// a timedEdge.
type timedEdge struct {
	time  int64
	group int // which has one source, with points on both sides of the edge
	rank  int // zero until it is needed
}

// AppendEdges appends to edges the edges at the ascending times, which are Aim.Nanos apart. It leaves out those that
// would end an empty bucket, or lie at or after the edge end. The time before the first must have a point after
// the last of edges, and no time may be later than the point before end.
//
// An edge that is appended need not be a rank, and is only for the methods of the Part that take edges.
func (p *Part) AppendEdges(edges []int, times []int64, end int) (all []int) {
	all = edges
	if p.err != nil {
		return all
	}
	defer p.catch()
	for k := 0; k < len(p.groups) && p.sifting.on; k++ {
		if a, b := p.timedAmong(&p.groups[k], times); a < b {
			all = p.appendRanked(all, times[:a], end)
			all, times = p.appendTimed(all, k, times[a:b]), times[b:]
		}
	}
	return p.appendRanked(all, times, end)
}

// appendRanked appends edges that are ranks. The bucket after an edge that is not one is never empty.
func (p *Part) appendRanked(edges []int, times []int64, end int) []int {
	known := len(edges)
	ranks := p.AppendRanks(edges, times)
	edges = ranks[:known]
	for _, rank := range ranks[known:] {
		if rank > edges[len(edges)-1] && rank < end {
			edges = append(edges, rank)
		}
	}
	return edges
}

// timedAmong returns the times [a, b) that need no rank, and leaves the group's long gaps in the Part's list.
// Each such time has a point of the group in the cell that ends at it or in an earlier one, and likewise after it.
func (p *Part) timedAmong(g *group, times []int64) (a, b int) {
	s, step := &g.sources[0], uint64(p.sifting.aim.Nanos)
	if len(g.sources) > 1 || s.sieve == nil || s.run.Even() || step == 0 {
		return 0, 0
	}
	complete, err := s.open().Gaps(&p.gaps, step)
	must(err)
	if !complete {
		return 0, 0
	}
	// Where the source is cut out of its run, its first and last are only bounds. It has a point within a step of
	// each, or else at the far end of a gap.
	first, last := s.run.Span()
	if s.from > 0 {
		first = s.first + int64(min(step, uint64(s.last-s.first)))
	}
	if s.to < s.size {
		last = s.last - int64(min(step, uint64(s.last-s.first)))
	}
	for _, gap := range p.gaps.Gaps {
		if gap.BeforeT < s.first && s.first <= gap.AfterT {
			first = max(first, gap.AfterT)
		}
		if gap.BeforeT < last && last < gap.AfterT {
			last = gap.BeforeT
		}
	}
	a = sort.Search(len(times), func(i int) bool { return times[i] > first })
	return a, sort.Search(len(times), func(i int) bool { return times[i] > last })
}

func (p *Part) appendTimed(edges []int, group int, times []int64) []int {
	gaps, step := p.gaps.Gaps, uint64(p.sifting.aim.Nanos)
	for _, t := range times {
		for len(gaps) > 0 && gaps[0].AfterT < t {
			gaps = gaps[1:]
		}
		if len(gaps) == 0 || t <= gaps[0].BeforeT || uint64(t-gaps[0].BeforeT) <= step { // else the cell before is empty
			edges = append(edges, ^len(p.sifting.timed))
			p.sifting.timed = append(p.sifting.timed, timedEdge{time: t, group: group})
		}
	}
	return edges
}

// Rank replaces edges by their ranks, which may take a leaf each.
func (p *Part) Rank(edges []int) {
	defer p.catch()
	for i := 0; i < len(edges) && p.err == nil; i++ {
		edges[i] = p.rankOf(edges[i])
	}
}

// rankOf returns how many points are before an edge.
func (p *Part) rankOf(edge int) int {
	if edge >= 0 {
		return edge
	}
	e := &p.sifting.timed[^edge]
	if e.rank == 0 {
		e.rank = p.groups[e.group].rank(e.time)
	}
	return e.rank
}

// share is one source's points in a bucket.
type share struct {
	*source
	start, end int  // the bucket's edges if they are timed, and else indexes in the source
	sifted     bool // the sieve serves it, and the marks are set
	from, to   slice.Mark
}

// indexOf returns the index in the source of one of a share's ends.
func (p *Part) indexOf(s *share, end int) int {
	if end >= 0 {
		return end
	}
	return s.source.from + p.rankOf(end) - p.groups[p.sifting.timed[^end].group].start
}

// spanOf returns a share's points, and starts to read them if they are few.
func (p *Part) spanOf(s *share) span {
	if s.start < 0 || s.end < 0 {
		s.readLeaves(s.from.Rank-s.from.Doubt, s.to.Rank+s.to.Doubt)
	}
	return span{s.source, p.indexOf(s, s.start), p.indexOf(s, s.end)}
}

// groupAt returns the group of the point after an edge, or with before of the point before it.
func (p *Part) groupAt(edge, before int) int {
	if edge < 0 {
		return p.sifting.timed[^edge].group
	}
	p.groupOf(edge - before)
	return p.lastGroup
}

// appendShares appends the shares of the bucket between two edges. last is a share of the bucket before, or nil.
func (p *Part) appendShares(dst []share, start, end int, last *share) []share {
	firstGroup, lastGroup := p.groupAt(start, 0), p.groupAt(end, 1)
	for k := firstGroup; k <= lastGroup; k++ {
		g := &p.groups[k]
		i, j := g.start, g.end
		if k == firstGroup {
			i = start
		}
		if k == lastGroup {
			j = end
		}
		if len(g.sources) > 1 {
			for _, s := range p.spansOf(i, j) {
				dst = p.appendShare(dst, s.source, s.i, s.j, nil)
			}
			continue
		}
		s := &g.sources[0]
		if i >= 0 {
			i += s.from - g.start
		}
		if j >= 0 {
			j += s.from - g.start
		}
		dst = p.appendShare(dst, s, i, j, last)
	}
	return dst
}

func (p *Part) appendShare(dst []share, src *source, start, end int, last *share) []share {
	if len(dst) == cap(dst) {
		dst = append(dst, share{})[:len(dst)]
	}
	dst = dst[:len(dst)+1]
	s := &dst[len(dst)-1]
	s.source, s.start, s.end, s.sifted = src, start, end, false
	if src.sieve == nil {
		return dst
	}
	if last != nil && last.source == src && last.end == start {
		s.from = last.to
	} else {
		p.mark(&s.from, src, start)
	}
	p.mark(&s.to, src, end)
	s.sifted = src.isServed(start, end, &s.from, &s.to) && !src.sieve.Magnified
	return dst
}

// isServed reports whether the points between a share's ends are a bucket that the source's sieve was made for.
func (s *source) isServed(start, end int, from, to *slice.Mark) bool {
	if s.sieve.Arcs {
		return true
	}
	apart := from.Block != to.Block || from.Page != to.Page
	long := to.Rank-to.Doubt-from.Rank-from.Doubt >= s.sieve.Points || start < 0 && end < 0 && to.Time-from.Time >= s.sieve.Nanos
	return apart && long || start == 0 || end == s.size
}

func (p *Part) mark(m *slice.Mark, s *source, end int) {
	if end >= 0 {
		must(s.open().MarkRank(m, s.sieve, end))
	} else {
		must(s.open().MarkTime(m, s.sieve, p.sifting.timed[^end].time))
	}
}
