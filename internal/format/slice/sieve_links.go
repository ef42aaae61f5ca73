package slice

import (
	"math"
	"slices"
)

// LinkKind says what a sieve knows of the points between a candidate and the next.
type LinkKind uint8

const (
	// NoLink says nothing of them.
	NoLink LinkKind = iota
	// EvenLink says that they lie on the line between the two, evenly spaced in time. They have the same bits as the
	// two, or else all are whole numbers below MaxLinkedValue.
	EvenLink
	// LevelLink says that they have the same bits as the two, at times that only the leaves tell.
	LevelLink
)

const (
	// MaxLinkedValue bounds the magnitudes along a link that is not level, so that none of its arithmetic rounds.
	MaxLinkedValue = 1 << 52

	flagLinks = 1 << 15 // in a page's count of candidates
)

// MayLink reports whether the run's file has a format that allows links and arcs.
func (r *Run) MayLink() bool { return r.file.version >= Version4 }

// Link is two neighbouring candidates, and the straight stretch of points between them.
type Link struct {
	First, Last   int // their indexes in the run
	FirstT, LastT int64
	V             float64 // of the first
	Rise          float64 // from each point to the next; only a link with points inside is sure to have it exactly
	Step          int64   // likewise in time, or zero for a LevelLink
}

// Time returns the time of the run's point i, which is in an even link.
func (l *Link) Time(i int) int64 { return l.FirstT + int64(i-l.First)*l.Step }

// Value returns the value of the run's point i, which is in the link and is not its last.
func (l *Link) Value(i int) float64 {
	if l.Rise == 0 || i == l.First {
		return l.V
	}
	return l.V + float64(l.Rise*float64(i-l.First))
}

// Meets reports whether the link's line is known to pass through a point, whose time is below MaxSievedTime in magnitude.
func (l *Link) Meets(t int64, v float64) bool {
	if l.Rise == 0 {
		return v == l.V
	}
	if l.Step == 0 || l.Last-l.First < 2 || (t-l.FirstT)%l.Step != 0 {
		return false
	}
	rise := float64(l.Rise * float64((t-l.FirstT)/l.Step))
	return math.Abs(rise) < MaxLinkedValue && l.V+rise == v
}

// HasLinks reports whether any candidate may have a link.
func (p *SievePage) HasLinks() bool { return len(p.links) > 0 }

// InLink reports whether the points on both sides of a mark belong to one link, which begins at candidate m.Next-1.
func (p *SievePage) InLink(m *Mark) bool {
	return m.Next > 0 && m.Next < len(p.links) && p.links[m.Next-1] != int32(NoLink)
}

// Link sets l to the link from candidate k to the next.
func (p *SievePage) Link(l *Link, k int) {
	l.First, l.Last, l.FirstT, l.LastT = p.indexOf(k), p.indexOf(k+1), p.T[k], p.T[k+1]
	l.V, l.Rise, l.Step = p.V[k], 0, p.step
	steps := max(l.Last-l.First, 1)
	if p.V[k+1] != l.V {
		l.Rise = (p.V[k+1] - l.V) / float64(steps)
	}
	if p.step == 0 && p.links[k] == int32(EvenLink) {
		l.Step = (l.LastT - l.FirstT) / int64(steps)
	}
}

// Implied is what a link tells of the points on both sides of a mark: the last before it, and the first after.
type Implied struct {
	Known [2]Knowledge
	T     [2]int64
	V     [2]float64
}

// Knowledge is what a link tells of one point.
type Knowledge uint8

const (
	// NotImplied is for a point that is not inside a link.
	NotImplied Knowledge = iota
	// Timed is for one that is known.
	Timed
	// Untimed is for one of which only the value is known. The time is that of a stand-in on the other side of the mark.
	Untimed
)

// Imply sets e for a mark that is InLink.
func (p *SievePage) Imply(e *Implied, m *Mark) {
	t, v := (*[2]int64)(p.T[m.Next-1:]), (*[2]float64)(p.V[m.Next-1:])
	e.V = [2]float64{v[0], v[0]}
	switch {
	case p.step == 0 && p.links[m.Next-1] == int32(LevelLink):
		e.T[1], e.T[0] = p.Around(m)
		e.Known = [2]Knowledge{Untimed, Untimed}
		return
	case p.step != 0 && v[0] == v[1]:
		e.T[1] = p.start + int64(m.Rank-p.first)*p.step
		e.T[0] = e.T[1] - p.step
	default:
		var l Link
		p.Link(&l, m.Next-1)
		e.T, e.V = [2]int64{l.Time(m.Rank - 1), l.Time(m.Rank)}, [2]float64{l.Value(m.Rank - 1), l.Value(m.Rank)}
	}
	e.Known = [2]Knowledge{}
	if e.T[0] > t[0] {
		e.Known[0] = Timed
	}
	if e.T[1] < t[1] {
		e.Known[1] = Timed
	}
}

