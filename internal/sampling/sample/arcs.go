package sample

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// gatherArcs shortlists from the leaves of those of a share's blocks whose arcs reach far enough from the line.
// docs/internals/sieve.md has the proof.
func (p *Part) gatherArcs(own *share) {
	s := &p.search
	floor := s.floor
	for index := own.from.Page; index <= own.to.Page; index++ {
		floor = p.setAsideArcs(own, index, floor)
	}
	p.openClosed(0)
	s.prune()
}

// setAsideArcs sets aside the share's blocks in one page that may reach a floor on the pick's distance. It returns a better floor.
func (p *Part) setAsideArcs(own *share, index int, floor float64) float64 {
	l, page := &p.search.line, own.page(index)
	first, last := page.BlocksBetween(&own.from, &own.to)
	_, base := page.Origin()
	reach := l.reachOf(page.KnotTime(first), page.KnotTime(last+1))
	margin := l.slop(reach) + 2*epsilon*(math.Abs(base-l.V)+page.Highest()+math.Abs(l.Slope)*reach)
	if p.sifting.knots == nil {
		p.sifting.knots = new([slice.PageBlocks + 1]float64)
	}
	knots := p.sifting.knots[:last-first+2]
	page.Knots(knots, first, &l.Line)
	if inner := knots[1 : len(knots)-1]; len(inner) > 0 { // these are at points of the bucket
		low, farthest := vector.Extremes(inner)
		if -inner[low] > inner[farthest] {
			farthest = low
		}
		_, miss := page.Arc(first + 1 + farthest)
		floor = max(floor, math.Abs(inner[farthest])-miss-margin)
	}
	near := floor - page.Widest() - margin
	for k, to := range knots[1:] {
		if from := knots[k]; from < near && -from < near && to < near && -to < near {
			continue
		}
		bend, miss := page.Arc(first + k)
		if bound := arcReach(knots[k], to, bend) + miss + margin; bound >= floor {
			p.setAsideBlock(own, page, first+k, bound)
		}
	}
	return floor
}

// arcReach returns the greatest distance from zero of a parabola with the given ends, whose middle is bend above their mean.
func arcReach(from, to, bend float64) float64 {
	reach, rise := math.Abs(from), to-from
	if math.Abs(to) > reach {
		reach = math.Abs(to)
	}
	if math.Abs(rise) < 4*math.Abs(bend) { // it turns between them
		return max(reach, math.Abs((from+to)/2+bend+rise*(rise/bend)/16))
	}
	return reach
}

func (p *Part) setAsideBlock(own *share, page *slice.SievePage, b int, bound float64) {
	i, j := page.Covers(b)
	if i < own.from.Rank+own.from.Doubt {
		i = max(i, p.indexOf(own, own.start))
	}
	if j > own.to.Rank-own.to.Doubt {
		j = min(j, p.indexOf(own, own.end))
	}
	if i < j {
		p.search.closed = append(p.search.closed, closedNode{span: span{own.source, i, j}, level: 1, bound: bound})
	}
}
