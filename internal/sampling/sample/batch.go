package sample

import (
	"math"
	"slices"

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
	guesses [batchLen]vector.Guess
	sums    [batchLen]nextSums
	joined  columns // the candidates of the bucket that lies in both pages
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
	originT, originV := b.pages[0].Origin()
	for k, edge := range edges[:min(len(edges), batchLen)] {
		if !b.mark(p, k+2, edge) || !b.isServed(k+1) || !b.setCandidates(k) {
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
			return true
		}
		if page == b.pages[1] {
			return false
		}
		page = b.page(b.marks[0].Page + 1)
		b.pages[1] = page
	}
}

// setCandidates gives bucket k the candidates of all the blocks that it touches.
func (b *batch) setCandidates(k int) bool {
	g, from, to := &b.guesses[k], &b.marks[k], &b.marks[k+1]
	page := b.pageOf(from)
	if from.Page == to.Page {
		g.T, g.V, g.To = page.T[from.First:to.End], page.V[from.First:to.End], to.Next-from.First
	} else {
		b.joined = b.joined.slice(0, 0).join(columns{page.T[from.First:], page.V[from.First:]})
		g.To = len(b.joined.t) + to.Next
		b.joined = b.joined.join(columns{b.pages[1].T[:to.End], b.pages[1].V[:to.End]})
		b.joined = columns{slices.Grow(b.joined.t, vector.GuessStep), slices.Grow(b.joined.v, vector.GuessStep)}
		g.T, g.V = b.joined.t, b.joined.v
	}
	g.From = from.Next - from.First
	return len(g.T) > 0 && len(g.T) <= vector.MaxBucket
}

func (b *batch) pick(p *Part, picks []Point, edges []int, anchor Point) {
	guessed := 0 // the guesses before this one follow from the true picks
	for k := range picks {
		if k >= guessed {
			chain := vector.Guesses{OriginT: b.sums[k].OriginT, OriginV: b.sums[k].OriginV, AnchorT: anchor.T, AnchorV: anchor.V * vector.Scale}
			guessed = k + 1 + chain.Run(b.guesses[k:len(picks)])
		}
		g := &b.guesses[k]
		if guess := (Point{g.T[g.Pick], g.V[g.Pick]}); b.isProved(k, anchor) {
			anchor = guess
		} else {
			s := &p.sifting
			s.own, s.next = append(s.own[:0], share{}), append(s.next[:0], share{})
			b.share(&s.own[0], k)
			b.share(&s.next[0], k+1)
			anchor = p.pickSifted(anchor, ahead{i: edges[k+1], j: edges[k+2]})
			if anchor.T != guess.T {
				guessed = k + 1
			}
		}
		picks[k] = anchor
	}
}

// isProved reports whether bucket k's guess is inside it, and by lemma 1 or 2 farther than every other candidate.
func (b *batch) isProved(k int, anchor Point) bool {
	g, s, from, to := &b.guesses[k], &b.sums[k], &b.marks[k], &b.marks[k+1]
	if g.Pick < g.From || g.Pick >= g.To {
		return false
	}
	// Move the sums' origin to the anchor, as the guess did.
	t, v := float64(anchor.T-s.OriginT), anchor.V*vector.Scale-s.OriginV
	s.TErr += (math.Abs(s.T) + s.N*math.Abs(t)) * epsilon
	s.VErr += (math.Abs(s.V)+s.N*math.Abs(v))*epsilon + tiny
	s.T, s.V, s.OriginT, s.OriginV = g.Run, g.Rise, anchor.T, anchor.V*vector.Scale
	for i := range s.loose {
		s.loose[i].t, s.loose[i].v = s.loose[i].t-t, s.loose[i].v-v
	}
	l := s.line()
	low, high := l.slopes(l.doubt)
	if from.Page == to.Page {
		if !b.pageOf(from).Serves(from.Block, to.Block, low, high) {
			return false
		}
	} else if !b.pages[0].Serves(from.Block, slice.PageBlocks-1, low, high) || !b.pages[1].Serves(0, to.Block, low, high) {
		return false
	}
	reach := l.reachOf(g.T[0], g.T[len(g.T)-1])
	return g.Top*(1-0x1p-39)-g.Second > 2.001*g.Run*l.slop(reach) || l.leadsAll(g.T, g.V, g.Pick, reach)
}
