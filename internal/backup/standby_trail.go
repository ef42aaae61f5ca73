package backup

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

// trailTowards adds the items that a trail lacks. One that comes before an item which it has may have made way there, and
// would push out a later one. So unless there is room, that is added only if it is newer than the next to go.
func trailTowards(own *registry.Table, items []registry.Item, limit int64) (changes []registry.Change) {
	var all, lacking registry.Table
	lastShared := -1
	for i, it := range items {
		if all.Set(it); len(own.Get(it.Key).Value) > 0 {
			lastShared = i
		} else {
			lacking.Set(it)
		}
	}
	var oldest time.Time
	if kept := own.Items(); own.Bytes()+lacking.Bytes() <= limit {
		lastShared = -1
	} else if i := slices.IndexFunc(kept, func(it registry.Item) bool { return !timeOfEvent(it).IsZero() }); i >= 0 {
		oldest = timeOfEvent(kept[i])
	}
	for i, it := range items {
		if len(lacking.Get(it.Key).Value) > 0 && (i > lastShared || timeOfEvent(all.Get(strings.TrimSuffix(it.Key, access.OutcomeKey))).After(oldest)) {
			changes = append(changes, registry.Change{Key: it.Key, Value: it.Value, IfNew: true})
		}
	}
	return changes
}

// timeOfEvent returns zero for any other item.
func timeOfEvent(it registry.Item) time.Time {
	var event access.Event
	_ = json.Unmarshal(it.Value, &event)
	return event.At
}
