package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// batchLen is the most buckets that are guessed at a time.
	batchLen = 32
	// joinedList has the points of those guesses that are not just a page's candidates. The lists before it are the pages'.
	joinedList = 2
)

// batch is a short cut for the usual case: buckets that lie, each with the one after it, in two pages of one sieve.
// It works out all that does not depend on the anchors, and then guesses and proves the picks in one quick chain.
// Whatever it cannot prove goes to pickSifted.
type batch struct {
	*source
	shift  int // from an index of the Part to one of the source
	group  int
	pages  [2]*slice.SievePage // the even one and the odd one
	edges  []int               // of the Part, from the first mark's on
	beyond int                 // how many more edges the walk has

	chain   vector.Guesses
	marks   [batchLen + 2]slice.Mark
	links   [batchLen + 2]edgeLink // at each mark, if linked
	linked  bool                   // one of the pages has links
	guesses [batchLen + 1]vector.Guess
	states  [batchLen + 1]guessState
	loose   [batchLen + 1][2]looseEnd // where the state says so
}

// edgeLink is what the link that a mark is in implies, if one was found.
type edgeLink struct {
	slice.Implied
	found bool
}

// guessState is what a batch knows of a bucket beyond its guess. The arrays are for its start and its end.
type guessState struct {
	loose    bool    // the ranks at its ends are in doubt
	straight bool    // it and the next bucket lie on the line of the link in which it starts
	unfit    bool    // its guess has no points, or too many
	_        bool    // so that the state is one word
	untimed  [2]bool // the nearest rival stands for the point at the edge
	detailed [2]bool // a detail has been added
}

// siftBatches makes picks from the first bucket on, whose only share is own. It returns how many, which is never all,
// and leaves in own the share of the bucket after those.
func (p *Part) siftBatches(picks []Point, edges []int, anchor Point, own *share) (made int) {
	group := p.groupAt(edges[0], 0)
	if len(p.groups[group].sources) > 1 || max(anchor.T, ^anchor.T) >= slice.MaxSievedTime || own.to.Page > own.from.Page+1 {
		return 0
	}
	if own.sieve.Magnified && math.Abs(anchor.V) >= 1 {
		return 0
	}
	if p.sifting.batch == nil {
		p.sifting.batch = new(batch)
	}
	b := p.sifting.batch
	b.source, b.group, b.shift = own.source, group, own.source.from-p.groups[group].start
	b.edges, b.marks[0], b.marks[1] = edges[:len(picks)+1], own.from, own.to
	b.beyond, b.missing = len(edges)-len(b.edges), p.sifting.missing
	b.turnTo(own.from.Page)
	b.turnTo(own.to.Page)
	b.setGuess(0)
	for anchor = b.inSieve(anchor); ; {
		n := b.fill(p) - 1
		if n == 0 {
			break
		}
		b.pick(p, picks[made:made+n], anchor)
		made, anchor = made+n, picks[made+n-1]
		b.edges, b.marks[0], b.marks[1] = b.edges[n:], b.marks[n], b.marks[n+1]
		b.guesses[0], b.states[0], b.loose[0] = b.guesses[n], b.states[n], b.loose[n]
	}
	for k := 0; k < made && b.sieve.Magnified; k++ {
		picks[k] = b.inRun(picks[k])
	}
	b.share(own, 0)
	if b.missing == putsOff { // only a batch has guesses
		b.missing = waits
	}
	return made
}

func (b *batch) turnTo(index int) {
	b.pages[index&1] = b.page(index)
	b.pages[index&1].Lend(&b.chain)
}

func (b *batch) pageOf(m *slice.Mark) *slice.SievePage { return b.pages[m.Page&1] }

// end returns edge k as a share has it.
func (b *batch) end(k int) int {
	if edge := b.edges[k]; edge >= 0 {
		return edge + b.shift
	}
	return b.edges[k]
}

func (b *batch) isServed(k int) bool {
	return b.source.isServed(b.end(k), b.end(k+1), &b.marks[k], &b.marks[k+1])
}

func (b *batch) share(s *share, k int) {
	s.source, s.start, s.end, s.from, s.to, s.sifted = b.source, b.end(k), b.end(k+1), b.marks[k], b.marks[k+1], b.isServed(k) && !b.sieve.Magnified
}

