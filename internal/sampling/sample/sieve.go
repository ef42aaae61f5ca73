package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// sifting is a Part's state for drawing from sieves. docs/internals/sieve.md has the proof.
type sifting struct {
	on     bool // some source has a sieve in use
	aim    Aim
	timed  []timedEdge
	misses Misses

	missing missing // for the sources of batches
	later   []int   // the buckets that were put off, by how many of the walk's edges are left from theirs on

	own, next []share // of the bucket to pick from, and of the one after it
	batch     *batch
	decoded   *slice.Detail
	arcs      arcSearch
	cuts      []cut
	plain     Sum
	refined   bool // the line no longer comes from the sieves alone
}

// cut is the part of a block that is inside a bucket, when a candidate outside it shows that the pick may be there.
type cut struct {
	*share
	kind  slice.DetailKind
	rival Point // that candidate
	// If inLink, the cut is only the bucket's first or last point, whose time no sieve has. The rival lies beyond it on its level.
	inLink bool
}

// siftsBetween reports whether any point between two edges is in a group that uses a sieve.
func (p *Part) siftsBetween(start, end int) bool {
	for k, last := p.groupAt(start, 0), p.groupAt(end, 1); k <= last; k++ {
		if p.groups[k].sifted {
			return true
		}
	}
	return false
}

// sift fills picks from the first buckets, while they or the ones after them have sieves, and returns how many.
// If that is all, p.search is left with the last one's line.
func (p *Part) sift(picks []Point, edges []int, anchor Point, end ending) int {
	s := &p.sifting
	s.next = p.appendShares(s.next[:0], edges[0], edges[1], nil)
	for k := 0; k < len(picks); k++ {
		if c := &s.next[0]; len(s.next) == 1 && k+1 < len(picks) && c.sieve != nil && c.isServed(c.start, c.end, &c.from, &c.to) {
			own := *c
			if n := p.siftBatches(picks[k:], edges[k:], anchor, &own); n > 0 {
				k, anchor, s.next = k+n, picks[k+n-1], append(s.next[:0], own)
			}
		}
		next := end.after(edges[k+1:])
		if !p.siftsBetween(edges[k], edges[min(k+2, len(edges)-1)]) {
			return k
		}
		s.own, s.next = s.next, s.own[:0]
		if next.sum == nil {
			s.next = p.appendShares(s.next, next.i, next.j, &s.own[len(s.own)-1])
		}
		anchor = p.pickSifted(anchor, next)
		picks[k] = anchor
	}
	return len(picks)
}

// pickSifted is pick for the bucket whose shares are in p.sifting.
func (p *Part) pickSifted(anchor Point, next ahead) Point {
	s := &p.search
	s.anchor, s.next = anchor, next
	if next.sum != nil {
		p.learn(perfect)
	} else {
		p.estimateSifted()
	}
	p.sifting.refined = false
	s.clearList()
	s.closed, s.failed = s.closed[:0], false
	s.reach, s.floor, s.ceiling = 0, 0, 0
	p.sifting.cuts = p.sifting.cuts[:0]
	for k := range p.sifting.own {
		p.gatherShare(&p.sifting.own[k])
	}
	for k := range p.sifting.own {
		if own := &p.sifting.own[k]; own.sifted {
			p.findCuts(own)
		}
	}
	p.openCuts()
	if len(s.list.t) == 0 {
		must(errNoCandidate)
	}
	s.prune()
	if len(s.list.t) > 1 {
		p.refine()
		s.prune()
	}
	if len(s.list.t) == 1 {
		return s.list.at(0)
	}
	return p.settle()
}

// refine learns the next bucket's mean better from the points of the blocks that its edges cut, which is where nearly all
// the doubt lies. If that does not help, as beside a sentinel, it sums the bucket exactly.
func (p *Part) refine() {
	s := &p.search
	if s.known == perfect || p.sifting.refined {
		return
	}
	p.sifting.refined = true
	if p.learnFromLinks() {
		return
	}
	p.sifting.misses.Mean++
	for k := range p.sifting.next {
		if c := &p.sifting.next[k]; c.sifted {
			c.readCutBlocks()
			p.sharpen(c, &c.from, c.start)
			p.sharpen(c, &c.to, c.end)
		}
	}
	before := s.line.doubt
	p.estimateSifted()
	if s.known != perfect && !(s.line.doubt < before/2) {
		p.learn(perfect)
	}
}

