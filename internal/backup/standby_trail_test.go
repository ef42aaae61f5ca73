package backup

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

// trailOf has an event and its outcome for each second.
func trailOf(seconds ...int64) *registry.Table {
	table := new(registry.Table)
	for i, second := range seconds {
		event, _ := json.Marshal(access.Event{At: time.Unix(second, 0).UTC()})
		table.Set(registry.Item{Key: fmt.Sprint(second), Value: event, Version: uint64(i)})
		table.Set(registry.Item{Key: fmt.Sprint(second) + access.OutcomeKey, Value: []byte("done"), Version: uint64(i)})
	}
	return table
}

func TestATrailGetsAllEventsButThoseThatHaveMadeWay(t *testing.T) {
	own, source := trailOf(2, 4), trailOf(1, 2, 3, 4, 5)
	for limit, added := range map[int64]*registry.Table{source.Bytes(): trailOf(1, 3, 5), own.Bytes(): trailOf(3, 5)} {
		got := trailTowards(own, source.Items(), limit)
		if !slices.EqualFunc(got, added.Items(), func(c registry.Change, it registry.Item) bool { return c.Key == it.Key }) {
			t.Errorf("within %d bytes, it gets %+v", limit, got)
		}
	}
}
