package batch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func halve(whole Part) (Halves, error) { return Divide(whole, cluster.ByHash(2*whole.Modulus)) }

// Each value is its point's index in the request, so outcomes can be made from values and traced back.
func TestHalvesHaveTheOutcomeOfTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	judge := func(part Part) (o Outcome) {
		var r Reader
		for r.Reset(part.Data); r.Next(); {
			if home := cluster.HomeOf(string(r.Device), part.Modulus); home != part.Group {
				t.Fatalf("a part for group %d has a device of %d", part.Group, home)
			}
			for i, v := range r.V {
				if list := []*[]uint32{&o.Conflicts, &o.TooOld, &o.NoRoom, nil}[int(v)%4]; list != nil {
					*list = append(*list, r.Ordinal+uint32(i))
				} else {
					o.Replays++
				}
			}
		}
		return o
	}
	for range 200 {
		var b Builder
		for i := range 1 + random.IntN(300) {
			b.AddColumn(fmt.Sprint("d", random.IntN(12)), fmt.Sprint("f", random.IntN(3)), []int64{random.Int64N(8)}, []float64{float64(i)}, i)
		}
		for _, whole := range b.Split(1 + random.IntN(3)) {
			h, err := halve(whole)
			if err != nil {
				t.Fatal(err)
			}
			var outcomes []Outcome
			for _, half := range h.Parts {
				outcomes = append(outcomes, judge(half))
			}
			got, want := h.Join(outcomes), judge(whole)
			if got.Replays != want.Replays || !slices.Equal(got.Conflicts, want.Conflicts) ||
				!slices.Equal(got.TooOld, want.TooOld) || !slices.Equal(got.NoRoom, want.NoRoom) {
				t.Fatalf("the halves give %v, want %v", got, want)
			}
		}
	}
}
