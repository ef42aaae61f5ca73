package upkeep

import (
	"math/bits"
	"slices"
)

// A block is the series from first to last. Its length is a power of two, and first is a multiple of that. So two blocks
// either share no series, or one holds the other. Merges end their files where blocks end, and a merge that is too
// large for one job goes block by block. Layers of similar size thus fit together with no further cutting:
//
//	series  0       256     512     768     1024
//	        |===|===|=======|=======|=======|   a layer
//	        |=======|=======|===============|   another
//	        |     a job     |     a job     |
type block struct {
	first, last uint32
	files       []*file // whose range of series meets it
}

// blocksOf returns the longest blocks that have no more than most of some files' points, or else one series. A block may
// have up to mostUncut, if a file would reach across its halves.
func blocksOf(files []*file, most, mostUncut int64) []block {
	_, last := seriesOf(files)
	all := block{last: uint32(1<<bits.Len32(last) - 1), files: files}
	return all.divide(nil, most, mostUncut)
}

func (b block) divide(into []block, most, mostUncut int64) []block {
	if len(b.files) == 0 {
		return into
	}
	points, middle := b.share(b.files), b.first+(b.last-b.first)/2
	across := func(f *file) bool { return f.FirstSeries <= middle && middle < f.LastSeries }
	if b.first == b.last || points <= most || points <= mostUncut && slices.ContainsFunc(b.files, across) {
		return append(into, b)
	}
	into = b.part(b.first, middle).divide(into, most, mostUncut)
	return b.part(middle+1, b.last).divide(into, most, mostUncut)
}

func (b block) part(first, last uint32) block {
	outside := func(f *file) bool { return f.LastSeries < first || f.FirstSeries > last }
	return block{first, last, slices.DeleteFunc(slices.Clone(b.files), outside)}
}

// share estimates how much of the weight of some of its files lies in the block. It takes each file's to be evenly spread.
func (b block) share(files []*file) (points int64) {
	for _, f := range files {
		inside := int64(min(b.last, f.LastSeries)-max(b.first, f.FirstSeries)) + 1
		all := int64(f.LastSeries-f.FirstSeries) + 1
		points += (weigh(f)*inside + all - 1) / all
	}
	return points
}

// layers returns those of the block's files, each with its share of points.
func (b block) layers() []*layer {
	layers := layersOf(b.files)
	for _, l := range layers {
		l.points = b.share(l.files)
	}
	return layers
}

// isCrossedBy reports whether a file has series outside the block.
func (b block) isCrossedBy(f *file) bool { return f.FirstSeries < b.first || f.LastSeries > b.last }

// cutsOf returns the series at which a merge of some files must begin a new one, to end its files where some blocks do.
func cutsOf(files []*file, blocks []block) (cuts []uint32) {
	first, last := seriesOf(files)
	for _, b := range blocks {
		if first < b.first && b.first <= last {
			cuts = append(cuts, b.first)
		}
	}
	return cuts
}

// allCuts adds those that keep the task's files within their size.
func (t *task) allCuts(filePoints int64) []uint32 {
	cuts := slices.Concat(t.cuts, cutsOf(t.files, blocksOf(t.files, filePoints, filePoints)))
	slices.Sort(cuts)
	return slices.Compact(cuts)
}
