package state

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/cluster"
)

// shelvedSlices is the slices that have a shelf, in a list for each length of span. A list is in the order of their first
// times, and so of their spans.
type shelvedSlices [4][]*file

func (all *shelvedSlices) ofLength(length int64) *[]*file {
	return &all[bits.TrailingZeros64(uint64(length))/2]
}

// add must be followed by sort.
func (all *shelvedSlices) add(f *file) {
	list := all.ofLength(f.span().Length)
	*list = append(*list, f)
}

func (all *shelvedSlices) sort() {
	for _, list := range all {
		slices.SortFunc(list, compareFiles)
	}
}

func (all *shelvedSlices) remove(gone func(*file) bool) {
	for i := range all {
		all[i] = slices.DeleteFunc(all[i], gone)
	}
}

func (all *shelvedSlices) each(yield func(*file) bool) {
	for _, list := range all {
		for _, f := range list {
			if !yield(f) {
				return
			}
		}
	}
}

// listedUnder returns the part of a list whose pivots are in [first, last].
func listedUnder(list []*file, first, last int64) []*file {
	list = list[sort.Search(len(list), func(i int) bool { return list[i].window >= first }):]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].window > last })]
}

// of returns the slices of exactly that span. Do not change the list.
func (all *shelvedSlices) of(span cluster.Span) []*file {
	return listedUnder(*all.ofLength(span.Length), span.First, span.Last())
}

// shelvedIn yields the shelved slices that reach into [first, last], those that begin latest first.
func (m *fileList) shelvedIn(first, last int64) iter.Seq[*file] {
	return func(yield func(*file) bool) {
		left := m.shelved
		for k, list := range left {
			left[k] = list[:sort.Search(len(list), func(i int) bool { return list[i].first > last })]
		}
		for {
			list := left.endingLatest()
			if list == nil {
				return
			}
			f, rest := (*list)[len(*list)-1], (*list)[:len(*list)-1]
			if f.last >= first && !yield(f) {
				return
			}
			if f.first <= first && len(rest) > 0 && rest[len(rest)-1].window < f.window { // no slice leaves its span
				rest = nil
			}
			*list = rest
		}
	}
}

// endingLatest returns the list whose last slice begins latest, or nil if all are empty.
func (all *shelvedSlices) endingLatest() (best *[]*file) {
	for k, list := range all {
		if len(list) > 0 && (best == nil || compareFiles(list[len(list)-1], (*best)[len(*best)-1]) > 0) {
			best = &all[k]
		}
	}
	return best
}
