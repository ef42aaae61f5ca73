package head

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/base/vector"
)

// A tally says which index wrote each point of a device's rows, once they are sealed. It has the rows in time order:
//
//	| change of index, varint | places, uvarint | the points of each, u8 |
//
// Zero places stand for the counts of the row before.

// AppendTally appends that of the rows that were written by an index. It appends nothing if some of them share times,
// as the order of a series' points may then not be theirs.
func (rs *Rows) AppendTally(dst []byte, upTo uint64) []byte {
	var (
		start, index     = len(dst), upTo
		previous         *Row
		room             [2][128]byte
		counts, repeated = room[0][:0], room[1][:0]
	)
	for i := range rs.list {
		r := &rs.list[i]
		if ahead := i + 2; ahead < len(rs.list) {
			vector.Prefetch(rs.list[ahead].data())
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
		dst = append(binary.AppendUvarint(dst, uint64(len(counts))), counts...)
		counts, repeated = repeated, counts
	}
	return dst
}

// EachTallied is Cutter.EachIndex for a place in a tally.
func EachTallied(tally []byte, upTo uint64, place int, note func(index uint64, count int)) {
	for index, count := upTo, 0; len(tally) > 0; {
		change, n := binary.Varint(tally)
		places, m := binary.Uvarint(tally[n:])
		if counts := tally[n+m:][:places]; place < len(counts) {
			count = int(counts[place])
		} else if places > 0 {
			count = 0
		}
		index, tally = index+uint64(change), tally[n+m+int(places):]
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
