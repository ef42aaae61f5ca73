package sample

import (
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/format/slice"
)

// A sieve leaves out the points inside its links. Of those only a bucket's first and last can be its pick, so the
// search makes those two up. docs/internals/sieve.md has the proof.

// gatherEdge shortlists a share's first or last point if a link implies it, and notes a cut if its time must be read.
func (p *Part) gatherEdge(own *share, edge slice.DetailKind) {
	c, side := cut{share: own, kind: edge, inLink: true}, 1-edge/slice.Ending
	m := c.mark()
	page := own.page(m.Page)
	if !page.InLink(m) {
		return
	}
	var e slice.Implied
	page.Imply(&e, m)
	switch point := (Point{e.T[side], e.V[side]}); e.Known[side] {
	case slice.Timed:
		p.offerPoint(point)
	case slice.Untimed:
		c.rival = point
		p.sifting.cuts = append(p.sifting.cuts, c)
	case slice.NotImplied:
	}
}

func (p *Part) offerPoint(point Point) {
	p.makeRoom()
	s := &p.search
	s.endsT[0], s.endsV[0] = point.T, point.V
	p.offer(s.endsT[:1], s.endsV[:1])
}

// readEdge returns a share's first or last point, which is in a link, from its leaf.
func (p *Part) readEdge(own *share, edge slice.DetailKind) Point {
	if edge == slice.Ending {
		p.readTimes(own, &own.to)
		return own.point(p.indexOf(own, own.end) - 1)
	}
	p.readTimes(own, &own.from)
	return own.point(p.indexOf(own, own.start))
}

// readTimes starts to read the leaves at a mark in a level link. Most buckets on a long level need a time too, so if
// their leaves cost less than a read each, it reads on through the levels that follow closely.
func (p *Part) readTimes(own *share, m *slice.Mark) {
	i, j := max(m.Rank-m.Doubt-1, 0), m.Rank+m.Doubt+1
	if j <= own.timedTo {
		own.expect(i)
		return
	}
	bucket, near := own.to.Rank-own.from.Rank, int(own.price()/own.run.LeafBytesPerPoint())
	stray := j
	if bucket < near {
		j = max(j, min(own.page(m.Page).EndOfLevels(m, bucket/4, near), own.source.to))
	}
	own.timedTo = min(j, own.size)
	if j > stray { // every long chart needs most of these, so they are worth a place in the cache
		own.open().ReadAhead(0, i, own.timedTo)
	}
	p.sifting.misses.Times++
	p.sifting.misses.TimedPoints += own.timedTo - i
	own.miss(i, own.timedTo)
}

// learnFromLinks makes the search's line exact, if even links hold all of the next bucket. It reports whether they do.
func (p *Part) learnFromLinks() bool {
	p.next = Sum{}
	for k := range p.sifting.next {
		c := &p.sifting.next[k]
		if c.sieve == nil || c.sieve.Magnified || c.from.Doubt > 0 || c.to.Doubt > 0 {
			return false
		}
		for index := c.from.Page; index <= c.to.Page; index++ {
			if !p.next.addLinks(c.page(index), &c.from, &c.to) {
				return false
			}
		}
	}
	s := &p.search
	if s.next.rest != nil {
		p.next.Merge(s.next.rest)
	}
	s.next.sum = &p.next
	p.learn(perfect)
	return true
}

// addLinks adds a page's points between two marks, and reports whether even links hold them all.
func (s *Sum) addLinks(page *slice.SievePage, from, to *slice.Mark) bool {
	first, last, ok := page.LinksBetween(from, to)
	if !ok {
		return false
	}
	var link slice.Link
	for k := first; k < last; k++ {
		page.Link(&link, k)
		if link.Step == 0 {
			return false
		}
		i := max(link.First, from.Rank)
		n := int64(max(min(link.Last, to.Rank)-i, 0))
		steps := n * (n - 1) / 2 // from point i to each of the others
		s.n += n
		s.t = s.t.Add(exact.Mul64(n, link.Time(i))).Add(exact.Mul64(steps, link.Step))
		s.v.AddTimes(link.Value(i), n)
		s.v.AddTimes(link.Rise, steps)
	}
	if from.Rank < page.End() && page.End() <= to.Rank { // no link leads on from the page's last point
		s.Add(Point{page.T[last], page.V[last]})
	}
	return true
}
