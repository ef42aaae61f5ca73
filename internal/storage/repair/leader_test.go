package repair

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestLastCopyOfANewFileIsNotLackingAtOnce(t *testing.T) {
	var l Lacking
	old, coming, damaged := cluster.FileID{Job: 1}, cluster.FileID{Job: 2}, cluster.FileID{Job: 2, Seq: 1}
	l.Built(2, 0)
	l.Report(3, []cluster.FileRef{{ID: old}, {ID: coming}, {ID: damaged}}, manifest.Listing{Damaged: []cluster.FileID{damaged}}, time.Second)
	if got := l.Files(time.Second); len(got) != 2 || got[coming] != nil {
		t.Errorf("at first, %v are lacking", got)
	}
	if got := l.Files(lastCopyTime); len(got) != 3 {
		t.Errorf("later, %v are lacking", got)
	}
}
