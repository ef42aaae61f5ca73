package state

import (
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// restoresMarkers reports whether an applied write of a restore has stale markers, which are not counted as restored points.
// A restore puts those in parts of their own, so the first series tells.
func (s *State) restoresMarkers(w *Write, part []byte) bool {
	for st := range w.stretches(part) {
		var at cursor
		reader := batch.Scan(s.columnsOf(&st))
		defer reader.Close()
		if reader.Next() {
			r := at.find(&s.index, &reader.Column)
			return r != nil && series.IsStale(r.name)
		}
	}
	return false
}
