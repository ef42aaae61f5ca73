package sample

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// A batch's guess has, in time order: the rivals before its bucket, the bucket's own points, and the rivals after it.
// If one of its own beats all the others, that is the pick. If a rival wins, the guess gets what that stood for.

// setCandidates gives bucket k its candidates, the points that links imply at its edges, and the rivals beyond those.
func (b *batch) setCandidates(k int) bool {
	g, from, to := &b.guesses[k], &b.marks[k], &b.marks[k+1]
	if page := b.pageOf(from); from.Page == to.Page && !b.links[k].found && !b.links[k+1].found {
		g.T, g.V = page.T[from.First:to.End], page.V[from.First:to.End]
		g.From, g.To = from.Next-from.First, to.Next-from.First
	} else {
		b.joinCandidates(k)
	}
	return len(g.T) > 0 && len(g.T) <= vector.MaxBucket
}

func (b *batch) joinCandidates(k int) {
	g, state, from, to := &b.guesses[k], &b.states[k], &b.marks[k], &b.marks[k+1]
	first, last, start := b.pageOf(from), b.pageOf(to), len(b.joined.t)
	if !first.LinksAfter(from) {
		b.add(first.T[from.First:from.Next], first.V[from.First:from.Next])
	}
	g.From = len(b.joined.t) - start
	if point, known := b.links[k].atEdge(first, from, 0); known != notImplied {
		b.addPoint(point)
		if known == untimed {
			g.From, state.untimed[0] = g.From+1, true
		}
	}
	if first == last {
		b.add(first.T[from.Next:to.Next], first.V[from.Next:to.Next])
	} else {
		b.add(first.T[from.Next:], first.V[from.Next:])
		b.add(last.T[:to.Next], last.V[:to.Next])
	}
	g.To = len(b.joined.t) - start
	if point, known := b.links[k+1].atEdge(last, to, slice.Ending); known != notImplied {
		b.addPoint(point)
		if known == untimed {
			state.untimed[1] = true
		} else {
			g.To++
		}
	}
	if !last.LinksBefore(to) {
		b.add(last.T[to.Next:to.End], last.V[to.Next:to.End])
	}
	b.give(g, start)
}

func (b *batch) add(t []int64, v []float64) {
	b.joined.t, b.joined.v = append(b.joined.t, t...), append(b.joined.v, v...)
}

func (b *batch) addPoint(p Point) {
	b.joined.t, b.joined.v = append(b.joined.t, p.T), append(b.joined.v, p.V)
}

// give gives a guess the joined points from start on.
func (b *batch) give(g *vector.Guess, start int) {
	b.joined.t, b.joined.v = slices.Grow(b.joined.t, vector.GuessStep), slices.Grow(b.joined.v, vector.GuessStep)
	g.T, g.V = b.joined.t[start:], b.joined.v[start:]
}

// first returns the first point of bucket k, which starts in a link.
func (b *batch) first(p *Part, k int) Point {
	link, m := &b.links[k], &b.marks[k]
	switch {
	case m.Doubt == 0 && m.Rank == link.Last:
		return Point{link.LastT, b.pageOf(m).V[m.Next]}
	case link.Step != 0:
		return Point{link.Time(m.Rank), link.Value(m.Rank)}
	}
	return b.readEdge(p, k, 0)
}

func (b *batch) readEdge(p *Part, k int, edge slice.DetailKind) Point {
	var own share
	b.share(&own, k)
	return p.readEdge(&own, edge)
}

// openEdge replaces the rival that won bucket k's guess by what it stood for. It reports whether it could.
func (b *batch) openEdge(p *Part, k int, l *line) bool {
	g, state := &b.guesses[k], &b.states[k]
	side, edge, nearest := 0, slice.DetailKind(0), g.From-1
	if g.Pick >= g.To {
		side, edge, nearest = 1, slice.Ending, g.To
	}
	if !state.untimed[side] {
		return !state.detailed[side] && b.openDetail(p, k, side, l)
	}
	point := b.readEdge(p, k, edge)
	g.T[nearest], state.untimed[side] = point.T, false
	g.From, g.To = min(g.From, nearest), max(g.To, nearest+1)
	return true
}

// openDetail adds to bucket k's guess the detail for one of its edges, on the side of the line where the guess's pick is.
// It drops that edge's rivals that are surely on the same side.
func (b *batch) openDetail(p *Part, k, side int, l *line) bool {
	g, m := &b.guesses[k], &b.marks[k+side]
	kind, sign := slice.DetailKind(side)*slice.Ending, 1.0
	if l.offset(Point{g.T[g.Pick], g.V[g.Pick]}) < 0 {
		kind, sign = kind|slice.Below, -1
	}
	d, found := p.detail(b.pageOf(m), m, kind)
	if !found || len(g.T)+len(d.T) > vector.MaxBucket {
		return false
	}
	start := len(b.joined.t)
	addRivals := func(from, to int, opened bool) {
		for i := from; i < to; i++ {
			since, offset := l.locate(Point{g.T[i], g.V[i]})
			if !opened || sign*offset*(1-2*epsilon) <= l.slop(math.Abs(since)*(1+epsilon)+1) {
				b.addPoint(Point{g.T[i], g.V[i]})
			}
		}
	}
	addRivals(0, g.From, side == 0)
	from := len(b.joined.t) - start
	b.merge(columns{g.T[g.From:g.To], g.V[g.From:g.To]}, columns{d.T, d.V})
	to := len(b.joined.t) - start
	addRivals(g.To, len(g.T), side == 1)
	if from == to {
		return false
	}
	g.From, g.To, b.states[k].detailed[side] = from, to, true
	b.give(g, start)
	return true
}

// merge adds the points of two lists, in time order.
func (b *batch) merge(x, y columns) {
	i, j := 0, 0
	if len(y.t) > 0 {
		i = slice.Search(x.t, y.t[0])
		b.add(x.t[:i], x.v[:i])
	}
	for i < len(x.t) && j < len(y.t) {
		if x.t[i] < y.t[j] {
			b.addPoint(x.at(i))
			i++
		} else {
			b.addPoint(y.at(j))
			j++
		}
	}
	b.add(x.t[i:], x.v[i:])
	b.add(y.t[j:], y.v[j:])
}
