package levels

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/base/cursor"
)

// Dense reports whether a run has so many points that its levels are small beside them. The names of joined runs depend on it.
func (r Rule) Dense(points int64) bool { return points >= cmp.Or(r.DensePoints, 256<<10) }

// FewestThinned returns how many points a run needs to keep a level when its slice is thinned, in windows of some length.
// Joined runs stand in for the long steps, except in aggregates.
func (r Rule) FewestThinned(l Level, window int64) int64 {
	const stricter = 4
	if l.Wide() || l.Joins() && l.Kind() == Picks {
		return math.MaxInt64
	}
	return stricter * r.cellPoints() * [numKinds]int64{1, 2, 2}[l.Kind()] * (window / l.Step())
}

// RawPoints returns how many points a page of picks or extremes stands for.
func RawPoints(l Level, page []byte) (points int64) {
	r := reader{cursor.At(page)}
	for range [numKinds]int{Picks: 1, Extremes: pageTiles}[l.Kind()] {
		points += int64(r.int())
	}
	return points
}
