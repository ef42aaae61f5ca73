package upkeep

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/storage/state"
)

const maxSmallLayers = 256

type file = state.LiveFile

// A layer is files of one window that go through the series once, as those of one seal do.
//
// Its name is their Added: the last log entry that put any of their points in files. A merge's files take the highest
// of its inputs', so a layer keeps its name when some of its files are rewritten, and a merge's pieces form one layer.
type layer struct {
	added  uint64
	files  []*file // by series
	points int64   // as a weight
	last   int64   // the time of its latest point
}

// layersOf returns layers in the order of their names. Files of different jobs that share series get different layers.
func layersOf(files []*file) (layers []*layer) {
	var reach uint32 // the last series of the last layer
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.Added, b.Added), cmp.Compare(a.FirstSeries, b.FirstSeries))
	}) {
		if len(layers) == 0 || !layers[len(layers)-1].goesOnIn(f, reach) {
			layers, reach = append(layers, &layer{added: f.Added, last: f.Last}), 0
		}
		l := layers[len(layers)-1]
		l.files, l.points, reach = append(l.files, f), l.points+weigh(f), max(reach, f.LastSeries)
		l.last = max(l.last, f.Last)
	}
	return layers
}

func (l *layer) goesOnIn(f *file, reach uint32) bool {
	return f.Added == l.added && (f.FirstSeries > reach || f.Ref.ID.Job == l.files[len(l.files)-1].Ref.ID.Job)
}

func filesOf(layers []*layer) (files []*file) {
	for _, l := range layers {
		files = append(files, l.files...)
	}
	return files
}

func newestOf(layers []*layer) (added uint64) {
	for _, l := range layers {
		added = max(added, l.added)
	}
	return added
}

// seriesOf returns the lowest and the highest.
func seriesOf(files []*file) (first, last uint32) {
	first = files[0].FirstSeries
	for _, f := range files {
		first, last = min(first, f.FirstSeries), max(last, f.LastSeries)
	}
	return first, last
}

// weigh returns what a file counts as wherever the size of files and jobs is at stake.
func weigh(f *file) int64 { return manifest.Weight(f.Points, f.Series, f.Ref.Size) }

func weightOf(files []*file) (weight int64) {
	for _, f := range files {
		weight += weigh(f)
	}
	return weight
}

func pointsOf(files []*file) (points int64) {
	for _, f := range files {
		points += f.Points
	}
	return points
}

// sharingSeries divides files into the most sets of which no two have ranges of series that meet.
func sharingSeries(files []*file) (sets [][]*file) {
	var reach uint32 // the last series of the last set
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(a, b *file) int { return cmp.Compare(a.FirstSeries, b.FirstSeries) }) {
		if len(sets) == 0 || f.FirstSeries > reach {
			sets = append(sets, nil)
		}
		sets[len(sets)-1], reach = append(sets[len(sets)-1], f), max(reach, f.LastSeries)
	}
	return sets
}

// stackOf returns the layers that have the series with most runs, in its time order. Merging
// neighbours there makes no runs that interleave.
func stackOf(layers []*layer) (stack []*layer) {
	deepest, starts := deepestSeries(layers), map[*layer]int64{}
	for _, l := range layers {
		for _, f := range l.files {
			if start, ok := f.Start(deepest); ok {
				stack, starts[l] = append(stack, l), start
				break
			}
		}
	}
	slices.SortStableFunc(stack, func(a, b *layer) int { return cmp.Compare(starts[a], starts[b]) })
	return stack
}

// deepestSeries returns the first series that is in most layers.
func deepestSeries(layers []*layer) (deepest uint32) {
	var starts, ends []uint32 // of stretches of series that a layer has
	for _, l := range layers {
		first := len(ends)
		for _, f := range l.files {
			for _, s := range f.Stretches() {
				// A long series may go on in the layer's next file.
				if n := len(ends); n > first && starts[n-1] <= s.From && s.From <= ends[n-1] {
					ends[n-1] = max(ends[n-1], s.To)
				} else {
					starts, ends = append(starts, s.From), append(ends, s.To)
				}
			}
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	ended, most := 0, 0
	for i, start := range starts {
		for ends[ended] <= start {
			ended++
		}
		if depth := i + 1 - ended; depth > most {
			deepest, most = start, depth
		}
	}
	return deepest
}

// smallLayers returns the oldest layers that would fit in one file and are each under half of one.
func smallLayers(layers []*layer, filePoints int64) (small []*layer) {
	room := filePoints
	for _, l := range layers {
		if l.points < filePoints/2 && l.points <= room && len(small) < maxSmallLayers {
			small, room = append(small, l), room-l.points
		}
	}
	return small
}

// longestStretch returns the most neighbours that together have at least gain times the points of their largest.
func longestStretch(layers []*layer, gain float64) (best []*layer) {
	for from := 0; from < len(layers)-len(best); from++ {
		var sum, largest int64
		for i, l := range layers[from:] {
			sum, largest = sum+l.points, max(largest, l.points)
			if i > 0 && i >= len(best) && float64(sum) >= gain*float64(largest) {
				best = layers[from : from+i+1]
			}
		}
	}
	return best
}
