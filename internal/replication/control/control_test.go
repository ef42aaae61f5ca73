package control

import (
	"context"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

func threeNodes() *cluster.Topology {
	return placement.NewTopology(9, []cluster.Node{{Name: "a", Domain: "a"}, {Name: "b", Domain: "b"}, {Name: "c", Domain: "c"}}, 3, 60e9)
}

func restored(t *testing.T, snapshot []byte) *state {
	t.Helper()
	s := newState()
	if err := s.Restore(1, snapshot); err != nil {
		t.Fatal(err)
	}
	return s
}

func apply(s *state, c command) any { return s.Apply(2, 1, must(c.MarshalMsg(nil))) }

func TestCutNeverDecreasesAndIsNotChangedInPlace(t *testing.T) {
	s := restored(t, FirstSnapshot(threeNodes()))
	apply(s, command{Cover: []cluster.Position{{Group: 0, Index: 5}, {Group: 2, Index: 7}}})
	earlier := s.news(0, 0).Cut
	apply(s, command{Cover: []cluster.Position{{Group: 0, Index: 3}, {Group: 1, Index: 4}, {Group: 99, Index: 1}}})
	if got := restored(t, s.Snapshot()).cut; !slices.Equal(got, cluster.Cut{5, 4, 7}) || !slices.Equal(earlier, cluster.Cut{5, 0, 7}) {
		t.Errorf("got the cuts %v and then %v", earlier, got)
	}
}

func TestLabeledRisesUnlessTheNewEntriesAreQuiet(t *testing.T) {
	s := restored(t, FirstSnapshot(threeNodes()))
	for _, step := range []struct{ index, quiet, want uint64 }{
		{10, 3, 7},
		{20, 13, 7},
		{15, 0, 7},  // covered already
		{30, 10, 7}, // a restored replica knows only of the entries after 20, which is enough
		{40, 9, 31},
		{50, 0, 50},
	} {
		apply(s, command{Cover: []cluster.Position{{Group: 1, Index: step.index, Quiet: step.quiet}}})
		s = restored(t, s.Snapshot())
		if !slices.Equal(s.news(0, 0).Labeled, cluster.Cut{0, step.want, 0}) {
			t.Fatalf("after %+v, got %v", step, s.labeled)
		}
	}
}

func TestOnlyOneOfTwoRacingEditsWins(t *testing.T) {
	first := threeNodes()
	s := restored(t, FirstSnapshot(first))
	winner, loser := first.Next(), first.Next()
	Join(winner, cluster.Node{Name: "d"})
	Join(loser, cluster.Node{Name: "e"})
	won, lost := apply(s, command{Topology: winner.Encode()}), apply(s, command{Topology: loser.Encode()})
	if err, _ := lost.(error); won != nil || !errors.Is(err, errStaleEdit) || s.topology.Node(4).Name != "d" {
		t.Errorf("got %v, %v and %v", won, lost, s.topology.Nodes)
	}
}

func TestRecoveryKeepsTheGreaterOfEverything(t *testing.T) {
	newer := threeNodes().Next()
	Join(newer, cluster.Node{Name: "d"})
	s := restored(t, FirstSnapshot(threeNodes()))
	apply(s, command{Cover: []cluster.Position{{Group: 0, Index: 5}}})
	s.setRecovery(&Recovery{Topology: newer, Cut: cluster.Cut{4, 8, 0}, Lost: []cluster.NodeID{1, 2}})
	got := restored(t, s.Snapshot())
	if top := got.topology; !slices.Equal(got.cut, cluster.Cut{5, 8, 0}) || len(top.Nodes) != 4 || top.Version <= versionLeap ||
		top.Node(2).State != cluster.Removed || !slices.Equal(top.Control.Replicas, []cluster.NodeID{3, 4}) {
		t.Errorf("got %v and %+v", got.cut, top)
	}
}

func TestLateCallersShareTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		b := batcher[int, []int]{rt: sched.Real, run: func(_ context.Context, in []int) ([]int, error) { <-release; return in, nil }}
		got := make([][]int, 3)
		for i := range got {
			go func() { got[i], _ = b.do(t.Context(), i) }()
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		if want := [][]int{{0}, {1, 2}, {1, 2}}; !reflect.DeepEqual(got, want) {
			t.Errorf("got the rounds %v, want %v", got, want)
		}
	})
}

func TestRoundEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := 0
		b := batcher[int, int]{rt: sched.Real, run: func(ctx context.Context, _ []int) (int, error) {
			<-ctx.Done()
			ended++
			return 0, ctx.Err()
		}}
		var leave [3]context.CancelFunc
		for i := range leave {
			var ctx context.Context
			ctx, leave[i] = context.WithCancel(t.Context())
			go func() { _, _ = b.do(ctx, i) }()
			synctest.Wait()
		}
		for i, want := range []int{1, 1, 2} {
			leave[i]()
			synctest.Wait()
			if ended != want {
				t.Errorf("%d rounds have ended after caller %d left, want %d", ended, i, want)
			}
		}
	})
}

func TestReadNeedsAMajorityOfTheLatestVoters(t *testing.T) {
	old := &testimony{Applied: 5, Voters: []cluster.NodeID{1, 2, 3}, News: news{Cut: cluster.Cut{5}}}
	next := &testimony{Applied: 6, Voters: []cluster.NodeID{1, 2, 3}, News: news{Cut: cluster.Cut{6}}}
	moved := &testimony{Applied: 9, Voters: []cluster.NodeID{2, 4, 5}, News: news{Cut: cluster.Cut{9}}}
	for name, c := range map[string]struct {
		answers map[cluster.NodeID]*testimony
		want    *news
	}{
		"one of three":            {map[cluster.NodeID]*testimony{1: next}, nil},
		"the later of two":        {map[cluster.NodeID]*testimony{1: old, 3: next}, &next.News},
		"a learner":               {map[cluster.NodeID]*testimony{1: next, 4: next}, nil},
		"a former majority":       {map[cluster.NodeID]*testimony{1: old, 2: moved}, nil},
		"one that is catching up": {map[cluster.NodeID]*testimony{2: moved, 4: old}, &moved.News},
	} {
		if got := agreed(c.answers); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestMoveEndsOnlyWhenNoReplicaCouldUndoIt(t *testing.T) {
	g := cluster.Group{Replicas: []cluster.NodeID{1, 2, 4}, Leaving: []cluster.NodeID{3}}
	for name, c := range map[string]struct {
		change func(views []route.Replica)
		want   progress
	}{
		"done":               {func([]route.Replica) {}, settled},
		"no leader":          {func(v []route.Replica) { v[0].Leading = false }, leaderless},
		"the leaver leads":   {func(v []route.Replica) { v[0].Leading, v[3].Leading = false, true }, moving},
		"the leaver votes":   {func(v []route.Replica) { v[0].Voters = []cluster.NodeID{1, 2, 3, 4} }, moving},
		"newcomer is behind": {func(v []route.Replica) { v[2].CaughtUp = false }, moving},
		"old topology":       {func(v []route.Replica) { v[1].TopologyVersion = 4 }, moving},
	} {
		view := route.Replica{CaughtUp: true, Voters: []cluster.NodeID{4, 2, 1}, TopologyVersion: 5}
		views := []route.Replica{view, view, view, {}}
		views[0].Leading = true
		c.change(views)
		if judge(g, 5, g.Members(), views) != c.want {
			t.Errorf("%s: the verdict is not %d", name, c.want)
		}
	}
}

func TestTopologyFileNoticesEveryDamagedByte(t *testing.T) {
	fs, want := vfs.NewMem(), threeNodes()
	if err := SaveTopology(fs, "/t", 2, want); err != nil {
		t.Fatal(err)
	}
	if self, got, err := LoadTopology(fs, "/t"); err != nil || self != 2 || !slices.Equal(got.Nodes, want.Nodes) {
		t.Fatalf("got node %d, %+v and %v", self, got, err)
	}
	f, _ := fs.Open("/t")
	good, _ := io.ReadAll(f)
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, good[:i]} {
			if err := durable.WriteFile(fs, "/t", slices.Clone(bad)); err != nil {
				t.Fatal(err)
			}
			if _, _, err := LoadTopology(fs, "/t"); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at %d: got %v", i, err)
			}
		}
	}
}

func TestAnUnreadableCommandStopsTheReplica(t *testing.T) {
	for _, entry := range [][]byte{[]byte("junk"), must((&command{Topology: []byte("junk")}).MarshalMsg(nil))} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%q was skipped", entry)
				}
			}()
			newState().Apply(1, 1, entry)
		}()
	}
}
