package chart

import (
	"errors"

	"github.com/shardline/shardline/internal/model/series"
)

// ErrChanged ends a Replacement that has left some devices alone, because of its UnchangedSince.
var ErrChanged = errors.New("some series may have changed since the snapshot, and were left alone: read them again")

// RenameReason begins the reason that every release's `admin rename` gives for its erasures.
const RenameReason = "renamed, the first to "

// Replacement puts new points in place of stored ones, all at once for each device.
type Replacement struct {
	// Next returns more points, which last until the next call, or io.EOF. Those of a series must ascend, from row to row too.
	// The name of a series of text has its mark.
	Next func() (row *Line, as series.Type, err error)
	// Range, if not nil, is replaced in each series that a row names, even if that has no points. Otherwise each series
	// is replaced from its first new point to its last.
	Range *Range
	// UnchangedSince, if not empty, is a snapshot. Points that were stored after it are then never lost, nor deleted ones brought back: see ErrChanged.
	UnchangedSince string
	Baton          uint64 // its number, if the replacement is part of the step that has it
	SamePoints     bool   // they are those of that snapshot, so spared values and lost spans stay as they are
	Renames        bool   // it erases the originals in a step of `admin rename`
	DryRun         bool
	// ID, if not empty, is the same in each try. A group that remembers one which took effect does nothing.
	ID string
	// Repeat says that UnchangedSince is only there to keep it from taking effect twice.
	Repeat bool
	// Reserve, if set, is called before the replacement holds so many bytes in all.
	Reserve func(bytes int64) error
	// Left, if set, reports whether the sender has gone, which withdraws the replacement.
	Left func() bool
	// Record, if set, is called before any point is erased. Its result is told how that ended.
	Record func(*Scope) (end func(error))
}

// Replaced is the outcome of a Replacement.
type Replaced struct {
	Series int64 `json:"series"`
	Points int64 `json:"points"`  // that were sent
	TooOld int64 `json:"too_old"` // of those, the ones that had expired
	// Only a dry run counts what would go.
	OldSeries int64 `json:"old_series,omitempty"`
	OldPoints int64 `json:"old_points,omitempty"`
	OldSpared int64 `json:"old_spared,omitempty"`
}
