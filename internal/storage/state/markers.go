package state

import (
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// restoresMarkers reports whether the write at hand, which is of a restore, has stale markers, which are not counted as restored points.
// A restore puts those in parts of their own, so the first series tells.
func (s *State) restoresMarkers() bool {
	for _, st := range s.stretches {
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
