package state

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAnIndexFromBeforeARestartOfTheGroupHasNoTerm(t *testing.T) {
	s := New(0)
	s.Apply(7, 2, nil)
	before := s.Position(7)
	s.Apply(8+cluster.OverrideLeap, 3+cluster.OverrideLeap, nil)
	if after := s.Position(7); before.Term != 2 || after.Term != 0 {
		t.Errorf("the terms are %d and then %d, want 2 and 0", before.Term, after.Term)
	}
}
