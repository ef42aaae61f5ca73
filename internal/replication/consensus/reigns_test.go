package consensus

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func TestWhichPositionsALogHolds(t *testing.T) {
	s := &storage{base: raftlog.Position{Term: 1, Index: 10}}
	for i, term := range []uint64{1, 2, 2, 4} {
		s.entries = append(s.entries, raftlog.Entry{Position: raftlog.Position{Term: term, Index: uint64(11 + i)}})
	}
	s.state.Commit = s.entries[0].Position
	for at, want := range map[cluster.Position]bool{
		{Index: 5, Term: 1}: true, {Index: 11}: true, {Index: 13, Term: 2}: true, {Index: 12, Term: 4}: true,
		{Index: 12}: false, {Index: 13, Term: 3}: false, {Index: 14, Term: 2}: false, {Index: 15, Term: 4}: false,
	} {
		if s.holds(at) != want {
			t.Errorf("entry %d, by term %d: want %v", at.Index, at.Term, want)
		}
	}
	if removed := (&storage{state: s.state}); removed.holds(cluster.Position{Index: 5, Term: 1}) {
		t.Error("a replica without data holds what it remembers as committed")
	}
}

func TestAnEmptyVoterDoesWithoutTheLayoutOnlyBesideVotersAtWork(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		other := report{Silent: restarted, Last: raftlog.Position{Term: 1, Index: 5}, Members: raftlog.Members{Index: 1, Voters: []cluster.NodeID{1, 2}}}
		q := inquiry{self: 1, reports: map[cluster.NodeID]report{2: other}}
		if q.enough([]cluster.NodeID{1, 2, 3}) == restarted {
			t.Errorf("the other voter has restarted: %v; its word is enough: %[1]v", restarted)
		}
	}
}
