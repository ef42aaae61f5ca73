package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/registry"
)

func applyNext(s *State, e Entry) *Result {
	s.Applied++
	return e.apply(s, nil)
}

func TestAStandbyEndsWithJustItsBackupsIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someIDs := func(began uint64) Claim {
		c := Claim{Keep: 100, Spend: true}
		for high := range uint64(20) {
			switch random.IntN(3) {
			case 0:
				c.IDs = append(c.IDs, DeleteID{ID: WriteID{High: high}, Digest: random.Uint64N(2), Finished: random.Uint64N(2), Began: began})
			case 1:
				c.Spent = append(c.Spent, high)
			}
		}
		return c
	}
	knows := func(s *State, high uint64) bool {
		return s.deleteIDs.byID[WriteID{High: high}] != nil || s.deleteIDs.isSpent(WriteID{High: high})
	}
	for round := range uint64(100) {
		s, source, own, wanted := New(0), New(0), someIDs(round%2), someIDs(0)
		applyNext(s, &own)
		applyNext(s, new(StandbyFence(1, true)))
		plan := s.PlanMirrorIDs(wanted, 3)
		applyNext(source, &wanted)
		var shared []uint64
		for high := range uint64(20) {
			if knows(s, high) && knows(source, high) {
				shared = append(shared, high)
			}
		}
		for _, entry := range plan {
			entry.Epoch = 1
			if applyNext(s, &entry); slices.ContainsFunc(shared, func(high uint64) bool { return !knows(s, high) }) {
				t.Fatalf("%+v has freed an ID that must stay", entry)
			}
		}
		for high := range uint64(20) {
			got, want := s.deleteIDs.byID[WriteID{High: high}], source.deleteIDs.byID[WriteID{High: high}]
			if knows(s, high) != knows(source, high) || got != nil && (want == nil || got.asBackedUp() != want.asBackedUp()) {
				t.Fatalf("round %d, ID %d: got %+v, want %+v", round, high, got, want)
			}
		}
		if again := s.PlanMirrorIDs(wanted, 3); again != nil {
			t.Fatalf("a second plan has %+v", again)
		}
	}
}

func TestLateIDsOfAnEarlierBackupAreStale(t *testing.T) {
	s := New(0)
	for _, step := range []struct {
		what  string
		entry Entry
		stale bool
	}{
		{"a round begins", new(StandbyFence(2, true)), false},
		{"IDs from before it", &MirrorIDs{Epoch: 1, Ended: true}, true},
		{"IDs that are sent during it", &MirrorIDs{Epoch: 2}, false},
		{"those of its own backup", &MirrorIDs{Epoch: 2, Ended: true}, false},
		{"a late copy", &MirrorIDs{Epoch: 2}, true},
		{"tokens of an earlier backup", &Put{registry.Put{Mirrors: &registry.Turn{Epoch: 1, Ended: true}}}, true},
		{"those of this one", &Put{registry.Put{Mirrors: &registry.Turn{Epoch: 2, Ended: true}}}, false},
		{"a promotion", new(StandbyFence(3, false)), false},
		{"IDs after it", &MirrorIDs{Epoch: 3, Ended: true}, true},
	} {
		if got := applyNext(s, step.entry).Stale; got != step.stale {
			t.Errorf("%s: stale is %v", step.what, got)
		}
	}
}
