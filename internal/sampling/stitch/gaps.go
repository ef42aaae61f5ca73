package stitch

import "github.com/shardline/shardline/internal/model/chart"

// Gaps is the Job of finding the long gaps between a series' raw points.
//
// Each piece may first send an equal share of Spec.MaxGaps. One that has more sends only their number,
// and is asked again if the series' total allows it.
type Gaps struct {
	spec   *Spec
	pieces []gapPiece
	rounds int
}

type gapPiece struct {
	work  int
	found int
	ends  Points // the first and last point, if any
	gaps  Points
}

// NewGaps returns the Job of finding a series' gaps.
func NewGaps(spec *Spec, pieces []Piece) *Gaps {
	g := &Gaps{spec: spec, pieces: make([]gapPiece, len(pieces))}
	for i, p := range pieces {
		g.pieces[i].work = rawWork(p.Count) / 256
	}
	return g
}

// Ask implements Job.
func (g *Gaps) Ask(r *Round) {
	g.rounds++
	if g.rounds > 2 || g.rounds == 2 && g.inner() > g.spec.MaxGaps {
		return
	}
	for i, p := range g.pieces {
		if g.rounds == 1 {
			r.add(i, p.work, 0, appendInts(r.begin(opGaps), g.spec.MaxGaps/len(g.pieces)))
		} else if p.gaps.Len() < 2*p.found {
			r.add(i, p.work, 2*p.found, appendInts(r.begin(opGaps), p.found))
		}
	}
}

// Accept implements Job.
func (g *Gaps) Accept(piece int, answer []byte) error {
	p, r := &g.pieces[piece], read(answer)
	p.found = r.int()
	p.ends = r.points(r.int())
	p.gaps = r.points(r.int())
	return r.end()
}

func (g *Gaps) inner() (n int) {
	for _, p := range g.pieces {
		n += p.found
	}
	return n
}

// Gaps implements GapFinder.
func (g *Gaps) Gaps() ([]chart.Gap, bool) {
	if g.inner() > g.spec.MaxGaps {
		return nil, false
	}
	var gaps []chart.Gap
	add := func(before Points, i int, after Points, j int) {
		a, b := before.at(i), after.at(j)
		gaps = append(gaps, chart.Gap{BeforeT: a.T, AfterT: b.T, BeforeV: a.V, AfterV: b.V})
	}
	var previous Points
	for _, p := range g.pieces {
		if p.ends.Len() < 2 {
			continue
		}
		if previous != nil && uint64(p.ends.Time(0)-previous.Time(1)) > uint64(g.spec.GapNanos) {
			add(previous, 1, p.ends, 0)
		}
		for i := 1; i < p.gaps.Len(); i += 2 {
			add(p.gaps, i-1, p.gaps, i)
		}
		previous = p.ends
	}
	return gaps, len(gaps) <= g.spec.MaxGaps
}

// GapsInPicks reports whether a chart's own picks show all its gaps. On the grid, a gap of over a step lies between the last
// point of a column and the first of another, and m4 picks both.
func (s *Spec) GapsInPicks() bool {
	return s.Method == chart.M4 && s.Step != 0 && s.GapNanos > 0 && uint64(s.GapNanos) >= s.Step
}

// GapsBetween returns the gaps of a chart that has GapsInPicks.
func (s *Spec) GapsBetween(t []int64, v []float64) (gaps []chart.Gap) {
	for i := 1; i < len(t); i++ {
		if uint64(t[i]-t[i-1]) > uint64(s.GapNanos) {
			gaps = append(gaps, chart.Gap{BeforeT: t[i-1], AfterT: t[i], BeforeV: v[i-1], AfterV: v[i]})
		}
	}
	return gaps
}