// readCutBlocks starts to read what sharpen needs, in one read if little lies between the share's ends.
func (s *share) readCutBlocks() {
	first, _ := s.page(s.from.Page).Covers(s.from.Block)
	last, _ := s.page(s.to.Page).Covers(s.to.Block)
	if end := s.from.Rank + s.from.Doubt; float64(last-end)*s.run.LeafBytesPerPoint() > s.price() {
		s.readLeaves(first, end)
		first = last
	}
	s.readLeaves(first, s.to.Rank+s.to.Doubt)
}

// sharpen replaces the guess at the running sums at one of a share's ends by a sum of its block's points.
func (p *Part) sharpen(s *share, m *slice.Mark, end int) {
	m.Rank, m.Doubt = p.indexOf(s, end), 0
	page := s.page(m.Page)
	first, _ := page.Covers(m.Block)
	var before mean
	before.origin, _ = page.Origin()
	for rest := (span{s.source, first, m.Rank}); rest.i < rest.j; rest.i = rest.chunkEnd(rest.i, rest.j) {
		before.addPoints(rest.head(0).span)
	}
	t, v := before.sums()
	page.Sharpen(m, t, v)
}

// estimateSifted sets the search's line from the shares of the next bucket.
func (p *Part) estimateSifted() {
	s, next := &p.search, p.sifting.next
	o := nextSums{Offsets: slice.Offsets{OriginT: s.anchor.T, OriginV: s.anchor.V * vector.Scale}}
	rest := s.next.rest
	for k := range next {
		c := &next[k]
		if c.sifted {
			c.addTo(&o)
			continue
		}
		if rest != &p.sifting.plain {
			p.sifting.plain = (Sum{})
			if rest != nil {
				p.sifting.plain = *rest
			}
			rest = &p.sifting.plain
		}
		p.addExactly(rest, p.spanOf(c))
	}
	if rest != nil && rest.n > 0 {
		p.triangle.reset(s.anchor, rest)
		if o.N == 0 && o.TErr == 0 && o.VErr == 0 {
			s.line, s.known = p.triangle.line, perfect
			return
		}
		t, v := p.triangle.run.Float(), p.triangle.rise.Float(vector.ScaleBits)
		o.N, o.T, o.V = o.N+float64(rest.n), o.T+t, o.V+v
		o.TErr, o.VErr = o.TErr+(math.Abs(t)+math.Abs(o.T))*epsilon, o.VErr+(math.Abs(v)+math.Abs(o.V))*epsilon+tiny
	}
	s.line, s.known = o.line(), fine
	if math.Abs(s.line.Slope) <= s.line.doubt && s.line.doubt <= math.MaxFloat64 && rest == nil && p.nextIsLevel() {
		// Any later point of the anchor's value gives the same line, and the same picks.
		p.next = Sum{}
		p.next.Add(Point{s.anchor.T + 1, s.anchor.V})
		s.next.sum = &p.next
		p.learn(perfect)
	}
}

// looseEnd is an edge whose rank is in doubt by some points, each of which would add about t and v to the offsets.
type looseEnd struct{ points, t, v float64 }

// nextSums is what sieves tell of the next bucket.
type nextSums struct {
	slice.Offsets
	loose [2]looseEnd
}

// add adds what a page has between two marks.
func (o *nextSums) add(page *slice.SievePage, index int, from, to *slice.Mark) {
	page.Add(&o.Offsets, from, to)
	if from.Doubt > 0 && from.Page == index {
		o.loosen(&o.loose[0], page, from)
	}
	if to.Doubt > 0 && to.Page == index {
		o.loosen(&o.loose[1], page, to)
	}
}

func (o *nextSums) loosen(e *looseEnd, page *slice.SievePage, m *slice.Mark) {
	e.points = float64(m.Doubt)
	e.t, e.v = page.Near(&o.Offsets, m)
	o.TErr, o.VErr = o.TErr+e.points*math.Abs(e.t)*epsilon, o.VErr+e.points*math.Abs(e.v)*epsilon
}

