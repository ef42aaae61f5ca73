package derive

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Spared is a Source with one more point, which has expired. Its value holds like any other, but a Stream that has been
// told of it gives the result no point for it.
type Spared struct {
	Source Source
	Point  chart.Point

	rest     cursor // only its block is used
	begun    bool
	given    bool
	replaced bool // the Source has a point at that time itself
}

// Next implements Source.
func (s *Spared) Next() (t []int64, v []float64) {
	if !s.begun {
		s.rest.source, s.begun = s.Source, true
	}
	s.rest.load()
	n := len(s.rest.t)
	if !s.given {
		at, found := slices.BinarySearch(s.rest.t, s.Point.T)
		switch {
		case found:
			s.given, s.replaced = true, true
		case at == 0:
			s.given = true
			return []int64{s.Point.T}, []float64{s.Point.V}
		default:
			n = at
		}
	}
	t, v = s.rest.t[:n], s.rest.v[:n]
	s.rest.pass(n)
	return t, v
}

// isAt reports whether it has given its point for a time.
func (s *Spared) isAt(t int64) bool { return s != nil && s.given && !s.replaced && s.Point.T == t }

// Hide follows Reset. It says that an input's source is a Spared, or reads one.
func (s *Stream) Hide(input int, spared *Spared) { s.cursors[input].spared = spared }

// hiddenRows returns the places of the rows at which the driving inputs have spared points, and no others. It must come before
// the cursors pass those.
func (s *Stream) hiddenRows(rows []int64) (places []int) {
	for i := range s.cursors {
		c := &s.cursors[i]
		if c.spared == nil || !c.drives {
			continue
		}
		t := c.spared.Point.T
		if place, found := slices.BinarySearch(rows, t); found && !s.hasPointAt(t) {
			places = append(places, place)
		}
	}
	return places
}

func (s *Stream) hasPointAt(t int64) bool {
	return slices.ContainsFunc(s.cursors, func(c cursor) bool {
		at, found := slices.BinarySearch(c.t, t)
		return c.drives && found && isPoint(c.v[at]) && !c.spared.isAt(t)
	})
}
