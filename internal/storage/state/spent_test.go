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
