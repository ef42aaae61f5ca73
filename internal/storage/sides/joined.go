package sides

import (
	"math"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// An almanac has the levels of a group's joined runs in one season, each of which is all the runs of a series in that
// season's offloaded slices. A joined run is named after those slices' checksums. A chart finds it only if the series
// has those very runs at its snapshot, so an almanac that is out of date gives no wrong answer.

// SeasonOf returns the season of a window. A slice belongs to the season in which its span begins, and may outlast it.
func SeasonOf(window, sliceNanos int64) int64 {
	return cluster.WindowOf(window, seasonWindows(sliceNanos))
}

func seasonWindows(sliceNanos int64) int64 { return max(1, levels.SeasonNanos/sliceNanos) }

// SeasonAround returns the first and last time in the season of t. Nothing is joined in one that is out of the reach of levels.
func SeasonAround(t, sliceNanos int64) (first, last int64, ok bool) {
	length := seasonWindows(sliceNanos) * sliceNanos
	first = cluster.WindowOf(t, length) * length
	last = first + length - 1
	return first, last, first <= t && t <= last && levels.InReach(first, last)
}

// Join adds up the runs of a joined run, in any order.
type Join struct {
	sum             uint64
	windows, points int64
}

// Add adds a run of so many points.
func (j *Join) Add(in *cluster.FileRef, points int64) {
	j.sum, j.windows, j.points = j.sum+in.Checksum, j.windows+in.Windows(), j.points+points
}

// dense reports whether the runs are, on average over their windows. Their slices are then not thinned.
func (j *Join) dense(rule levels.Rule) bool { return rule.Dense(j.points / max(1, j.windows)) }

// Name is never zero. Dense series have other names than the rest, as an almanac may leave them out.
func (j *Join) Name(rule levels.Rule) uint64 {
	if j.dense(rule) {
		return j.sum&^3 | 2
	}
	return j.sum&^3 | 1
}

// joinedJob is in the sources of almanacs, and of no slice.
const joinedJob = math.MaxUint64

// Joined returns what stands for a joined run in Fewest and Read, given one of its slices and its name. With no name that is the slice.
func Joined(one *cluster.FileRef, name uint64) *cluster.FileRef {
	if name == 0 {
		return one
	}
	return &cluster.FileRef{ID: cluster.FileID{Group: one.ID.Group, Job: joinedJob}, Checksum: name}
}

// chapterSeries is how many series have each of their levels together in an almanac, which is written a chapter at a time.
const chapterSeries = 32

func almanacKey(level levels.Level, series uint32, page int64) side.Key {
	return side.Key{Series: series / chapterSeries, Page: (int64(level)*chapterSeries+int64(series%chapterSeries))<<32 + page}
}

// fromAlmanacKey returns the series and the page of an almanacKey.
func fromAlmanacKey(key side.Key) (series uint32, page int64) {
	page = int64(int32(key.Page))
	return key.Series*chapterSeries + uint32((key.Page-page)>>32)%chapterSeries, page
}
