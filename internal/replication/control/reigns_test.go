package control

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestTheCutKeepsTermsAndTakesNoneFromBeforeAReign(t *testing.T) {
	s, next := restored(t, FirstSnapshot(threeNodes())), threeNodes().Next()
	confirmed := cluster.Position{Group: 1, Index: 5, Term: 3}
	apply(s, command{Cover: []cluster.Position{confirmed}})
	next.SetReign(cluster.Reign{Group: 1, Term: cluster.OverrideLeap})
	apply(s, command{Topology: next.Encode()})
	apply(s, command{Cover: []cluster.Position{{Group: 1, Index: 6, Term: 4}}})
	if got, err := restored(t, s.Snapshot()).position(1); err != nil || *got != confirmed {
		t.Errorf("got %+v and %v, want %+v", got, err, confirmed)
	}
}

func TestTheCutHasNoTermsUntilTheVersionRises(t *testing.T) {
	older := threeNodes()
	older.ClusterVersion = cluster.Version4
	s := restored(t, FirstSnapshot(older))
	apply(s, command{Cover: []cluster.Position{{Index: 5, Term: 3}}})
	if got, err := s.position(0); err != nil || got.Term != 0 {
		t.Errorf("got %+v and %v; an older replica's audit would differ", got, err)
	}
}

func TestOneOfTwoClaimsWins(t *testing.T) {
	const leap = cluster.OverrideLeap
	top := threeNodes()
	first := claim{cluster.Reign{Term: leap, Heir: 1}, 0, 2}
	for i, c := range []struct {
		claim claim
		wins  bool
	}{
		{first, true},
		{first, true}, // it is sent again
		{claim{cluster.Reign{Term: leap, Heir: 3}, 0, 2}, false},
		{claim{cluster.Reign{Term: leap + 7, Heir: 3}, 0, 2}, false},
		{claim{cluster.Reign{Term: 2 * leap, Heir: 3}, leap, 4}, false}, // its partner is no member
		{claim{cluster.Reign{Term: 2 * leap, Heir: 3}, leap, 2}, true},
		{first, false},
	} {
		if err := c.claim.apply(top); (err == nil) != c.wins || (top.Reign(0) == c.claim.Reign) != c.wins {
			t.Errorf("claim %d got %v, and left %+v", i, err, top.Reigns)
		}
	}
}
