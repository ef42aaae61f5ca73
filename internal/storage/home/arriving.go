package home

import (
	"sync/atomic"

	"github.com/shardline/shardline/internal/storage/state"
)

// arriving counts the series that parts on their way to the log may define. Without it, each of several parts would
// be judged to have room, and the last would be refused although merges could make more.
type arriving struct{ series atomic.Int64 }

// expect counts a part's new series until release is called, and notes in room whether one of them may find no room.
func (a *arriving) expect(s *state.State, part []byte, lookups *state.Lookups, room *roomFound) {
	if lookups.AllKnown() {
		return
	}
	// A series counts twice, as it also adds to what its device holds.
	room.expected = int64(lookups.Columns)
	if 2*(int(a.series.Add(room.expected))+s.SeriesCount()) < room.maxSeries {
		return
	}
	a.release(room.expected)
	fresh, ahead := s.NewSeries(part)
	room.expected = int64(fresh)
	others := int(a.series.Add(room.expected)) - fresh
	room.noSeries = fresh > 0 && s.SeriesCount()+2*others+ahead >= room.maxSeries
}

func (a *arriving) release(expected int64) {
	if expected > 0 {
		a.series.Add(-expected)
	}
}