// fill adds buckets after the first, while they are served, and lie in the group and in two pages. It returns how many
// there then are. All but the last are ready to be guessed.
func (b *batch) fill(p *Part) (n int) {
	clear(b.states[1:])
	for n = 1; n < len(b.guesses) && n+1 < len(b.edges); n++ {
		if from := &b.marks[n]; b.pageOf(from).IsTame() && from.Doubt == 0 {
			n += b.pageOf(from).AddBuckets(b.guesses[n:], b.marks[n:], b.edges[n+1:], b.shift, b.to, b.sieve.Points)
		}
		if n == len(b.guesses) || n+1 == len(b.edges) || !b.mark(p, n+1) || !b.isServed(n) {
			break
		}
		b.setGuess(n)
	}
	if !b.sieve.Arcs {
		b.setLists(n - 1)
	}
	return n
}

// mark sets mark k, if its edge is in the group and the two pages.
func (b *batch) mark(p *Part, k int) bool {
	m, edge := &b.marks[k], b.end(k)
	if edge > b.to || edge < 0 && p.sifting.timed[^edge].group != b.group {
		return false
	}
	for index := b.marks[k-1].Page; ; b.turnTo(index) {
		if page := b.pages[index&1]; edge >= 0 && page.MarkRank(m, edge) || edge < 0 && page.MarkTime(m, p.sifting.timed[^edge].time) {
			return true
		}
		if index++; index > b.marks[0].Page+1 {
			return false
		}
	}
}

// setGuess sets all of guess k but for its points, unless those are a page's candidates.
func (b *batch) setGuess(k int) {
	from, to, g := &b.marks[k], &b.marks[k+1], &b.guesses[k]
	page := b.pageOf(to)
	if b.states[k] = (guessState{loose: from.Doubt|to.Doubt != 0}); from.Page == to.Page {
		if page.SetGuess(g, from, to); page.IsTame() && !b.states[k].loose {
			return
		}
	}
	slice.SetRanges(g, from, to)
	var s nextSums
	s.OriginT, s.OriginV = page.Origin()
	if from.Page != to.Page {
		s.add(b.pageOf(from), from.Page, from, to)
	}
	s.add(page, to.Page, from, to)
	g.OriginT, g.OriginV, g.N, g.SumT, g.SumV, b.loose[k] = s.OriginT, s.OriginV, s.N, s.T, s.V, s.loose
	g.ErrT, g.ErrV = s.TErr+math.Abs(s.T)*(2*epsilon), s.VErr+math.Abs(s.V)*(2*epsilon)+tiny
}

// setLists joins the points of those of the first n guesses that span two pages, or have an edge in a link.
func (b *batch) setLists(n int) {
	joined := &b.chain.Lists[joinedList]
	joined.T, joined.V = joined.T[:0], joined.V[:0]
	linked := b.pageOf(&b.marks[0]).HasLinks() || b.pageOf(&b.marks[n+1]).HasLinks()
	for k := 0; k < n+2 && (linked || b.linked); k++ {
		m, link := &b.marks[k], &b.links[k]
		if link.found = b.pageOf(m).InLink(m); link.found {
			b.pageOf(m).Imply(&link.Implied, m)
		}
	}
	if !linked && b.linked {
		clear(b.links[:])
	}
	b.linked = linked
	for k := range n {
		g := &b.guesses[k]
		if b.marks[k].Page != b.marks[k+1].Page || linked && (b.links[k].found || b.links[k+1].found) {
			if b.links[k].found && b.isStraight(k) {
				b.states[k].straight = true
				continue
			}
			b.joinCandidates(k)
		}
		if uint(g.End-g.First-1) >= vector.MaxBucket {
			b.states[k].unfit = true
		}
	}
}

// isStraight reports whether bucket k, which starts in a link, and the next lie on that link's line.
func (b *batch) isStraight(k int) bool {
	from, to := &b.marks[k], &b.marks[k+2]
	page, last := b.pageOf(from), b.pageOf(to)
	if page == last && to.Next == from.Next {
		return true
	}
	if v := page.V[from.Next]; !b.links[k+1].found && page == last || v == page.V[from.Next-1] && to.Next > 0 && last.V[to.Next-1] != v {
		return false
	}
	var link slice.Link
	page.Link(&link, from.Next-1)
	return page.IsOnLine(&link, from, to) && (page == last || last.IsOnLine(&link, from, to))
}

