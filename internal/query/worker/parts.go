package worker

import (
	"errors"

	"github.com/shardline/shardline/internal/storage/home"
)

// runsPerRead bounds the memory that a plan takes before it has a price. Nothing bounds the runs of a group's history.
const runsPerRead = 256 << 10

// groupViews are the series that a request has selected in a group.
type groupViews struct {
	// Reading has only their names if they are read in parts. Its KeptSealed is then known once all have been visited.
	*home.Reading

	sel  home.Selection
	read func(*home.Selection) (*home.Reading, error) // nil if the Reading is whole
	err  error                                        // why each ended early
}

// viewsInParts is for a selection that has too many runs for one read.
func viewsInParts(sel home.Selection, read func(*home.Selection) (*home.Reading, error)) (groupViews, error) {
	names := sel
	names.NamesOnly, names.MaxRuns, names.Arena = true, 0, nil
	reading, err := read(&names)
	return groupViews{Reading: reading, sel: sel, read: read}, err
}

func (g *groupViews) whole() bool { return g.read == nil }

// each yields the views by ID. One lasts only until the next is yielded.
func (g *groupViews) each(yield func(*home.View) bool) {
	for rest, size := g.Views, len(g.Views); len(rest) > 0; {
		size = min(size, len(rest))
		part, err := g.fill(rest[:size])
		if errors.Is(err, home.ErrTooManyRuns) {
			size = max(1, size/4)
			continue
		}
		if g.err = err; err != nil {
			return
		}
		for i := range part {
			if !yield(&part[i]) {
				return
			}
		}
		rest = rest[size:]
	}
}

// fill returns the whole views of some series. One alone may have any number of runs.
func (g *groupViews) fill(names []home.View) ([]home.View, error) {
	if g.whole() {
		return names, nil
	}
	sel := g.sel
	sel.Selectors, sel.Exact, sel.Layout = nil, nil, g.Layout
	for i := range names {
		sel.IDs = append(sel.IDs, names[i].ID)
	}
	if len(names) == 1 {
		sel.MaxRuns = 0
	}
	reading, err := g.read(&sel)
	if err != nil {
		return nil, err
	}
	g.KeptSealed = g.KeptSealed || reading.KeptSealed
	return reading.Views, nil
}