// indexOf returns the index in the run of candidate k.
func (p *SievePage) indexOf(k int) int {
	if p.step != 0 { // the quotient is a whole number of at most 2^20, so a few roundings do no harm
		return p.first + int(float64(float64(p.T[k]-p.start)*p.pace)+0.5)
	}
	return p.unevenIndexOf(k)
}

func (p *SievePage) unevenIndexOf(k int) int {
	b := p.blockBefore(p.T[k] + 1)
	i, j := p.Covers(b)
	return i + guessPlace(p.T[k]-p.firsts[b], paceOf(j-i, p.firsts[b], p.firsts[b+1])) + int(p.places.at(k))
}

// isLinked reports whether there are links from each of the candidates [a, b). A link from the last candidate says
// that it is the page's last point. If a is -1, the first candidate must be the page's first point.
func (p *SievePage) isLinked(a, b int) bool {
	if len(p.links) == 0 || a < 0 && p.T[0] != p.start {
		return false
	}
	return !slices.Contains(p.links[max(a, 0):b], int32(NoLink))
}

// LinksAfter reports whether links hold all the points of a mark's block that are after it.
func (p *SievePage) LinksAfter(m *Mark) bool { return p.isLinked(m.Next-1, m.End) }

// LinksBefore is LinksAfter for the points before the mark.
func (p *SievePage) LinksBefore(m *Mark) bool { return p.isLinked(m.First-1, m.Next) }

// LinksBetween returns the first and last candidates of a chain of links that holds all the page's points between two
// marks, if there is one. A mark of another page stands for this one's start or end.
func (p *SievePage) LinksBetween(from, to *Mark) (first, last int, ok bool) {
	a, b := p.enclosing(from, to)
	return max(a, 0), min(b, len(p.T)-1), b > max(a, 0) && p.isLinked(a, b)
}

// enclosing returns the last candidate before one mark, or -1, and the first after another, or their number.
func (p *SievePage) enclosing(from, to *Mark) (a, b int) {
	a, b = -1, len(p.T)
	if from.Page == p.index {
		a = from.Next - 1
	}
	if to.Page == p.index {
		b = to.Next
	}
	return a, b
}

// IsOnLine reports whether links show that all the page's points between two marks lie on the line of a link.
func (p *SievePage) IsOnLine(l *Link, from, to *Mark) bool {
	first, last := p.enclosing(from, to)
	for k := min(last, len(p.T)-1); k >= max(first, 0); k-- {
		if !l.Meets(p.T[k], p.V[k]) {
			return false
		}
	}
	return last > max(first, 0) && p.isLinked(first, last)
}

// EndOfLevels follows the page's level links from a mark on: those of about least points or more, across gaps of up to
// about gap. It returns the index in the run after the last.
func (p *SievePage) EndOfLevels(m *Mark, least, gap int) int {
	each := (p.next - p.start) / int64(p.n)
	shortest, longestGap, last := each*int64(min(least, p.n)), each*int64(min(gap, p.n)), m.Next-1
	for k := last; k+1 < len(p.links) && p.T[k]-p.T[last] <= longestGap; k++ {
		if p.links[k] == int32(LevelLink) && p.T[k+1]-p.T[k] >= shortest {
			last = k + 1
		}
	}
	return p.indexOf(last) + 1
}

// End returns the index in the run after the page's last point.
func (p *SievePage) End() int { return p.first + p.n }

// Around returns two times in a mark's link. The first is earlier than the point after the mark, and the second is
// later than the point before it.
func (p *SievePage) Around(m *Mark) (before, after int64) {
	before, after = p.firstOf(m.Block), p.next
	if m.Block+1 < p.blocks {
		after = p.firstOf(m.Block + 1)
	}
	if m.Timed {
		before, after = m.Time-1, m.Time
	}
	return max(before, p.T[m.Next-1]), min(after, p.T[m.Next])
}

// rankInLink gives a timed mark its exact rank, if it is in an even link.
func (p *SievePage) rankInLink(m *Mark) {
	if !p.InLink(m) || p.links[m.Next-1] != int32(EvenLink) {
		return
	}
	var l Link
	p.Link(&l, m.Next-1)
	m.Rank, m.Doubt = l.First+int((m.Time-1-l.FirstT)/max(l.Step, 1))+1, 0
}
