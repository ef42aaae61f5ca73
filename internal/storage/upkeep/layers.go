package upkeep

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/storage/state"
)

// MaxRuns is how many runs a series may have in a window that is still being written.
const MaxRuns = 8

const maxSmallLayers = 256

type file = state.LiveFile

// A layer is files of one window that go through the series once, as those of one seal do.
//
// Its name is their Added: the last log entry that put any of their points in files. A merge's files take the highest
// of its inputs', so a layer keeps its name when some of its files are rewritten, and a merge's pieces form one layer.
type layer struct {
	added  uint64
	files  []*file // by series
	points int64
}

// layersOf returns layers in the order of their names. Files of different jobs that share series get different layers.
func layersOf(files []*file) (layers []*layer) {
	var reach uint32 // the last series of the last layer
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.Added, b.Added), cmp.Compare(a.FirstSeries, b.FirstSeries))
	}) {
		if len(layers) == 0 || !layers[len(layers)-1].goesOnIn(f, reach) {
			layers, reach = append(layers, &layer{added: f.Added}), 0
		}
		l := layers[len(layers)-1]
		l.files, l.points, reach = append(l.files, f), l.points+f.Points, max(reach, f.LastSeries)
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

func pointsOf(files []*file) (points int64) {
	for _, f := range files {
		points += f.Points
	}
	return points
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

// chooseLayers picks neighbours to merge, if there are more than MaxRuns. In a quiet window it first looks for the
// longest stretch that is a quarter more than its largest layer. Only a pair that must be merged has over most points.
func chooseLayers(stack []*layer, quiet bool, most int64) (best []*layer) {
	for i := 0; quiet && i < len(stack); i++ {
		var sum, largest int64
		for j := i; j < len(stack); j++ {
			sum, largest = sum+stack[j].points, max(largest, stack[j].points)
			if 4*sum >= 5*largest && sum <= most && j+1-i > len(best) {
				best = stack[i : j+1]
			}
		}
	}
	if best == nil && len(stack) > MaxRuns {
		return snowball(stack, most)
	}
	return best
}

// snowball begins with the smallest pair of neighbours, and takes in each next one that is at most a quarter larger
// than all that it has. That comes within a quarter of the fewest rewrites that MaxRuns allows.
func snowball(stack []*layer, most int64) []*layer {
	from, sum := lightest(stack, 2)
	takes := func(l *layer) bool { return 4*l.points <= 5*sum && sum+l.points <= most }
	for to := from + 2; ; {
		switch {
		case from > 0 && takes(stack[from-1]):
			from, sum = from-1, sum+stack[from-1].points
		case to < len(stack) && takes(stack[to]):
			to, sum = to+1, sum+stack[to].points
		default:
			return stack[from:to]
		}
	}
}

// lightest finds the first so many neighbours that have fewest points.
func lightest(stack []*layer, count int) (from int, least int64) {
	var sum int64
	for i, l := range stack {
		sum += l.points
		if i >= count {
			sum -= stack[i-count].points
		}
		if i == count-1 || i >= count && sum < least {
			from, least = i+1-count, sum
		}
	}
	return from, least
}
