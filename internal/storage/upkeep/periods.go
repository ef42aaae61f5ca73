package upkeep

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A window has 4 long periods, and each period has 5 of the next length. For a week that is 42 hours, 8.4 hours,
// 100 minutes and 20 minutes. journal/merges-by-the-clock.md has what other lengths cost.
var periodParts = []int64{4, 5, 5, 5}

// clock divides time into periods. Each group's periods begin at times of their own, so groups do not merge together.
type clock struct {
	lengths []int64 // longest first; each is a multiple of the next
	phase   int64
}

func clockOf(group cluster.GroupID, sliceNanos int64) clock {
	length := sliceNanos
	for _, parts := range periodParts {
		length /= parts
	}
	length = max(length, 1)
	var c clock
	for _, parts := range slices.Backward(periodParts) {
		c.lengths = slices.Insert(c.lengths, 0, length)
		length *= parts
	}
	// The first term spreads groups over the short periods, and the second within one, as multiples of the golden ratio do.
	const stride, goldenRatio = 7, 40503 // of 1<<16
	shortest := c.lengths[len(c.lengths)-1]
	c.phase = int64(group)*stride%(c.lengths[0]/shortest)*shortest + shortest>>16*int64(uint16(group)*goldenRatio)
	return c
}

// period is the files whose latest points lie in one period.
type period struct {
	layers []*layer
	passed bool // a file of a later period has come since the last of them
}

// periods returns those that have any of some files, longest first, and then oldest first. It goes by files and not by
// layers, since a seal's points from the future have a file of their own.
func (c clock) periods(files []*file) (periods []period) {
	for _, length := range c.lengths {
		byNumber := map[int64][]*file{}
		for _, f := range files {
			number := cluster.WindowOf(f.Last+c.phase, length)
			byNumber[number] = append(byNumber[number], f)
		}
		var later uint64 // the newest layer of the periods after this one
		from := len(periods)
		for _, number := range slices.Backward(slices.Sorted(maps.Keys(byNumber))) {
			layers := layersOf(byNumber[number])
			newest := newestOf(layers)
			periods = append(periods, period{layers, later > newest})
			later = max(later, newest)
		}
		slices.Reverse(periods[from:])
	}
	return periods
}
