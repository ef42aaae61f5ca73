package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/registry"
)

//go:generate go tool msgp -file mirror_ids.go -o mirror_ids_gen.go -io=false -tests=false
//msgp:vartuple MirrorIDs

const kindMirrorIDs byte = 70

// MirrorIDs brings a standby's IDs of deletes nearer to those of the backup that it shows. Any other ID would stop a
// delete that the backup's points have not had, and so would the progress of the cluster's own deletes, which goes too.
type MirrorIDs struct {
	// The standby had this epoch while it showed the backup, and Ended says that no round was under way.
	Epoch   uint64
	Ended   bool
	Free    []WriteID // claims to drop
	Unspent []uint64  // spent IDs to drop, ascending
	Claim   Claim     // its IDs take the place of any claims to them
}

func (*MirrorIDs) kind() byte { return kindMirrorIDs }

func placeOfTurn(turn registry.Turn) uint64 {
	if turn.Ended {
		return 2*turn.Epoch + 1
	}
	return 2 * turn.Epoch
}

func (s *State) isOver(turn registry.Turn) bool {
	return placeOfTurn(turn) < s.MirroredTurn || !s.following() ||
		slices.ContainsFunc(s.restoring, func(r Restoring) bool { return r.Key == standbyKey && r.Epoch > turn.Epoch })
}

// enterTurn ends all earlier ones, unless it is over itself.
func (s *State) enterTurn(turn registry.Turn) bool {
	if s.isOver(turn) {
		return false
	}
	s.MirroredTurn = placeOfTurn(turn)
	return true
}

func (e *MirrorIDs) apply(s *State, _ []byte) *Result {
	if !s.enterTurn(registry.Turn{Epoch: e.Epoch, Ended: e.Ended}) {
		return &Result{Stale: true}
	}
	for len(s.deletions.order) > 0 {
		s.forgetOldestDelete()
	}
	ids := &s.deleteIDs
	for _, id := range e.Free {
		delete(ids.byID, id)
	}
	for _, d := range e.Claim.IDs {
		delete(ids.byID, d.ID)
	}
	ids.order = slices.DeleteFunc(ids.order, func(d *DeleteID) bool { return ids.byID[d.ID] == nil })
	s.unspend(e.Unspent)
	if len(e.Claim.IDs)+len(e.Claim.Spent) == 0 {
		return &Result{}
	}
	return e.Claim.apply(s, nil)
}

// PlanMirrorIDs returns the entries, less their epoch, that leave the group with just those claims and spent IDs.
// Additions come first, so an ID that is to stay is known after each entry.
func (s *State) PlanMirrorIDs(wanted Claim, perEntry int) (entries []MirrorIDs) {
	goal := New(s.group)
	goal.Applied = 1 // so that a claim can be finished
	wanted.Spent = slices.Clone(wanted.Spent)
	wanted.apply(goal, nil)

	s.mu.RLock()
	defer s.mu.RUnlock()
	own, want := &s.deleteIDs, &goal.deleteIDs
	var (
		claims []DeleteID
		free   []WriteID
		kept   = map[uint64]bool{}
	)
	for _, d := range want.order {
		held := own.byID[d.ID]
		if kept[d.ID.High] = true; held == nil && !own.isSpent(d.ID) || held != nil && held.asBackedUp() != d.asBackedUp() {
			claims = append(claims, *d)
		}
	}
	for _, d := range own.order {
		if want.byID[d.ID] == nil {
			free = append(free, d.ID)
		}
	}
	for some := range slices.Chunk(claims, perEntry) {
		entries = append(entries, MirrorIDs{Claim: Claim{IDs: some, Keep: len(own.order) + len(want.order), Spend: true}})
	}
	for some := range slices.Chunk(want.spentBeyond(own), perEntry) {
		entries = append(entries, MirrorIDs{Claim: Claim{Spent: some, Keep: len(own.order) + len(want.order), Spend: true}})
	}
	for some := range slices.Chunk(free, perEntry) {
		entries = append(entries, MirrorIDs{Free: some})
	}
	for some := range slices.Chunk(slices.DeleteFunc(own.spentBeyond(want), func(high uint64) bool { return kept[high] }), perEntry) {
		entries = append(entries, MirrorIDs{Unspent: some})
	}
	return entries
}

// asBackedUp leaves out the indexes of one cluster's log.
func (d DeleteID) asBackedUp() DeleteID {
	d.Claimed, d.Finished = 0, min(d.Finished, 1)
	return d
}
