package consensus

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func TestAReplicaThatAReignStoppedStillVouches(t *testing.T) {
	stopped := report{Term: 3 + cluster.OverrideLeap, Last: raftlog.Position{Term: 3, Index: 9}, Members: raftlog.Members{Voters: []cluster.NodeID{1, 2, 3}}}
	if stopped.vouches(1) {
		t.Error("it vouches after an override, whose heir may be alone")
	}
	if stopped.Reigned = true; !stopped.vouches(1) {
		t.Error("it does not vouch after a reign, so the asker and the control group may wait for each other")
	}
}
