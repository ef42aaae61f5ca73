package home

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// All of a spared value is bounded by its series' cost, but for its text. That has room of its own beside the index, so expiry gets
// no new series refused. A value that finds none stays in its slice, where scans read it, and only its purge waits.

// textRoom is the bytes that a group has left for the text of spared values.
type textRoom struct {
	lasting int64
	passing int64 // for values that have been replaced, until the floor has passed
}

func (r *replica) sparedTextLimit() int64 { return max(r.indexLimit()/4, 16*spell.MaxBytes) }

func (r *replica) textRoom() textRoom {
	lasting, passing := r.state.SparedText()
	return textRoom{r.sparedTextLimit() - lasting, r.sparedTextLimit()/3 - passing}
}

// isWorthReading reports whether a series that has logged so much text is likely to find room for its next value.
func (room *textRoom) isWorthReading(name string, logged int64) (worth, isFull bool) {
	isFull = series.IsText(name) && logged == 0 && room.lasting < spell.MaxBytes
	return !isFull && (logged == 0 || room.passing > 0), isFull
}

// take makes room for a series' text to change its size. isFull says that waiting for the floor would not help.
func (room *textRoom) take(before, after int64) (took, isFull bool) {
	if isFull = after-before > max(room.lasting, 0); isFull || before > 0 && room.passing <= 0 {
		return false, isFull
	}
	room.lasting, room.passing = room.lasting-(after-before), room.passing-before
	return true, false
}

func errNoTextRoom(group cluster.GroupID) error {
	return cluster.Errorf(cluster.BadRequest, "the index of group %d has no room for more spared values of text: raise --memory or add nodes", group)
}

// checkRoomToBestow is for values that have no slice here to wait in. They may also take what the series have left.
func (r *replica) checkRoomToBestow(values []retention.Spared) error {
	hasText := slices.ContainsFunc(values, func(v retention.Spared) bool { return v.Value.Text != "" })
	if hasText && r.textRoom().lasting < 0 && r.checkRoomToAdopt() != nil {
		return errNoTextRoom(r.group)
	}
	return nil
}
