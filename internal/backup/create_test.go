package backup

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestNoCutFromBeforeARestoreEndedIsBackedUp(t *testing.T) {
	now, reads := &cluster.Topology{Restore: cluster.Restore{Backup: "b", Unfinished: true}}, uint64(0)
	cut, topology, err := cutWithItsRestore(func() *cluster.Topology { return now }, func() (cluster.Cut, error) {
		reads++
		now = &cluster.Topology{Restore: cluster.Restore{Backup: "b"}} // just after the cut was read
		return cluster.Cut{reads}, nil
	})
	if err != nil || cut[0] == 1 && !topology.Restore.Unfinished {
		t.Errorf("the cut %v passes for a whole one; error %v", cut, err)
	}
}
