package liveness

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestANarrowLinkIsUsedWhileAnotherPeerFails(t *testing.T) {
	const narrow, other = 1, 2
	var ps Pulses
	both := []cluster.NodeID{narrow, other}
	ps.Watch(both, both, 0)
	ps.setNarrow(narrow, true)
	for _, otherFails := range []bool{false, true, false} {
		ps.Hear(other, Pulse{Deaf: otherFails}, 0)
		ps.Judge(0, 0, 0, true)
		if ps.Silent(narrow) == otherFails {
			t.Errorf("the other's failing is %t, and so is this one's silence", otherFails)
		}
	}
}
