package batch

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Halves is a Part divided among the groups that its devices have gone to.
type Halves struct {
	Parts    []Part
	ordinals [][]uint32 // that their points have in the whole
}

// Divide divides a Part by other homes than it was made with.
func Divide(whole Part, homes cluster.Homes) (Halves, error) {
	var (
		b Builder
		r Reader
	)
	for r.Reset(whole.Data); r.Next(); {
		b.AddTyped(series.Series{Name: string(r.Name), Device: string(r.Device)}, r.Type, r.T, r.V, 0)
	}
	b.strings.AddAll(r.Strings())
	h := Halves{Parts: b.SplitBy(homes)}
	for _, half := range h.Parts {
		h.ordinals = append(h.ordinals, b.Indexes(half))
	}
	return h, r.Err()
}

// Join returns the outcome of the whole, from those of the Parts.
func (h Halves) Join(outcomes []Outcome) (whole Outcome) {
	join := func(list func(*Outcome) []uint32) (joined []uint32) {
		for i := range h.Parts {
			for _, ordinal := range list(&outcomes[i]) {
				joined = append(joined, h.ordinals[i][ordinal])
			}
		}
		slices.Sort(joined)
		return joined
	}
	for i := range h.Parts {
		whole.Replays += outcomes[i].Replays
	}
	for _, ordinal := range join(func(o *Outcome) []uint32 { return slices.Collect(o.Replayed.All) }) {
		whole.Replayed.Add(ordinal)
	}
	whole.Conflicts = join(func(o *Outcome) []uint32 { return o.Conflicts })
	whole.TooOld = join(func(o *Outcome) []uint32 { return o.TooOld })
	whole.NoRoom = join(func(o *Outcome) []uint32 { return o.NoRoom })
	return whole
}
