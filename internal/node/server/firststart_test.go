package server

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// A release that has no runs opens its log before it saves a topology, and may be killed in between.
func TestALogThatHoldsNothingNeedsNoOwner(t *testing.T) {
	topology := &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{{ID: 1, Name: "named", Addr: "h:1"}}}
	for _, voted := range []bool{false, true} {
		dir := t.TempDir()
		log, _, err := raftlog.Open(raftlog.Config{FS: vfs.Default, Dir: filepath.Join(dir, node.LogDir), SegmentBytes: 1 << 20, Rand: rand.Uint64})
		if err == nil && voted {
			err = log.Write([]raftlog.Update{{Group: 1, State: &raftlog.State{Term: 2, Vote: 1}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		var b belongings
		if err := errors.Join(log.Close(), b.read(dir)); err != nil {
			t.Fatal(err)
		}
		if id, err := b.member(topology, "named", "h:1"); voted && !errors.Is(err, errWrongDirectory) || !voted && (err != nil || id != 1) {
			t.Errorf("voted is %v: got %d and %v", voted, id, err)
		}
	}
}