func (b *batch) pick(p *Part, picks []Point, anchor Point) {
	guessed := 0 // the guesses before this one follow from the true picks
	for k := 0; k < len(picks); {
		switch state := &b.states[k]; {
		case b.sieve.Arcs:
			pick, ok := b.pickOnArcs(p, k, anchor)
			if !ok {
				pick = b.search(p, k, anchor, anchor)
			}
			anchor = pick
		case state.straight:
			anchor = b.first(p, k) // areas shrink on the way to the mean, whatever the anchor
		case state.unfit:
			anchor = b.search(p, k, anchor, anchor)
		default:
			if k >= guessed {
				guessed = b.guess(k, len(picks), anchor)
			}
			for g := &b.guesses[k]; k+1 < guessed && g.Serves && g.Leads && !b.states[k+1].loose; g = &b.guesses[k] {
				anchor = Point{g.PickT, g.PickV}
				picks[k], k = anchor, k+1
			}
			pick, done := b.check(p, k, anchor)
			if !done || pick.T != b.guesses[k].PickT {
				guessed = 0
			}
			if !done {
				continue
			}
			anchor = pick
		}
		picks[k], k = anchor, k+1
	}
}

// guess guesses picks from bucket k on, as far as the next that has no guess. It returns the bucket after the last.
func (b *batch) guess(k, end int, anchor Point) int {
	stop := k + 1
	for stop < end && !b.states[stop].straight && !b.states[stop].unfit {
		stop++
	}
	b.chain.AnchorT, b.chain.AnchorV = anchor.T, anchor.V*vector.Scale
	return k + b.chain.Run(b.guesses[k:stop+1])
}

// check returns bucket k's pick. If done is false, it has instead given the guess more points.
func (b *batch) check(p *Part, k int, anchor Point) (pick Point, done bool) {
	g := &b.guesses[k]
	l, served, leads := line{vector.Line{T: anchor.T, V: anchor.V * vector.Scale, Slope: g.Slope}, g.Doubt}, g.Serves, g.Leads
	if b.states[k+1].loose {
		b.loosen(&l, k)
		served, leads = false, false
	}
	served = served || b.serves(k, &l)
	t, v := b.points(g, g.First, g.End)
	guess := Point{g.PickT, g.PickV}
	switch inside := g.From <= g.Pick && g.Pick < g.To; {
	case served && inside && (leads || l.rivals(guess, t, v) == 1):
		return guess, true
	case served && !inside && b.openEdge(p, k, &l):
		return Point{}, false
	case b.missing == awaited:
		return b.putOff(p, k, guess), true
	}
	return b.search(p, k, anchor, guess), true
}

// loosen allows in bucket k's line for the next one's loose ends. It moves their origin to the anchor, as the guess did the sums'.
func (b *batch) loosen(l *line, k int) {
	g, next := &b.guesses[k], &b.guesses[k+1]
	s := nextSums{slice.Offsets{OriginT: l.T, OriginV: l.V, N: next.N, T: g.Run, V: g.Rise}, b.loose[k+1]}
	s.TErr, s.VErr = next.ErrT+math.Abs(g.Run)*epsilon, next.ErrV+math.Abs(g.Rise)*epsilon
	t, v := float64(l.T-next.OriginT), l.V-next.OriginV
	for i := range s.loose {
		s.loose[i].t, s.loose[i].v = s.loose[i].t-t, s.loose[i].v-v
	}
	*l = s.line()
}

// serves reports whether bucket k was sifted for all of a line's slopes.
func (b *batch) serves(k int, l *line) bool {
	from, to := &b.marks[k], &b.marks[k+1]
	low, high := l.slopes(l.doubt)
	if from.Page == to.Page {
		return b.pageOf(from).Serves(from.Block, to.Block, low, high)
	}
	return b.pageOf(from).Serves(from.Block, slice.PageBlocks-1, low, high) && b.pageOf(to).Serves(0, to.Block, low, high)
}
