package liveness

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestANodeIsUnfitOnlyIfTwoPeersComplainWhileItHasCoresToSpare(t *testing.T) {
	const cores = 4
	for name, second := range map[string]struct {
		from    cluster.NodeID
		at, cpu time.Duration
		unfit   bool
	}{
		"another peer":   {2, time.Second, time.Second, true},
		"the same peer":  {1, time.Second, 0, false},
		"much later":     {2, 2 * complaintLife, 0, false},
		"in an overload": {2, time.Second, 3 * time.Second, false},
	} {
		var c complaints
		if c.add(1, time.Millisecond, 0, cores) || c.add(second.from, second.at, second.cpu, cores) != second.unfit {
			t.Errorf("%s: want unfit to be false and then %t", name, second.unfit)
		}
	}
}
