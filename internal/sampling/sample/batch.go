package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// batchLen is the most buckets that are guessed at a time.
const batchLen = 32

// batch is a short cut for the usual case: buckets that lie, each with the one after it, in two pages of one sieve.
// It works out all that does not depend on the anchors, guesses the picks in one quick chain, and then checks them.
// Whatever it cannot prove goes to pickSifted.
type batch struct {
	*source
	shift int // from an index of the Part to one of the source
	group int
	pages [2]*slice.SievePage // the first mark's, and the next once it is needed

	ends    [batchLen + 2]int // as a share's
	marks   [batchLen + 2]slice.Mark
	links   [batchLen + 2]edgeLink // at each mark
	guesses [batchLen]vector.Guess
	sums    [batchLen]nextSums
	states  [batchLen]guessState
	joined  columns // the points of those guesses that are not just a page's candidates
}

// guessState is what a batch knows of a bucket beyond its guess. The arrays are for its start and its end.
type guessState struct {
	straight bool    // it and the next bucket lie on the line of the link in which it starts
	untimed  [2]bool // the nearest rival stands for the point at the edge
	detailed [2]bool // a detail has been added
}

// siftBatches makes picks from the first bucket on, whose only share is own. It returns how many, which is never all,
// and leaves in own the share of the bucket after those.
func (p *Part) siftBatches(picks []Point, edges []int, anchor Point, own *share) (made int) {
	group := p.groupAt(edges[0], 0)
	if len(p.groups[group].sources) > 1 || max(anchor.T, ^anchor.T) >= slice.MaxSievedTime {
		return 0
	}
	if p.sifting.batch == nil {
		p.sifting.batch = new(batch)
	}
	b := p.sifting.batch
	b.source, b.group, b.shift = own.source, group, own.source.from-p.groups[group].start
	b.ends[0], b.ends[1], b.marks[0], b.marks[1] = own.start, own.end, own.from, own.to
	for b.marks[1].Page <= b.marks[0].Page+1 {
		n := b.fill(p, edges[made+2:len(picks)+1])
		if n == 0 {
			break
		}
		b.pick(p, picks[made:made+n], edges[made:], anchor)
		made, anchor = made+n, picks[made+n-1]
		b.ends[0], b.ends[1], b.marks[0], b.marks[1] = b.ends[n], b.ends[n+1], b.marks[n], b.marks[n+1]
	}
	b.share(own, 0)
	return made
}

func (b *batch) pageOf(m *slice.Mark) *slice.SievePage { return b.pages[(m.Page-b.marks[0].Page)&1] }

func (b *batch) isServed(k int) bool {
	return b.source.isServed(b.ends[k], b.ends[k+1], &b.marks[k], &b.marks[k+1])
}

func (b *batch) share(s *share, k int) {
	s.source, s.start, s.end, s.from, s.to, s.sifted = b.source, b.ends[k], b.ends[k+1], b.marks[k], b.marks[k+1], b.isServed(k)
}

// fill prepares a bucket for each of the first edges, which end the buckets after them, and returns how many.
func (b *batch) fill(p *Part, edges []int) int {
	first := b.marks[0].Page
	b.pages = [2]*slice.SievePage{b.page(first), nil}
	if b.marks[1].Page > first {
		b.pages[1] = b.page(first + 1)
	}
	if !b.isServed(0) {
		return 0
	}
	for k := range 2 {
		b.links[k].set(b.pageOf(&b.marks[k]), &b.marks[k])
	}
	originT, originV := b.pages[0].Origin()
	b.joined = b.joined.slice(0, 0)
	for k, edge := range edges[:min(len(edges), batchLen)] {
		if !b.mark(p, k+2, edge) || !b.isServed(k+1) {
			return k
		}
		b.states[k] = guessState{straight: b.links[k].found && b.isStraight(k)}
		if b.states[k].straight {
			continue
		}
		if !b.setCandidates(k) {
			return k
		}
		s, from, to := &b.sums[k], &b.marks[k+1], &b.marks[k+2]
		*s = nextSums{Offsets: slice.Offsets{OriginT: originT, OriginV: originV}}
		s.add(b.pageOf(from), from.Page, from, to)
		if to.Page != from.Page {
			s.add(b.pages[1], to.Page, from, to)
		}
		g := &b.guesses[k]
		g.N, g.SumT, g.SumV = s.N, s.T, s.V
	}
	return min(len(edges), batchLen)
}

// mark sets mark k, if the edge is in the group and the two pages.
func (b *batch) mark(p *Part, k, edge int) bool {
	m, page := &b.marks[k], b.pageOf(&b.marks[k-1])
	b.ends[k] = edge
	if edge >= 0 {
		b.ends[k] += b.shift
	}
	if edge >= 0 && b.ends[k] > b.to || edge < 0 && p.sifting.timed[^edge].group != b.group {
		return false
	}
	for {
		if edge >= 0 && page.MarkRank(m, b.ends[k]) || edge < 0 && page.MarkTime(m, p.sifting.timed[^edge].time) {
			b.links[k].set(page, m)
			return true
		}
		if page == b.pages[1] {
			return false
		}
		page = b.page(b.marks[0].Page + 1)
		b.pages[1] = page
	}
}

