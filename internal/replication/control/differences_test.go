package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

func manyNodes(count int) *cluster.Topology {
	nodes := make([]cluster.Node, count)
	for i := range nodes {
		host := fmt.Sprintf("10.0.%d.%d", i/250, i%250)
		nodes[i] = cluster.Node{Name: fmt.Sprint("node-", i), Addr: host + ":8401", HTTP: host + ":8400", Domain: fmt.Sprint("rack-", i%50)}
	}
	return placement.NewTopology(9, nodes, placement.DefaultGroups(count), 60e9)
}

// follower is a Client with no network.
type follower struct {
	Client

	calls, bytes int // of its last poll
}

func newFollower(t *cluster.Topology) *follower {
	f := &follower{Client: Client{changed: make(chan struct{})}}
	f.topology.Store(t)
	return f
}

// poll wants the follower to come to the whole state.
func (f *follower) poll(t *testing.T, s *state) {
	t.Helper()
	f.calls, f.bytes = 0, 0
	n, err := f.catchUp(func(version, clock uint64) (*news, error) {
		n, sent := new(news), must(s.news(version, clock).MarshalMsg(nil))
		f.calls, f.bytes = f.calls+1, f.bytes+len(sent)
		return n, decode(sent, n)
	})
	if err != nil || f.learnPacked(n.Topology) != nil {
		t.Fatal(err)
	}
	f.cut, f.labeled = n.Cut, n.Labeled
	if !slices.Equal(f.cut, s.cut) || !slices.Equal(f.labeled, s.labeled) || !bytes.Equal(f.Topology().Encode(), s.encoded) {
		t.Fatalf("it came to %v, %v and version %d, want %v, %v and %d", f.cut, f.labeled, f.Topology().Version, s.cut, s.labeled, s.topology.Version)
	}
}

func edit(s *state, change func(*cluster.Topology)) {
	next := s.topology.Next()
	change(next)
	apply(s, command{Topology: next.Encode()})
}

func TestDifferencesLeadToTheWholeState(t *testing.T) {
	random, first := rand.New(rand.NewPCG(1, 1)), manyNodes(40)
	s := restored(t, FirstSnapshot(first))
	followers := []*follower{newFollower(first), newFollower(first), newFollower(first), newFollower(first)}
	for range 2000 {
		group := cluster.GroupID(random.IntN(len(s.cut)))
		at := cluster.Position{Group: group, Index: s.cut[group] + 1 + random.Uint64N(1<<random.IntN(26))}
		at.Quiet = random.Uint64N(at.Index)
		switch random.IntN(100) {
		case 0:
			s = restored(t, s.Snapshot())
		case 1:
			at.Split = &cluster.Split{Parent: group, Child: cluster.GroupID(len(s.cut)), Index: at.Index}
		case 2, 3, 4, 5:
			edit(s, func(next *cluster.Topology) { next.Nodes[random.IntN(40)].State ^= cluster.Dead })
		}
		apply(s, command{Cover: []cluster.Position{at}})
		for i, f := range followers {
			if random.IntN(1<<(3*i)) == 0 {
				if f.poll(t, s); f.calls != 1 {
					t.Fatalf("it took %d calls", f.calls)
				}
			}
		}
	}
}

// Each history has a cut with the same clock, or a topology with the same version.
func TestDifferencesFromAnotherHistoryAreNotApplied(t *testing.T) {
	for name, fork := range map[string]func(s *state, branch int){
		"cut": func(s *state, branch int) {
			apply(s, command{Cover: []cluster.Position{{Group: cluster.GroupID(branch), Index: 5}}})
		},
		"topology": func(s *state, branch int) {
			edit(s, func(next *cluster.Topology) { next.Nodes[10+10*branch].State = cluster.Draining })
		},
	} {
		first := manyNodes(40)
		lost, heir, f := restored(t, FirstSnapshot(first)), restored(t, FirstSnapshot(first)), newFollower(first)
		fork(lost, 0)
		fork(heir, 1)
		f.poll(t, lost)
		edit(heir, func(next *cluster.Topology) { next.HoldVersion = true })
		if f.poll(t, heir); f.calls != 2 {
			t.Errorf("another %s took %d calls", name, f.calls)
		}
	}
}

func TestNewsOfAThousandNodesGrowsWithWhatChanged(t *testing.T) {
	first := manyNodes(1000)
	s, f := restored(t, FirstSnapshot(first)), newFollower(first)
	move := func(groups int) {
		for g := range cluster.GroupID(groups) {
			apply(s, command{Cover: []cluster.Position{{Group: g, Index: s.cut[g] + 1e6, Quiet: 1e6 - 1e5*(1-min(s.cut[g], 1))}}})
		}
	}
	move(len(s.cut))
	f.poll(t, s)
	for _, step := range []struct {
		name   string
		change func()
		most   int
	}{
		{"nothing", func() {}, 30},
		{"ten groups", func() { move(10) }, 80},
		{"all groups", func() { move(len(s.cut)) }, 4200},
		{"a node", func() { edit(s, func(next *cluster.Topology) { next.Nodes[500].State = cluster.Dead }) }, 300},
	} {
		step.change()
		whole := len(must(s.news(f.Topology().Version, 0).MarshalMsg(nil)))
		f.poll(t, s)
		t.Logf("%s: %d bytes, and %d whole", step.name, f.bytes, whole)
		if f.bytes > step.most {
			t.Errorf("a change of %s took %d bytes, want at most %d", step.name, f.bytes, step.most)
		}
	}
}

func FuzzMoves(f *testing.F) {
	base := cutState{cluster.Cut{5, 4}, cluster.Cut{1, 4}}
	var log moveLog
	log.note(base)
	log.note(cutState{cluster.Cut{5, 9, 9}, cluster.Cut{1, 4, 9}})
	f.Add(log.since(base.cut.Clock()))
	f.Fuzz(func(t *testing.T, moves []byte) {
		if got, err := base.moved(moves); err == nil && len(got.cut) != len(got.labeled) || !slices.Equal(base.cut, cluster.Cut{5, 4}) {
			t.Fatalf("%v came to %v", base, got)
		}
	})
}