// line returns the line from the origin to the mean.
func (o *nextSums) line() line {
	l := line{Line: vector.Line{T: o.OriginT, V: o.OriginV}, doubt: math.Inf(1)}
	least, slope := o.T-o.TErr, o.V/o.T
	off := o.VErr + math.Abs(slope)*o.TErr
	for i := range o.loose {
		// A point more or less moves the mean off the line only by its own distance from it.
		if e := &o.loose[i]; e.points > 0 {
			least -= e.points * math.Abs(e.t)
			off += e.points * (math.Abs(e.v-slope*e.t) + (math.Abs(e.v)+math.Abs(slope*e.t))*epsilon)
		}
	}
	if 2*least < o.T || 2*least < o.N+1 { // the mean may not follow the anchor, so only exact arithmetic will do
		return l
	}
	l.Slope, l.doubt = slope, off*(1.001/least)+math.Abs(slope)*epsilon
	return l
}

func (s *source) page(index int) *slice.SievePage {
	page, err := s.open().SievePage(s.sieve, index)
	must(err)
	return page
}

func (s *share) addTo(o *nextSums) {
	for index := s.from.Page; index <= s.to.Page; index++ {
		o.add(s.page(index), index, &s.from, &s.to)
	}
}

// nextIsLevel reports whether the sieves show that the whole next bucket has the anchor's value.
func (p *Part) nextIsLevel() bool {
	for k := range p.sifting.next {
		s := &p.sifting.next[k]
		for index := s.from.Page; index <= s.to.Page; index++ {
			if !s.page(index).LevelAt(&s.from, &s.to, p.search.anchor.V) {
				return false
			}
		}
	}
	return true
}

// serves reports whether the share was sifted for every slope within doubt of the line's.
func (s *share) serves(l *line, doubt float64) bool {
	low, high := l.slopes(doubt)
	for index := s.from.Page; index <= s.to.Page; index++ {
		page := s.page(index)
		if a, b := page.BlocksBetween(&s.from, &s.to); !page.Serves(a, b, low, high) {
			return false
		}
	}
	return true
}

// gatherShare shortlists a share's candidates, or if the sieve does not serve it, any of its points.
func (p *Part) gatherShare(own *share) {
	s := &p.search
	if own.sieve != nil && own.sieve.Arcs {
		if -slice.MaxSievedTime < s.anchor.T && s.anchor.T < slice.MaxSievedTime {
			p.gatherArcs(own)
			return
		}
		own.sifted = false
	}
	if own.sifted && !own.serves(&s.line, s.line.doubt) {
		if own.serves(&s.line, 0) || s.line.doubt > math.Abs(s.line.Slope) {
			p.refine()
		}
		own.sifted = own.serves(&s.line, s.line.doubt)
	}
	if !own.sifted {
		if own.sieve != nil {
			p.sifting.misses.Whole++
		}
		p.gatherSpan(p.spanOf(own))
		return
	}
	for index := own.from.Page; index <= own.to.Page; index++ {
		a, b := 0, len(own.page(index).T)
		if index == own.from.Page {
			a = own.from.Next
		}
		if index == own.to.Page {
			b = own.to.Next
		}
		for ; a < b; a += slice.MaxDetail {
			p.makeRoom() // which may decode other pages
			page, end := own.page(index), min(b, a+slice.MaxDetail)
			p.offer(page.T[a:end], page.V[a:end])
		}
	}
	p.gatherEdge(own, 0)
	p.gatherEdge(own, slice.Ending)
}

// gatherSpan searches the leaves, or for many points the pyramid.
func (p *Part) gatherSpan(all span) {
	level := all.levelsFor(all.j - all.i)
	if all.readLeaves(all.i, all.j) {
		level = 0
	}
	p.visit(all, level)
	p.openClosed(0)
	p.search.prune()
}

// offer shortlists those of some points of the bucket that may be the pick. The list must have room.
func (p *Part) offer(t []int64, v []float64) {
	if len(t) > 0 {
		p.search.measure(p.farthest, t, v)
		p.search.take(p.farthest, t, v)
		p.search.prune()
	}
}

