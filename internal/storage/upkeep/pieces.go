package upkeep

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// pieceFiles is about how many full files one job takes. With tiers that is a minute of one core.
const pieceFiles = 16

// longMerge is a merge of layers that is too large for one job. It goes through the series in pieces, each of which
// is an ordinary merge:
//
//	series  next              cut
//	done    |=====|=====|=====|=====|=====|   an old layer
//	        |=======|=========:===|=======|   a newer one, whose file across the cut is split first
//	        |=================:===========|   the newest, likewise
//
// Each piece's files record the names of the layers, so that any later leader can go on with it.
type longMerge struct {
	names []uint64 // of its layers, ascending
	tiers bool
	next  uint32 // the first series that is left
	cut   uint32 // where the piece at hand ends; it is not yet chosen unless this is above next
}

func newLongMerge(layers []*layer, tiers bool) *longMerge {
	m := &longMerge{tiers: tiers}
	for _, l := range layers {
		m.names = append(m.names, l.added)
	}
	slices.Sort(m.names)
	return m
}

// resumeLongMerge returns the merge that a window's latest piece was of, or nil. It may have no step left.
func resumeLongMerge(window []*file) *longMerge {
	var last *file
	for _, f := range window { // by ID
		if len(f.PieceOf) > 0 {
			last = f
		}
	}
	if last == nil {
		return nil
	}
	return &longMerge{names: last.PieceOf, tiers: last.Ref.Stage == cluster.Finished, next: last.LastSeries + 1}
}

// step returns the merge's next task, or nil at its end. The caller moves next to the cut when a piece is done.
func (m *longMerge) step(window []*file, piecePoints int64) *task {
	left := slices.DeleteFunc(slices.Clone(window), func(f *file) bool {
		return f.Ahead || f.FirstSeries < m.next || !slices.Contains(m.names, f.Added)
	})
	slices.SortStableFunc(left, func(a, b *file) int { return cmp.Compare(a.FirstSeries, b.FirstSeries) })
	if m.cut <= m.next {
		for len(left) > 0 && standsAlone(left) {
			left = left[1:]
		}
		if len(left) == 0 {
			return nil
		}
		m.next, m.cut = left[0].FirstSeries, cutOf(left, piecePoints)
	}
	files := slices.DeleteFunc(left, func(f *file) bool { return f.FirstSeries >= m.cut })
	if len(files) == 0 { // they have expired
		m.next = m.cut
		return m.step(window, piecePoints)
	}
	if across := slices.IndexFunc(files, func(f *file) bool { return f.LastSeries >= m.cut }); across >= 0 {
		return &task{kind: split, files: files[across : across+1], cut: m.cut}
	}
	return &task{kind: piece, files: files, cut: m.cut, tiers: m.tiers, names: m.names}
}

// standsAlone reports whether the first of some files shares no series with another layer.
func standsAlone(files []*file) bool {
	first := files[0]
	for _, f := range files[1:] {
		if f.FirstSeries > first.LastSeries {
			break
		}
		if f.Ref.ID.Job != first.Ref.ID.Job {
			return false
		}
	}
	return true
}

// cutOf ends a piece where a file begins, once the files before have enough points. It never parts one series.
func cutOf(files []*file, points int64) uint32 {
	for i, f := range files {
		if points <= 0 && f.FirstSeries > files[i-1].FirstSeries {
			return f.FirstSeries
		}
		points -= f.Points
	}
	return math.MaxUint32
}
