package state

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/packed"
)

// In a plain runTable every row is as wide as the file's times are apart. So a merge of two devices that each read
// at their own times would give rows to all of their series, where neither file had any. A nested table keeps devices
// apart. Its Rows are:
//
//	a row for each stretch, with the least of its runs
//	for each stretch, where its own rows begin, or zero if its runs are alike
//	those rows, less that least, each lot after its unit and widths
const (
	nestedFlag  = 0x80 // in runTable.Unit
	offsetBytes = 4
	shapeBytes  = 4
	// manyAlike series with equal runs are a stretch of their own, so that a late point in another field leaves them be.
	// fewAlike are enough to pay for a stretch if their rows would be wide.
	manyAlike, fewAlike = 16, 3
)

func (t *runTable) nested() bool { return t.Unit&nestedFlag != 0 }

// smallestTable returns a file's table, which is nested if that saves memory.
func (x *index) smallestTable(runs []manifest.RunInfo) runTable {
	best, stretches := newRunTable(runs), 0
	if len(best.Rows) == 0 {
		return best
	}
	for _, alike := range []uint32{manyAlike, fewAlike} {
		ends := x.cut(runs, alike)
		if len(ends) > stretches && int64(len(ends))*(stretchBytes+offsetBytes) < best.bytes() {
			if nested := newNestedTable(runs, ends); nested.bytes() < best.bytes() {
				best = nested
			}
		}
		stretches = len(ends)
	}
	return best
}

// cut returns where in runs each stretch of a nested table ends. So many alike series are one by themselves.
func (x *index) cut(runs []manifest.RunInfo, alike uint32) (ends []int) {
	for i := 1; i < len(runs); i++ {
		before, r := &runs[i-1], &runs[i]
		last := before.Series + before.More
		if r.Series != last+1 || max(before.More, r.More)+1 >= alike {
			ends = append(ends, i)
		} else if pair := x.from(last); len(pair) < 2 || pair[0].device != pair[1].device { // a stale job's series may have gone
			ends = append(ends, i)
		}
	}
	return append(ends, len(runs))
}

func newNestedTable(runs []manifest.RunInfo, cuts []int) runTable {
	var (
		least        = make([]manifest.RunInfo, len(cuts))
		series, ends = make([]uint32, len(cuts)), make([]uint32, len(cuts))
		offsets      = make([]byte, offsetBytes*len(cuts))
		own          = []byte{0} // no rows begin at zero
		from, rows   = 0, uint32(0)
	)
	for i, to := range cuts {
		first, last := runs[from], runs[to-1]
		rows += last.Series + last.More + 1 - first.Series
		series[i], ends[i] = first.Series, rows
		if to-from > 1 {
			inner := newRunTable(runs[from:to])
			first.First, first.Last, first.Count = inner.First, inner.LeastLast, inner.LeastCount
			binary.LittleEndian.PutUint32(offsets[offsetBytes*i:], uint32(len(own)))
			own = append(append(append(own, inner.Unit), inner.Widths[:]...), inner.Rows...)
		}
		least[i], from = manifest.RunInfo{Series: uint32(i), First: first.First, Last: first.Last, Count: first.Count}, to
	}
	t := newRunTable(least)
	t.Series, t.Ends, t.Unit, t.Rows = series, ends, t.Unit|nestedFlag, slices.Concat(t.Rows, offsets, own)
	return t
}

// ownStart returns where the stretches' own rows begin in Rows.
func (t *runTable) ownStart() int { return len(t.Series) * (t.rowBytes() + offsetBytes) }

func (t *runTable) ownOffset(stretch int) int {
	return int(binary.LittleEndian.Uint32(t.Rows[len(t.Series)*t.rowBytes()+offsetBytes*stretch:]))
}

// addNested adds to a run the rows of a stretch and of its nth series.
func (t *runTable) addNested(r *run, stretch int, n uint32) {
	r.addRow(packed.Unit(t.Unit&^nestedFlag), t.Widths, t.Rows, stretch)
	if offset := t.ownOffset(stretch); offset > 0 {
		own := t.Rows[t.ownStart()+offset:]
		r.addRow(packed.Unit(own[0]), [3]uint8(own[1:]), own[shapeBytes:], int(n))
	}
}

// soundNested checks the Rows of a nested table.
func (t *runTable) soundNested() bool {
	if len(t.Rows) < t.ownStart() || packed.Unit(t.Unit&^nestedFlag) > packed.Second {
		return false
	}
	all := t.Rows[t.ownStart():]
	for i := range t.Series {
		offset := t.ownOffset(i)
		if offset == 0 {
			continue
		}
		if offset+shapeBytes > len(all) {
			return false
		}
		unit, widths := packed.Unit(all[offset]), [3]uint8(all[offset+1:])
		_, from, to := t.stretch(i)
		if unit > packed.Second || slices.Max(widths[:]) > 8 || offset+shapeBytes+int(to-from)*bytesOfRow(widths) > len(all) {
			return false
		}
	}
	return true
}
