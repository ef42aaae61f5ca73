package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestNoStandInForTwoShortHoldersHasTwoWindowsInARow(t *testing.T) {
	var members []cluster.Node
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		members = append(members, cluster.Node{Name: name, Addr: name, Domain: name})
	}
	layout := NewLayout(NewPlacedTopology(1, members, 16, time.Hour, ""))
	usual := layout.Holders.Of(0, 0)
	h := layout.Around(Shortage{usual[0]: 1, usual[1]: 1}).Holders
	var broken error
	for _, node := range h.Of(0, 0) {
		if slices.Contains(h.Of(0, cluster.SpanStep), node) {
			broken = fmt.Errorf("node %d holds windows 0 and 4", node)
		}
	}
	knownbug.Expect(t, "stand_in_for_two_holds_whole_series", broken, "node [1-6] holds windows 0 and 4")
}
