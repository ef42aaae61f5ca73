package raftlog

import (
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// cutBeforeCheckpoint returns a log that has lost its end, with the record of its only checkpoint, which is at index 9.
func cutBeforeCheckpoint(t *testing.T, laterVoters ...cluster.NodeID) Config {
	cfg, alone := testConfig(), Members{Voters: []cluster.NodeID{1}}
	l, _ := open(t, cfg)
	first, second := Checkpoint{Position{1, 1}, alone}, Checkpoint{Position{2, 9}, Members{Voters: laterVoters}}
	check(t, l.WriteCheckpoint(5, first, []byte("first")))
	check(t, l.Write([]Update{{Group: 5, Entries: []Entry{entry(1, 2, 30)}, State: &State{Term: 1, Commit: Position{1, 2}, Members: alone, Checkpoint: first}}}))
	kept := must(readFile(cfg.FS, l.segmentPath(1)))[:l.valid]
	check(t, l.WriteCheckpoint(5, second, []byte("second")))
	check(t, l.Write([]Update{{Group: 5, State: &State{Term: 2, Commit: second.Position, Members: alone, Checkpoint: second}}}))
	l.RemoveCheckpoint(5, 1)
	check(t, l.Close())
	check(t, durable.WriteFile(cfg.FS, l.segmentPath(1), kept))
	if _, _, err := Open(cfg); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the cut log opened with %v", err)
	}
	check(t, cfg.FS.Remove(l.syncMarkPath()))
	return cfg
}

func TestASoleVoterGoesOnFromTheCheckpointThatItsCutLogLacks(t *testing.T) {
	cfg := cutBeforeCheckpoint(t, 1)
	for next := uint64(10); next < 13; next++ {
		l, groups := open(t, cfg)
		g := groups[5]
		data, err := l.ReadCheckpoint(5, g.State.Checkpoint.Position.Index)
		if string(data) != "second" || g.State.Term != 2 || g.State.Commit != (Position{2, 9}) || len(g.Entries) != int(next-10) {
			t.Fatalf("it opened with %+v and the checkpoint %q: %v", g, data, err)
		}
		check(t, l.Write([]Update{{Group: 5, Entries: []Entry{entry(2, next, 30)}}}))
		check(t, l.Close())
	}
}

func TestACheckpointThatMayBeTheOnlyOneIsKept(t *testing.T) {
	l, groups := open(t, cutBeforeCheckpoint(t, 1, 2, 3))
	if _, err := l.ReadCheckpoint(5, 9); err != nil || groups[5].State.Checkpoint.Position.Index != 1 {
		t.Errorf("it opened with %+v, and the newer checkpoint gave %v", groups[5], err)
	}
}
