package stitch

import "slices"

// stretch is a Job on a span of a series, which lies in the pieces from first on.
type stretch struct {
	job    Job
	first  int
	pieces []Piece
}

func strategyFor(s stretch) Strategy { return Strategy{Way: WayFor(len(s.pieces), 1, 1)} }

// clip returns the pieces' share of [first, last], which it appends to an empty list.
func clip(into, pieces []Piece, first, last int64) (s stretch) {
	s.pieces = into
	for i, p := range pieces {
		if p.Last < first {
			s.first = i + 1
		} else if p.First <= last {
			s.pieces = append(s.pieces, p.clip(first, last))
		}
	}
	return s
}

func (p Piece) clip(first, last int64) Piece {
	if first > p.First || last < p.Last {
		share := (float64(uint64(min(p.Last, last)-max(p.First, first))) + 1) / (float64(uint64(p.Last-p.First)) + 1)
		p.Excess = p.Count - int64(share*float64(p.Count-p.Excess))
		// A piece ends in a point unless it is cut there, so one that is cut at both ends may be empty.
		p.Holes = p.Holes || first > p.First && (!p.Exact || last < p.Last) || last < p.Last && !p.Exact
		p.First, p.Last, p.Exact = max(p.First, first), min(p.Last, last), false
	}
	return p
}

// skipAnchorCell leaves the points in the anchor's cell to the first piece, which passes over them.
func (s *Spec) skipAnchorCell(pieces []Piece, anchor int64) []Piece {
	if len(pieces) == 1 {
		return pieces
	}
	g := timeGrid(s)
	next := s.cellStart(g, g.cell(anchor)+1)
	pieces = slices.Clone(pieces)
	for i := 1; i < len(pieces) && pieces[i].First < next; i++ {
		if pieces[i].Last >= next {
			pieces[i] = pieces[i].clip(next, pieces[i].Last)
		} else {
			pieces[i].Count = 0
		}
	}
	return pieces
}

// ask adds the Job's steps, and reports whether there are any.
func (s *stretch) ask(r *Round) bool {
	from := len(r.Steps)
	s.job.Ask(r)
	for i := from; i < len(r.Steps); i++ {
		step := &r.Steps[i]
		step.For, step.Span = s.job, &s.pieces[step.Piece]
		step.Number, step.Piece = step.Piece, step.Piece+s.first
	}
	return len(r.Steps) > from
}

// surePicks returns how many points of the chart of a start of a series stay the same, whatever comes after it.
func (s *Spec) surePicks(t []int64) int {
	g, n := timeGrid(s), min(1, len(t))
	for n+1 < len(t) && g.cell(t[n+1]) < g.cell(t[len(t)-1]) {
		n++
	}
	return n
}
