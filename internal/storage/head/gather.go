package head

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
)

// Leave undoes Join. The head keeps its points, and Leave returns by how many bytes they grew.
func (hw *Writer) Leave(h *Head) (bytes int) {
	bytes = hw.gather(h)
	h.rows = nil
	return bytes
}

// gather moves a head's fragments from its device's rows into the head itself, and returns by how many bytes they grew.
func (hw *Writer) gather(h *Head) (bytes int) {
	if !h.inRows() {
		return 0
	}
	all := hw.gathered[:0]
	for w := h.tour(math.MinInt64, math.MaxInt64, math.MaxUint64); w.next(); {
		all = append(all, fragment{w.index, w.times, w.values[:packed.ValuesSize(w.values, w.times.N)]})
	}
	slices.SortStableFunc(all, func(a, b fragment) int { return cmp.Compare(a.index, b.index) })
	bytes, *h = -len(h.data), Head{rows: h.rows, tag: h.tag & placeMask}
	for i := range all {
		hw.t = all[i].times.Append(hw.t[:0])
		bytes += hw.AddPacked(h, hw.t, nil, all[i].values, all[i].index)
	}
	clear(all)
	hw.gathered = all
	return bytes - h.rows.vacate(h.place())
}

type fragment struct {
	index  uint64
	times  packed.Times
	values []byte
}

// vacate takes a place's fragments off the directories, and returns the bytes of the rows that had no others.
func (rs *Rows) vacate(place int) (bytes int) {
	for i := range rs.list {
		if r := &rs.list[i]; r.entry(place) != 0 {
			clear(r.data()[entryBytes*place:][:entryBytes])
			if r.fragments--; r.fragments == 0 {
				bytes += r.Bytes()
			}
		}
	}
	rs.list = slices.DeleteFunc(rs.list, func(r Row) bool { return r.fragments == 0 })
	return bytes
}
