package head

import (
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/packed"
)

// guide is what a long or shuffled head keeps to spare its walks.
type guide struct {
	marks  []mark
	finder *finder // once times have come in no order, as marks then rule out little
}

// guided returns the head's guide, which it adds if need be.
func (h *Head) guided() *guide {
	if h.guide == nil {
		h.guide = new(guide)
	}
	return h.guide
}

// finder is a hash table, with linear probing, of the times in a head's first fragments. A slot has eight bits of the
// time's hash, and the number modulo 256 of the page on which its fragment starts. So a time that the head lacks seldom
// needs a walk, and one that it has needs a short one.
type finder struct {
	slots  []uint16 // zero if free
	points int
	end    walkState
}

const (
	pageBytes = 1 << 10
	// A head gets a finder when one search passes so many late fragments.
	shuffledAfter = 32
	// A head with fewer bytes for each point has long fragments. Those are quickly walked, and a finder would outweigh them.
	finderPointBytes = 4
)

// home returns a time's first slot, and its tag, which is never zero.
func (f *finder) home(t int64) (slot int, tag uint16) {
	x := uint64(t) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return int((x >> 32) * uint64(len(f.slots)) >> 32), max(uint16(x>>24&0xff), 1)
}

func (f *finder) after(slot int) int {
	if slot+1 == len(f.slots) {
		return 0
	}
	return slot + 1
}

// catchUp adds the fragments that the head has gained. At three quarters full it starts again, twice as large.
func (f *finder) catchUp(h *Head) {
	var block [packed.BlockLen]int64
	for w := h.walkFrom(f.end); w.next(); f.end = w.walkState {
		f.points += w.times.N
		if 4*f.points > 3*len(f.slots) {
			*f = finder{slots: make([]uint16, max(f.points, h.lastMark().total, 32)*8/3)}
			w = h.walkFrom(f.end)
			continue
		}
		for _, t := range w.times.Append(block[:0]) {
			slot, tag := f.home(t)
			for f.slots[slot] != 0 {
				slot = f.after(slot)
			}
			f.slots[slot] = tag<<8 | uint16(w.start/pageBytes%256)
		}
	}
}

// pagesOf returns the numbers, modulo 256, of the pages that may have any of the times.
func (f *finder) pagesOf(pages []uint8, times []int64) []uint8 {
	for _, t := range times {
		for slot, tag := f.home(t); f.slots[slot] != 0; slot = f.after(slot) {
			if page := uint8(f.slots[slot]); f.slots[slot]>>8 == tag && !slices.Contains(pages, page) {
				pages = append(pages, page)
			}
		}
	}
	return pages
}

func (h *Head) walkFrom(start walkState) walk {
	return walk{data: h.data, first: math.MinInt64, last: math.MaxInt64, walkState: start}
}

// walkPage goes through the stretches that overlap a page.
func (h *Head) walkPage(page int, first, last int64) walk {
	marks, w := h.guide.marks, walk{data: h.data, first: first, last: last}
	i := sort.Search(len(marks), func(i int) bool { return marks[i].at > page*pageBytes })
	if i > 0 {
		w.walkState = marks[i-1].walkState
	}
	for _, m := range marks[i:] {
		if m.at >= (page+1)*pageBytes {
			w.data = h.data[:m.at]
			break
		}
	}
	return w
}

// AppendStored is Head.AppendStored for the one who writes the head, and may give it a finder.
func (*Writer) AppendStored(found []Point, h *Head, times []int64) []Point {
	first, last := times[0], times[len(times)-1]
	if h.endsBefore(first) {
		return found
	}
	g, w := h.guide, h.tour(first, last, math.MaxUint64)
	if g == nil || h.last < first || g.finder == nil || len(times) > packed.BlockLen || len(h.data) < finderPointBytes*g.finder.points {
		found = w.search(found, times)
		if w.lates >= shuffledAfter && len(h.data) >= finderPointBytes*h.lastMark().total && h.guided().finder == nil {
			h.guide.finder = new(finder)
		}
		return inOrder(found)
	}
	w.data = nil // which leaves the rows
	found = w.search(found, times)
	g.finder.catchUp(h)
	var buffer [8]uint8
	for _, start := range g.finder.pagesOf(buffer[:0], times) {
		for page := int(start); page*pageBytes < len(h.data); page += 256 {
			w.walk = h.walkPage(page, first, last)
			found = w.search(found, times)
		}
	}
	return inOrder(found)
}

// inOrder drops the points that were found twice, on neighbouring pages.
func inOrder(found []Point) []Point {
	SortByTime(found)
	return slices.CompactFunc(found, func(a, b Point) bool { return a.T == b.T })
}
