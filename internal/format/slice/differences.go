package slice

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// The bits of a calculated signal are nearly a polynomial, so a leaf may store their differences of some order. The
// first few numbers, and those where the exponent changes, are large, and are listed apart.
const (
	formDifferences = 0x41 // the first byte of such a column
	maxOrder        = 7

	// The order is chosen from three stretches of this length.
	trialLen = maxOrder + 5
	// An order must save so many bits a number more than the one below, to pay for its pass when decoding.
	leastOrderGain = 2
	// A difference is listed if it has so many bits more than the trial found.
	listedBits = 6
)

// differences is a fitted column of that form.
type differences struct {
	order  int
	listed []byte // an index and a varint each
	count  int    // of those
	rest   column
	x      []int64
}

func widthOf(x int64) int { return bits.Len64(vector.Zigzag(x)) }

// bestOrder returns the order whose differences are narrowest in a usual stretch of x, and their width. If those of
// the order below fit 32 bits it returns that, as a stepwise column takes the last difference at no cost. Zero means
// that there is nothing to gain.
func bestOrder(x []int64) (order, width int) {
	if len(x) < 4*trialLen {
		return 0, 0
	}
	var stretches [3][trialLen]int64
	for k := range stretches {
		copy(stretches[k][:], x[(len(x)-trialLen)*k/2:])
	}
	width, below := 64+leastOrderGain, 0
	for ; order < maxOrder; order++ {
		var widths [3]int
		for k := range stretches {
			s := &stretches[k]
			for i := range trialLen - 1 - order {
				s[i] = s[i+1] - s[i]
			}
			widths[k] = max(widthOf(s[0]), widthOf(s[1]), widthOf(s[2]), widthOf(s[3]), widthOf(s[4]))
		}
		usual := max(min(widths[0], widths[1]), min(max(widths[0], widths[1]), widths[2]))
		if usual > width-leastOrderGain {
			break
		}
		width, below = usual, width
	}
	switch {
	case order < 2:
		return 0, 0
	case below+listedBits <= 32:
		return order - 1, below
	}
	return order, width
}

// fit reports whether differences of higher order look likely to suit up to LeafLen numbers.
func (d *differences) fit(x []int64) bool {
	order, width := bestOrder(x)
	if order == 0 {
		return false
	}
	d.x = append(d.x[:0], x...)
	x = d.x
	for pass := range order {
		before := x[pass]
		for i := pass + 1; i < len(x); i++ {
			x[i], before = x[i]-before, x[i]
		}
	}
	d.order, d.listed, d.count = order, d.listed[:0], 0
	limit := width + listedBits
	if width <= 32 { // groups have widths of their own
		limit = min(2*limit, 32)
	}
	first := slices.IndexFunc(x[order:], func(y int64) bool { return widthOf(y) <= limit })
	if first < 0 {
		return false
	}
	usual := x[order+first]
	for i, y := range x {
		if i < order || widthOf(y) > limit {
			d.listed, d.count = binary.AppendVarint(append(d.listed, byte(i)), y), d.count+1
			x[i] = usual // any neighbour keeps the column narrow
		}
		usual = x[i]
	}
	d.rest.fit(x, anyForm)
	return true
}

func (d *differences) bytes() int { return 4 + len(d.listed) + d.rest.bytes() }

func (d *differences) append(b []byte) []byte {
	return append(d.rest.append(append(b, formDifferences, byte(d.order), byte(d.count))), d.listed...)
}

// differences decodes a column of that form. dst needs capacity as for vector.Unpack.
func (c *cursor) differences(dst []int64) bool {
	head := c.take(3)
	if head == nil {
		return false
	}
	order, count := int(head[1]), int(head[2])
	if order > min(maxOrder, len(dst)) || !c.column(dst, 0) {
		return false
	}
	for range count {
		if c.at >= c.end {
			return false
		}
		i := int(c.b[c.at])
		y, size := binary.Varint(c.b[c.at+1 : c.end])
		if size <= 0 || i >= len(dst) {
			return false
		}
		dst[i], c.at = y, c.at+1+size
	}
	// Number j is the first difference of order j. Bring them all to the last order, as if zeros came before the leaf.
	for j := 1; j < order; j++ {
		for i := j; i > 0; i-- {
			dst[i] -= dst[i-1]
		}
	}
	vector.AccumulateTimes(dst, order)
	return true
}
