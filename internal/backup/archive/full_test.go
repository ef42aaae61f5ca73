package archive

import "testing"

// Another writer has taken so much that no prune leaves room for a catalogue.
func TestPrunesGoOnInAStoreThatStaysFull(t *testing.T) {
	s := newShelf(t, 1, 1, 1, 1, 1)
	s.capacity = 1
	for _, policy := range []Policy{{Backup: s.backups[0].ID}, {Backup: s.backups[4].ID}, {Keep: 2}, {Backup: s.backups[2].ID}} {
		if plan := s.mustPrune(policy); len(plan.Dropped) != 1 || len(plan.Garbage) != 2 {
			t.Errorf("%+v gave %+v", policy, plan)
		}
	}
	s.wantOnly(3)
	s.capacity = 0
	s.check(s.backUp(1, 5))
	s.wantOnly(3, 5)
}
