package control

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/model/cluster"
)

// The difference between two cuts, with their label indexes, is:
//
//	XXH64 of the later u64 | its groups uvarint | for each group that moved: gap<<1|labeled uvarint, index uvarint, [label index uvarint]
//
// Committed cuts form a chain, in which cluster.Cut.Clock names each. An override can fork that, which the hash shows.

var errOtherBase = errors.New("the difference is from another state than this node's")

// cutState is a cut with its label indexes. Neither is changed in place.
type cutState struct{ cut, labeled cluster.Cut }

func (c cutState) hash() uint64 {
	var (
		digest xxhash.Digest
		chunk  [1024]byte
	)
	digest.Reset()
	b := chunk[:0]
	for g, index := range c.cut {
		if b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, index), c.labeled[g]); len(b) == len(chunk) || g == len(c.cut)-1 {
			_, _ = digest.Write(b) // it cannot fail
			b = b[:0]
		}
	}
	return digest.Sum64()
}

// moveLog remembers when each group last moved. It is not replicated.
type moveLog struct {
	cutState

	clock, sum         uint64
	movedBy, labeledBy []uint64 // for each group, the clock of a cut that had its latest change
}

// note takes the present state. It need not be told of each one.
func (l *moveLog) note(now cutState) {
	clock := now.cut.Clock()
	if clock == l.clock {
		return
	}
	for g := range now.cut {
		if g >= len(l.cut) {
			l.movedBy, l.labeledBy = append(l.movedBy, clock), append(l.labeledBy, clock)
		} else if now.labeled[g] != l.labeled[g] {
			l.movedBy[g], l.labeledBy[g] = clock, clock
		} else if now.cut[g] != l.cut[g] {
			l.movedBy[g] = clock
		}
	}
	l.cutState, l.clock, l.sum = now, clock, now.hash()
}

// since returns the difference from the cut that had a clock.
func (l *moveLog) since(clock uint64) []byte {
	moves := binary.AppendUvarint(binary.LittleEndian.AppendUint64(make([]byte, 0, 256), l.sum), uint64(len(l.cut)))
	next := 0
	for g, index := range l.cut {
		if l.movedBy[g] <= clock {
			continue
		}
		if gap := uint64(g-next) << 1; l.labeledBy[g] <= clock {
			moves = binary.AppendUvarint(binary.AppendUvarint(moves, gap), index)
		} else {
			moves = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(moves, gap|1), index), l.labeled[g])
		}
		next = g + 1
	}
	return moves
}

// moved returns the state that a difference leads to.
func (c cutState) moved(moves []byte) (cutState, error) {
	in := cursor.At(moves)
	sum, groups := in.Uint64(), in.UpTo(uint64(cluster.ControlGroup))
	if len(in.Rest) > 0 || len(c.labeled) != len(c.cut) {
		from := c
		c = cutState{make(cluster.Cut, groups), make(cluster.Cut, groups)}
		copy(c.cut, from.cut)
		copy(c.labeled, from.labeled)
	}
	for g := uint64(0); len(in.Rest) > 0; g++ {
		gap := in.Uvarint()
		if g += gap >> 1; g >= groups {
			return cutState{}, errOtherBase
		}
		if c.cut[g] = in.Uvarint(); gap&1 != 0 {
			c.labeled[g] = in.Uvarint()
		}
	}
	if in.Bad || c.hash() != sum {
		return cutState{}, errOtherBase
	}
	return c, nil
}
