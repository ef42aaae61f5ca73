package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// Mark is a bucket's edge in a sieve: a place between two points of the run, given by its rank or by its time.
type Mark struct {
	Page  int
	Block int // in the page. It holds the point before the mark, or at the run's start the first point
	// The block's candidates are [First, End) of the page's. Those before Next are before the mark.
	First, Next, End int

	Rank, Doubt int // how many points are before the mark, give or take Doubt
	Time        int64
	Timed       bool // the points before the mark are those earlier than Time

	// T and V are the running sums of the page's offsets from its first time, and from its scaled base.
	T, V Estimate
}

// placeStride leaves a window room for all the candidates of most blocks.
const placeStride = vector.RankWindow / 2

// place sets the mark's candidates, given its block and that those before it are earlier than until. Marks mostly come in order, and close together.
func (p *SievePage) place(m *Mark, until int64) {
	first, next := p.firstOf(m.Block), p.next+1
	if m.Block+1 < p.blocks {
		next = p.firstOf(m.Block + 1)
	}
	from := p.placed
	if m.Block < p.placedBlock {
		from = Search(p.T, first)
	}
	window := (*[vector.RankWindow]int64)(p.T[from : from+vector.RankWindow])
	for window[vector.RankWindow-1] < next && window[placeStride-1] < first {
		from += placeStride
		window = (*[vector.RankWindow]int64)(p.T[from : from+vector.RankWindow])
	}
	a, b, c := vector.Ranks(window, first, until, next)
	m.First, m.Next, m.End = from+a, from+b, from+c
	if c == vector.RankWindow {
		m.First, m.Next, m.End = Search(p.T, first), Search(p.T, until), Search(p.T, next)
	}
	p.placed, p.placedBlock = m.First, m.Block
}

// MarkRank sets m to the place after the run's first i points, unless that is in a later page.
func (p *SievePage) MarkRank(m *Mark, i int) bool {
	if i > p.first+p.n {
		return false
	}
	m.Page, m.Timed = p.index, false
	p.markRank(m, i-p.first)
	return true
}

// MarkTime sets m to a time, if that is in the page: after its first point, and not after the next page's.
func (p *SievePage) MarkTime(m *Mark, t int64) bool {
	if t <= p.start || t > p.next {
		return false
	}
	m.Page, m.Time, m.Timed = p.index, t, true
	p.markTime(m, t)
	return true
}

// markRank sets m to the place after the page's first i points.
func (p *SievePage) markRank(m *Mark, i int) {
	m.Block, m.Rank, m.Doubt = max(i-1, 0)>>(p.bits%64), p.first+i, 0
	if p.step != 0 {
		m.T = p.evenSum(i)
		p.place(m, p.start+int64(i-1)*p.step+1)
		p.estimate(m)
		return
	}
	from, to := p.Covers(m.Block)
	first := p.firsts[m.Block]
	p.place(m, first)
	pace := paceOf(to-from, first, p.firsts[m.Block+1])
	for m.Next < m.End && from+guessPlace(p.T[m.Next]-first, pace)+int(p.places.at(m.Next)) < m.Rank {
		m.Next++
	}
	p.estimate(m)
}

func (p *SievePage) markTime(m *Mark, t int64) {
	if p.step != 0 {
		p.markRank(m, int(min((t-1-p.start)/p.step+1, int64(p.n))))
		return
	}
	b := p.blockBefore(t)
	i, j := p.Covers(b)
	guess := float64(t-1-p.firsts[b]) * paceOf(j-i, p.firsts[b], p.firsts[b+1])
	m.Block, m.Rank, m.Doubt = b, min(i+1+int(guess), j), int(p.warps.at(b))+1
	p.place(m, t)
	p.rankInLink(m)
	p.estimate(m)
}

