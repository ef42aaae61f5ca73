package derive

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Spared is a Source with a few more points, which have expired. Their values hold like any other, but a Stream that has been
// told of it gives the result no points for them.
type Spared struct {
	Source Source
	Points []chart.Point // by time

	rest   cursor // only its block is used
	begun  bool
	passed int     // of the Points
	given  []int64 // the times of those among them at which the Source has no point itself
}

// Next implements Source.
func (s *Spared) Next() (t []int64, v []float64) {
	if !s.begun {
		s.rest.source, s.begun = s.Source, true
	}
	s.rest.load()
	n := len(s.rest.t)
	for _, p := range s.Points[s.passed:] {
		at, found := slices.BinarySearch(s.rest.t, p.T)
		if found {
			s.passed++
			continue
		}
		if n = at; at == 0 {
			s.passed, s.given = s.passed+1, append(s.given, p.T)
			return []int64{p.T}, []float64{p.V}
		}
		break
	}
	t, v = s.rest.t[:n], s.rest.v[:n]
	s.rest.pass(n)
	return t, v
}

// isAt reports whether it has given one of its Points for a time.
func (s *Spared) isAt(t int64) bool { return s != nil && slices.Contains(s.given, t) }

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
		for _, t := range c.spared.given {
			if place, found := slices.BinarySearch(rows, t); found && !s.hasPointAt(t) {
				places = append(places, place)
			}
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
