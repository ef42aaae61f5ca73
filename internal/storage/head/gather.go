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
	var block Block
	all, t, repacked := hw.gathered[:0], hw.t[:0], hw.repacked[:0]
	for w := h.tour(math.MinInt64, math.MaxInt64, math.MaxUint64); w.next(); {
		f, from := fragment{index: w.index, times: places{from: int32(len(t))}}, len(repacked)
		t = append(t, w.readTimes(&block)...)
		if f.times.to = int32(len(t)); w.coded == nil {
			f.values = w.values[:packed.ValuesSize(w.values, w.times.N)]
		} else {
			repacked = packed.AppendValues(repacked, w.readValues(&block))
			f.values = repacked[from:]
		}
		all = append(all, f)
	}
	slices.SortStableFunc(all, func(a, b fragment) int { return cmp.Compare(a.index, b.index) })
	bytes, *h = -len(h.data), Head{rows: h.rows, tag: h.tag & placeMask}
	for _, f := range all {
		bytes += hw.AddPacked(h, t[f.times.from:f.times.to], nil, f.values, f.index)
	}
	clear(all)
	hw.gathered, hw.t, hw.repacked = all, t, repacked
	return bytes - h.rows.vacate(h.place())
}

type fragment struct {
	index  uint64
	times  places
	values []byte
}

// vacate takes a place's fragments out of the rows, and returns the bytes that go with the rows that had no others.
func (rs *Rows) vacate(place int) (bytes int) {
	var (
		buffer  [16]*reference
		emptied bool
	)
	used := buffer[:0]
	for i := range rs.list {
		r := &rs.list[i]
		if !r.Has(place) {
			continue
		}
		if r.ref == nil {
			clear(r.data()[entryBytes*place:][:entryBytes])
		} else if len(used) == 0 || used[len(used)-1] != r.ref {
			used = append(used, r.ref)
		}
		r.fragments--
		emptied = emptied || r.fragments == 0
	}
	for _, ref := range used {
		ref.erase(place)
	}
	if !emptied {
		return 0
	}
	bytes = rs.Bytes()
	rs.list = slices.DeleteFunc(rs.list, func(r Row) bool { return r.fragments == 0 })
	return bytes - rs.Bytes()
}
