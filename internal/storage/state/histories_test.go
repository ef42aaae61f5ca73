package state

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestHistoriesAgreeWithAMapAndTheirCopiesStay(t *testing.T) {
	var (
		rng           = rand.New(rand.NewPCG(1, 1))
		h, frozen     histories[int]
		want, earlier = map[uint32][]int{}, map[uint32][]int{}
	)
	for step := range 5000 {
		switch id := rng.Uint32N(3)<<shardBits + rng.Uint32N(4); rng.IntN(8) {
		case 0:
			frozen, earlier = h.freeze(), maps.Clone(want)
		case 1:
			h.thin(func(_ uint32, list []int) []int { return list[1:] })
			for id, list := range want {
				want[id] = list[min(1, len(list)-1):]
			}
		case 2, 3, 4:
			h.set(id, nil)
			delete(want, id)
		default:
			h.set(id, append(h.of(id), step))
			want[id] = append(slices.Clip(want[id]), step)
		}
		if got := maps.Collect(h.all); !reflect.DeepEqual(got, want) || h.empty() != (len(want) == 0) || !reflect.DeepEqual(maps.Collect(frozen.all), earlier) {
			t.Fatalf("step %d leaves %v, want %v, or has changed the copy", step, got, want)
		}
	}
}
