package batch

import (
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/series"
)

// AddMarker adds a stale marker of a field to the current line.
func (b *Builder) AddMarker(field NameID, t int64) {
	var buffer [64]byte
	b.Add(b.Name(append(append(buffer[:0], b.NameText(field)...), series.StaleMark...)), t, 0)
}

// HasMarkers reports whether any name is one of stale markers.
func (b *Builder) HasMarkers() bool {
	for id := range uint32(b.names.len()) {
		if series.IsStale(b.names.at(id)) {
			return true
		}
	}
	return false
}

// WithoutMarkers returns the outcome of a Part from the last Split as its sender hears it. A stale marker is no point, so it is
// no replay, and is not refused as too old. One that finds no room is still refused, since a value then holds for too long.
func (b *Builder) WithoutMarkers(part Part, outcome *Outcome) *Outcome {
	if outcome.Replays+len(outcome.TooOld) == 0 || !b.HasMarkers() {
		return outcome
	}
	indexes := b.Indexes(part)
	isMarker := func(ordinal uint32) bool {
		at := sort.Search(len(b.strips), func(i int) bool { return b.strips[i].end > indexes[ordinal] })
		return series.IsStale(b.NameText(b.strips[at].name))
	}
	heard, replayed := *outcome, outcome.Replayed
	heard.TooOld = slices.DeleteFunc(slices.Clone(outcome.TooOld), isMarker)
	if outcome.Replays == part.Points {
		replayed = Stretches{0, uint32(part.Points)}
	}
	if replayed.Len() == outcome.Replays {
		heard.Replayed = nil
		for ordinal := range replayed.All {
			if !isMarker(ordinal) {
				heard.Replayed.Add(ordinal)
			}
		}
		heard.Replays = heard.Replayed.Len()
	}
	return &heard
}
