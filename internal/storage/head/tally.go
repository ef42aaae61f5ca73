package head

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// A tally says which index wrote each point of a device's rows, once they are sealed. It has the rows in time order:
//
//	| change of index, varint | bytes uvarint, times four, plus w | the points of each place, in 2^w bits |
//
// Zero bytes stand for the counts of the row before.

// AppendTally appends that of the rows that were written by an index. It appends nothing if some of them share times,
// as the order of a series' points may then not be theirs.
func (rs *Rows) AppendTally(dst []byte, upTo uint64) []byte {
	var (
		start, index     = len(dst), upTo
		previous         *Row
		buffer           [2][128]byte
		counts, repeated = buffer[0][:0], buffer[1][:0]
	)
	for i := range rs.list {
		r := &rs.list[i]
		if ahead := i + 2; ahead < len(rs.list) {
			vector.Prefetch(rs.list[ahead].memory())
		}
		if r.index > upTo {
			continue
		}
		if previous != nil && r.first <= previous.last {
			return dst[:start]
		}
		dst, index, previous = binary.AppendVarint(dst, int64(r.index-index)), r.index, r
		if counts = r.appendCounts(counts[:0]); string(counts) == string(repeated) {
			dst = append(dst, 0)
			continue
		}
		dst = appendNarrowed(dst, counts)
		counts, repeated = repeated, counts
	}
	return dst
}

// appendNarrowed fills bytes from their lowest bit.
func appendNarrowed(dst, counts []byte) []byte {
	w := bits.Len(uint(bits.Len8(slices.Max(counts)) - 1))
	size := (len(counts)<<w + 7) / 8
	dst = append(binary.AppendUvarint(dst, uint64(size<<2|w)), make([]byte, size)...)
	narrow := dst[len(dst)-size:]
	for place, n := range counts {
		narrow[place<<w>>3] |= n << (place << w & 7)
	}
	return dst
}

// EachTallied is Cutter.EachIndex for a place in a tally.
func EachTallied(tally []byte, upTo uint64, place int, note func(index uint64, count int)) {
	for index, count := upTo, 0; len(tally) > 0; {
		change, n := binary.Varint(tally)
		tag, m := binary.Uvarint(tally[n:])
		narrow, w := tally[n+m:][:tag>>2], tag&3
		if bit := place << w; bit/8 < len(narrow) {
			count = int(narrow[bit/8]) >> (bit % 8) & (1<<(1<<w) - 1)
		} else if tag > 0 {
			count = 0
		}
		index, tally = index+uint64(change), tally[n+m+len(narrow):]
		note(index, count)
	}
}

// OwnsBy reports whether the head itself has a fragment that was written by an index.
func (h *Head) OwnsBy(index uint64) bool {
	first, n := binary.Uvarint(h.data)
	return n > 0 && first <= index
}

// PlacesBy returns one more than the highest place in the rows that were written by an index.
func (rs *Rows) PlacesBy(index uint64) (places int) {
	for i := range rs.list {
		if r := &rs.list[i]; r.index <= index {
			places = max(places, r.Places())
		}
	}
	return places
}
