package batch

import (
	"bytes"
	"math/bits"
	"slices"
)

// orderedColumns is how many a device needs for a Part to have them in the order of their names. The leader can then log
// them as a row, which does not say in what order they came.
const orderedColumns = 8

// nameOrder sorts columns in linear time, by the ranks of the Builder's names.
type nameOrder struct {
	rank    []uint32 // by the number of a name; empty until one is needed
	present []uint64 // a bit for each rank
	sorted  []NameID // by rank
}

func (o *nameOrder) rankNames(names *dictionary) {
	o.sorted = resized(o.sorted, names.len())
	for i := range o.sorted {
		o.sorted[i] = NameID(i << 1)
	}
	slices.SortFunc(o.sorted, func(x, y NameID) int { return bytes.Compare(names.at(x.number()), names.at(y.number())) })
	o.rank, o.present = resized(o.rank, names.len()), append(o.present[:0], make([]uint64, names.len()/64+1)...)
	for rank, name := range o.sorted {
		o.rank[name.number()] = uint32(rank)
	}
}

// sort takes those of a device's columns, which all differ.
func (o *nameOrder) sort(ids []NameID, names *dictionary) {
	if len(ids) < orderedColumns {
		return
	}
	if len(o.rank) == 0 {
		o.rankNames(names)
	}
	least := uint32(none)
	for _, name := range ids {
		rank := o.rank[name.number()]
		o.sorted[rank], least = name, min(least, rank)
		o.present[rank/64] |= 1 << (rank % 64)
	}
	for word := least / 64; len(ids) > 0; word++ {
		for left := o.present[word]; left != 0; left &= left - 1 {
			ids[0], ids = o.sorted[64*int(word)+bits.TrailingZeros64(left)], ids[1:]
		}
		o.present[word] = 0
	}
}
