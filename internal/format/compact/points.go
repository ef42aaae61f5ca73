package compact

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/cursor"
)

const (
	// blockLen is how many points share their columns' widths and their values' mode.
	blockLen = 256
	// densest is more points than a byte can hold: a block takes 7 bytes or more.
	densest = blockLen / 4
)

var blocks = sync.Pool{New: func() any { return new(block) }}

// Points is a run of points, encoded and known to be well formed. Its times count from an origin that it does not hold.
type Points []byte

// AppendPoints encodes points, in any order and with any bits.
func AppendPoints(dst []byte, origin int64, t []int64, v []float64) Points {
	return appendBlocks(appendCount(dst, len(t)), origin, t, v)
}

func appendBlocks(dst []byte, origin int64, t []int64, v []float64) []byte {
	b := blocks.Get().(*block)
	for len(t) > 0 {
		n := min(len(t), blockLen)
		dst = b.appendValues(appendColumn(dst, t[:n], origin), v[:n])
		origin, t, v = t[n-1], t[n:], v[n:]
	}
	blocks.Put(b)
	return dst
}

// CutPoints checks the points that data begins with, without decoding them.
func CutPoints(data []byte) (p Points, rest []byte, err error) {
	r := reader{Cursor: cursor.At(data)}
	p = r.points()
	return p, r.Rest, r.err()
}

func (r *reader) points() Points {
	all := r.Rest
	r.eachPart(func(left int) {
		for ; left > 0 && !r.Bad; left -= blockLen {
			r.column(nil, min(left, blockLen), 0)
			r.values(nil, min(left, blockLen))
		}
	})
	if r.Bad {
		return nil
	}
	size := len(all) - len(r.Rest)
	return all[:size:size]
}

// Len returns the number of points.
func (p Points) Len() int {
	n, _ := binary.Uvarint(p)
	return int(n)
}

// AppendTo decodes the points.
func (p Points) AppendTo(t []int64, v []float64, origin int64) ([]int64, []float64) {
	t, v, _, _ = CutColumns(slices.Grow(t, p.Len()), slices.Grow(v, p.Len()), origin, p)
	return t, v
}

// CutColumns is CutPoints and AppendTo in one pass. After an error, what it has appended is arbitrary.
func CutColumns(t []int64, v []float64, origin int64, data []byte) (_ []int64, _ []float64, rest []byte, err error) {
	b := blocks.Get().(*block)
	r := reader{Cursor: cursor.At(data), block: b}
	r.eachPart(func(left int) {
		t, v = slices.Grow(t, left), slices.Grow(v, left)
		for from := origin; left > 0 && !r.Bad; left -= blockLen {
			n := min(left, blockLen)
			r.column(b.integers[:], n, from)
			t, from = append(t, b.integers[:n]...), b.integers[n-1]
			r.values(v[len(v):len(v)+n], n)
			v = v[:len(v)+n]
		}
	})
	blocks.Put(b)
	return t, v, r.Rest, r.err()
}
