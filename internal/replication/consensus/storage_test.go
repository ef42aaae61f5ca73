package consensus

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func TestNoCheckpointOfAnOlderMembershipIsSent(t *testing.T) {
	s := &storage{host: new(Host)}
	s.state.Checkpoint.Members = raftlog.Members{Index: 1, Voters: []cluster.NodeID{1, 2, 3}}
	s.state.Members = raftlog.Members{Index: 9, Voters: []cluster.NodeID{1, 2}, Learners: []cluster.NodeID{3}}
	if _, err := s.Snapshot(); err == nil || !s.wantCheckpoint {
		t.Errorf("one that names a learner as a voter got %v, and that a new one is wanted is %t", err, s.wantCheckpoint)
	}
	s.state.Checkpoint.Members = s.state.Members
	if _, err := s.Snapshot(); err != nil {
		t.Errorf("a current one got %v", err)
	}
}
