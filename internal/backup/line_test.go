package backup

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAClusterLeavesItsLineOnlyForACopysBackup(t *testing.T) {
	topology := &cluster.Topology{ClusterID: 7}
	name := archive.LineName(7, 0)
	all := []backups.Summary{{ID: "0000", Cluster: name}, {ID: "9999", Cluster: "8", Remembered: true}} // of an older release, and of a stranger
	for i := range 3 * rememberedBackups {
		id := fmt.Sprintf("%04d", 2*i+2)
		remember(topology, id, all, 5)
		all = append(all, backups.Summary{ID: id, Cluster: name, Remembered: true})
	}
	if topology.BackupLine != 0 || len(topology.OwnBackups) != rememberedBackups {
		t.Fatalf("line %d, with %d backups", topology.BackupLine, len(topology.OwnBackups))
	}
	all = append(all, backups.Summary{ID: "0301", Cluster: name, Remembered: true})
	for _, fresh := range []uint32{5, 9} {
		if remember(topology, "1000", all, fresh); topology.BackupLine != 5 {
			t.Errorf("line %d", topology.BackupLine)
		}
	}
}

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