// isStraight reports whether bucket k, which starts in a link, and the next lie on that link's line.
func (b *batch) isStraight(k int) bool {
	link, from, to := &b.links[k].Link, &b.marks[k], &b.marks[k+2]
	if to.Page == from.Page {
		return to.Next == from.Next || b.links[k+1].found && b.pageOf(from).IsOnLine(link, from, to)
	}
	return b.pages[0].IsOnLine(link, from, to) && b.pages[1].IsOnLine(link, from, to)
}

func (b *batch) pick(p *Part, picks []Point, edges []int, anchor Point) {
	var l line
	guessed := 0 // the guesses before this one follow from the true picks
	for k := 0; k < len(picks); {
		if b.states[k].straight {
			anchor = b.first(p, k) // areas shrink on the way to the mean, whatever the anchor
			picks[k], k, guessed = anchor, k+1, 0
			continue
		}
		if k >= guessed {
			guessed = b.guess(k, len(picks), anchor)
		}
		g := &b.guesses[k]
		guess := Point{g.T[g.Pick], g.V[g.Pick]}
		b.setLine(&l, k, anchor)
		served, inside := b.serves(k, &l), g.From <= g.Pick && g.Pick < g.To
		switch {
		case served && inside && isProved(g, &l):
			anchor = guess
		case served && !inside && b.openEdge(p, k, &l):
			guessed = 0
			continue
		default:
			anchor = b.search(p, k, anchor, ahead{i: edges[k+1], j: edges[k+2]})
			if anchor.T != guess.T {
				guessed = 0
			}
		}
		picks[k] = anchor
		k++
	}
}

// guess guesses picks from bucket k on, as far as the next straight one or the end. It returns the bucket after the last.
func (b *batch) guess(k, end int, anchor Point) int {
	stop := k + 1
	for stop < end && !b.states[stop].straight {
		stop++
	}
	chain := vector.Guesses{OriginT: b.sums[k].OriginT, OriginV: b.sums[k].OriginV, AnchorT: anchor.T, AnchorV: anchor.V * vector.Scale}
	return min(k+1+chain.Run(b.guesses[k:stop]), stop)
}

// search returns bucket k's pick by the general search.
func (b *batch) search(p *Part, k int, anchor Point, next ahead) Point {
	s := &p.sifting
	s.own, s.next = append(s.own[:0], share{}), append(s.next[:0], share{})
	b.share(&s.own[0], k)
	b.share(&s.next[0], k+1)
	return p.pickSifted(anchor, next)
}

// setLine sets l to the line of bucket k's guess. It moves the sums' origin to the anchor, as the guess did.
func (b *batch) setLine(l *line, k int, anchor Point) {
	g, s := &b.guesses[k], &b.sums[k]
	l.T, l.V = anchor.T, anchor.V*vector.Scale
	t, v := float64(l.T-s.OriginT), l.V-s.OriginV
	runErr := s.TErr + (math.Abs(s.T)+s.N*math.Abs(t))*epsilon
	riseErr := s.VErr + (math.Abs(s.V)+s.N*math.Abs(v))*epsilon + tiny
	if s.loose[0].points == 0 && s.loose[1].points == 0 {
		l.Slope, l.doubt = slopeOf(s.N, g.Run, runErr, g.Rise, riseErr)
		return
	}
	moved := *s
	moved.OriginT, moved.OriginV, moved.T, moved.V, moved.TErr, moved.VErr = l.T, l.V, g.Run, g.Rise, runErr, riseErr
	for i := range moved.loose {
		moved.loose[i].t, moved.loose[i].v = s.loose[i].t-t, s.loose[i].v-v
	}
	*l = moved.line()
}

// serves reports whether bucket k was sifted for all of a line's slopes. Without a bound on those, the guess means nothing.
func (b *batch) serves(k int, l *line) bool {
	from, to := &b.marks[k], &b.marks[k+1]
	low, high := l.slopes(l.doubt)
	switch {
	case l.doubt > math.MaxFloat64:
		return false
	case from.Page == to.Page:
		return b.pageOf(from).Serves(from.Block, to.Block, low, high)
	}
	return b.pages[0].Serves(from.Block, slice.PageBlocks-1, low, high) && b.pages[1].Serves(0, to.Block, low, high)
}

// isProved reports whether lemma 1 or 2 puts a guess's pick beyond all its other points.
func isProved(g *vector.Guess, l *line) bool {
	reach := l.reachOf(g.T[0], g.T[len(g.T)-1])
	return g.Top*(1-0x1p-39)-g.Second > 2.001*g.Run*l.slop(reach) || l.leadsAll(g.T, g.V, g.Pick, reach)
}
