package sample

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// A batch's guess has, in time order: the rivals before its bucket, the bucket's own points, and the rivals after it.
// If one of its own beats all the others, that is the pick. If a rival wins, the guess gets what that stood for.

// joinCandidates gives bucket k its candidates, the points that links imply at its edges, and the rivals beyond those.
func (b *batch) joinCandidates(k int) {
	g, state, from, to := &b.guesses[k], &b.states[k], &b.marks[k], &b.marks[k+1]
	first, last, start := b.pageOf(from), b.pageOf(to), b.joined()
	if from.First < from.Next && !first.LinksAfter(from) {
		b.add(first.T[from.First:from.Next], first.V[from.First:from.Next])
	}
	g.From = b.joined()
	if e := &b.links[k]; e.found && e.Known[1] != slice.NotImplied {
		b.addPoint(Point{e.T[1], e.V[1]})
		if e.Known[1] == slice.Untimed {
			g.From, state.untimed[0] = g.From+1, true
		}
	}
	if first == last {
		b.add(first.T[from.Next:to.Next], first.V[from.Next:to.Next])
	} else {
		b.add(first.T[from.Next:], first.V[from.Next:])
		b.add(last.T[:to.Next], last.V[:to.Next])
	}
	g.To = b.joined()
	if e := &b.links[k+1]; e.found && e.Known[0] != slice.NotImplied {
		b.addPoint(Point{e.T[0], e.V[0]})
		if e.Known[0] == slice.Untimed {
			state.untimed[1] = true
		} else {
			g.To++
		}
	}
	if to.Next < to.End && !last.LinksBefore(to) {
		b.add(last.T[to.Next:to.End], last.V[to.Next:to.End])
	}
	b.give(g, start)
}

// points returns some of those in a guess's list.
func (b *batch) points(g *vector.Guess, i, j int) ([]int64, []float64) {
	list := &b.chain.Lists[g.List]
	return list.T[i:j], list.V[i:j]
}

// joined returns how many points the joined list has.
func (b *batch) joined() int { return len(b.chain.Lists[joinedList].T) }

func (b *batch) add(t []int64, v []float64) {
	list := &b.chain.Lists[joinedList]
	list.T, list.V = append(list.T, t...), append(list.V, v...)
}

func (b *batch) addPoint(p Point) {
	list := &b.chain.Lists[joinedList]
	list.T, list.V = append(list.T, p.T), append(list.V, p.V)
}

// give gives a guess the joined points from start on.
func (b *batch) give(g *vector.Guess, start int) {
	list := &b.chain.Lists[joinedList]
	if n := len(list.T) + vector.GuessStep; n > cap(list.T) || n > cap(list.V) {
		list.T, list.V = slices.Grow(list.T, vector.GuessStep), slices.Grow(list.V, vector.GuessStep)
	}
	g.List, g.First, g.End = joinedList, start, len(list.T)
}

// first returns the first point of bucket k, which starts in a link.
func (b *batch) first(p *Part, k int) Point {
	e, m := &b.links[k], &b.marks[k]
	switch e.Known[1] {
	case slice.NotImplied:
		return Point{b.pageOf(m).T[m.Next], b.pageOf(m).V[m.Next]}
	case slice.Timed:
		return Point{e.T[1], e.V[1]}
	case slice.Untimed:
	}
	if point, ok := b.readEdge(p, k, 0); ok {
		return point
	}
	return b.putOff(p, k, Point{e.T[1], e.V[1]})
}

// readEdge is Part.readEdge for bucket k, unless the source is then awaited.
func (b *batch) readEdge(p *Part, k int, edge slice.DetailKind) (_ Point, ok bool) {
	var own share
	b.share(&own, k)
	if p.readTimes(&own, cut{share: &own, kind: edge}.mark()); b.missing == awaited {
		return Point{}, false
	}
	return b.inSieve(p.readEdge(&own, edge)), true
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
	point, ok := b.readEdge(p, k, edge)
	if !ok {
		return false
	}
	b.chain.Lists[g.List].T[nearest], state.untimed[side] = point.T, false
	g.From, g.To = min(g.From, nearest), max(g.To, nearest+1)
	return true
}

// openDetail adds to bucket k's guess the detail for one of its edges, on the side of the line where the guess's pick is.
// It drops that edge's rivals that are surely on the same side.
func (b *batch) openDetail(p *Part, k, side int, l *line) bool {
	g, m := &b.guesses[k], &b.marks[k+side]
	kind, sign := slice.DetailKind(side)*slice.Ending, 1.0
	if l.offset(Point{g.PickT, g.PickV}) < 0 {
		kind, sign = kind|slice.Below, -1
	}
	d, found := p.detail(b.pageOf(m), m, kind)
	if !found || g.End-g.First+len(d.T) > vector.MaxBucket {
		return false
	}
	start := b.joined()
	addRivals := func(from, to int, opened bool) {
		t, v := b.points(g, from, to)
		for i := range t {
			since, offset := l.locate(Point{t[i], v[i]})
			if !opened || sign*offset*(1-2*epsilon) <= l.slop(math.Abs(since)*(1+epsilon)+1) {
				b.addPoint(Point{t[i], v[i]})
			}
		}
	}
	addRivals(g.First, g.From, side == 0)
	from := b.joined()
	t, v := b.points(g, g.From, g.To)
	b.merge(columns{t, v}, columns{d.T, d.V})
	to := b.joined()
	addRivals(g.To, g.End, side == 1)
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