// prune drops from the list the points that the likeliest is proved to beat, and puts that one first.
func (s *search) prune() {
	t, v := s.list.t, s.list.v
	if len(t) < 2 {
		return
	}
	best, bestSince, bestOffset := s.list.at(0), 0.0, 0.0
	for i := range t {
		if since, offset := s.line.locate(Point{t[i], v[i]}); i == 0 || math.Abs(offset) > math.Abs(bestOffset) {
			best, bestSince, bestOffset = Point{t[i], v[i]}, since, offset
		}
	}
	n := 0
	for i := range t {
		since, offset := s.line.locate(Point{t[i], v[i]})
		if t[i] != best.T && !s.line.leads(bestSince, bestOffset, since, offset) {
			t[n], v[n], n = t[i], v[i], n+1
		}
	}
	t[n], v[n] = t[0], v[0]
	t[0], v[0] = best.T, best.V
	s.list.t, s.list.v = t[:n+1], v[:n+1]
}

// findCuts looks at the candidates that the share's edges cut off from their blocks.
func (p *Part) findCuts(own *share) {
	page := own.page(own.from.Page)
	if !page.LinksAfter(&own.from) {
		for k := own.from.First; k < own.from.Next; k++ {
			p.addCuts(own, 0, Point{page.T[k], page.V[k]})
		}
	}
	page = own.page(own.to.Page)
	if !page.LinksBefore(&own.to) {
		for k := own.to.Next; k < own.to.End; k++ {
			p.addCuts(own, slice.Ending, Point{page.T[k], page.V[k]})
		}
	}
}

func (p *Part) addCuts(own *share, edge slice.DetailKind, rival Point) {
	s := &p.search
	since, offset := s.line.locate(rival)
	slop := math.Abs(offset)*2*epsilon + s.line.slop(math.Abs(since)*(1+epsilon)+1)
	if offset+slop >= s.floor {
		p.sifting.cuts = append(p.sifting.cuts, cut{share: own, kind: edge, rival: rival})
	}
	if slop-offset >= s.floor {
		p.sifting.cuts = append(p.sifting.cuts, cut{share: own, kind: edge | slice.Below, rival: rival})
	}
}

// openCuts searches each cut that may still hold the pick: in its detail, and only then in leaves.
func (p *Part) openCuts() {
	s := &p.search
	for _, inLeaves := range [2]bool{false, true} {
		for k := range p.sifting.cuts {
			c := p.sifting.cuts[k]
			if c.share == nil || len(s.list.t) > 0 && s.line.beats(s.list.at(0), c.rival) {
				continue
			}
			if c.inLink {
				if inLeaves {
					p.offerPoint(p.readEdge(c.share, c.kind))
				}
				continue
			}
			sameKind := ^slice.DetailKind(0)
			if inLeaves {
				p.openLeaves(c)
				sameKind = slice.Ending
			} else if !p.openDetail(c) {
				continue
			}
			for i, o := range p.sifting.cuts {
				if o.share == c.share && (o.kind^c.kind)&sameKind == 0 && !o.inLink {
					p.sifting.cuts[i].share = nil
				}
			}
		}
	}
}

func (c cut) mark() *slice.Mark {
	if c.kind&slice.Ending != 0 {
		return &c.to
	}
	return &c.from
}

func (p *Part) openDetail(c cut) (found bool) {
	p.makeRoom()
	m := c.mark()
	d, found := p.detail(c.page(m.Page), m, c.kind)
	if found {
		p.offer(d.T, d.V)
	}
	return found
}

// detail returns what a detail of a mark's block has inside the bucket. The next call overwrites it.
func (p *Part) detail(page *slice.SievePage, m *slice.Mark, kind slice.DetailKind) (_ *slice.Detail, found bool) {
	if p.sifting.decoded == nil {
		p.sifting.decoded = new(slice.Detail)
	}
	found, err := page.Detail(p.sifting.decoded, m, kind)
	must(err)
	return p.sifting.decoded, found
}

func (p *Part) openLeaves(c cut) {
	m := c.mark()
	i, j := c.page(m.Page).Covers(m.Block)
	if c.kind&slice.Ending != 0 {
		c.readLeaves(i, min(j, m.Rank+m.Doubt))
		j = p.indexOf(c.share, c.end)
	} else {
		c.readLeaves(max(i, m.Rank-m.Doubt), j)
		i = p.indexOf(c.share, c.start)
	}
	if i < j {
		p.sifting.misses.Edge++
		p.visit(span{c.source, i, j}, 0)
		p.search.prune()
	}
}
