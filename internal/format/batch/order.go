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
	heads   []uint32 // by rank
}

func (o *nameOrder) rankNames(names *dictionary) {
	o.heads = filled(o.heads, names.len())
	for i := range o.heads {
		o.heads[i] = uint32(i)
	}
	slices.SortFunc(o.heads, func(x, y uint32) int { return bytes.Compare(names.at(x), names.at(y)) })
	o.rank, o.present = filled(o.rank, names.len()), append(o.present[:0], make([]uint64, names.len()/64+1)...)
	for rank, name := range o.heads {
		o.rank[name] = uint32(rank)
	}
}

// orderColumns takes the first strips of a device's columns, whose names all differ.
func (b *Builder) orderColumns(heads []uint32) {
	if len(heads) < orderedColumns {
		return
	}
	o := &b.splitter.byName
	if len(o.rank) == 0 {
		o.rankNames(&b.names)
	}
	least := uint32(none)
	for _, p := range heads {
		rank := o.rank[b.strips[p].name.number()]
		o.heads[rank], least = p, min(least, rank)
		o.present[rank/64] |= 1 << (rank % 64)
	}
	for word := least / 64; len(heads) > 0; word++ {
		for left := o.present[word]; left != 0; left &= left - 1 {
			heads[0], heads = o.heads[64*int(word)+bits.TrailingZeros64(left)], heads[1:]
		}
		o.present[word] = 0
	}
}
