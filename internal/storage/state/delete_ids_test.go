package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNoIDIsGrantedTwice(t *testing.T) {
	r, random, used := replayed{New(0), t}, rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for began := uint64(1); began < 2000; began++ {
		high, adopted := random.Uint64N(5000), []uint64{random.Uint64N(5000), random.Uint64N(5000)}
		held := r.do(&Claim{IDs: []DeleteID{{ID: WriteID{High: high}, Began: began}}, Keep: 3, Spend: true}, nil).Held
		r.want("only a new ID is granted", (held.Began == began) != used[high])
		r.do(&Claim{Keep: 3, Spend: true, Spent: adopted}, nil)
		used[high], used[adopted[0]], used[adopted[1]] = true, true, true
		if began%100 == 0 {
			before := r.IndexBytes()
			r.want("a snapshot has them", r.Restore(r.Applied, r.Snapshot()) == nil && r.IndexBytes() == before)
		}
	}
	r.do(&Claim{Spend: true}, nil)
	r.want("each is kept once", slices.Equal(r.SpentIDs(), slices.Sorted(maps.Keys(used))))
	r.want("they count in the index", r.IndexBytes() == New(0).IndexBytes()+int64(len(used))*spentBytes)
}

func TestAForgottenDeleteIsNotAppliedAgain(t *testing.T) {
	r := replayed{New(0), t}
	step := func(id uint64, from, next string) bool {
		return !r.do(&Delete{ID: WriteID{Low: id}, Began: id, Keep: 3, From: from, Next: next, Done: next == "", Checked: r.Applied}, nil).Stale
	}
	before, at := r.IndexBytes(), "a"
	r.want("a long delete and a short one begin", step(1, "", at) && step(2, "", ""))
	for id := uint64(3); id < 10; id, at = id+1, at+"a" {
		r.want("the long one outlasts others", step(id, "", "") && step(1, at, at+"a"))
	}
	_, lost := r.Deletion(WriteID{Low: 2}, 2)
	r.want("the short one is refused", lost && !step(2, "", ""))
	r.want("they take no room from series", len(r.deletions.order) == 3 && r.IndexBytes() == before)
}

func TestTheFirstClaimToAnIDHolds(t *testing.T) {
	r := replayed{New(0), t}
	claim := func(d DeleteID) DeleteID { return r.do(&Claim{IDs: []DeleteID{d}, Keep: 2}, nil).Held }
	first := claim(DeleteID{Digest: 1, Began: 5})
	r.want("another request changes nothing", claim(DeleteID{Digest: 2, Began: 6, Finished: 1}) == first)
	r.want("a repeat learns when it began", claim(DeleteID{Digest: 1, Began: 7}) == first && first.Began == 5)
	done := claim(DeleteID{Digest: 1, Finished: 1, Points: 9})
	r.want("the totals stay", done.Points == 9 && claim(DeleteID{Digest: 1, Finished: 1}) == done)
	r.want("earlier indexes read as they did", len(r.DeleteIDs(0)) == 0 && r.DeleteIDs(done.Finished - 1)[0] == first && r.DeleteIDs(done.Finished)[0] == done)
	claim(DeleteID{ID: WriteID{Low: 1}})
	claim(DeleteID{ID: WriteID{Low: 2}})
	r.want("the oldest goes", len(r.DeleteIDs(r.Applied)) == 2 && r.DeleteIDs(r.Applied)[0].ID.Low == 1)
}
