package sample

import (
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// siftQuickly is a short cut for the usual case: buckets that lie in one run with the bucket after each, and that
// its sieve serves. own is the only share of the first. It returns how many picks it made, which is never all, and leaves in own the
// share of the bucket after those.
func (p *Part) siftQuickly(picks []Point, edges []int, anchor Point, own *share) int {
	src, group := own.source, p.groupAt(edges[0], 0)
	g := &p.groups[group]
	if len(g.sources) > 1 {
		return 0
	}
	var shares [2]share
	shares[0], shares[1].source = *own, src
	s, shift := &p.search, src.from-g.start
	for k := 0; ; k++ {
		now, next := &shares[k%2], &shares[1-k%2]
		if k+1 == len(picks) || !now.sifted || !p.endsIn(edges[k+2], group) {
			*own = *now
			return k
		}
		if next.start, next.end, next.from = now.end, edges[k+2], now.to; next.end >= 0 {
			next.end += shift
		}
		p.mark(&next.to, src, next.end)
		next.sifted = next.isServed()
		if next.sifted {
			o := slice.Offsets{OriginT: anchor.T, OriginV: anchor.V * vector.Scale}
			var loose [2]looseEnd
			next.addTo(&o, &loose)
			s.line = lineThrough(&o, &loose)
			if pick, ok := p.soleCandidate(now); ok {
				anchor, picks[k] = pick, pick
				continue
			}
		}
		p.sifting.own, p.sifting.next = append(p.sifting.own[:0], *now), append(p.sifting.next[:0], *next)
		anchor = p.pickSifted(anchor, ahead{i: edges[k+1], j: edges[k+2]})
		picks[k] = anchor
	}
}

// endsIn reports whether a bucket that starts in a group, and ends at an edge, lies in that group.
func (p *Part) endsIn(edge, group int) bool {
	if edge < 0 {
		return p.sifting.timed[^edge].group == group
	}
	return edge <= p.groups[group].end
}

// soleCandidate measures the candidates of all the blocks that a share touches. If one of them is proved to beat the
// others, and lies inside the share, it is the pick.
func (p *Part) soleCandidate(own *share) (pick Point, ok bool) {
	s, f := &p.search, p.farthest
	if own.to.Page > own.from.Page+1 || !own.serves(&s.line, s.line.doubt) {
		return Point{}, false
	}
	s.clearList()
	s.known, s.reach, s.floor, s.ceiling = fine, 0, 0, 0
	for index := own.from.Page; index <= own.to.Page; index++ {
		page := own.page(index)
		a, b := 0, len(page.T)
		if index == own.from.Page {
			a = own.from.First
		}
		if index == own.to.Page {
			b = own.to.End
		}
		if b-a > slice.MaxDetail {
			return Point{}, false
		}
		if a >= b {
			continue
		}
		t, v := page.T[a:b], page.V[a:b]
		if s.measure(f, t, v); f.First == f.Last && own.from.Page == own.to.Page {
			return Point{t[f.First], v[f.First]}, own.from.Next <= a+f.First && a+f.First < own.to.Next
		}
		s.take(f, t, v)
	}
	if len(s.list.t) > maxRoughList {
		return Point{}, false
	}
	if s.prune(); len(s.list.t) != 1 {
		return Point{}, false
	}
	pick = s.list.at(0)
	return pick, own.from.Until <= pick.T && pick.T < own.to.Until
}
