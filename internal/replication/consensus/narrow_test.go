package consensus

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestANarrowLinkIsUsedWhileAnotherPeerFails(t *testing.T) {
	const narrow, other = 1, 2
	var ps peers
	both := []cluster.NodeID{narrow, other}
	ps.watch(both, both, 0)
	ps.setNarrow(narrow, true)
	for _, otherFails := range []bool{false, true, false} {
		ps.hear(other, pulse{Deaf: otherFails}, 0)
		ps.judge(0, 0, 0, true)
		if ps.silent(narrow) == otherFails {
			t.Errorf("the other's failing is %t, and so is this one's silence", otherFails)
		}
	}
}
