package slice

import (
	"github.com/shardline/shardline/internal/base/vector"
)

// A clock is times that a file stores once for several runs, in blocks of up to LeafLen. A leaf of such a run may name
// rows of the clock in place of its column of times.
const (
	formRows = 0x42 // the first byte of such a column

	// A leaf that needs more of these keeps its own times.
	maxSkips  = LeafLen / 4 // rows that it lacks
	maxExtras = LeafLen / 8 // times that the clock lacks
	extraSize = 9           // an index and a time

	// maxBlocks hold the rows of any leaf.
	maxBlocks = (2*LeafLen+maxSkips)/LeafLen + 1
)

// blockSeed is the same for all blocks, so that any part of a clock can be copied. A leaf checks its first time instead.
var blockSeed = unitID{level: clockKind}.seed(0)

// stretch is neighbouring rows of a clock.
type stretch struct {
	first        int64 // the leaf's first time
	offset, size int   // of the blocks, from the first that the run uses
	row          int   // the first that is used or skipped, in the first block
}

// namesStretch reports whether a column of times is a stretch, whose row is the one byte after the head.
func (h *columnHead) namesStretch() bool { return h[0] == formRows && h[2]>>4 == 0 }

func (h *columnHead) stretch() stretch {
	first, offset, size := h.line()
	return stretch{first, int(offset), int(size), int(h[h.size()])}
}

// rows says where the times of a leaf are.
type rows struct {
	stretch
	skips  []byte // for each row that is passed over, the index of the leaf's next point
	extras []byte // an index and a time for each point that has no row
}

// isStretch reports whether the times are neighbouring rows.
func (s *rows) isStretch() bool { return len(s.skips) == 0 && len(s.extras) == 0 }

func (s *rows) append(b []byte) []byte {
	if s.isStretch() {
		return append(appendHead(b, formRows, 0, s.first, int64(s.offset), int64(s.size)), byte(s.row))
	}
	b = appendHead(b, formRows, 1, s.first, int64(s.offset), int64(s.size))
	b = append(b, byte(s.row), byte(len(s.skips)), byte(len(s.extras)/extraSize))
	return append(append(b, s.skips...), s.extras...)
}

// rows reads a leaf's column of times if it has that form. Otherwise, or if it is damaged, the cursor stays where it is.
func (c *cursor) rows(s *rows) bool {
	head := (*columnHead)(c.b[c.at:])
	if head[0] != formRows {
		return false
	}
	at := c.at + head.size() + 1
	s.stretch = head.stretch()
	s.skips = s.skips[:0]
	s.extras = s.extras[:0]
	if !head.namesStretch() {
		skips, extras := at+2, at+2+int(c.b[at])
		if at = extras + int(c.b[at+1])*extraSize; at <= c.end {
			s.skips, s.extras = append(s.skips, c.b[skips:extras]...), append(s.extras, c.b[extras:at]...)
		}
	}
	if at > c.end {
		return false
	}
	c.at = at
	return true
}

// pick fills dst from the times of the blocks, and reports whether they fit the leaf.
func (s *rows) pick(dst, blocks []int64) bool {
	skips, extras, row := s.skips, s.extras, s.row
	for i := 0; i < len(dst); {
		end := len(dst)
		if len(skips) > 0 {
			end = min(end, int(skips[0]))
		}
		if len(extras) > 0 {
			end = min(end, int(extras[0]))
		}
		switch {
		case end < i || row+end-i > len(blocks):
			return false
		case end > i:
			row += copy(dst[i:end], blocks[row:])
			i = end
		case len(skips) > 0 && int(skips[0]) == i:
			row, skips = row+1, skips[1:]
		default:
			dst[i] = int64(le.Uint64(extras[1:]))
			i, extras = i+1, extras[extraSize:]
		}
	}
	return dst[0] == s.first
}

// appendBlock appends a block of n times, whose column is given.
func appendBlock(b []byte, n int, column []byte) []byte {
	return appendChecksum(append(append(b, byte(n-1)), column...), len(b), blockSeed)
}

// openBlock returns a cursor for the column of the first block in so many bytes, and its length.
func openBlock(b []byte, size int) (c cursor, n int) {
	return cursor{b: b, at: 1, end: size - crcSize}, int(b[0]) + 1
}

// endsBlock verifies a block whose column has been decoded.
func (c *cursor) endsBlock() bool { return checksumOK(c.b[:c.at+crcSize], blockSeed) }

// blockWindow is the times of some neighbouring blocks.
type blockWindow [maxBlocks*LeafLen + vector.Lanes]int64

// decode returns the times of the blocks in so many bytes, or nil if they are damaged.
func (w *blockWindow) decode(b []byte, size int) []int64 {
	times := w[:0]
	for size > 0 {
		c, n := openBlock(b, size)
		have := len(times)
		if have+n > maxBlocks*LeafLen || !c.column(w[have:have+n], 0) || !c.endsBlock() {
			return nil
		}
		times, b, size = w[:have+n], b[c.at+crcSize:], size-c.at-crcSize
	}
	return times
}
