package state

import "testing"

func TestARestoredReplicaWaivesNoRepeatsCondition(t *testing.T) {
	before, after := New(0), New(0)
	before.Applied, before.LastDelete = 9, 7
	if err := after.Restore(9, before.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for from, want := range map[uint64]bool{7: false, 8: true} {
		if _, got := after.Unreplaced(from); got != want {
			t.Errorf("from %d: got %v", from, got)
		}
	}
}