// blockBefore returns the last block that starts before a time of an uneven page.
func (p *SievePage) blockBefore(t int64) int {
	b := min(int(float64(t-p.start)*p.blockPace), p.blocks-1)
	if b >= 0 && p.firsts[b] < t && t <= p.firsts[b+1] {
		return b
	}
	return max(Search(p.firsts[:p.blocks], t)-1, 0)
}

func (p *SievePage) evenSum(i int) Estimate {
	sum := float64(i*(i-1)>>1) * float64(p.step)
	return Estimate{Sum: sum, Err: sum * 0x1p-49}
}

func (p *SievePage) estimate(m *Mark) {
	first, whole, each := m.Block<<(p.bits%64), p.n>>(p.bits%64), p.each
	if m.Block == whole {
		each = 1 / float64(p.n-first)
	}
	share := float64(m.Rank-p.first-first) * each
	p.values.at(&m.V, m.Block, whole, share, each, m.Doubt)
	if p.step == 0 {
		p.times.at(&m.T, m.Block, whole, share, each, m.Doubt)
	}
}

// Sharpen sets the running sums of a mark whose rank is sure, given the sums of its block's points before it: of their
// times since the page's first, and of their scaled values.
func (p *SievePage) Sharpen(m *Mark, t, v Estimate) {
	const rounding = 0x1p-49
	first, _ := p.Covers(m.Block)
	base := float64(float64(m.Rank-first) * p.base)
	m.V = p.values.upTo(m.Block)
	m.V.Sum, m.V.Err = m.V.Sum+(v.Sum-base), m.V.Err+v.Err+float64((math.Abs(v.Sum)+math.Abs(base))*rounding)
	if p.step == 0 {
		m.T = p.times.upTo(m.Block)
		m.T.Sum, m.T.Err = m.T.Sum+t.Sum, m.T.Err+t.Err+float64(t.Sum*rounding)
	}
}

// Offsets estimates the sums of some points' offsets from an origin. Values are scaled.
type Offsets struct {
	OriginT int64
	OriginV float64

	N          float64
	T, V       float64
	TErr, VErr float64 // bounds, if each mark's rank is right
}

// setEnds sets the marks that stand for the page's start and end.
func (p *SievePage) setEnds() {
	p.begin.Block, p.begin.Rank = -1, p.first
	p.end.Block, p.end.Rank, p.end.T, p.end.V = p.blocks, p.first+p.n, p.evenSum(p.n), p.values.upTo(p.blocks)
	if p.step == 0 {
		p.end.T = p.times.upTo(p.blocks)
	}
}

// Add adds the page's points from one mark to another. A mark of another page stands for this one's start or end.
func (p *SievePage) Add(o *Offsets, from, to *Mark) {
	const rounding = 0x1p-49
	if from.Page != p.index {
		from = &p.begin
	}
	if to.Page != p.index {
		to = &p.end
	}
	n := float64(to.Rank - from.Rank)
	baseT, baseV := n*vector.Since(p.start, o.OriginT), n*(p.base-o.OriginV)
	o.N, o.T, o.V = o.N+n, o.T+(baseT+(to.T.Sum-from.T.Sum)), o.V+(baseV+(to.V.Sum-from.V.Sum))
	o.TErr += from.T.Err + to.T.Err + (math.Abs(baseT)+math.Abs(o.T))*rounding
	o.VErr += from.V.Err + to.V.Err + (math.Abs(baseV)+math.Abs(o.V))*rounding
	if len(p.values.wild) > 0 {
		sum, err := p.values.wildBetween(from.Block, to.Block)
		o.V, o.VErr = o.V+sum, o.VErr+err
	}
	if p.step == 0 && len(p.times.wild) > 0 {
		sum, err := p.times.wildBetween(from.Block, to.Block)
		o.T, o.TErr = o.T+sum, o.TErr+err
	}
}

// Near returns the offsets that each point adds which may lie on either side of a mark in doubt.
func (p *SievePage) Near(o *Offsets, m *Mark) (t, v float64) {
	return vector.Since(p.start, o.OriginT) + m.T.Each, p.base - o.OriginV + m.V.Each
}
