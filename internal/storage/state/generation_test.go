package state

import (
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

func TestAGroupAnswersOnlyForGenerationsThatItKnows(t *testing.T) {
	r := replayed{New(0), t}
	answers := func(index uint64, want ...uint64) bool {
		return slices.Equal(want, slices.DeleteFunc([]uint64{1, 3, 5, 7}, func(generation uint64) bool {
			_, _, err := r.Read(index, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64, Generation: generation})
			return err != nil
		}))
	}
	restore := func(index uint64) { r.want("the state is read back", r.Restore(index, r.Snapshot()) == nil) }
	r.do(&Settle{Ended: 4, Homes: allIn(0, 3)}, nil)
	r.write(Writer{}, 1)
	before := r.Applied
	r.want("a whole log answers for later generations, and no earlier one", answers(before, 3, 5, 7))

	restore(before + cluster.OverrideLeap)
	r.want("an heir for no later one, even at an index that it has lost", answers(r.Applied, 3) && answers(before+1, 3))
	r.do(&Settle{Ended: 4, Homes: allIn(0, 3), InStep: before}, nil)
	r.want("what was read before the override says nothing", answers(r.Applied, 3) && r.MayHaveGap())
	r.do(&Halt{Round: zeroToOne, Try: 1}, nil)
	r.want("it knows the round that it takes part in", answers(r.Applied, 3, 5))

	r.do(&Settle{Ended: 6, Homes: zeroToOne.After, InStep: r.Applied}, nil)
	restore(r.Applied)
	r.want("settling mends only the indexes from then on", answers(r.Applied, 5, 7) && answers(before+1, 3) && !r.MayHaveGap())
}
