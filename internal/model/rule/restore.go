package rule

import (
	"bytes"
	"encoding/json"

	"github.com/shardline/shardline/internal/model/registry"
)

// Restore returns the changes that bring a backup's rules into a table. Each takes its name unless a rule runs there.
// Those that stay and differ from the backup's are returned as kept.
func Restore(own *registry.Table, items []registry.Item) (changes []registry.Change, kept []Rule) {
	for _, it := range items {
		old := own.Get(it.Key)
		change := registry.Change{Key: it.Key, Value: it.Value, IfNew: true}
		_, isWanted := running(it)
		switch r, runs := running(old); {
		case !isWanted || old.Key == "":
		case runs && !bytes.Equal(old.Value, it.Value):
			kept = append(kept, r)
		case !runs:
			change.IfNew, change.Checked = false, true
			if len(old.Value) > 0 {
				change.Version = old.Version
			}
		}
		changes = append(changes, change)
	}
	return changes, kept
}

func running(it registry.Item) (r Rule, ok bool) {
	ok = json.Unmarshal(it.Value, &r) == nil && !r.Deleted
	return r, ok
}
